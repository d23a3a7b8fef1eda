package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestPausedNodeReportsNoStaleKeepalive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 10 * time.Second
		collector := newPresenceCollector()
		require.NoError(t, collector.record(t.Context(), 1, false, nil))
		time.Sleep(6 * interval)
		require.NoError(t, collector.record(t.Context(), 2, false, nil))

		ctx, cancel := context.WithCancel(t.Context())
		collector.run(ctx, interval, func(relayIDs []protocol.RelayID, _ []*apiv1.ReportedDowntime, _ func(error)) {
			require.Equal(t, []protocol.RelayID{2}, relayIDs)
			cancel()
		})
	})
}

func TestContactIsContinuousOnlyWithoutAGapBetweenProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor, start := newQuorumMonitor(), time.Now()
		for range 10 {
			monitor.recordProbe(time.Now())
			time.Sleep(quorumProbeInterval)
		}
		require.True(t, monitor.hasContinuousContact(start))
		time.Sleep(maxProbeGap)
		require.False(t, monitor.hasContinuousContact(start))
		monitor.recordProbe(time.Now())
		require.False(t, monitor.hasContinuousContact(start))
		require.True(t, monitor.hasContinuousContact(time.Now()))
	})
}

func TestDelayedKeepalivesCountOnlyIfTheyKeepArriving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, grace = time.Second, 6 * time.Second
		collector := newPresenceCollector()
		for range 2 {
			require.False(t, collector.acceptDelayed(1, interval, grace))
			require.False(t, collector.acceptDelayed(1, interval, grace))
			for range 20 {
				time.Sleep(interval)
				require.True(t, collector.acceptDelayed(1, interval, grace))
			}
			time.Sleep(2 * grace)
		}
	})
}
