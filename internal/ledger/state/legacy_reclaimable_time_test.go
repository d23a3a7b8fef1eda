package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestClosedStreamKeepsReclaimablePayUntilTheReturnOrTheExpiry(t *testing.T) {
	for secondStop, expectedPay := range map[time.Duration]int{epochLength: 12 + 10 + 30, 4 * epochLength: 12} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
		startMs := int64(network.GetTime())
		runOutage(network, time.Minute, 1)
		network.SealAndReveal(network.GetTime().Add(30 * time.Second))
		runOutage(network, 4*time.Second, 1)
		network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
		runOutage(network, secondStop, 1)
		for range 2 {
			network.RecordDatedPresence([]protocol.RelayID{1}, nil, &apiv1.ReportedDowntime{
				RelayId: 1, Period: &apiv1.Period{StartMs: startMs + 90_000, EndMs: int64(network.GetTime())},
				EarlierUptimes: []*apiv1.Period{{StartMs: startMs + 60_000, EndMs: startMs + 90_000}}, FirstDowntimeMs: 60_000,
			})
		}
		network.AdvanceEpochs(1)
		require.EqualValues(t, expectedPay, network.GetRelay(1).TotalPaid)
		require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, network.GetStream(1).Status)
		require.Zero(t, network.GetStream(1).TotalShortfall)
		require.NoError(t, network.CheckInvariants())
	}
}
