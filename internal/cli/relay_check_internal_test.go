package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestClockCheckAllowsForOneRound(t *testing.T) {
	network := &apiv1.Network{Status: &apiv1.NetworkStatus{TimeMs: 100_000}, Parameters: &apiv1.Parameters{RoundMs: 2000}}
	for nowMs, isAccepted := range map[int64]bool{97_999: false, 98_000: true, 104_000: true, 104_001: false} {
		_, err := checkClock(time.UnixMilli(nowMs), network)
		require.Equal(t, isAccepted, err == nil, "at %d ms", nowMs)
	}
}

func TestPublisherIsNotReadyWhileAMessageWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var progress publishProgress
		go progress.trackConfirmations(t.Context(), failingConfirmer{})
		progress.recordRead() // Publish blocks.
		time.Sleep(maxReadyConfirmationDelay)
		require.NoError(t, progress.checkReadiness())
		time.Sleep(time.Second)
		require.ErrorContains(t, progress.checkReadiness(), "unconfirmed for 11s")
		progress.recordQueued(1, 1)
		time.Sleep(time.Second)
		require.NoError(t, progress.checkReadiness())
	})
}
