package state_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/expectedfailure"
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
			network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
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
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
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
			network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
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
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	date := getReportDate(network, time.Second)
	runOutage(network, time.Minute, 1)
	network.RecordDatedPresence([]protocol.RelayID{1}, date)
	require.True(t, network.GetRelay(1).Absent)
}

func TestReturnDuringALossOfTheMajorityPaysNoEarlierDowntime(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	runOutage(network, time.Minute, 1)
	// The relay returns 20 s after the last seal, to a node that has been out of contact since then.
	date := getReportDate(network, 20*time.Second)
	date.MinTimeMs = int64(network.GetTime())
	network.RecordDatedPresence([]protocol.RelayID{1}, date)
	network.SealAndReveal(network.GetTime().Add(20 * time.Second))
	network.AdvanceEpochs(1)
	var violation error
	if unpaidMs, expectedMs := sumUnpaidMs(network, 1), int64(80_000-12_000-10_000); unpaidMs < expectedMs {
		violation = fmt.Errorf("an outage of 80 s left %d ms unpaid, expected %d", unpaidMs, expectedMs)
	}
	expectedfailure.Require(t, "return-in-late-round-is-backdated", violation)
}

func TestRelayThatStopsJustAfterALedgerOutageIsPaidUntilItsStop(t *testing.T) {
	const servedTime, stop = 2 * time.Second, time.Minute
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	network.SealAndReveal(network.GetTime().Add(time.Minute))
	// The first keepalive after the stop takes its whole interval to be reported.
	runOutage(network, servedTime+stop+10*time.Second, 1)
	network.ReportPresence()
	network.AdvanceEpochs(1)
	var violation error
	if unpaidMs := sumUnpaidMs(network, 1); unpaidMs > stop.Milliseconds() {
		violation = fmt.Errorf("a stop of %v left %d ms unpaid", stop, unpaidMs)
	}
	expectedfailure.Require(t, "lost-keepalives-lengthen-unpaid-time", violation)
}

func TestReturnJustBeforeALateRoundIsPaidFromItsReport(t *testing.T) {
	for _, start := range []time.Duration{time.Minute, epochLength - 88*time.Second} {
		network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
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
		network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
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

func TestReturnJustBeforeALateRoundIsPaidIfItsReportIsLost(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	runOutage(network, time.Minute, 1)
	network.SealAndReveal(network.GetTime().Add(30 * time.Second))
	network.AdvanceEpochs(1)
	var violation error
	// The first 12 s of the outage are paid.
	if unpaidMs := sumUnpaidMs(network, 1); unpaidMs > 60_000-12_000 {
		violation = fmt.Errorf("the unpaid time ends %d ms after the return", unpaidMs-48_000)
	}
	expectedfailure.Require(t, "return-before-late-round-is-unpaid", violation)
}

func TestStopBeyondTheGraceIsUnpaidDespiteALateRound(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	network.SealAndReveal(network.GetTime().Add(30 * time.Second))
	runOutage(network, 28*time.Second, 1)
	network.AdvanceEpochs(1)
	var violation error
	if paid := network.GetRelay(1).TotalPaid; paid == 600 {
		violation = fmt.Errorf("a relay that was stopped for 58 s earned the full %d", paid)
	}
	expectedfailure.Require(t, "late-round-lengthens-paid-stop", violation)
}
