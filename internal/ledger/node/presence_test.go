package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/evidence"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/protocol"
)

// runCollector starts a collector with slots of 24 minutes from now on.
func runCollector(t *testing.T, submit func(context.Context, *slotReport) error) *presenceCollector {
	parameters := genesis.NewParameters(24 * time.Hour)
	slots := timeset.NewSlots(parameters, time.Now().UnixMilli())
	collector := newPresenceCollector(parameters, func() (int64, int64) { return slots.Find(time.Now().UnixMilli()) }, submit)
	go collector.run(t.Context())
	return collector
}

func TestReportsKeepTheirSlotsUntilTheLedgerTakesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasQuorum atomic.Bool
		reported, start := make(chan *slotReport, 2*maxPendingSlots), time.Now()
		collector := runCollector(t, func(_ context.Context, report *slotReport) error {
			if !hasQuorum.Load() {
				time.Sleep(time.Minute)
				return context.DeadlineExceeded
			}
			reported <- report
			return nil
		})
		for id := range protocol.RelayID(maxPendingSlots + 5) {
			require.NoError(t, collector.record(t.Context(), id, false))
			time.Sleep(collector.interval)
		}
		hasQuorum.Store(true)
		time.Sleep(collector.interval)
		require.Len(t, reported, maxPendingSlots)
		for id := protocol.RelayID(5); len(reported) > 0; id++ {
			report := <-reported
			require.Equal(t, map[protocol.RelayID]struct{}{id: {}}, report.relayIDs)
			require.Equal(t, start.Add(time.Duration(id)*collector.interval).UnixMilli(), report.startMs)
		}
	})
}

func TestEarlyReportsLeaveRoomForTheLastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var reportCount atomic.Int64
		collector, start := runCollector(t, func(context.Context, *slotReport) error { reportCount.Add(1); return nil }), time.Now()
		require.NoError(t, collector.record(t.Context(), 1, true))
		require.Equal(t, maxReportDelay, time.Since(start))
		for time.Since(start) < collector.interval {
			require.NoError(t, collector.record(t.Context(), 2, true))
		}
		require.EqualValues(t, evidence.MaxReportsPerSlot-1, reportCount.Load())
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
		collector := newPresenceCollector(genesis.NewParameters(time.Minute), nil, nil)
		for range 2 {
			require.False(t, collector.acceptDelayed(1))
			require.False(t, collector.acceptDelayed(1))
			for range 20 {
				time.Sleep(interval)
				require.True(t, collector.acceptDelayed(1))
			}
			time.Sleep(2 * grace)
		}
	})
}
