package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
