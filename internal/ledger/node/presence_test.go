package node

import (
	"context"
	"math/rand/v2"
	"sync"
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
	return runCollectorWithClockDelay(t, 0, submit)
}

// runCollectorWithClockDelay is runCollector for a node that gets a majority's clocks after clockDelay.
func runCollectorWithClockDelay(t *testing.T, clockDelay time.Duration, submit func(context.Context, *slotReport) error) *presenceCollector {
	parameters := genesis.NewParameters(24 * time.Hour)
	slots, start := timeset.NewSlots(parameters, time.Now().UnixMilli()), time.Now()
	collector := newPresenceCollector(parameters, func(at time.Time) (startMs, endMs int64, isKnown bool) {
		if isKnown = time.Since(start) >= clockDelay; isKnown {
			startMs, endMs = slots.Find(at.UnixMilli())
		}
		return startMs, endMs, isKnown
	}, submit)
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
		relayIDs := map[int64]map[protocol.RelayID]struct{}{}
		for len(reported) > 0 {
			report := <-reported
			relayIDs[report.startMs] = report.relayIDs
		}
		for id := protocol.RelayID(5); id < maxPendingSlots+5; id++ {
			require.Equal(t, map[protocol.RelayID]struct{}{id: {}}, relayIDs[start.Add(time.Duration(id)*collector.interval).UnixMilli()])
		}
	})
}

// The time is virtual. A commit takes half a slot.
func TestBacklogDelaysNoReportOfTheCurrentSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitDuration = 12 * time.Minute
		var hasQuorum atomic.Bool
		collector := runCollector(t, func(context.Context, *slotReport) error {
			if !hasQuorum.Load() {
				return context.DeadlineExceeded
			}
			time.Sleep(commitDuration)
			return nil
		})
		for range 10 {
			require.NoError(t, collector.record(t.Context(), 1, false))
			time.Sleep(collector.interval)
		}
		time.Sleep(maxReportDelay / 2)
		hasQuorum.Store(true)
		start := time.Now()
		require.NoError(t, collector.record(t.Context(), 1, true))
		require.LessOrEqual(t, time.Since(start), commitDuration+maxReportDelay)
	})
}

func TestUndatedKeepalivesAreReportedForTheSlotsOfTheirArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clockDelay = 24 * time.Hour
		type sighting struct {
			startMs int64
			id      protocol.RelayID
		}
		var mutex sync.Mutex
		expected, reported, start := map[sighting]bool{}, map[sighting]bool{}, time.Now()
		collector := runCollectorWithClockDelay(t, clockDelay, func(_ context.Context, report *slotReport) error {
			mutex.Lock()
			defer mutex.Unlock()
			for id := range report.relayIDs {
				reported[sighting{report.startMs, id}] = true
			}
			return nil
		})
		random := rand.New(rand.NewPCG(1, 2))
		for ; time.Since(start) < clockDelay+time.Hour; time.Sleep(time.Minute) {
			for id := protocol.RelayID(1); id <= 40; id++ { // A relay's ID is its mean number of minutes between keepalives.
				if random.IntN(int(id)) == 0 {
					require.NoError(t, collector.record(t.Context(), id, false))
					expected[sighting{start.Add(time.Since(start).Truncate(collector.interval)).UnixMilli(), id}] = true
				}
			}
		}
		time.Sleep(2 * collector.interval)
		mutex.Lock()
		defer mutex.Unlock()
		require.Equal(t, expected, reported)
	})
}

func TestUndatedKeepalivesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector := newPresenceCollector(genesis.NewParameters(time.Minute), func(time.Time) (int64, int64, bool) { return 0, 0, false }, nil)
		for range 100 * maxPendingSlots {
			require.Error(t, collector.record(t.Context(), 1, true), "an overdue relay must not count as reported")
			time.Sleep(collector.interval / 10)
		}
		require.Len(t, collector.undated[1], 2*maxPendingSlots)
		require.GreaterOrEqual(t, time.Since(collector.undated[1][0]), (maxPendingSlots-1)*collector.interval)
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
