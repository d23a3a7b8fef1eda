package node

import (
	"cmp"
	"iter"
	"strconv"

	"connectrpc.com/connect"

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
			return archive.Page{}, newInvalidTokenError(token)
		}
	}
	return parsed, nil
}

func newInvalidTokenError(token string) error {
	return newError(connect.CodeInvalidArgument, "page.token %.40q is not the next_page_token of a response", token)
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
