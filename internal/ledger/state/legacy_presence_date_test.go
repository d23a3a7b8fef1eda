package state_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// getReportDate returns the date of a report that is made sinceSeal after the last seal.
func getReportDate(network *statetest.Network, sinceSeal time.Duration) *apiv1.ReportDate {
	timeMs := int64(network.GetTime().Add(sinceSeal))
	return &apiv1.ReportDate{MinTimeMs: timeMs, MaxTimeMs: timeMs, SealedRound: uint64(network.GetSealedRound())}
}

func TestDelayOfTheLastReportChangesNoPayForAStop(t *testing.T) {
	const stop = 50 * time.Second
	for _, start := range []time.Duration{time.Minute, epochLength - 30*time.Second, epochLength - 16*time.Second} {
		for delay := time.Duration(0); delay <= 22*time.Second; delay += 2 * time.Second {
			network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
			network.AdvanceTime(start)
			network.Silent[1] = true
			network.AdvanceTime(10 * time.Second)
			date := getReportDate(network, 0)
			network.AdvanceTime(delay)
			network.RecordDatedPresence([]protocol.RelayID{1}, date)
			runOutage(network, stop-delay, 1)
			network.ReportPresence()
			network.AdvanceEpochs(3 - int(network.GetEpoch()))
			require.EqualValues(t, 50_000-12_000-10_000, sumUnpaidMs(network, 1), "start %v, delay %v", start, delay)
			require.EqualValues(t, 2*600-28, network.GetRelay(1).TotalPaid, "start %v, delay %v", start, delay)
			require.NoError(t, network.CheckInvariants())
		}
	}
}

func TestRunningRelayIsPaidIfEveryReportIsDelayed(t *testing.T) {
	const delayRounds, intervalRounds = 10, 5
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.Silent[1] = true
	var dates []*apiv1.ReportDate
	for round := 0; network.GetEpoch() < 3; round++ {
		dates = append(dates, getReportDate(network, 0))
		if round >= delayRounds && round%intervalRounds == 0 {
			network.RecordDatedPresence([]protocol.RelayID{1}, dates[round-delayRounds])
		}
		network.AdvanceRound()
	}
	clear(network.Silent)
	network.AdvanceEpochs(1)
	require.Equal(t, network.GetRelay(2).TotalPaid, network.GetRelay(1).TotalPaid)
	require.Zero(t, sumUnpaidMs(network, 1))
}

func TestReturnDuringALateRoundPaysNoEarlierDowntime(t *testing.T) {
	const lateRound = 20 * time.Second
	for _, start := range []time.Duration{0, epochLength - 64*time.Second} {
		for sinceSeal, expectedMs := range map[time.Duration]int64{
			0:             60_000 - 12_000 - 10_000,
			lateRound:     80_000 - 12_000 - 10_000,
			math.MaxInt64: 80_000 - 12_000 - 10_000,
		} {
			network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
			network.AdvanceTime(start)
			runOutage(network, time.Minute, 1)
			network.RecordDatedPresence([]protocol.RelayID{1}, getReportDate(network, sinceSeal))
			network.State = forkNetwork(t, network).State
			network.SealAndReveal(network.GetTime().Add(lateRound))
			network.AdvanceEpochs(3 - int(network.GetEpoch()))
			require.Equal(t, expectedMs, sumUnpaidMs(network, 1), "start %v, report %v after the seal", start, sinceSeal)
			require.EqualValues(t, 2*600-expectedMs/1000, network.GetRelay(1).TotalPaid, "start %v, report %v after the seal", start, sinceSeal)
		}
	}
}

func TestReportOlderThanTheGraceEndsNoAbsence(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	date := getReportDate(network, time.Second)
	runOutage(network, time.Minute, 1)
	network.RecordDatedPresence([]protocol.RelayID{1}, date)
	require.True(t, network.GetRelay(1).Absent)
}

func TestReturnJustBeforeALateRoundIsPaidFromItsReport(t *testing.T) {
	for _, start := range []time.Duration{time.Minute, epochLength - 88*time.Second} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
		network.AdvanceTime(start)
		runOutage(network, time.Minute, 1)
		date := getReportDate(network, 0)
		network.SealAndReveal(network.GetTime().Add(30 * time.Second))
		network.State = forkNetwork(t, network).State
		network.RecordDatedPresence([]protocol.RelayID{1}, date)
		network.AdvanceEpochs(3 - int(network.GetEpoch()))
		require.EqualValues(t, 60_000-12_000-10_000, sumUnpaidMs(network, 1), "start %v", start)
		require.EqualValues(t, 2*600-38, network.GetRelay(1).TotalPaid, "start %v", start)
		require.NoError(t, network.CheckInvariants())
	}
}

func TestLateRoundAcrossAnEpochEndPaysNoAbsentRelay(t *testing.T) {
	for _, leaves := range []bool{false, true} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
		network.AdvanceTime(epochLength - 88*time.Second)
		runOutage(network, time.Minute, 1)
		network.SealAndReveal(network.GetTime().Add(30 * time.Second))
		if leaves {
			network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
		}
		runOutage(network, 2*epochLength, 1)
		require.EqualValues(t, 600-88+12, network.GetRelay(1).TotalPaid)
		require.NoError(t, network.CheckInvariants())
	}
}
