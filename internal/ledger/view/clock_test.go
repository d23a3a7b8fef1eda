package view

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

// deliverRound shows clock a round of the given age. The ledger seals one every 2 s.
func deliverRound(clock *networkClock, age time.Duration) {
	if _, needsQuery := clock.observeRound(protocol.NewTimestamp(time.Now().Add(-age))); needsQuery {
		clock.observeQuery(time.Now(), protocol.NewTimestamp(time.Now().Add(-age%(2*time.Second))))
	}
}

func TestOldRoundsDoNotSetNetworkTimeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock := newNetworkClock(time.Now(), 2*time.Second)
		requireUnchanged := func() {
			now, _ := clock.getTime()
			require.WithinDuration(t, time.Now(), now, 0)
		}
		time.Sleep(time.Minute) // The rounds of a pause arrive at once.
		for age := time.Minute; age >= 0; age -= 2 * time.Second {
			deliverRound(clock, age)
			requireUnchanged()
		}
		for range 10 { // A node lags by a minute.
			time.Sleep(2 * time.Second)
			deliverRound(clock, time.Minute)
			requireUnchanged()
		}
	})
}

func TestNetworkClockConvergesFromAnyWallClock(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -6 * time.Second, 0, 6 * time.Second, 300 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			clock := newNetworkClock(time.Now().Add(skew), 2*time.Second)
			_, isSynchronized := clock.getTime()
			require.False(t, isSynchronized)
			for range lateRoundsPerQuery + 1 {
				time.Sleep(2 * time.Second)
				deliverRound(clock, time.Second)
			}
			now, isSynchronized := clock.getTime()
			require.True(t, isSynchronized)
			require.WithinDuration(t, time.Now(), now, time.Second, "skew %s", skew)
		})
	}
}

func TestNetworkClockIgnoresALedgerThatStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clock, lastRound := newNetworkClock(time.Now(), 2*time.Second), protocol.NewTimestamp(time.Now())
		for range 10 {
			time.Sleep(time.Minute)
			correction, _ := clock.observeRound(lastRound)
			require.Zero(t, correction)
		}
	})
}

func TestOnlyAQueryProvesThatTheViewLags(t *testing.T) {
	start := time.Unix(1_000_000, 0)
	clock, current := newNetworkClock(start, time.Second), protocol.Timestamp(start.UnixMilli())
	clock.observeRound(current.Add(-time.Minute))
	require.Zero(t, clock.getProvenLag(), "the ledger itself may have stalled")
	clock.observeQuery(time.Now(), current)
	require.Equal(t, time.Minute, clock.getProvenLag())
	clock.observeRound(current)
	require.Zero(t, clock.getProvenLag())
}

func TestQueryThatSpansALedgerOutageLeavesNoWrongClockSynchronized(t *testing.T) {
	const roundLength, outageLength = 2 * time.Second, 12 * time.Second
	// The query proves a part of the first skew, and none of the second.
	for _, skew := range []time.Duration{time.Hour, outageLength - roundLength} {
		synctest.Test(t, func(t *testing.T) {
			clock := newNetworkClock(time.Now().Add(skew), roundLength)
			queryStart := time.Now()
			clock.observeRound(protocol.NewTimestamp(queryStart))
			time.Sleep(outageLength)
			clock.observeQuery(queryStart, protocol.NewTimestamp(queryStart))
			for range lateRoundsPerQuery {
				deliverRound(clock, 0)
				now, isSynchronized := clock.getTime()
				require.False(t, isSynchronized, "skew %v: the synchronized clock is %v ahead", skew, time.Until(now))
				time.Sleep(roundLength)
			}
			deliverRound(clock, 0)
			now, isSynchronized := clock.getTime()
			require.True(t, isSynchronized)
			require.WithinDuration(t, time.Now(), now, 0, "skew %v", skew)
		})
	}
}
