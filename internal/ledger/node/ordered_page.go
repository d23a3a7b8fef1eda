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
	// previous is the last element of the previous page of a sorted list, or nil.
	previous *sortedElement
}

type sortKey struct {
	Number uint64 `json:"number,omitempty"`
	Text   string `json:"text,omitempty"`
	// Revision is nonzero for a key that counts down with time. It changes when anything else changes the key.
	Revision uint64 `json:"revision,omitempty"`
}

// sortedElement is also the content of a sorted list's token. An offset would skip an element whenever an earlier one
// leaves the list.
type sortedElement struct {
	sortKey
	ID uint32 `json:"id"`
}

func parseOrderedPage(requested *apiv1.Page, order protoreflect.Enum, isDescending bool) (selected orderedPage, err error) {
	if order.Descriptor().Values().ByNumber(order.Number()) == nil {
		return orderedPage{}, newError(connect.CodeInvalidArgument, "order %d is not a %s", order.Number(), order.Descriptor().Name())
	}
	selected = orderedPage{isSorted: order.Number() != 0 || isDescending, isDescending: isDescending}
	if token := requested.GetToken(); selected.isSorted && token != "" {
		encoded, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil || json.Unmarshal(encoded, &selected.previous) != nil {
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
	if previous := selected.previous; previous != nil {
		if previous.Revision != 0 {
			if key := getKey(ID(previous.ID)); key.Revision == previous.Revision { // It has counted down with its neighbors.
				previous.sortKey = key
			}
		}
		index, isFound := slices.BinarySearchFunc(elements, *previous, selected.compareElements)
		if rest = elements[index:]; isFound {
			rest = rest[1:]
		}
	}
	if len(rest) > selected.Size {
		rest = rest[:selected.Size]
		encoded, _ := json.Marshal(rest[len(rest)-1]) // Integers and a string always encode.
		nextToken = base64.RawURLEncoding.EncodeToString(encoded)
	}
	return getRecords(rest, func(sorted sortedElement) ID { return ID(sorted.ID) }), nextToken, uint32(len(elements))
}
