package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// lossRule parameterizes the test for dropped messages.
//
// The test keeps a credit, in messages: each delivered message subtracts 1 and each miss adds creditPerMiss, so the
// credit grows when the loss exceeds about 1/creditPerMiss. It samples at idleSamplesPerEpoch without credit.
//
// With credit, a fixed-rate test samples at samplesPerEpoch. Its Poisson threshold always assumes that rate, so
// neither a lower rate nor an early stop can harm an honest relay. An adaptive test samples in proportion to its
// credit and weighs each miss by the rate of its sample; see evidence.
type lossRule struct {
	samplesPerEpoch     float64
	idleSamplesPerEpoch float64
	// getRates, when set, makes the test adaptive: it takes samplesPerEpoch for each unit of credit, between the two.
	getRates func(now protocol.Timestamp) (minRate, maxRate float64)
	// tailShare is an adaptive test's part of tail, which it shares with the audit's other tests.
	tailShare float64
	// age delays each window after its subscription.
	age time.Duration
	// tail bounds the probability of a positive result for an honest relay. When it is 0, fixedThreshold applies.
	tail           float64
	fixedThreshold int
	// minMissSpan is the least time between the first and the last miss of a positive result.
	minMissSpan   time.Duration
	initialCredit float64
	creditPerMiss float64
	maxCredit     float64
	// quietPeriod is how long the test continues after its credit has run out.
	quietPeriod time.Duration
	maxDuration time.Duration
}

const (
	// failureRunLimit is the number of consecutive unavailable samples at which the loss test idles.
	failureRunLimit = 5
	// emptyWindowCost is the credit that each empty window beyond emptyRunLimit subtracts.
	emptyWindowCost = 0.3
	// Once the credit has reached alertCredit, the loss may be intermittent. The test then runs to its end, and
	// without credit at a quarter of its rate and at most alertSamplesPerEpoch, to catch the next period of loss.
	alertCredit          = 200
	alertSamplesPerEpoch = 300
)

type lossTest struct {
	rule        lossRule
	epochLength time.Duration
	design      *samplingDesign
	startedAt   protocol.Timestamp
	arrivals    arrivals
	// meanPerSample times the samples per epoch is the honest mean for one epoch that the reported traffic implies.
	meanPerSample     float64
	messagesPerSample float64
	// trafficGrowth, at least 1, multiplies the allowance.
	trafficGrowth float64

	credit       float64
	lastCreditAt protocol.Timestamp
	pendingCount int
	failureRun   int
	// emptyRun is the number of consecutive served windows without a message.
	emptyRun       int
	sampleCount    int
	deliveredCount int
	missCount      int
	firstMissAt    protocol.Timestamp
	lastMissAt     protocol.Timestamp
	honestMean     float64
	// recentLoss is the loss fraction of about the last recentMessageCount sampled messages.
	recentLoss float64
	evidence   evidenceWindows
	// logEvidence is ln(1/p), where p bounds the probability that an honest relay causes the misses.
	logEvidence    float64
	isAlert        bool
	isPositive     bool
	isStoppedClean bool
}

func newLossTest(rule lossRule, epochLength time.Duration, design *samplingDesign, now protocol.Timestamp) lossTest {
	// The credit must cover the samples in flight at the full rate.
	fullRate := rule.samplesPerEpoch
	if rule.getRates != nil {
		_, fullRate = rule.getRates(now)
	}
	inFlight := fullRate * design.meanWindow.Seconds() / epochLength.Seconds() * design.messagesPerSample
	rule.maxCredit = max(rule.maxCredit, 2*inFlight)
	return lossTest{
		rule: rule, epochLength: epochLength, design: design, startedAt: now, meanPerSample: HonestLossFraction * weightMargin * design.exposedPerSample,
		messagesPerSample: design.messagesPerSample, credit: rule.initialCredit, lastCreditAt: now, trafficGrowth: 1, logEvidence: math.Inf(-1),
	}
}

func (t *lossTest) getEndTime() protocol.Timestamp { return t.startedAt.Add(t.rule.maxDuration) }

func (t *lossTest) isRunning(now protocol.Timestamp) bool {
	return !t.isPositive && !t.isStoppedClean && now < t.getEndTime()
}

