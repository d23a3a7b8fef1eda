package view

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/agreed"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestSealsThatCatchUpMoveNoClock(t *testing.T) {
	const epochLength, outageLength = 10 * time.Minute, 12*time.Hour + time.Second
	synctest.Test(t, func(t *testing.T) {
		network := statetest.NewNetwork(t, epochLength)
		network.Launch()
		network.AdvanceTime(time.Minute)
		offset := time.Until(network.GetTime().Time())
		getTrueTime := func() time.Time { return time.Now().Add(offset) }
		clock, known := newNetworkClock(getTrueTime(), 2*time.Second), agreed.NewSnapshot(network.GetParameters())
		sources := &agreed.Agreement{
			Logger: slog.New(slog.DiscardHandler), GetSnapshot: func() *Snapshot { return known }, OnAgreed: func(_, _ *Snapshot, _ time.Time) {},
			OnClock: func(ledgerTime protocol.Timestamp) {
				if _, needsQuery := clock.observeRound(ledgerTime); needsQuery {
					clock.observeQuery(time.Now(), ledgerTime)
				}
			},
		}
		_, watch := sources.OpenSource(func() {})
		watch.HandleUpdate(&apiv1.WatchUpdate{Version: 1, Status: network.GetStatus()}, true)

		time.Sleep(outageLength)
		sealCount := 0
		for returnedAt := protocol.NewTimestamp(getTrueTime()); network.GetTime() < returnedAt; sealCount++ {
			network.SealRound(returnedAt)
			watch.HandleUpdate(&apiv1.WatchUpdate{Version: 1, Status: network.GetStatus()}, true)
			now, isSynchronized := clock.getTime()
			require.WithinDuration(t, getTrueTime(), now, 0, "seal %d", sealCount)
			require.True(t, isSynchronized, "seal %d", sealCount)
		}
		require.Greater(t, sealCount, lateRoundsPerQuery+1)
	})
}
