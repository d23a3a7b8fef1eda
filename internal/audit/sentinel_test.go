package audit

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// countSentinelCharges counts the charges that 20 reports lead to within duration.
func countSentinelCharges(report Report, accused behavior, duration time.Duration, trialCount int) map[apiv1.Charge]int {
	counts := map[apiv1.Charge]int{}
	for seed := range trialCount {
		model := newSentinelModel(seed, fullScaleDeliveries, &accused)
		addReports(model.sentinel, testStart, 0, 20, report)
		charge, _ := model.runUntilAccusation(duration)
		counts[charge]++
	}
	return counts
}

func TestSentinelConvictsATenPercentDropperWithinAQuarterEpoch(t *testing.T) {
	require.Equal(t, 20, countSentinelCharges(departure, dropAtRandom(0.1), testEpoch/4, 20)[dropping])
}

func TestSentinelNeverAccusesAnHonestRelay(t *testing.T) {
	patterns := listHonestPatterns()
	patterns["outage of one epoch"] = failDuring(func(elapsed time.Duration) bool { return elapsed < testEpoch })
	patterns["outage and a failure in 1% of the time"] = failDuring(func(elapsed time.Duration) bool {
		return elapsed < testEpoch || elapsed%(100*time.Second) < time.Second
	})
	patterns["isolated sentinel"] = behavior{isIsolated: true}
	for name, accused := range patterns {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, 40, countSentinelCharges(departure, accused, 3*testEpoch, 40)[apiv1.Charge_CHARGE_UNSPECIFIED])
		})
	}
}

func TestSentinelConvictsDroppersThatStateAStaleHead(t *testing.T) {
	concealing := dropAtRandom(0.1)
	concealing.conceals = true
	require.Equal(t, 20, countSentinelCharges(departure, concealing, testEpoch, 20)[dropping])
	selective := behavior{cutOffFraction: 0.1, conceals: true}
	require.Equal(t, 20, countSentinelCharges(Report{Unavailable: true, MissedCount: 1}, selective, testEpoch, 20)[dropping])
}

func TestSentinelFindsRecurringOutages(t *testing.T) {
	accused := failDuring(func(elapsed time.Duration) bool { return elapsed%(200*time.Second) < 22*time.Second })
	require.GreaterOrEqual(t, countSentinelCharges(Report{Unavailable: true}, accused, 3*testEpoch, 50)[unavailable], 49)
}

func TestSentinelConvictsADropperThatIsCleanWhenItsReportsArrive(t *testing.T) {
	accused := dropDuring(func(elapsed time.Duration) bool { return elapsed%(200*time.Second) >= 180*time.Second })
	require.Equal(t, 50, countSentinelCharges(departure, accused, 3*testEpoch, 50)[dropping])
}

func TestSentinelAgesSubscriptionsWhenFreshOnesAreClean(t *testing.T) {
	for _, minAge := range []time.Duration{time.Minute, 4 * time.Minute} {
		accused := behavior{drops: func(_, age time.Duration, _ protocol.StreamID, random *rand.Rand) bool {
			return age > minAge && random.Float64() < 0.2
		}}
		model := newSentinelModel(1, fullScaleDeliveries, &accused)
		addReports(model.sentinel, testStart, 0, 100, Report{SubscriptionAge: testEpoch, MissedCount: 3, ReceivedCount: 12})
		charge, _ := model.runUntilAccusation(3 * testEpoch)
		require.Equal(t, dropping, charge, "relay that drops after %s", minAge)
	}
}

func TestSentinelSamplesAnUnreportedRelayOnlyWhenItHasFewSubscribers(t *testing.T) {
	for subscriberCount, expected := range map[uint32]apiv1.Charge{1: dropping, 100: apiv1.Charge_CHARGE_UNSPECIFIED} {
		accused := dropAtRandom(0.1)
		model := newSentinelModel(1, fullScaleDeliveries, &accused)
		model.target.Streams = model.target.Streams[:1]
		model.target.Streams[0].SubscriberCount = subscriberCount
		model.sentinel.WatchRelays(testStart, []protocol.RelayID{accusedID})
		charge, _ := model.runUntilAccusation(3 * testEpoch)
		require.Equal(t, expected, charge, "%d subscribers", subscriberCount)
	}
}

func TestSourcesOfACleanEpochAreDiscredited(t *testing.T) {
	model := newSentinelModel(1, fullScaleDeliveries, nil)
	addReports(model.sentinel, testStart, 0, 20, departure)
	model.runUntilAccusation(testEpoch / 2)
	require.Equal(t, 1.0, model.sentinel.sources.admitReport(model.now, Report{Source: 1}))
	model.runUntilAccusation(testEpoch * 11 / 10)
	require.Less(t, model.sentinel.sources.admitReport(model.now, Report{Source: 2}), 0.2)
}

func TestUnlimitedLiarsNeitherExceedTheSentinelsBudgetNorShieldADropper(t *testing.T) {
	for seed := range 10 {
		requireConvictionAmongLiars(t, seed)
	}
}

