package audit

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

const (
	suspicionRelayCount = 600
	suspicionDeliveries = 30_000
)

// reportedSentinel is a sentinel that gets reports and targets, but no tickets.
type reportedSentinel struct {
	*Sentinel
	now      time.Time
	keyCount int
}

func newReportedSentinel() *reportedSentinel {
	s := &reportedSentinel{Sentinel: NewSentinel(Config{EpochLength: testEpochLength, Random: rand.New(rand.NewPCG(1, 2))}, 1), now: scriptStart}
	const deliveries = suspicionRelayCount * suspicionDeliveries
	s.Step(s.now, NetworkUpdated{
		Status:    &apiv1.NetworkStatus{DeliveriesPerEpoch: deliveries, ActiveRelayCount: suspicionRelayCount},
		Positions: make([]Position, suspicionRelayCount),
	})
	s.Step(s.now, BudgetSettled{Capacity: testPoolShare * deliveries, Balance: testPoolShare * deliveries})
	return s
}

func (s *reportedSentinel) sendReports(relay protocol.RelayID, count int, interval time.Duration, isOutage bool) *suspect {
	for range count {
		s.now, s.keyCount = s.now.Add(interval), s.keyCount+1
		report := newTestReport(uint32(relay), s.keyCount)
		report.Ticket.StreamId, report.Unavailable = 1, isOutage
		s.Step(s.now, LossReported{Receipt: report})
		s.Step(s.now, TargetFetched{Relay: relay, Target: &apiv1.AuditTarget{
			Streams: []*apiv1.AuditStream{{StreamId: 1, SponsorId: 1, MessagesPerEpoch: 300, SubscriberCount: suspicionDeliveries / 300}},
		}})
	}
	return s.suspects[relay]
}

func (s *reportedSentinel) getRate(audited *suspect, index int) float64 {
	return audited.getRate(s.now, index, testEpochLength)
}

func (s *reportedSentinel) addFreshSample(audited *suspect, isLost bool) {
	sample := &Sample{sampler: &audited.samplers[freshSampler], endedAt: s.now, exposure: 0.001, timing: subscribercore.Timing{EpochLength: testEpochLength}}
	if sample.delivered = newCost(4); isLost {
		sample.delivered, sample.skipCount, sample.loss[measureAnchored][classRelay] = cost{}, 1, 4
	}
	audited.addSampleScore(sample)
}

func TestFewReportsOfSkipsStartRapidSamples(t *testing.T) {
	s := newReportedSentinel()
	require.Zero(t, s.getRate(s.sendReports(1, 2, time.Second, false), rapidSampler))
	require.Greater(t, s.getRate(s.sendReports(1, 1, time.Second, false), rapidSampler), convictionRate)
}

// Liars can report every relay at once, with either allegation.
func TestReportsOfAllRelaysStartOnlyTheTestsThatTheAccountsPay(t *testing.T) {
	for _, isOutage := range []bool{false, true} {
		s := newReportedSentinel()
		for index := range 6 * suspicionRelayCount {
			s.sendReports(protocol.RelayID(1+index%suspicionRelayCount), 1, time.Second/suspicionRelayCount, isOutage)
		}
		var messageCounts [len(windowClasses)]float64
		for _, audited := range s.suspects {
			for index, current := range audited.samplers {
				if audited.tests[index].isRunning {
					messageCounts[index] += refutingScore / deliveryScore / max(1, current.meanMessages) * current.meanCost.messages
				}
			}
		}
		require.Positive(t, slices.Max(messageCounts[:]))
		require.Less(t, slices.Max(messageCounts[:]), accountShare*s.budget.capacity)
		require.Positive(t, s.getRate(s.sendReports(1, 30, time.Second, isOutage), freshSampler), "the relay with the most reports still gets a test")
	}
}

