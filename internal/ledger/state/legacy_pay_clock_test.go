package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestAssignmentPaysNoSilenceThatEndsInAnAbsence(t *testing.T) {
	requireFixedWithin(t, 2, lastLegacyVersion, func(_ *testing.T, network *statetest.Network) bool {
		runOutage(launchMeteredStream(network, 5), 25*time.Second, 1)
		network.Silent[1] = true
		network.CreateStreams(newOrder("scores", 5, 5*600, 1<<30))
		runOutage(network, epochLength, 1)
		return network.GetRelay(1).TotalPaid < 15
	})
}

func TestPositionAssignedDuringASilenceIsPaidFromItsAssignmentOrTheReturn(t *testing.T) {
	for remainingSilence, expectedPay := range map[time.Duration]float64{8 * time.Second: 600 + 580, 80 * time.Second: 520 + 510} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 2), 5)
		runOutage(network, 20*time.Second, 1)
		network.Silent[1] = true
		network.CreateStreams(newOrder("scores", 5, 5*600, 1<<30))
		runOutage(network, remainingSilence, 1)
		network.AdvanceEpochs(1)
		require.InDelta(t, expectedPay, network.GetRelay(1).TotalPaid, 4)
	}
}

func TestSettlementPaysNoSilenceThatAnInterruptionProlonged(t *testing.T) {
	requireFixedWithin(t, 2, lastLegacyVersion, func(_ *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5).AdvanceTime(epochLength - 50*time.Second)
		runOutage(network, 25*time.Second, 1)
		network.RecordInterruption()
		runOutage(network, epochLength, 1)
		return network.GetRelay(1).TotalPaid < 565
	})
}

func TestBriefLedgerOutagesWithoutKeepalivesArePaidOnAReport(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 2), 5)
	network.AdvanceTime(time.Minute)
	start := network.GetTime()
	for range 8 {
		network.RecordPresence([]protocol.RelayID{5})
		network.SealAndReveal(network.GetTime().Add(15 * time.Second))
	}
	network.MustSubmit(publisher, newServiceReport(1, start, network.GetTime()))
	network.CreateStreams(newOrder("scores", 5, 1, 1))
	network.SealAndReveal(network.GetTime().Add(time.Second))
	network.AdvanceEpochs(1)
	payment := getPayment(getLastSettlement(network), 1)
	require.InDelta(t, 600, payment.Amount, 2)
	require.LessOrEqual(t, payment.UnpaidMs, int64(1000))
}

func TestAnotherRelaysSilenceStopsNoPayAfterALateSeal(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, 2), 5)
	network.AdvanceTime(epochLength - 40*time.Second)
	runOutage(network, 26*time.Second, 5)
	network.SealAndReveal(network.GetTime().Add(6 * time.Second))
	runOutage(network, 10*time.Second, 1)
	settlement := getLastSettlement(network)
	require.Positive(t, settlement.UnobservedMs)
	require.Zero(t, getPayment(settlement, 1).UnpaidMs)
}
