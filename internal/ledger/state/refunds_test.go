package state_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
)

func TestClosedStreamKeepsOnlyThePayForUnreportedService(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	runLedgerOutage(network, epochLength-10*time.Second)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	network.AdvanceEpochs(1)
	require.EqualValues(t, 5*(590-30+1), network.GetStream(1).Deposit)
	require.NoError(t, network.CheckInvariants())
}

// After the first refund, all of the undecided and the unreported time turns out to be service.
func TestPartialRefundCausesNoShortfall(t *testing.T) {
	for _, payPerEpoch := range []uint64{3000, 3001, 3499, 4777, 5999, 1_000_003} {
		for _, outage := range []time.Duration{time.Minute, epochLength - 70*time.Second, epochLength - 6*time.Second} {
			network := populateAndLaunch(statetest.NewNetwork(t, epochLength), 5, newOrder("quotes", 5, payPerEpoch, 1<<30))
			runLedgerOutage(network, outage)
			openTime := min(time.Minute, epochLength-outage-2*time.Second)
			runOutage(network, openTime, 1)
			network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
			runOutage(network, epochLength-outage-openTime, 1)
			settled := network.GetStream(1).CloneVT()
			require.Positive(t, settled.Refund)
			reportDowntime(network, nil, network.GetTime(), network.GetTime())
			reportAllService(t, network)
			network.AdvanceEpochs(1)
			closed := network.GetStream(1)
			require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, closed.Status)
			require.Greater(t, closed.TotalPaid, settled.TotalPaid)
			require.Zero(t, closed.TotalShortfall, "pay_per_epoch %d, outage %v", payPerEpoch, outage)
			require.NoError(t, network.CheckInvariants())
		}
	}
}

// No publisher reports, so the stream keeps the pay for an outage for as long as the ledger lists it. A later outage stops that
// clock, and with short epochs the two graces alone last an epoch.
func TestClosedStreamIsRefundedOnceItsOutageExpires(t *testing.T) {
	const shortEpoch, grace, round = 12 * time.Second, 6 * time.Second, 250 * time.Millisecond
	var longestWait time.Duration
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		network := launchMeteredStream(statetest.NewNetwork(t, shortEpoch), 5)
		funding := network.GetStream(1).Deposit
		network.AdvanceTime(shortEpoch + time.Duration(random.IntN(48))*round)
		runLedgerOutage(network, 8*time.Second)
		network.AdvanceTime(round)
		network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
		closedAt := network.GetTime()
		for uptime := round; uptime <= shortEpoch*3/2+2*grace; uptime += round {
			if network.AdvanceTime(round); uptime > grace+shortEpoch/4 && random.IntN(50) == 0 {
				runLedgerOutage(network, 8*time.Second)
			}
			if network.GetStream(1).Deposit > 0 {
				longestWait = max(longestWait, network.GetTime().Sub(closedAt))
			}
		}
		network.AdvanceEpochs(1)
		closed := network.GetStream(1)
		require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, closed.Status, "seed %d", seed)
		require.Equal(t, funding-closed.TotalPaid, closed.Refund, "seed %d", seed)
	}
	require.Greater(t, longestWait, 4*shortEpoch)
}