func TestDropperGetsATestDuringABurstOfFalseReports(t *testing.T) {
	s := newReportedSentinel()
	var dropper *suspect // The last relay, which has as many reports as each of the liars' victims.
	for index := range 6 * suspicionRelayCount {
		dropper = s.sendReports(protocol.RelayID(1+index%suspicionRelayCount), 1, time.Second/suspicionRelayCount, false)
	}
	require.Greater(t, s.budget.getFill(), 0.5)
	var violation error
	if s.getRate(dropper, freshSampler)+s.getRate(dropper, rapidSampler) == 0 {
		violation = errors.New("six reports of skips started no test, with over half of the budget unspent")
	}
	expectedfailure.Require(t, "false-reports-delay-first-test", violation, "started no test")
}

func TestReportsOfARestartStartNoRapidSamples(t *testing.T) {
	s := newReportedSentinel()
	audited := s.sendReports(1, 150, 200*time.Millisecond, true)
	require.Zero(t, s.getRate(audited, rapidSampler))
	require.Positive(t, s.getRate(audited, freshSampler))
	require.Less(t, s.getRate(audited, freshSampler), convictionRate)
}

func TestServedSamplesEndATestAndRaiseTheNextThreshold(t *testing.T) {
	s := newReportedSentinel()
	audited := s.sendReports(1, 3, time.Second, true)
	var testCount int
	for ; s.getRate(audited, freshSampler) > 0; testCount++ {
		require.Less(t, testCount, 3)
		for sampleCount := 0; audited.tests[freshSampler].isRunning; sampleCount++ {
			require.LessOrEqual(t, float64(sampleCount), refutingScore/deliveryScore)
			s.addFreshSample(audited, false)
		}
		audited.updateRates(s.now, testEpochLength)
	}
	require.Positive(t, testCount)
	require.Positive(t, s.getRate(s.sendReports(1, 3, time.Second, true), freshSampler), "further reports start a test again")
}

func TestFailedSamplesOutrankReportsWhenTheBudgetIsLow(t *testing.T) {
	s := newReportedSentinel()
	s.budget.spendMessages(s.budget.getBalance() - 5000)
	reported, failing := s.sendReports(1, 4, time.Second, true), s.sendReports(2, 1, time.Second, false)
	for range 4 {
		s.addFreshSample(failing, true)
	}
	require.Zero(t, s.getRate(reported, freshSampler))
	require.Positive(t, s.getRate(failing, freshSampler))
}

func TestSmallBudgetPaysNoRapidTestOfAConfirmedLoss(t *testing.T) {
	s := newReportedSentinel()
	audited := s.sendReports(1, 3, time.Second, false)
	s.budget.spendMessages(s.budget.getBalance() - convictionRate)
	require.Positive(t, s.getRate(audited, rapidSampler))
	for range 4 {
		s.addFreshSample(audited, true)
	}
	require.Zero(t, s.getRate(audited, rapidSampler))
	require.Positive(t, s.getRate(audited, freshSampler))
}

func TestSmallBudgetIsKeptForAProof(t *testing.T) {
	s := newReportedSentinel()
	s.Step(s.now, BudgetSettled{Capacity: proofMessages * 0.7, Balance: proofMessages * 0.7})
	require.Zero(t, s.getRate(s.sendReports(1, 5, time.Second, true), freshSampler))
	require.Positive(t, s.getRate(s.sendReports(1, 10, time.Second, true), freshSampler))
}

func TestCleanSamplesBetweenPeriodsOfLossDoNotEndAnAudit(t *testing.T) {
	s := newReportedSentinel()
	audited := s.sendReports(1, 1, time.Second, false)
	for range 6 {
		for range 3 {
			s.addFreshSample(audited, true)
		}
		for range 200 {
			s.now = s.now.Add(time.Second)
			s.addFreshSample(audited, false)
		}
		require.Greater(t, s.getRate(audited, freshSampler), convictionRate/2)
	}
	s.now = s.now.Add(2 * testEpochLength)
	s.addFreshSample(audited, false)
	require.Less(t, s.getRate(audited, freshSampler), convictionRate/100)
}

