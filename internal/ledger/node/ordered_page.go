package node

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// orderedPage is a page of a list that the caller may sort.
type orderedPage struct {
	idPage
	isSorted, isDescending bool
	// boundary is where the previous page of a sorted list ended, or nil.
	boundary *pageBoundary
}

type sortKey struct {
	Number uint64 `json:"number,omitempty"`
	Text   string `json:"text,omitempty"`
	// Revision is nonzero for a key that counts down with time. It changes when anything else changes the key.
	Revision uint64 `json:"revision,omitempty"`
	// isImmutable is true if no element's key can change between two requests.
	isImmutable bool
}

type sortedElement struct {
	sortKey
	ID uint32 `json:"id"`
}

// pageBoundary is the content of a sorted list's token. An offset would skip an element whenever an earlier one leaves
// the list.
type pageBoundary struct {
	Last sortedElement `json:"last,omitzero"`
	Next sortedElement `json:"next,omitzero"`
	// listedIDs is the encodeIDSet of every listed element if Last.ID is 0, and otherwise of those around Last.
	listedIDs []byte
}

const (
	// maxIDSetBytes lets a token fit a URL, and holds any set of IDs up to 40,000.
	maxIDSetBytes = 5 << 10
	// maxOverlapCount is the number of elements that a token names if it cannot name all listed ones. Keys count down at
	// different rates, so the elements near a boundary cross it. The boundary therefore lies in the middle of them.
	maxOverlapCount = 500
)

func (b pageBoundary) encodeToken() string {
	encoded, _ := json.Marshal(b) // Integers and strings always encode.
	return base64.RawURLEncoding.EncodeToString(encoded) + "." + base64.RawURLEncoding.EncodeToString(b.listedIDs)
}

func decodePageBoundary(token string) (*pageBoundary, error) {
	boundaryText, idSetText, _ := strings.Cut(token, ".")
	encoded, boundaryErr := base64.RawURLEncoding.DecodeString(boundaryText)
	listedIDs, idSetErr := base64.RawURLEncoding.DecodeString(idSetText)
	boundary := &pageBoundary{listedIDs: listedIDs}
	if boundaryErr != nil || idSetErr != nil || json.Unmarshal(encoded, boundary) != nil {
		return nil, newInvalidTokenError(token)
	}
	return boundary, nil
}

func encodeElementIDs(elements ...[]sortedElement) []byte {
	return encodeIDSet(getRecords(slices.Concat(elements...), func(element sortedElement) uint32 { return element.ID }))
}

// findAbsentElements returns, without keys and by ascending ID, the members of isListed that elements lacks.
func findAbsentElements(elements []sortedElement, isListed map[uint32]bool) []sortedElement {
	isAbsent := maps.Clone(isListed)
	for _, element := range elements {
		delete(isAbsent, element.ID)
	}
	return getRecords(slices.Sorted(maps.Keys(isAbsent)), func(id uint32) sortedElement { return sortedElement{ID: id} })
}

// newPageBoundary describes a list whose first unlisted element is elements[end]. isListed covers the later ones,
// and those that have left the filter, which may return to it.
// Time, settlements and updates reorder the elements, so only an order by immutable keys can rely on the last key.
func newPageBoundary(elements []sortedElement, end int, isListed map[uint32]bool) (boundary pageBoundary) {
	start := end
	if !elements[end].isImmutable {
		overlap := slices.DeleteFunc(slices.Clone(elements[end:]), func(element sortedElement) bool { return !isListed[element.ID] })
		absent := findAbsentElements(elements, isListed)
		if boundary.listedIDs = encodeElementIDs(absent, overlap, elements[:end]); len(boundary.listedIDs) <= maxIDSetBytes {
			return boundary
		}
		overlap = overlap[:min(len(overlap), maxOverlapCount)]
		start = max(0, end-(maxOverlapCount-len(overlap)))
		boundary.listedIDs = encodeElementIDs(absent[:min(len(absent), maxOverlapCount)], overlap, elements[start:end])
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
		if selected.boundary, err = decodePageBoundary(token); err != nil {
			return orderedPage{}, err
		}
		requested = &apiv1.Page{Size: requested.Size}
	}
	selected.idPage, err = parseIDPage(requested)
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
		return cutPage(selected.idPage, ids)
	}
	var elements []sortedElement
	for id := range ids {
		elements = append(elements, sortedElement{getKey(id), uint32(id)})
	}
	slices.SortFunc(elements, selected.compareElements)
	var start int
	var isListed map[uint32]bool
	if boundary := selected.boundary; boundary != nil {
		if isListed = decodeIDSet(boundary.listedIDs); boundary.Last.ID != 0 {
			start = selected.findStart(elements, func(id uint32) sortKey { return getKey(ID(id)) })
		}
	}
	for index := start; index < len(elements) && nextToken == ""; index++ {
		switch id := elements[index].ID; {
		case isListed[id]:
		case len(pageIDs) < selected.Size:
			pageIDs = append(pageIDs, ID(id))
		default:
			nextToken = newPageBoundary(elements, index, isListed).encodeToken()
		}
	}
	return pageIDs, nextToken, uint32(len(elements))
}

// listMatches is cutOrderedPage for the candidates that match, with the state's read lock held as for filterIDs.
func listMatches[ID ~uint32](
	readLock sync.Locker, selected orderedPage, candidates iter.Seq[ID], matches func(ID) bool, getKey func(ID) sortKey,
) (pageIDs []ID, nextToken string, totalCount uint32) {
	pageIDs, nextToken, totalCount = cutOrderedPage(selected, filterIDs(readLock, candidates, matches), getKey)
	return slices.DeleteFunc(pageIDs, func(id ID) bool { return !matches(id) }), nextToken, totalCount
}
