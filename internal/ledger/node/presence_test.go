package node

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/expectedfailure"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestPausedNodeReportsNoStaleKeepalive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 10 * time.Second
		collector := newPresenceCollector()
		require.NoError(t, collector.record(t.Context(), 1, false))
		time.Sleep(6 * interval)
		require.NoError(t, collector.record(t.Context(), 2, false))

		ctx, cancel := context.WithCancel(t.Context())
		collector.run(ctx, interval, func(relayIDs []protocol.RelayID, _ func(error)) {
			require.Equal(t, []protocol.RelayID{2}, relayIDs)
			cancel()
		})
	})
}

func TestAcknowledgedKeepaliveIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector := newPresenceCollector()
		var lostIDs []protocol.RelayID
		go collector.run(t.Context(), time.Second, func(relayIDs []protocol.RelayID, onDone func(error)) {
			lostIDs = relayIDs
			onDone(errors.New("the node is cut off from the majority"))
		})
		err := collector.record(t.Context(), 1, false)
		time.Sleep(2 * time.Second)
		synctest.Wait()
		var violation error
		if err == nil && len(lostIDs) > 0 {
			violation = fmt.Errorf("the keepalives of relays %v were acknowledged, and their report failed", lostIDs)
		}
		expectedfailure.Require(t, "lost-keepalives-lengthen-unpaid-time", violation)
	})
}
