package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func sumUnpaidMs(network *statetest.Network, relayID protocol.RelayID) (unpaidMs int64) {
	for _, settlement := range network.ListSettlements() {
		payment := getPayment(settlement, relayID)
		unpaidMs += payment.GetUnpaidMs() + payment.GetCarriedUnpaidMs()
	}
	return unpaidMs
}

func TestOutageCostsTheSamePayAcrossAnEpochEnd(t *testing.T) {
	for _, start := range []time.Duration{time.Minute, epochLength - 30*time.Second, epochLength - 16*time.Second} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
		network.AdvanceTime(start)
		runOutage(network, time.Minute, 1)
		network.AdvanceTime(2*epochLength - start)
		require.EqualValues(t, 2*600-40, network.GetRelay(1).TotalPaid, "start %v", start)
		require.EqualValues(t, 40_000, sumUnpaidMs(network, 1), "start %v", start)
	}
}

func TestAssignmentAfterLedgerOutageCostsNoPay(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.AdvanceTime(time.Minute)
	network.SealAndReveal(network.GetTime().Add(time.Minute))
	network.CreateStreams(newOrder("scores", 5, 5*600, 1<<30))
	runOutage(network, 8*time.Second, 1) // Shorter than the interval between keepalives.
	network.AdvanceEpochs(1)
	require.Zero(t, sumUnpaidMs(network, 1))
	require.Equal(t, network.GetRelay(2).TotalPaid, network.GetRelay(1).TotalPaid)
}

func TestUnpaidTimeIncludesTheSilenceBeforeALedgerOutage(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	runOutage(network, 30*time.Second, 1)
	runLedgerOutage(network, time.Minute)
	runOutage(network, time.Minute, 1)
	network.AdvanceEpochs(1)
	require.EqualValues(t, 600_000-60_000, 1000*int64(network.GetRelay(1).TotalPaid)+sumUnpaidMs(network, 1))
}

func TestKeepaliveThatAnElectionLostCostsNoPayBeforeAnOutage(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.SealAndReveal(network.GetTime().Add(20 * time.Second))
	runOutage(network, epochLength, 1)
	require.GreaterOrEqual(t, int(network.GetRelay(1).TotalPaid), 20)
}

func TestClosedStreamKeepsItsDepositForUndecidedTime(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.AdvanceTime(epochLength - 24*time.Second)
	runOutage(network, 20*time.Second, 1)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	runOutage(network, 6*time.Second, 1)
	network.AdvanceEpochs(1)
	require.Equal(t, []uint64{596, 596, 596, 596, 596}, listTotalPaid(network))
	require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, network.GetStream(1).Status)
}

func TestClaimsReachThePayForUndecidedTime(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.AdvanceTime(epochLength - 24*time.Second)
	runOutage(network, 26*time.Second, 1)
	epochMs := uint64(epochLength.Milliseconds())
	network.MustSubmit(service, &apiv1.WithholdPay{
		Epoch: 1, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
		Claims: []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 2 * epochMs, DeliveryLossMs: epochMs}},
	})
	network.AdvanceEpochs(1)
	require.EqualValues(t, 12_000, getLastSettlement(network).Charges[0].CarriedServiceMs)
	require.EqualValues(t, 600, network.GetRelay(1).Penalties.GetDeductedPay())
}

func TestReportsOfAnOutageArePaidInAnyOrder(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	start := network.GetTime()
	runLedgerOutage(network, 200*time.Second)
	for _, offset := range []time.Duration{150 * time.Second, 50 * time.Second, 0, 100 * time.Second, 25 * time.Second} {
		network.MustSubmit(publisher, newServiceReport(1, start.Add(offset), start.Add(offset+50*time.Second)))
	}
	network.AdvanceEpochs(1)
	require.EqualValues(t, 600, network.GetRelay(1).TotalPaid)
}

func TestEpochEndMakesNoLateRoundUnobserved(t *testing.T) {
	for _, start := range []time.Duration{time.Minute, epochLength - 14*time.Second} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
		network.AdvanceTime(start)
		network.SealAndReveal(network.GetTime().Add(30 * time.Second))
		network.AdvanceEpochs(3 - int(network.GetEpoch()))
		require.EqualValues(t, 2*600, network.GetRelay(1).TotalPaid, "start %v", start)
	}
}