func TestLossInPartsIsTheSameEvidenceAsAtOnce(t *testing.T) {
	allowed := allowances{startedAt: scriptStart, periodLength: testEpochLength / periodsPerEpoch}
	allowed.recordDeliveries(scriptStart, suspicionDeliveries)
	whole := evidence{weights: windowClasses[freshSampler].weights}
	parts, sample := whole, &Sample{openedAt: scriptStart, exposure: 0.01}
	for range 3 {
		sample.loss[measureAnchored][classRelay]++
		parts.addSample(sample.TakeProgress(scriptStart).sample, &allowed)
	}
	parts.addSample(sample, &allowed)
	sample.counted = sampleCounts{}
	whole.addSample(sample, &allowed)
	require.InDelta(t, whole.getLogValue(classRelay, &allowed), parts.getLogValue(classRelay, &allowed), 1e-9)
}

func TestOnlyAGradualFallOfMessageRatesLowersTheAllowance(t *testing.T) {
	newTarget := func(messagesPerEpoch uint64, subscriberCount uint32) *apiv1.AuditTarget {
		return &apiv1.AuditTarget{Streams: []*apiv1.AuditStream{{StreamId: 1, MessagesPerEpoch: messagesPerEpoch, SubscriberCount: subscriberCount}}}
	}
	require.InDelta(t, -1000, sumRateChanges(newTarget(500, 10), newTarget(400, 10)), 0)
	require.Zero(t, sumRateChanges(newTarget(500, 10), newTarget(500, 1)))
	require.Zero(t, sumRateChanges(newTarget(500, 10), newTarget(5, 10)))
}

func TestProofKeepsItsRapidRateWhileTheBudgetFalls(t *testing.T) {
	sentinel := newReportedSentinel()
	audited := sentinel.sendReports(1, 20, time.Second/4, false)
	for range 3 { // Reports alone fix no rate.
		sentinel.addFreshSample(audited, true)
	}
	rate := audited.getRapidRate(sentinel.now, testEpochLength)
	require.Positive(t, rate)
	sentinel.budget.spendMessages(sentinel.budget.getBalance() * 0.9)
	require.GreaterOrEqual(t, audited.getRapidRate(sentinel.now.Add(time.Minute), testEpochLength), rate)
	require.Zero(t, sentinel.sendReports(2, 20, time.Second/4, false).getRapidRate(sentinel.now, testEpochLength), "a later proof gets only what is left")
}

func TestCleanEndsOfOpenSamplesDoNotStopAProof(t *testing.T) {
	const openCount = 300
	sentinel := newReportedSentinel()
	audited := sentinel.sendReports(1, 20, time.Second/4, false)
	audited.runningCount = openCount
	for range openCount { // A burst, of which each sample has skipped a batch.
		sentinel.addFreshSample(audited, true)
	}
	for ; audited.runningCount > 0; audited.runningCount-- {
		sentinel.addFreshSample(audited, false)
	}
	require.Greater(t, sentinel.getRate(audited, rapidSampler), convictionRate)
}

func TestRestartDoesNotEndAProofOfSkips(t *testing.T) {
	sentinel := newReportedSentinel()
	audited := sentinel.sendReports(1, 20, time.Second/4, false)
	for range 10 {
		sentinel.addFreshSample(audited, true)
	}
	rate := sentinel.getRate(audited, rapidSampler)
	require.Positive(t, rate)
	audited.failedCounts[classRelay], audited.failedCounts[classPath] = 10, 500
	require.InDelta(t, rate, sentinel.getRate(audited, rapidSampler), 0)
}

func TestSamplesSlowDownOnceATotalLossHasEnded(t *testing.T) {
	sentinel := newReportedSentinel()
	audited := sentinel.sendReports(1, 20, time.Second/4, true)
	audited.failedCounts[classPath], audited.wasMostlyDown, audited.pathFaultsAt = 20, true, sentinel.now
	rate := sentinel.getRate(audited, freshSampler)
	sentinel.now = sentinel.now.Add(testEpochLength)
	require.InDelta(t, rate*recoveryEpochs, sentinel.getRate(audited, freshSampler), 1)
}

