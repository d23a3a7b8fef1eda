package state_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// secondRange is half-open, in even seconds after the start of a stopSchedule.
type secondRange struct{ start, end int64 }

func containsSecond(ranges []secondRange, second int64) bool {
	return slices.ContainsFunc(ranges, func(r secondRange) bool { return r.start <= second && second < r.end })
}

// stopSchedule holds the faults of relay 1 and the ledger. Each list is ascending and disjoint.
type stopSchedule struct {
	epochEnd int64
	// The relay does not run in stops, and reaches nobody in partitions. The ledger seals nothing inside lateRounds.
	stops, partitions, lateRounds []secondRange
	// reconnectDelay is the time after a late round in which the relay's keepalives are still lost.
	reconnectDelay int64
}

// stopOutcome has relay 1's times in seconds, without unobserved time.
type stopOutcome struct{ unpaid, downtime, minUnpaid int64 }

// newDowntimeReport lists the stops that have ended after heardAt and by now, as a relay's keepalive does.
func (c stopSchedule) newDowntimeReport(originMs, heardAt, now int64) *apiv1.ReportedDowntime {
	report := &apiv1.ReportedDowntime{RelayId: 1, Period: new(apiv1.Period)}
	for _, stop := range c.stops {
		period := &apiv1.Period{StartMs: originMs + 1000*stop.start, EndMs: originMs + 1000*stop.end}
		switch previous := report.Period; {
		case stop.end > now:
			return report
		case stop.end <= heardAt:
			period.StartMs = period.EndMs
		case previous.StartMs < previous.EndMs:
			if len(report.EarlierUptimes) == 0 {
				report.FirstDowntimeMs = previous.EndMs - previous.StartMs
			}
			report.EarlierUptimes = append(report.EarlierUptimes, &apiv1.Period{StartMs: previous.EndMs, EndMs: period.StartMs})
		}
		report.Period = period
	}
	return report
}

func (c stopSchedule) run(t *testing.T) (outcome stopOutcome) {
	const duration = 400
	network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, lastLegacyVersion), 5)
	network.AdvanceTime(epochLength - time.Duration(c.epochEnd)*time.Second)
	originMs, heardAt := int64(network.GetTime()), int64(0)
	var unobserved []secondRange
	var heardBeforeEpochEnd int64
	for now, sealedAt, reconnectedAt := int64(2), int64(0), int64(0); now <= duration; now += 2 {
		if containsSecond(c.lateRounds, now) && containsSecond(c.lateRounds, now-1) {
			continue
		}
		network.SealAndReveal(protocol.Timestamp(originMs + 1000*now))
		if periods := network.GetStatus().UnobservedPeriods; len(periods) > 0 && periods[len(periods)-1].EndMs == originMs+1000*now {
			unobserved = append(unobserved, secondRange{sealedAt, now})
		}
		if now > sealedAt+2 {
			reconnectedAt = now + c.reconnectDelay
		}
		network.RecordPresence([]protocol.RelayID{2, 3, 4, 5})
		isDue := now >= heardAt+payIntervalMs/1000 || containsSecond(c.stops, now-1)
		if isDue && now >= reconnectedAt && !containsSecond(c.stops, now) && !containsSecond(c.partitions, now) {
			network.RecordDatedPresence([]protocol.RelayID{1}, nil, c.newDowntimeReport(originMs, heardAt, now))
			if heardAt = now; now < c.epochEnd {
				heardBeforeEpochEnd = now
			}
		}
		if sealedAt = now; now%100 == 0 {
			network.State = forkNetwork(t, network).State
		}
	}
	countObserved := func(counted secondRange) (count int64) {
		for second := counted.start; second < counted.end; second++ {
			if !containsSecond(unobserved, second) {
				count++
			}
		}
		return count
	}
	for second := range int64(duration) {
		if containsSecond(c.stops, second) || containsSecond(c.partitions, second) {
			outcome.downtime += countObserved(secondRange{second, second + 1})
		}
	}
	for _, stop := range c.stops {
		// A stop beyond the grace is paid up to the missed keepalive, and for one interval before its end. A settlement
		// before the return postpones the first after an interruption, up to one interval before the end of the grace.
		maxPaidMs := int64(2*payIntervalMs + payRoundMs)
		if stop.start < c.epochEnd && heardBeforeEpochEnd <= stop.start {
			maxPaidMs = payGraceMs
		}
		if 1000*(stop.end-stop.start) > payGraceMs {
			outcome.minUnpaid += max(0, countObserved(stop)-maxPaidMs/1000)
		}
	}
	network.AdvanceEpochs(3 - int(network.GetEpoch()))
	outcome.unpaid = sumUnpaidMs(network, 1) / 1000
	require.Equal(t, countObserved(secondRange{0, 1200}), outcome.unpaid+int64(network.GetRelay(1).TotalPaid), "%+v", c)
	require.NoError(t, network.CheckInvariants())
	return outcome
}