func TestPaymentStatesItsUndecidedTime(t *testing.T) {
	for _, outageLength := range []time.Duration{26 * time.Second, time.Minute} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
		network.AdvanceTime(epochLength - 24*time.Second)
		runOutage(network, outageLength, 1)
		payment := getPayment(network.ListSettlements()[0], 1)
		require.Positive(t, payment.UndecidedMs)
		require.Equal(t, epochLength.Milliseconds(), 1000*int64(payment.Amount)+payment.UnpaidMs+payment.UndecidedMs)
		require.Len(t, figures.ExplainEarning(&apiv1.Earning{Payment: payment}), 1)
	}
}

func TestEpochThatEndsBeforeTheFirstKeepaliveCostsNoPay(t *testing.T) {
	requireFixedByLegacyRules3(t, func(t *testing.T, network *statetest.Network) bool {
		updateMeteredStream(launchMeteredStream(network, 5), 2*5*600, 5)
		runLedgerOutage(network, epochLength-10*time.Second)
		// Relay 1 reconnects after the epoch's end, and relay 2 never does.
		runOutage(network, 16*time.Second, 1, 2)
		reportAllService(t, network)
		runOutage(network, epochLength-6*time.Second, 2)
		return slices.Equal(listTotalPaid(network)[:3], []uint64{600 + 2*600, 590, 600 + 2*600}) && getPayment(network.ListSettlements()[0], 1).GetUnpaidMs() == 0
	})
}

func TestElectionsKeepNoDeadRelayPaidUntilItsReturn(t *testing.T) {
	for _, interruptionCount := range []int{1, 5} {
		requireFixedByLegacyRules3(t, func(_ *testing.T, network *statetest.Network) bool {
			launchMeteredStream(network, 5).AdvanceTime(time.Minute)
			for range interruptionCount {
				runOutage(network, 30*time.Second, 1)
				network.RecordInterruption()
			}
			runOutage(network, 30*time.Second, 1)
			network.AdvanceEpochs(1)
			// An absence is unpaid from one interval and one round after the last keepalive to one interval before the next.
			amounts := listTotalPaid(network)
			return int(amounts[1]-amounts[0]) == 30*interruptionCount+32-22 && amounts[1] == 600
		})
	}
}

func TestSilenceWithinTheGraceIsPaidDespiteElections(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	for range 3 {
		runOutage(network, 10*time.Second, 1)
		network.RecordInterruption()
	}
	network.AdvanceRound()
	runOutage(network, 10*time.Second, 1) // Up to the keepalive that is due.
	runLedgerOutage(network, time.Minute)
	runOutage(network, 30*time.Second, 1)
	network.AdvanceEpochs(1)
	require.Equal(t, network.GetRelay(2).TotalPaid, network.GetRelay(1).TotalPaid)
}

func TestSilenceBeforeAndAfterAnOutageAddsUp(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	runOutage(network, 28*time.Second, 1)
	runLedgerOutage(network, time.Minute)
	runOutage(network, 28*time.Second, 1)
	network.AdvanceEpochs(1)
	const servedSeconds, graceSeconds = 600 - 28 - 60 - 28, 33
	require.LessOrEqual(t, int(network.GetRelay(1).TotalPaid), servedSeconds+graceSeconds)
	require.GreaterOrEqual(t, int(network.GetRelay(1).TotalPaid), servedSeconds)
}

func TestClosedStreamKeepsOnlyThePayForUndecidedTime(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	runLedgerOutage(network, time.Minute)
	runOutage(network, 2*epochLength, 1)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	runOutage(network, epochLength, 1)
	require.EqualValues(t, 10+2+1+10+1, network.GetStream(1).Deposit, "an excused interval and round, a reclaimable interval, and the rounding of each")
	require.NoError(t, network.CheckInvariants())
	runOutage(network, 4*epochLength, 1)
	require.Equal(t, 1<<30-network.GetStream(1).TotalPaid, network.GetStream(1).Refund)
	require.NoError(t, network.CheckInvariants())
}
