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

// reportDowntime records a keepalive of relay 1, which was down from start to end. date may be nil.
func reportDowntime(network *statetest.Network, date *apiv1.ReportDate, start, end protocol.Timestamp) {
	network.RecordDatedPresence([]protocol.RelayID{1}, date, &apiv1.ReportedDowntime{RelayId: 1, Period: &apiv1.Period{StartMs: int64(start), EndMs: int64(end)}})
}

func TestReturnDuringALossOfTheMajorityPaysNoEarlierDowntime(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	stoppedAt := network.GetTime()
	runOutage(network, time.Minute, 1)
	// The relay returns 20 s after the last seal, to a node that has been out of contact since then.
	date := getReportDate(network, 20*time.Second)
	date.MinTimeMs = int64(network.GetTime())
	reportDowntime(network, date, stoppedAt, stoppedAt.Add(80*time.Second))
	network.SealAndReveal(network.GetTime().Add(20 * time.Second))
	network.AdvanceEpochs(1)
	require.EqualValues(t, 80_000-12_000-10_000, sumUnpaidMs(network, 1))
}

func TestRelayThatStopsJustAfterALedgerOutageIsPaidUntilItsStop(t *testing.T) {
	const servedTime, stop = 2 * time.Second, time.Minute
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.SealAndReveal(network.GetTime().Add(time.Minute))
	stoppedAt := network.GetTime().Add(servedTime)
	// The first keepalive after the stop takes its whole interval to be reported.
	runOutage(network, servedTime+stop+10*time.Second, 1)
	reportDowntime(network, nil, stoppedAt, stoppedAt.Add(stop))
	network.AdvanceEpochs(1)
	require.Equal(t, stop.Milliseconds(), sumUnpaidMs(network, 1))
}

func TestReturnJustBeforeALateRoundIsPaidIfItsReportIsLost(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	stoppedAt := network.GetTime()
	runOutage(network, time.Minute, 1)
	network.SealAndReveal(network.GetTime().Add(30 * time.Second))
	runOutage(network, 2*time.Second, 1)
	reportDowntime(network, nil, stoppedAt, stoppedAt.Add(time.Minute))
	network.AdvanceEpochs(1)
	require.EqualValues(t, 60_000-12_000-10_000, sumUnpaidMs(network, 1))
}

func TestStopBeyondTheGraceIsUnpaidDespiteALateRound(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	stoppedAt := network.GetTime()
	network.SealAndReveal(network.GetTime().Add(30 * time.Second))
	runOutage(network, 28*time.Second, 1)
	reportDowntime(network, nil, stoppedAt, network.GetTime())
	network.AdvanceEpochs(1)
	require.EqualValues(t, 600-(58-12-10), network.GetRelay(1).TotalPaid)
}

// Times are seconds after the start of the schedule.
type interruptedStop struct {
	epochEnd, gapStart, gapEnd, stopStart, stopEnd, reportDelay int64
}

// run returns the unpaid time of relay 1, and the observed part of its stop.
func (c interruptedStop) run(t *testing.T) (unpaidMs, downtimeMs int64) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.AdvanceTime(epochLength - time.Duration(c.epochEnd)*time.Second)
	start := network.GetTime()
	getTime := func(seconds int64) protocol.Timestamp { return start.Add(time.Duration(seconds) * time.Second) }
	for now := int64(2); now <= 200; now += 2 {
		if c.gapStart < now && now < c.gapEnd {
			continue
		}
		network.SealAndReveal(getTime(now))
		network.RecordPresence([]protocol.RelayID{2, 3, 4, 5})
		if isUnheard := c.stopStart < now && now < c.stopEnd || c.gapStart < now && now < c.gapEnd+c.reportDelay; isUnheard {
			continue
		}
		if now < c.stopEnd {
			reportDowntime(network, nil, 0, 0)
		} else {
			reportDowntime(network, nil, getTime(c.stopStart), getTime(c.stopEnd))
		}
	}
	observedMs, downtimeMs := 2*epochLength.Milliseconds(), 1000*(c.stopEnd-c.stopStart)
	if len(network.GetStatus().UnobservedPeriods) > 0 {
		observedMs -= 1000 * (c.gapEnd - c.gapStart)
		downtimeMs -= 1000 * max(0, min(c.stopEnd, c.gapEnd)-max(c.stopStart, c.gapStart))
	}
	network.AdvanceEpochs(3 - int(network.GetEpoch()))
	unpaidMs = sumUnpaidMs(network, 1)
	require.Equal(t, observedMs, unpaidMs+1000*int64(network.GetRelay(1).TotalPaid), "%+v", c)
	require.NoError(t, network.CheckInvariants())
	return unpaidMs, downtimeMs
}

