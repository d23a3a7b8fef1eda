package node

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"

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

// idPage is a page of a list by ascending ID. Its token is the cursor, a dot and totalCount, so that only the first page
// visits every element.
type idPage struct {
	archive.Page
	totalCount uint32
}

func parseIDPage(requested *apiv1.Page) (selected idPage, err error) {
	cursorText, countText, hasCount := strings.Cut(requested.GetToken(), ".")
	selected.Page, err = parsePage(&apiv1.Page{Size: requested.GetSize(), Token: cursorText})
	if hasCount {
		count, countErr := strconv.ParseUint(countText, 10, 32)
		if selected.totalCount = uint32(count); countErr != nil || err != nil {
			return idPage{}, newInvalidTokenError(requested.Token)
		}
	}
	return selected, err
}

func formatIDToken(nextID, totalCount uint32) string { return fmt.Sprintf("%d.%d", nextID, totalCount) }

// getFirstID returns the lowest ID that cutPage needs. A token of an older release has no count.
func (p idPage) getFirstID() uint64 {
	if p.totalCount == 0 {
		return 0
	}
	return p.Cursor
}

// cutPage returns the part of the ascending ids that the page selects, and the token of the next page.
func cutPage[ID ~uint32](selected idPage, ids iter.Seq[ID]) (pageIDs []ID, nextToken string, totalCount uint32) {
	var nextID ID
	for id := range ids {
		if totalCount++; uint64(id) < selected.Cursor {
			continue
		}
		if len(pageIDs) < selected.Size {
			pageIDs = append(pageIDs, id)
		} else if nextID = cmp.Or(nextID, id); selected.totalCount != 0 {
			break
		}
	}
	if totalCount = cmp.Or(selected.totalCount, totalCount); nextID != 0 {
		nextToken = formatIDToken(uint32(nextID), totalCount)
	}
	return pageIDs, nextToken, totalCount
}

// iterateIDs yields the IDs from 1 to count that are at least firstID.
func iterateIDs[ID ~uint32](firstID uint64, count int) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for id := max(firstID, 1); id <= uint64(count) && yield(ID(id)); id++ {
		}
	}
}

// seekID yields those of the ascending ids that are at least firstID.
func seekID[ID ~uint32](firstID uint64, ids []ID) iter.Seq[ID] {
	return slices.Values(ids[sort.Search(len(ids), func(index int) bool { return uint64(ids[index]) >= firstID }):])
}

// maxIDsPerLock bounds one hold of the state's lock by a list to about a millisecond.
const maxIDsPerLock = 1024

// filterIDs is called with the state's read lock, and lets entries be applied between two IDs. An ID that it has yielded may
// therefore stop matching before it ends.
func filterIDs[ID any](readLock sync.Locker, ids iter.Seq[ID], matches func(ID) bool) iter.Seq[ID] {
	return func(yield func(ID) bool) {
		visitedCount := 0
		for id := range ids {
			if visitedCount++; visitedCount%maxIDsPerLock == 0 {
				readLock.Unlock()
				readLock.Lock()
			}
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