func requireConvictionAmongLiars(t *testing.T, seed int) {
	t.Helper()
	const deliveriesPerEpoch, relayCount = 3_000_000, 100
	// The dropper starts late, and no honest subscriber reports it.
	accused := behavior{drops: func(elapsed, _ time.Duration, _ protocol.StreamID, random *rand.Rand) bool {
		return elapsed > 4*testEpoch && random.Float64() < 0.1
	}}
	model, source := newSentinelModel(seed, deliveriesPerEpoch, &accused), uint64(0)
	model.onSecond = func(time.Duration) {
		for range 20 {
			source++
			model.sentinel.AddReport(model.now, Report{Accused: protocol.RelayID(1 + source%relayCount), Source: source, MissedCount: 100})
		}
	}
	charge, _ := model.runUntilAccusation(7 * testEpoch)
	require.Equal(t, dropping, charge, "seed %d", seed)
	windowLength, windowCost, maxCost := int((budgetEpochCount * testEpoch).Seconds()), 0, 0
	for second, cost := range model.costs {
		if windowCost += cost; second >= windowLength {
			windowCost -= model.costs[second-windowLength]
		}
		maxCost = max(maxCost, windowCost)
	}
	allowance := sentinelShare * budgetEpochCount * deliveriesPerEpoch
	require.Greater(t, float64(maxCost), allowance/4)
	require.LessOrEqual(t, float64(maxCost), allowance)
}

func TestPriceMakesTheLevelsAddUp(t *testing.T) {
	suspicions := []float64{5, 5000, 40, 300}
	require.Equal(t, float64(minPrice), getPrice(suspicions, 100))
	price := getPrice(suspicions, 5)
	require.Greater(t, price, 40.0)
	require.InDelta(t, 5, math.Log(5000/price)+math.Log(300/price), 1e-9)
}

func TestWindowBudgetReturnsSpendingAfterThreeEpochs(t *testing.T) {
	window := newWindowBudget(testEpoch)
	window.allowance = 1000
	require.Equal(t, 1000.0, window.getBalance(testStart))
	window.spend(700)
	require.Equal(t, 300.0, window.getBalance(testStart.Add(testEpoch)))
	window.spend(200)
	require.Equal(t, 100.0, window.getBalance(testStart.Add(3*testEpoch)))
	require.Equal(t, 800.0, window.getBalance(testStart.Add(3*testEpoch+testEpoch/10)))
	require.Equal(t, 1000.0, window.getBalance(testStart.Add(100*testEpoch)))
}

func TestRateThatChangesWithTimeLosesNoSample(t *testing.T) {
	model := newSentinelModel(1, fullScaleDeliveries, nil)
	addReports(model.sentinel, testStart, 0, 2000, departure)
	relay, _ := model.sentinel.SelectSuspect(testStart)
	examination := model.sentinel.StartAudit(testStart, relay, newTarget())
	runAudit(examination, newTarget(), behavior{}, newRandom(1))
	// The level falls from 8 to about 3 in three epochs, and its rise bought 80 samples.
	require.InDelta(t, 80+3*6*samplesPerLevel, examination.finishedCount, 80)
}

func TestSentinelExcusesARestartAfterAnOutageOfOneEpoch(t *testing.T) {
	accused := failDuring(func(elapsed time.Duration) bool {
		return elapsed < testEpoch || (elapsed > 2*testEpoch && elapsed < 2*testEpoch+time.Minute)
	})
	require.Equal(t, 40, countSentinelCharges(Report{Unavailable: true}, accused, 3*testEpoch, 40)[apiv1.Charge_CHARGE_UNSPECIFIED])
}

func TestProlongedOutageOutlastsANewAuditForOtherStreams(t *testing.T) {
	accused := failDuring(func(time.Duration) bool { return true })
	model := newSentinelModel(1, fullScaleDeliveries, &accused)
	addReports(model.sentinel, testStart, 0, 20, Report{Unavailable: true})
	model.runUntilAccusation(testEpoch)
	first := model.audits[0]
	for _, stream := range model.target.Streams {
		stream.StreamId += 100
	}
	first.UpdateTarget(model.target)
	charge, elapsed := model.runUntilAccusation(3 * testEpoch)
	require.Equal(t, unavailable, charge)
	require.Less(t, elapsed, 3*testEpoch/2)
	require.Less(t, first.now.Sub(testStart), 11*testEpoch/10, "end of the first audit")
}

func TestSentinelCompletesSomeConvictionsThatItsBudgetCannotAllPayFor(t *testing.T) {
	model := newSentinelModel(1, 150_000, nil)
	model.others = dropAtRandom(0.1)
	for source := range uint64(200) {
		model.sentinel.AddReport(testStart, Report{Accused: protocol.RelayID(10 + source%10), Source: source, MissedCount: 4})
	}
	charge, _ := model.runUntilAccusation(3 * testEpoch)
	require.Equal(t, dropping, charge)
}

func TestSentinelYieldsItsAllowanceToManyReports(t *testing.T) {
	const deliveriesPerEpoch = 1_000_000
	sentinel := newSentinelModel(1, deliveriesPerEpoch, nil).sentinel
	initialAllowance, freeCount := sentinel.allocator.budget.allowance, int(reportShare*budgetEpochCount*deliveriesPerEpoch/reportsPerForwarded)
	addReports(sentinel, testStart, 0, freeCount+100, Report{})
	sentinel.SetTraffic(testStart, Traffic{DeliveriesPerEpoch: deliveriesPerEpoch})
	require.InDelta(t, initialAllowance-100*reportsPerForwarded, sentinel.allocator.budget.allowance, 1)
}
