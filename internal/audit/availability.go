package audit

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// availabilityRule parameterizes the test for unavailability, which uses witnessed samples only.
//
// The test groups failures into outages. It excuses the excusedOutageCount largest, each up to GetOutageAllowance,
// and is positive when the remaining failures exceed what an honest relay's loss allowance explains.
type availabilityRule struct {
	samplesPerEpoch     float64
	idleSamplesPerEpoch float64
	// tail sets the threshold for unexcused failures. When it is 0, the test excuses nothing and is positive at
	// fixedThreshold failures that span minFailureSpan.
	tail           float64
	fixedThreshold int
	minFailureSpan time.Duration
	// quietPeriod is how long the test continues after its last failure.
	quietPeriod time.Duration
	maxDuration time.Duration
	// tailShare, when set, makes the test adaptive; see getAdaptiveRate. It is then the test's part of tail.
	tailShare float64
	// startsAtOnce starts the test with the audit; otherwise unavailable samples of the loss test start it.
	startsAtOnce bool
}

const (
	// excusedOutageCount is one more than an honest relay is permitted in three epochs.
	excusedOutageCount = 2
	// honestFailureFraction is the loss allowance that may appear as unavailability, over the test's duration.
	honestFailureFraction = HonestLossFraction * weightMargin
	// An outage ends once recoverySampleCount samples were served, on streams that had failed, at least
	// recoveryEpochFraction of an epoch after its last failure. Other streams prove nothing: a partition may cut a
	// relay off from only some publishers.
	recoverySampleCount   = 3
	recoveryEpochFraction = 0.02
	// excusedRunLimit consecutive failures mark an outage that will be excused, so the test idles until it no longer is.
	excusedRunLimit = 60
	// creditPerFailure is the number of served samples after a failure for which the test keeps its full rate.
	creditPerFailure = 25
)

type availabilityTest struct {
	rule        availabilityRule
	epochLength time.Duration
	design      *samplingDesign
	isStarted   bool
	startedAt   protocol.Timestamp
	arrivals    arrivals

	credit         int
	sampleCount    int
	failureCount   int
	failureRun     int
	firstFailureAt protocol.Timestamp
	lastFailureAt  protocol.Timestamp
	// excusedCounts holds, for each outage, the failures within GetOutageAllowance of its start.
	excusedCounts []int
	outageStartAt protocol.Timestamp
	failedStreams map[protocol.StreamID]bool
	recoveryCount int
	// excusedEvidence parallels excusedCounts in an adaptive test, and totalEvidence holds all failures.
	excusedEvidence        []evidence
	expectedAt, surgeUntil protocol.Timestamp
	totalEvidence          evidence
	logEvidence            float64
	isPositive             bool
	isStoppedClean         bool
}

func (t *availabilityTest) start(now protocol.Timestamp) {
	if t.rule.samplesPerEpoch == 0 {
		return
	}
	if !t.isStarted {
		t.isStarted, t.startedAt = true, now
	}
	t.credit, t.isStoppedClean = creditPerFailure, false
}

func (t *availabilityTest) getEndTime() protocol.Timestamp {
	return t.startedAt.Add(t.rule.maxDuration)
}

func (t *availabilityTest) isRunning(now protocol.Timestamp) bool {
	return t.isStarted && !t.isPositive && !t.isStoppedClean && now < t.getEndTime()
}

func (t *availabilityTest) getRate(now protocol.Timestamp) float64 {
	switch {
	case !t.isRunning(now):
		return 0
	case t.rule.tailShare > 0:
		return t.getAdaptiveRate(now)
	case t.rule.tail > 0 && t.failureRun >= excusedRunLimit && now.Sub(t.outageStartAt) < GetOutageAllowance(t.epochLength):
		return t.rule.idleSamplesPerEpoch
	case t.credit > 0 || (t.rule.tail > 0 && len(t.excusedCounts) >= excusedOutageCount):
		return t.rule.samplesPerEpoch
	default:
		return t.rule.idleSamplesPerEpoch
	}
}