func TestOutageReportOfAMajorSubscriberStartsASearch(t *testing.T) {
	for subscriberCount, startsSearch := range map[uint32]bool{20: true, 2000: false} {
		sentinel := newReportedSentinel()
		for relay := range protocol.RelayID(100) { // Outage reports are common.
			sentinel.sendReports(10+relay, 3, time.Millisecond, true)
		}
		report := newTestReport(1, 0)
		report.Ticket.StreamId, report.Unavailable = 1, true
		sentinel.Step(sentinel.now, LossReported{Receipt: report})
		sentinel.Step(sentinel.now, TargetFetched{Relay: 1, Target: &apiv1.AuditTarget{
			Streams: []*apiv1.AuditStream{{StreamId: 1, SponsorId: 1, MessagesPerEpoch: 300, SubscriberCount: subscriberCount}},
		}})
		require.Equal(t, startsSearch, sentinel.suspects[1].tests[freshSampler].isRunning)
	}
}

func TestOneOutageCostsFewSamples(t *testing.T) {
	var sampleCount uint32
	for seed := range 10 {
		model := newAuditModel(newPositions(20, modelRelay{outages: []timeRange{{0, restartDuration}}}), seed)
		sentinel := NewSentinel(model.newConfig(), 1)
		model.startWatcher(sentinel, NetworkUpdated{WatchedDeliveries: 3_000_000}, nil)
		for index := range 20 {
			report := newTestReport(uint32(scriptedTarget), index)
			report.Unavailable = true
			model.sendEventAt(time.Duration(1+index)*time.Second, LossReported{Receipt: report})
		}
		require.Nil(t, model.runUntil(2*testEpochLength, isRecord))
		sampleCount += sentinel.suspects[scriptedTarget].sampleCount
	}
	require.Less(t, sampleCount/10, uint32(accusingSampleCount/2))
}

func TestSentinelAllegesNoPathFaultsOfARelayThatMostlySkips(t *testing.T) {
	for seed := range 10 {
		model := newAuditModel(newPositions(20, modelRelay{skipRate: rules.EjectedLoss, refusalRate: 0.03}), seed)
		model.startSuspiciousSentinel()
		require.Equal(t, apiv1.Charge_CHARGE_DROPPING, model.runUntil(testWindow, isRecord).GetSubmitSentinelRecord().GetCharge(), "seed %d", seed)
	}
}

func TestSkipsOfOneLargeSubscriberStartATest(t *testing.T) {
	s := newReportedSentinel()
	require.Zero(t, s.getRate(s.sendReports(1, 2, testEpochLength/5, false), freshSampler))
	audited := s.sendReports(2, 1, time.Second, false)
	audited.deliveries /= 12 // Each of its subscribers now has 12% of them.
	s.sendReports(2, 1, time.Second, false)
	require.Greater(t, s.getRate(audited, freshSampler), 1000.0)
}

// A poor link loses as much on a WebSocket as on TLS, but there the loss is a path fault.
func TestSkipOnAWebSocketScoresAsASkip(t *testing.T) {
	var scores []float64
	for _, class := range []faultClass{classRelay, classPath} {
		s := newReportedSentinel()
		audited := s.sendReports(1, 1, time.Second, false)
		sample := &Sample{sampler: &audited.samplers[freshSampler], endedAt: s.now, delivered: newCost(9), timing: subscribercore.Timing{EpochLength: testEpochLength}}
		if sample.loss[measureAnchored][class], sample.UseWebSocket = 1, class == classPath; class == classRelay {
			sample.skipCount = 1
		}
		audited.addSampleScore(sample)
		scores = append(scores, audited.tests[freshSampler].score)
	}
	require.InDelta(t, scores[0], scores[1], 1e-9)
	require.Less(t, scores[0], failureScore/2)
}
