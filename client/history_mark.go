package client

import (
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// seenHistory remembers the newest point of the history that any node has shown to this client.
type seenHistory struct {
	logger         *slog.Logger
	refusalWarning rate.Sometimes

	mutex sync.Mutex
	mark  rpc.HistoryMark
	// header is the encoded mark; empty before the first response.
	header string
	// restoreCount counts the changes of lineage.
	restoreCount int
}

func newSeenHistory(logger *slog.Logger) *seenHistory {
	return &seenHistory{logger: logger, refusalWarning: rate.Sometimes{Interval: time.Minute}}
}

func (h *seenHistory) getHeader() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.header
}

func (h *seenHistory) getRestoreCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.restoreCount
}

// GetRestoreCount returns how many restores from a backup this client has noticed. Each may have lost acknowledged transactions.
func (c *Client) GetRestoreCount() int { return c.nodes.history.getRestoreCount() }

func (h *seenHistory) observeHeader(header string) {
	mark, err := rpc.ParseHistoryMark(header)
	if err != nil {
		return // An older node sends no mark.
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.header != "" && mark.LineageStartedAt > h.mark.LineageStartedAt {
		h.restoreCount++
		h.logger.Warn("the ledger was restored from a backup; what it acknowledged after that backup is lost", "lineage_id", fmt.Sprintf("%016x", mark.LineageID))
	} else if h.header != "" && (mark.LineageID != h.mark.LineageID || mark.RecordCount < h.mark.RecordCount) {
		return
	}
	h.mark, h.header = mark, header
}

func (h *seenHistory) observeRefusal(err error) {
	h.refusalWarning.Do(func() { h.logger.Warn("a ledger node was forked or rolled back", "error", err) })
}

// markingTransport sends the seen mark, or before the first one the known members, and takes the mark of each response.
type markingTransport struct {
	next  *http.Client
	nodes *nodePool
}

// Do implements connect.HTTPClient.
func (t markingTransport) Do(request *http.Request) (*http.Response, error) {
	if header := t.nodes.history.getHeader(); header != "" {
		request.Header.Set(rpc.HistoryHeader, header)
	} else {
		request.Header.Set(rpc.MembersHeader, t.nodes.describeMembers().Encode())
	}
	if request.URL.Path == apiv1connect.LedgerServiceKeepAliveProcedure {
		request.Header.Set(rpc.ClockHeader, strconv.FormatInt(t.nodes.now().UnixMilli(), 10))
	}
	response, err := t.next.Do(request)
	if err == nil {
		t.nodes.history.observeHeader(response.Header.Get(rpc.HistoryHeader))
	}
	return response, err
}