func (t *availabilityTest) record(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	switch result.Outcome {
	case OutcomeUnavailable:
		t.sampleCount++
		t.recordFailure(now, request, result)
		return
	case OutcomeServed, OutcomeMissed:
		t.sampleCount++
		t.recordSuccess(request, result)
	case OutcomeInconclusive:
	}
	t.credit = max(0, t.credit-1)
	isExpected := t.failureCount > 0 || t.rule.startsAtOnce
	isRecovered := t.rule.tailShare > 0 && len(t.excusedCounts) == 1 && t.failedStreams == nil
	if t.credit == 0 && (!isExpected || isRecovered || now.Sub(max(t.startedAt, t.lastFailureAt)) >= t.rule.quietPeriod) {
		t.isStoppedClean = true
	}
}

func (t *availabilityTest) recordSuccess(request SampleRequest, result SampleResult) {
	wasDeclared, hasFailed := t.failedStreams[request.Stream]
	if result.DeliveredCount == 0 && result.Outcome != OutcomeMissed && !wasDeclared {
		return // An empty window shows only that the relay no longer declares an outage.
	}
	t.failureRun = 0
	if hasFailed && float64(request.OpenedAt.Sub(t.lastFailureAt)) >= recoveryEpochFraction*float64(t.epochLength) {
		if t.recoveryCount++; t.recoveryCount >= recoverySampleCount {
			t.failedStreams = nil
		}
	}
}

func (t *availabilityTest) recordFailure(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	if t.failureCount == 0 {
		t.firstFailureAt = request.OpenedAt
	}
	// A timeout is reported long after the sample opened; it then still belongs to the outage that has ended.
	isOfLastOutage := t.failureCount > 0 && request.OpenedAt <= t.lastFailureAt
	if t.failedStreams == nil && !isOfLastOutage {
		t.failedStreams, t.outageStartAt = map[protocol.StreamID]bool{}, request.OpenedAt
		t.excusedCounts = append(t.excusedCounts, 0)
	}
	if t.failedStreams != nil {
		t.failedStreams[request.Stream] = result.IsDeclared
	}
	isExcusable := request.OpenedAt.Sub(t.outageStartAt) <= GetOutageAllowance(t.epochLength)
	if isExcusable {
		t.excusedCounts[len(t.excusedCounts)-1]++
	}
	t.failureCount++
	t.failureRun++
	t.lastFailureAt = max(t.lastFailureAt, request.OpenedAt)
	t.credit, t.recoveryCount, t.isStoppedClean = creditPerFailure, 0, false
	switch {
	case t.rule.tail == 0:
		t.isPositive = t.failureCount >= t.rule.fixedThreshold && t.lastFailureAt.Sub(t.firstFailureAt) >= t.rule.minFailureSpan
	case t.rule.tailShare > 0:
		t.weighFailure(now, request, result, isExcusable)
	default:
		t.isPositive = GetPoissonTail(t.getHonestMean(), t.getUnexcusedCount()) <= t.rule.tail
	}
}

func (t *availabilityTest) getHonestMean() float64 {
	return honestFailureFraction * t.rule.samplesPerEpoch
}

func (t *availabilityTest) getUnexcusedCount() int {
	count, excusedCounts := t.failureCount, slices.Sorted(slices.Values(t.excusedCounts))
	for _, excusedCount := range excusedCounts[max(0, len(excusedCounts)-excusedOutageCount):] {
		count -= excusedCount
	}
	return count
}

// discardFailures discards the evidence and keeps the schedule.
func (t *availabilityTest) discardFailures() {
	t.failureCount, t.failureRun, t.excusedCounts, t.failedStreams, t.isPositive = 0, 0, nil, nil, false
	t.excusedEvidence, t.totalEvidence, t.logEvidence = nil, evidence{}, 0
}