func TestInterruptionChangesNoPayForAStop(t *testing.T) {
	t.Parallel()
	const gapStart, lastEpochEnd = 80, 300
	for _, gap := range []int64{6, 18, 30, 50} {
		for stopStart := int64(0); stopStart <= gapStart+gap+10; stopStart += 4 {
			for _, stop := range []int64{40, 58} {
				for _, epochEnd := range []int64{gapStart + 2, gapStart + gap + 2, lastEpochEnd} {
					schedule := interruptedStop{epochEnd, gapStart, gapStart + gap, stopStart, stopStart + stop, 8}
					unpaidMs, downtimeMs := schedule.run(t)
					require.LessOrEqual(t, unpaidMs, downtimeMs, "%+v", schedule)
					if epochEnd == lastEpochEnd {
						require.GreaterOrEqual(t, unpaidMs, downtimeMs-12_000-10_000, "%+v", schedule)
					}
				}
			}
		}
	}
}

func TestReportedDowntimeGainsNoPayWithoutAnInterruption(t *testing.T) {
	for _, period := range [][2]protocol.Timestamp{{0, 0}, {math.MinInt64, math.MaxInt64}, {math.MaxInt64, math.MinInt64}, {math.MaxInt64, math.MaxInt64}} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
		runOutage(network, time.Minute, 1)
		network.SealAndReveal(network.GetTime().Add(30 * time.Second))
		runOutage(network, 30*time.Second, 1)
		reportDowntime(network, nil, period[0], period[1])
		network.AdvanceEpochs(1)
		require.GreaterOrEqual(t, sumUnpaidMs(network, 1), int64(120_000-12_000-10_000), "period %v", period)
	}
}

func TestDowntimeFromAnOutdatedDiskCostsNoPay(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	savedAt := network.GetTime()
	network.AdvanceTime(time.Minute)
	runOutage(network, 30*time.Second, 1)
	reportDowntime(network, nil, savedAt, network.GetTime())
	network.AdvanceEpochs(1)
	require.EqualValues(t, 600, network.GetRelay(1).TotalPaid)
}

func TestExcusedTimeOfADeadRelayExpiresUnpaid(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	runLedgerOutage(network, time.Minute)
	runOutage(network, time.Minute, 1)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	runOutage(network, 4*epochLength, 1)
	require.Zero(t, network.GetRelay(1).TotalPaid)
	require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, network.GetStream(1).Status)
}

// Relay 1 stops at 0 s, and runs from 74 s to 76 s of a round that lasts from 60 s to 90 s. It returns at 90 s.
func TestUptimeBetweenTwoStopsInALateRoundIsPaid(t *testing.T) {
	for _, isReportedBeforeSeal := range []bool{false, true} {
		for _, epochEnd := range []time.Duration{62 * time.Second, 70 * time.Second, 78 * time.Second, 300 * time.Second} {
			network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
			network.AdvanceTime(epochLength - epochEnd)
			startMs := int64(network.GetTime())
			runOutage(network, time.Minute, 1)
			date := getReportDate(network, 30*time.Second)
			date.MinTimeMs = int64(network.GetTime())
			downtime := &apiv1.ReportedDowntime{
				RelayId: 1, Period: &apiv1.Period{StartMs: startMs + 76_000, EndMs: startMs + 90_000},
				EarlierUptimes: []*apiv1.Period{{StartMs: startMs + 74_000, EndMs: startMs + 76_000}},
			}
			if isReportedBeforeSeal {
				network.RecordDatedPresence([]protocol.RelayID{1}, date, downtime)
			}
			network.SealAndReveal(network.GetTime().Add(30 * time.Second))
			network.RecordDatedPresence([]protocol.RelayID{1}, nil, downtime)
			network.AdvanceEpochs(3 - int(network.GetEpoch()))
			const expectedMs = 74_000 - 12_000 - 10_000 + 14_000 - 10_000
			require.EqualValues(t, expectedMs, sumUnpaidMs(network, 1), "isReportedBeforeSeal %t, epochEnd %v", isReportedBeforeSeal, epochEnd)
			require.EqualValues(t, 1200-expectedMs/1000, network.GetRelay(1).TotalPaid)
			require.NoError(t, network.CheckInvariants())
		}
	}
}

func TestEarlierUptimesGainNoPayWithoutAnInterruption(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	runOutage(network, time.Minute, 1)
	unbounded := &apiv1.Period{StartMs: math.MinInt64, EndMs: math.MaxInt64}
	network.RecordDatedPresence([]protocol.RelayID{1}, nil, &apiv1.ReportedDowntime{
		RelayId: 1, Period: new(apiv1.Period), EarlierUptimes: []*apiv1.Period{unbounded, unbounded, nil, {StartMs: math.MaxInt64, EndMs: math.MinInt64}},
	})
	network.AdvanceEpochs(1)
	require.EqualValues(t, 600-(60-12-10), network.GetRelay(1).TotalPaid)
	require.NoError(t, network.CheckInvariants())
}
