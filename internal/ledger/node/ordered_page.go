package node

import (
	"cmp"
	"encoding/base64"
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
	rest := elements
	if selected.boundary != nil {
		rest = rest[selected.findStart(elements, func(id uint32) sortKey { return getKey(ID(id)) }):]
	}
	if len(rest) > selected.Size {
		encoded, _ := json.Marshal(pageBoundary{rest[selected.Size-1], rest[selected.Size]}) // Integers and strings always encode.
		rest = rest[:selected.Size]
		nextToken = base64.RawURLEncoding.EncodeToString(encoded)
	}
	return getRecords(rest, func(sorted sortedElement) ID { return ID(sorted.ID) }), nextToken, uint32(len(elements))
}