func (t *lossTest) getRate(now protocol.Timestamp) float64 {
	if !t.isRunning(now) {
		return 0
	}
	freeCredit := t.credit - float64(t.pendingCount)*t.messagesPerSample
	if t.rule.getRates != nil {
		return t.getAdaptiveRate(now, freeCredit)
	}
	fullRate, creditRate := t.rule.samplesPerEpoch, 0.0
	if freeCredit > 0 {
		creditRate = fullRate
	}
	switch {
	case t.failureRun >= failureRunLimit:
		return max(t.rule.idleSamplesPerEpoch, min(fullRate, 60))
	case t.isAlert:
		return max(creditRate, t.rule.idleSamplesPerEpoch, min(fullRate/4, alertSamplesPerEpoch))
	default:
		return max(creditRate, t.rule.idleSamplesPerEpoch)
	}
}

func (t *lossTest) record(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	t.pendingCount--
	if result.Outcome == OutcomeInconclusive || result.Outcome == OutcomeUnavailable {
		t.failureRun++
		return
	}
	t.failureRun = 0
	// Idle streams must not hold the full rate, although an empty window says nothing about loss.
	if t.emptyRun++; result.Outcome != OutcomeServed || result.DeliveredCount > 0 {
		t.emptyRun = 0
	} else if t.emptyRun > emptyRunLimit {
		t.credit = max(0, t.credit-emptyWindowCost)
	}
	t.sampleCount++
	t.deliveredCount += result.DeliveredCount
	if t.rule.getRates != nil {
		t.weighSample(request, result)
	}
	if result.Outcome == OutcomeMissed {
		t.recordMiss(now, request.OpenedAt)
	} else if t.rule.getRates != nil && t.missCount > 0 {
		t.credit = max(0, t.credit-float64(result.DeliveredCount))
	} else {
		// One window that a burst fills is still only one observation.
		t.credit = max(0, t.credit-min(float64(result.DeliveredCount), math.Ceil(2*t.messagesPerSample)))
	}
	if t.credit > 0 {
		t.lastCreditAt = now
	} else if t.pendingCount == 0 && now.Sub(t.lastCreditAt) >= t.rule.quietPeriod {
		t.isStoppedClean = true
	}
}

func (t *lossTest) getElapsedEpochs(instant protocol.Timestamp) float64 {
	return float64(instant.Sub(t.startedAt)) / float64(t.epochLength)
}

func (t *lossTest) recordMiss(now, openedAt protocol.Timestamp) {
	if t.missCount == 0 {
		t.firstMissAt = openedAt
	}
	t.missCount++
	t.firstMissAt, t.lastMissAt = min(t.firstMissAt, openedAt), max(t.lastMissAt, openedAt)
	t.credit = min(t.rule.maxCredit, t.credit+t.rule.creditPerMiss)
	if t.rule.tail > 0 && t.rule.getRates == nil && t.credit >= max(alertCredit, 2*t.rule.initialCredit) {
		t.isAlert, t.rule.quietPeriod = true, t.rule.maxDuration
	}
	if t.isPositive || t.lastMissAt.Sub(t.firstMissAt) < t.rule.minMissSpan {
		return
	}
	if t.rule.tail == 0 {
		t.isPositive = t.missCount >= t.rule.fixedThreshold
		return
	}
	// Each epoch that the test has entered brings a new loss allowance, and so does traffic above the reported rates.
	elapsedEpochs := t.getElapsedEpochs(min(now, t.getEndTime()))
	if t.rule.getRates != nil {
		// No window of an aged test starts before its age has passed.
		t.logEvidence = t.evidence.getLogValue(t.getElapsedEpochs(now.Add(-t.rule.age)), t.trafficGrowth) + math.Log(t.rule.tailShare)
	} else {
		// Each epoch takes an equal part of the tail.
		epochCount, maxEpochCount := max(1, math.Ceil(elapsedEpochs)), math.Ceil(float64(t.rule.maxDuration)/float64(t.epochLength))
		excessCount := max(0, float64(t.deliveredCount)-weightMargin*t.messagesPerSample*float64(t.sampleCount))
		t.honestMean = t.meanPerSample*t.rule.samplesPerEpoch*epochCount*t.trafficGrowth + HonestLossFraction*excessCount
		t.logEvidence = -math.Log(GetPoissonTail(t.honestMean, t.missCount) * maxEpochCount)
	}
	t.isPositive = t.logEvidence >= -math.Log(t.rule.tail)
}
