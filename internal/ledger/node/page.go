package node

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

const defaultPageSize = 100

// parsePage decodes a token, which is the decimal cursor of the page's first element.
func parsePage(requested *apiv1.Page) (archive.Page, error) {
	parsed := archive.Page{Size: int(min(cmp.Or(requested.GetSize(), defaultPageSize), rpc.MaxPageSize))}
	if token := requested.GetToken(); token != "" {
		var err error
		if parsed.Cursor, err = strconv.ParseUint(token, 10, 64); err != nil {
			return archive.Page{}, newError(connect.CodeInvalidArgument, "page.token %.40q is not the next_page_token of a response", token)
		}
	}
	return parsed, nil
}

// formatPageToken returns the empty token for cursor 0, which ends a list.
func formatPageToken(cursor uint64) string {
	if cursor == 0 {
		return ""
	}
	return strconv.FormatUint(cursor, 10)
}

// cutPage returns the part of the ascending ids that the page selects, and the token of the next page.
func cutPage[ID ~uint32](selected archive.Page, ids iter.Seq[ID]) (pageIDs []ID, nextToken string, totalCount uint32) {
	for id := range ids {
		totalCount++
		switch {
		case uint64(id) < selected.Cursor:
		case len(pageIDs) < selected.Size:
			pageIDs = append(pageIDs, id)
		case nextToken == "":
			nextToken = formatPageToken(uint64(id))
		}
	}
	return pageIDs, nextToken, totalCount
}

// orderedPage is a page of a list that the caller may sort. The cursor of a sorted list is an offset.
type orderedPage struct {
	archive.Page
	isSorted, isDescending bool
}

type sortKey struct {
	number uint64
	text   string
}

func parseOrderedPage(requested *apiv1.Page, order protoreflect.Enum, isDescending bool) (orderedPage, error) {
	if order.Descriptor().Values().ByNumber(order.Number()) == nil {
		return orderedPage{}, newError(connect.CodeInvalidArgument, "order %d is not a %s", order.Number(), order.Descriptor().Name())
	}
	page, err := parsePage(requested)
	return orderedPage{page, order.Number() != 0 || isDescending, isDescending}, err
}

// cutOrderedPage is cutPage in the order of getKey, and then of the IDs.
func cutOrderedPage[ID ~uint32](selected orderedPage, ids iter.Seq[ID], getKey func(ID) sortKey) (pageIDs []ID, nextToken string, totalCount uint32) {
	if !selected.isSorted {
		return cutPage(selected.Page, ids)
	}
	type element struct {
		sortKey
		id ID
	}
	var elements []element
	for id := range ids {
		elements = append(elements, element{getKey(id), id})
	}
	slices.SortFunc(elements, func(left, right element) int {
		return cmp.Or(cmp.Compare(left.number, right.number), strings.Compare(left.text, right.text), cmp.Compare(left.id, right.id))
	})
	if selected.isDescending {
		slices.Reverse(elements)
	}
	rest := elements[min(selected.Cursor, uint64(len(elements))):]
	if len(rest) > selected.Size {
		rest, nextToken = rest[:selected.Size], formatPageToken(selected.Cursor+uint64(selected.Size))
	}
	return getRecords(rest, func(sorted element) ID { return sorted.id }), nextToken, uint32(len(elements))
}

// iterateIDs yields the dense IDs from 1 to count.
func iterateIDs[ID ~uint32](count int) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for id := 1; id <= count && yield(ID(id)); id++ {
		}
	}
}

func filterIDs[ID any](ids iter.Seq[ID], matches func(ID) bool) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for id := range ids {
			if matches(id) && !yield(id) {
				return
			}
		}
	}
}

func getRecords[ID, Record any](ids []ID, get func(ID) Record) []Record {
	records := make([]Record, len(ids))
	for index, id := range ids {
		records[index] = get(id)
	}
	return records
}
