package node

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
)

// orderedPage is a page of a list that the caller may sort.
type orderedPage struct {
	archive.Page
	isSorted, isDescending bool
	// boundary is where the previous page of a sorted list ended, or nil.
	boundary *pageBoundary
}

type sortKey struct {
	Number uint64 `json:"number,omitempty"`
	Text   string `json:"text,omitempty"`
	// Revision is nonzero for a key that counts down with time. It changes when anything else changes the key.
	Revision uint64 `json:"revision,omitempty"`
}

type sortedElement struct {
	sortKey
	ID uint32 `json:"id"`
}

// pageBoundary is the content of a sorted list's token. An offset would skip an element whenever an earlier one leaves
// the list.
type pageBoundary struct {
	Last sortedElement `json:"last"`
	Next sortedElement `json:"next"`
	// ListedIDs is the encodeIDSet of the listed elements around Last. Last.ID is 0 if it has every listed element.
	ListedIDs []byte `json:"listed,omitempty"`
}

// maxOverlapCount limits ListedIDs, so that a token fits a URL. Keys count down at different rates, so the elements near
// a boundary cross it. The boundary therefore lies in the middle of elements that the token names.
const maxOverlapCount = 500

// encodeIDSet returns the differences of the sorted IDs as varints.
func encodeIDSet(elements []sortedElement) (encoded []byte) {
	ids := getRecords(elements, func(element sortedElement) uint32 { return element.ID })
	slices.Sort(ids)
	var previousID uint32
	for _, id := range ids {
		encoded, previousID = binary.AppendUvarint(encoded, uint64(id-previousID)), id
	}
	return encoded
}

// decodeIDSet stops at a malformed varint.
func decodeIDSet(encoded []byte) map[uint32]bool {
	ids := map[uint32]bool{}
	var id uint32
	for difference, size := binary.Uvarint(encoded); size > 0; difference, size = binary.Uvarint(encoded) {
		id, encoded = id+uint32(difference), encoded[size:]
		ids[id] = true
	}
	return ids
}

// newPageBoundary describes a list whose first unlisted element is elements[end]. isListed covers the later ones.
func newPageBoundary(elements []sortedElement, end int, isListed map[uint32]bool) (boundary pageBoundary) {
	start := end
	if slices.ContainsFunc(elements, func(element sortedElement) bool { return element.Revision != 0 }) {
		overlap := slices.DeleteFunc(slices.Clone(elements[end:]), func(element sortedElement) bool { return !isListed[element.ID] })
		overlap = overlap[:min(len(overlap), maxOverlapCount)]
		start = max(0, end-(maxOverlapCount-len(overlap)))
		boundary.ListedIDs = encodeIDSet(append(overlap, elements[start:end]...))
		if start > 0 { // Elements cross in both directions.
			start += (end - start) / 2
		}
	}
	if start > 0 {
		boundary.Last, boundary.Next = elements[start-1], elements[start]
	}
	return boundary
}

// findStart returns the index in elements of the first one after the boundary. Keys that count down have all moved since
// the token was made, so the boundary follows whichever of its two neighbors has not changed otherwise.
func (p orderedPage) findStart(elements []sortedElement, getKey func(id uint32) sortKey) int {
	anchor, isListed := p.boundary.Last, true
	for index, neighbor := range []sortedElement{p.boundary.Last, p.boundary.Next} {
		if neighbor.Revision == 0 {
			break
		}
		if key := getKey(neighbor.ID); key.Revision == neighbor.Revision {
			anchor, isListed = sortedElement{key, neighbor.ID}, index == 0
			break
		}
	}
	start, isFound := slices.BinarySearchFunc(elements, anchor, p.compareElements)
	if isFound && isListed {
		start++
	}
	return start
}

func parseOrderedPage(requested *apiv1.Page, order protoreflect.Enum, isDescending bool) (selected orderedPage, err error) {
	if order.Descriptor().Values().ByNumber(order.Number()) == nil {
		return orderedPage{}, newError(connect.CodeInvalidArgument, "order %d is not a %s", order.Number(), order.Descriptor().Name())
	}
	selected = orderedPage{isSorted: order.Number() != 0 || isDescending, isDescending: isDescending}
	if token := requested.GetToken(); selected.isSorted && token != "" {
		encoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil || json.Unmarshal(encoded, &selected.boundary) != nil {
			return orderedPage{}, newInvalidTokenError(token)
		}
		requested = &apiv1.Page{Size: requested.Size}
	}
	selected.Page, err = parsePage(requested)
	return selected, err
}

func (p orderedPage) compareElements(left, right sortedElement) int {
	if p.isDescending {
		left, right = right, left
	}
	return cmp.Or(cmp.Compare(left.Number, right.Number), strings.Compare(left.Text, right.Text), cmp.Compare(left.ID, right.ID))
}

// cutOrderedPage is cutPage in the order of getKey, and then of the IDs.
func cutOrderedPage[ID ~uint32](selected orderedPage, ids iter.Seq[ID], getKey func(ID) sortKey) (pageIDs []ID, nextToken string, totalCount uint32) {
	if !selected.isSorted {
		return cutPage(selected.Page, ids)
	}
	var elements []sortedElement
	for id := range ids {
		elements = append(elements, sortedElement{getKey(id), uint32(id)})
	}
	slices.SortFunc(elements, selected.compareElements)
	var start int
	var isListed map[uint32]bool
	if boundary := selected.boundary; boundary != nil {
		if isListed = decodeIDSet(boundary.ListedIDs); boundary.Last.ID != 0 {
			start = selected.findStart(elements, func(id uint32) sortKey { return getKey(ID(id)) })
		}
	}
	for index := start; index < len(elements) && nextToken == ""; index++ {
		switch id := elements[index].ID; {
		case isListed[id]:
		case len(pageIDs) < selected.Size:
			pageIDs = append(pageIDs, ID(id))
		default:
			encoded, _ := json.Marshal(newPageBoundary(elements, index, isListed)) // Integers, strings and bytes always encode.
			nextToken = base64.RawURLEncoding.EncodeToString(encoded)
		}
	}
	return pageIDs, nextToken, uint32(len(elements))
}
