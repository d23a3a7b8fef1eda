package audit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// idleWitnessedPerEpoch is the rate outside a surge. It doubles once outages recur.
	idleWitnessedPerEpoch = 120
	// surgeEpochFraction is how long the full rate lasts after a failure or a report.
	surgeEpochFraction = 0.035
	// sufficientFailureCount in an outage that may be excused is as much as the test can use.
	sufficientFailureCount = 30
	// confirmationCount samples without a failure end a test that has seen none, or only one outage that is over.
	confirmationCount = 25
)

// availabilityTest is a sentinel's series of witnessed samples. It groups their failures into outages, excuses the
// excusedOutageCount with the most evidence, each up to GetOutageAllowance, and weighs the rest as a lossTest does.
type availabilityTest struct {
	epochLength time.Duration
	design      *samplingDesign
	surgeRate   float64
	// startedAt is 0 before the first start.
	startedAt protocol.Timestamp
	isRunning bool
	// cleanCount is the number of samples since the last failure or start.
	cleanCount             int
	expectedAt, surgeUntil protocol.Timestamp

	outages outageSeries
	// isInOutage is true until successes show that the last outage has ended.
	isInOutage bool
	// declaredStreams failed last by a refusal or a declared stall, which even an empty window shows to be over.
	declaredStreams map[protocol.StreamID]bool
	failureCount    int
	declaredCount   int
	// excusable holds, for each outage, the failures within GetOutageAllowance of its start.
	excusable   []evidence
	total       evidence
	logEvidence float64
}

func (t *availabilityTest) start(now protocol.Timestamp) {
	t.startedAt, t.isRunning, t.cleanCount = cmp.Or(t.startedAt, now), true, 0
}

// expectOutage follows a report of an outage, which a sample would show only at the end of its window. Reports that
// no failure confirms are followed less often.
func (t *availabilityTest) expectOutage(now protocol.Timestamp) {
	if now >= t.surgeUntil && (t.outages.lastFailureAt >= t.expectedAt || now.Sub(t.expectedAt) > t.epochLength/5) {
		t.start(now)
		t.expectedAt, t.surgeUntil = now, now.Add(scaleDuration(t.epochLength, surgeEpochFraction))
	}
}

// isMostlyDeclared is true for refusals and stalls, which take time from the relay's service. More traffic permits more
// late messages, but no more of those.
func (t *availabilityTest) isMostlyDeclared() bool { return 10*t.declaredCount > 9*t.failureCount }

func (t *availabilityTest) isRecurring() bool { return len(t.excusable) >= excusedOutageCount }

// getRate surges only during an outage, and only for failures that may go unexcused.
func (t *availabilityTest) getRate(now protocol.Timestamp) float64 {
	switch {
	case !t.isRunning:
		return 0
	case t.isInOutage && !t.outages.isExcused(now), now < t.surgeUntil && (!t.isInOutage || t.outages.failureCount < sufficientFailureCount):
		return t.surgeRate
	case t.isRecurring():
		return 2 * idleWitnessedPerEpoch
	default:
		return idleWitnessedPerEpoch
	}
}

// recordSample takes one of the test's own samples.
func (t *availabilityTest) recordSample(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	if result.Outcome == OutcomeUnavailable {
		t.recordFailure(now, request, result)
		return
	}
	t.recordSuccess(now, request, result)
	isQuiet := (!t.isInOutage && !t.isRecurring()) || now.Sub(t.outages.lastFailureAt) >= t.epochLength/2
	if t.cleanCount++; t.cleanCount >= confirmationCount && isQuiet && now >= t.surgeUntil {
		t.isRunning = false
	}
}

// recordSuccess takes any sample of the audit that did not fail.
func (t *availabilityTest) recordSuccess(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	hasMessages := request.Witnessed && result.DeliveredCount+result.MissedCount > 0
	if t.isInOutage && result.Outcome != OutcomeInconclusive && (hasMessages || t.declaredStreams[request.Stream]) {
		t.outages.addSuccess(request)
		t.isInOutage = !t.outages.hasEndedBefore(SampleRequest{OpenedAt: now})
	}
}

func (t *availabilityTest) recordFailure(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	if t.outages.addFailure(request) {
		t.excusable, t.declaredStreams = append(t.excusable, evidence{}), map[protocol.StreamID]bool{}
	}
	t.start(now)
	t.isInOutage, t.declaredStreams[request.Stream] = true, result.IsDeclared
	t.failureCount, t.surgeUntil = t.failureCount+1, max(t.surgeUntil, request.OpenedAt.Add(scaleDuration(t.epochLength, surgeEpochFraction)))
	if result.IsDeclared {
		t.declaredCount++
	}
	// A refusal withholds a whole window.
	failedCount, honestMean := cmp.Or(result.BehindCount, t.design.messagesPerSample), t.design.getHonestMean(request.samplesPerEpoch)
	if t.total.addMisses(failedCount, honestMean); t.outages.isExcused(request.OpenedAt) {
		t.excusable[len(t.excusable)-1].addMisses(failedCount, honestMean)
	}
}

// weighFailures sets logEvidence. At each scale it excuses the outages with the most evidence, so what remains is at
// most the evidence of an honest relay's failures outside its permitted outage.
func (t *availabilityTest) weighFailures(now protocol.Timestamp, trafficGrowth float64) {
	unexcused, logProducts := t.total, make([]float64, len(t.excusable))
	for scale := range unexcused.logProducts {
		for index, outage := range t.excusable {
			logProducts[index] = outage.logProducts[scale]
		}
		slices.Sort(logProducts)
		for _, logProduct := range logProducts[max(0, len(logProducts)-excusedOutageCount):] {
			unexcused.logProducts[scale] -= logProduct
		}
	}
	if t.isMostlyDeclared() {
		trafficGrowth = 1
	}
	epochCount := max(1, math.Ceil(float64(now.Sub(t.startedAt))/float64(t.epochLength)))
	t.logEvidence = max(0, unexcused.getLogValue(epochCount*trafficGrowth)+math.Log(availabilityTailShare))
}

// discardFailures discards the evidence and keeps the schedule.
func (t *availabilityTest) discardFailures() {
	t.outages, t.isInOutage, t.declaredStreams = outageSeries{epochLength: t.epochLength}, false, nil
	t.failureCount, t.declaredCount, t.excusable, t.total, t.logEvidence = 0, 0, nil, evidence{}, 0
}
