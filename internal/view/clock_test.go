package view

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

func TestNetworkClockConvergesFromAnyWallClock(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -6 * time.Second, 0, 6 * time.Second, 300 * 24 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			clock := newNetworkClock(time.Now().Add(skew), 2*time.Second)
			_, isSynchronized := clock.getTime()
			require.False(t, isSynchronized)
			for range laggingUpdateLimit {
				time.Sleep(5 * time.Second)
				clock.observeRound(protocol.NewTimestamp(time.Now().Add(-time.Second)))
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
			require.Zero(t, clock.observeRound(lastRound))
		}
	})
}