// drawRanges returns up to maxCount ranges that end by second 300.
func drawRanges(random *rand.Rand, maxCount int, minGap, maxGap, maxLength int64) (ranges []secondRange) {
	var end int64
	for range 1 + random.IntN(maxCount) {
		start := end + minGap + 2*random.Int64N(maxGap/2)
		if end = start + 2 + 2*random.Int64N(maxLength/2); end <= 300 {
			ranges = append(ranges, secondRange{start, end})
		}
	}
	return ranges
}

func TestUnpaidTimeMatchesTheTrueDowntime(t *testing.T) {
	for seed := range uint64(1500) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			schedule := stopSchedule{
				epochEnd: 2 + 2*random.Int64N(290), reconnectDelay: 2 * random.Int64N(5),
				stops: drawRanges(random, 4, 2, 40, 70), lateRounds: drawRanges(random, 3, 12, 60, 50),
			}
			if seed%4 == 0 {
				schedule.partitions = drawRanges(random, 1, 2, 150, 70)
			}
			schedule.checkBounds(t)
		})
	}
}

func (c stopSchedule) checkBounds(t *testing.T) {
	outcome := c.run(t)
	require.LessOrEqual(t, outcome.unpaid, outcome.downtime, "%+v %+v", outcome, c)
	require.GreaterOrEqual(t, outcome.unpaid, outcome.minUnpaid, "%+v %+v", outcome, c)
}

func TestUptimeInALateRoundIsPaidAfterALongSecondOutage(t *testing.T) {
	t.Parallel()
	for epochEnd := int64(20); epochEnd <= 260; epochEnd += 20 {
		// The relay is absent at the start of the late round, or still present.
		for _, firstStart := range []int64{10, 40} {
			first, second, lateRounds := secondRange{firstStart, 60}, secondRange{92, 200}, []secondRange{{60, 90}}
			stopSchedule{epochEnd: epochEnd, lateRounds: lateRounds, reconnectDelay: 4, stops: []secondRange{first, second}}.checkBounds(t)
			stopSchedule{epochEnd: epochEnd, lateRounds: lateRounds, reconnectDelay: 4, stops: []secondRange{first}, partitions: []secondRange{second}}.checkBounds(t)
			stopSchedule{epochEnd: epochEnd, lateRounds: lateRounds, reconnectDelay: 4, stops: []secondRange{second}, partitions: []secondRange{first}}.checkBounds(t)
		}
	}
}

func TestSecondRestartInALedgerOutageHidesNoEarlierStop(t *testing.T) {
	schedule := stopSchedule{epochEnd: 500, stops: []secondRange{{12, 60}}, lateRounds: []secondRange{{40, 100}}}
	expected := schedule.run(t).unpaid
	require.Positive(t, expected)
	schedule.stops = append(schedule.stops, secondRange{80, 82})
	require.Equal(t, expected, schedule.run(t).unpaid)
}
