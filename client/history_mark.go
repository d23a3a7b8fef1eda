package client

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// seenHistory remembers the newest points of the history that two different members have shown to this client. A node
// refuses the client only if it lacks both, so one member's false mark locks nobody out.
type seenHistory struct {
	logger         *slog.Logger
	refusalWarning rate.Sometimes

	mutex sync.Mutex
	// marks has at most two elements, the newest first.
	marks []seenMark
	// headers encodes the marks to send. It is empty until they suffice.
	headers []string
	// agreed is the oldest of the marks to send.
	agreed rpc.HistoryMark
	// restoreCount counts the changes of its lineage.
	restoreCount int
}

type seenMark struct {
	rpc.HistoryMark
	memberID  uint64
	isTrusted bool
}

func compareNewestFirst(a, b seenMark) int {
	return cmp.Or(cmp.Compare(b.LineageStartedAt, a.LineageStartedAt), cmp.Compare(b.RecordCount, a.RecordCount))
}

func newSeenHistory(logger *slog.Logger) *seenHistory {
	return &seenHistory{logger: logger, refusalWarning: rate.Sometimes{Interval: time.Minute}}
}

func (h *seenHistory) getHeaders() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.headers
}

// GetRestoreCount returns how many restores from a backup this client has noticed. Each may have lost acknowledged transactions.
func (c *Client) GetRestoreCount() int {
	c.nodes.history.mutex.Lock()
	defer c.nodes.history.mutex.Unlock()
	return c.nodes.history.restoreCount
}

func (h *seenHistory) observeMark(mark seenMark) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.IndexFunc(h.marks, func(held seenMark) bool { return held.memberID == mark.memberID }); index < 0 {
		h.marks = append(h.marks, mark)
	} else if compareNewestFirst(mark, h.marks[index]) <= 0 {
		h.marks[index] = mark
	}
	slices.SortStableFunc(h.marks, compareNewestFirst)
	h.marks = h.marks[:min(len(h.marks), rpc.MaxHistoryMarks)]
	sent := h.marks
	if sent[0].isTrusted {
		sent = sent[:1]
	} else if len(sent) < 2 {
		return
	}
	oldest := sent[len(sent)-1].HistoryMark
	if len(h.headers) > 0 && oldest.LineageStartedAt > h.agreed.LineageStartedAt {
		h.restoreCount++
		h.logger.Warn("the ledger was restored from a backup; what it acknowledged after that backup is lost", "lineage_id", fmt.Sprintf("%016x", oldest.LineageID))
	}
	h.agreed, h.headers = oldest, make([]string, len(sent))
	for index, held := range sent {
		h.headers[index] = held.Encode()
	}
}

func (h *seenHistory) observeRefusal(err error) {
	h.refusalWarning.Do(func() { h.logger.Warn("a ledger node was forked or rolled back", "error", err) })
}

// markingTransport sends the seen marks, or until they suffice the known members, and takes the mark of each response.
type markingTransport struct {
	node  *nodeConnection
	nodes *nodePool
}

// Do implements connect.HTTPClient.
func (t markingTransport) Do(request *http.Request) (*http.Response, error) {
	if headers := t.nodes.history.getHeaders(); len(headers) > 0 {
		request.Header[rpc.HistoryHeader] = headers
	} else {
		request.Header.Set(rpc.MembersHeader, t.nodes.describeMembers().Encode())
	}
	if request.URL.Path == apiv1connect.LedgerServiceKeepAliveProcedure {
		request.Header.Set(rpc.ClockHeader, strconv.FormatInt(t.nodes.now().UnixMilli(), 10))
	}
	if request.Context().Value(alignedReadContextKey{}) != nil {
		request.Header.Set(rpc.AlignedReadHeader, "1")
	}
	response, err := t.node.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	// A node sends no mark while it has no contact with a majority.
	if mark, err := rpc.ParseHistoryMark(response.Header.Get(rpc.HistoryHeader)); err == nil {
		t.nodes.history.observeMark(seenMark{HistoryMark: mark, memberID: t.node.member.Id, isTrusted: t.nodes.isTrusted(t.node)})
	}
	return response, nil
}
