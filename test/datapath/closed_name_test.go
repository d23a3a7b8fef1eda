package datapath_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
	"github.com/streamjury/streamjury/subscriber"
)

// checkResumptionOfAClosedName follows a stream to its closure, and passes the watchlist to prepareResumption. The name then gets a new stream.
func checkResumptionOfAClosedName(t *testing.T, prepareResumption func(*subscriber.Watchlist, *subscriber.WatchRequest)) error {
	n := newWatchedNetwork(t, "scores/1")
	request := n.newWatchRequest("scores/*")
	first := n.watch(request)
	n.publishScore("scores/1", "first")
	require.Equal(t, []string{"scores/1 first"}, n.readEvents(first, 1))
	n.closeScore("scores/1")
	n.ledger.WaitUntil("the closure is reported", func() bool { return n.readEvents(first, 1)[0] == "scores/1 closed" })
	prepareResumption(first, &request)
	first.Close()

	n.ledger.WaitUntil("no issuer lists the closed stream", func() bool { return n.countListedStreams() == issuerCount })
	n.addStream("scores/1")
	n.publishScore("scores/1", "later")
	n.ledger.WaitUntil("every issuer lists the new stream", func() bool { return n.countListedStreams() == 2*issuerCount })
	if event := n.readEvents(n.watch(request), 1)[0]; event != "scores/1 gap" {
		return fmt.Errorf("first event is %q, expected a possible gap", event)
	}
	return nil
}

func TestCursorFileKeepsAClosedName(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "cursors.json")
	require.NoError(t, checkResumptionOfAClosedName(t, func(watchlist *subscriber.Watchlist, request *subscriber.WatchRequest) {
		file, err := subscriber.OpenCursorFile(path)
		require.NoError(t, err)
		require.NoError(t, file.SaveWatchlist(watchlist))
		file.Close()
		file, err = subscriber.OpenCursorFile(path)
		require.NoError(t, err)
		defer file.Close()
		require.NoError(t, file.Resume(request))
	}))
}

func TestCursorsKeepAClosedName(t *testing.T) {
	t.Parallel()
	violation := checkResumptionOfAClosedName(t, func(watchlist *subscriber.Watchlist, request *subscriber.WatchRequest) {
		request.Cursors = watchlist.GetCursors()
	})
	expectedfailure.Require(t, "plain-cursors-forget-closed-name", violation, `first event is "scores/1 later"`)
}
