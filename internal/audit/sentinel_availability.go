package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// idleWitnessedPerEpoch is the rate outside a surge. It doubles once outages recur.
	idleWitnessedPerEpoch = 120
	// witnessedWindowEpochFraction caps the windows, because a surge covers an outage only from one window after its start.
	witnessedWindowEpochFraction = 0.0167
	// surgeEpochFraction is how long the full rate lasts after a failure or a report.
	surgeEpochFraction = 0.035
	// sufficientFailureCount in an outage that may be excused is as much as the test can use.
	sufficientFailureCount = 30
	// maxWeighedGrowth is the growth of a relay's deliveries above which a continued test discards its evidence of lateness.
	maxWeighedGrowth = 1.5
	// confirmationCount samples without a failure end a test that has seen none, or only one outage that is over.
	confirmationCount = 25
)

// outageEvidence holds one group of failures. The group may begin with late messages, so a permitted outage may start
// at any of its failures that follows a success.
type outageEvidence []outageCandidate

// outageCandidate holds the failures within GetOutageAllowance of startAt, and within half of that.
type outageCandidate struct {
	startAt          protocol.Timestamp
	whole, firstHalf evidence
}

// availabilityTest is a sentinel's series of witnessed samples. It groups their failures into outages, excuses one of
// them up to GetOutageAllowance and another up to half of that, and weighs the rest as a lossTest does. A relay's next
// audit continues it, for up to maxEvidenceEpochs in all.
type availabilityTest struct {
	epochLength time.Duration
	design      *samplingDesign
	surgeRate   float64
	// minOwed and maxOwed are the least deliveries per epoch of any design, and the most that the relay has owed.
	minOwed, maxOwed float64
	// startedAt is 0 before the first failure, and then precedes the opening of every sample in flight at that time.
	startedAt protocol.Timestamp
	// weighedSince, when later, is the start of the evidence. sampledAt is the time of the last result.
	weighedSince, sampledAt protocol.Timestamp
	isRunning               bool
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
	excusable       []outageEvidence
	// hasServed is true when a sample succeeded since the last failure.
	hasServed bool
	total     evidence
	// excessAllowance estimates the loss allowances that messages above the reported rates add.
	excessAllowance float64
	logEvidence     float64
}

func newAvailabilityTest(epochLength time.Duration, design *samplingDesign, surgeRate float64) *availabilityTest {
	return &availabilityTest{
		epochLength: epochLength, design: design, surgeRate: surgeRate, minOwed: design.owedDeliveries, outages: outageSeries{epochLength: epochLength},
	}
}

// continueTest adopts the design of the relay's next audit.
func (t *availabilityTest) continueTest(now protocol.Timestamp, design *samplingDesign) {
	if now.Sub(t.sampledAt) > t.epochLength/5 {
		t.endOutage()
	}
	t.design, t.minOwed = design, min(t.minOwed, design.owedDeliveries)
	// A relay that has grown may be late so much more often that its earlier failures only dilute the evidence.
	if !t.isMostlyDeclared() && design.owedDeliveries > maxWeighedGrowth*t.minOwed {
		for _, outage := range t.excusable {
			for index, candidate := range outage {
				outage[index] = outageCandidate{startAt: candidate.startAt}
			}
		}
		t.excessAllowance = 0
		t.total, t.logEvidence, t.weighedSince, t.minOwed, t.maxOwed = evidence{}, 0, now, design.owedDeliveries, 0
	}
}

// endOutage makes the next failure start an outage, because the relay may have recovered unobserved.
func (t *availabilityTest) endOutage() { t.isInOutage, t.outages.failureCount = false, 0 }

// hasExpired is true once the test may hold more than one permitted outage.
func (t *availabilityTest) hasExpired(now protocol.Timestamp) bool {
	return t.startedAt != 0 && now.Sub(t.startedAt) >= maxEvidenceEpochs*t.epochLength
}

func (t *availabilityTest) start() { t.isRunning, t.cleanCount = true, 0 }

// expectOutage follows a report of an outage, which a sample would show only at the end of its window. Reports that
// no failure confirms are followed less often.
func (t *availabilityTest) expectOutage(now protocol.Timestamp) {
	if now >= t.surgeUntil && (t.outages.lastFailureAt >= t.expectedAt || now.Sub(t.expectedAt) > t.epochLength/5) {
		t.start()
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
	// A refusal shows no messages.
	if result.Outcome != OutcomeUnavailable || result.BehindCount > 0 {
		t.excessAllowance += t.design.getExcessAllowance(request, float64(result.DeliveredCount)+result.BehindCount)
	}
	if t.sampledAt = now; result.Outcome == OutcomeUnavailable {
		t.recordFailure(request, result)
		return
	}
	t.recordSuccess(now, request, result)
	isQuiet := (!t.isInOutage && !t.isRecurring()) || now.Sub(t.outages.lastFailureAt) >= t.epochLength/2
	if t.cleanCount++; t.cleanCount >= confirmationCount && isQuiet && now >= t.surgeUntil {
		t.isRunning = false
		t.endOutage()
	}
}

// recordSuccess takes any sample of the audit that did not fail.
func (t *availabilityTest) recordSuccess(now protocol.Timestamp, request SampleRequest, result SampleResult) {
	t.hasServed = t.hasServed || (request.Witnessed && result.Outcome != OutcomeInconclusive)
	hasMessages := request.Witnessed && result.DeliveredCount+result.MissedCount > 0
	// A late message fails long after its sample opened, so successes still count once the outage seems over.
	if t.isRunning && result.Outcome != OutcomeInconclusive && (hasMessages || t.declaredStreams[request.Stream]) {
		t.outages.addSuccess(request)
		t.isInOutage = t.isInOutage && !t.outages.hasEndedBefore(SampleRequest{OpenedAt: now})
	}
}

func (t *availabilityTest) recordFailure(request SampleRequest, result SampleResult) {
	if t.outages.addFailure(request, result) {
		t.excusable, t.declaredStreams = append(t.excusable, outageEvidence{}), map[protocol.StreamID]bool{}
	}
	t.start()
	t.isInOutage, t.declaredStreams[request.Stream] = true, result.IsDeclared
	t.failureCount, t.surgeUntil = t.failureCount+1, max(t.surgeUntil, request.OpenedAt.Add(scaleDuration(t.epochLength, surgeEpochFraction)))
	if result.IsDeclared {
		t.declaredCount++
	}
	if t.startedAt == 0 {
		// The first failure chose the start, so it is no evidence.
		t.startedAt = request.OpenedAt.Add(-t.epochLength / 20)
		t.excusable[0] = outageEvidence{{startAt: request.OpenedAt}}
		return
	}
	failedCount, honestMean := t.design.countFailedMessages(request, result), t.design.getSampleMean(request)
	t.total.addMisses(failedCount, honestMean)
	outage := &t.excusable[len(t.excusable)-1]
	// The spacing bounds the number of candidates.
	spacing := scaleDuration(t.epochLength, recoveryEpochFraction)
	if count := len(*outage); count == 0 || (t.hasServed && request.OpenedAt.Sub((*outage)[count-1].startAt) >= spacing) {
		*outage, t.hasServed = append(*outage, outageCandidate{startAt: request.OpenedAt}), false
	}
	for index := range *outage {
		candidate := &(*outage)[index]
		elapsed, allowance := request.OpenedAt.Sub(candidate.startAt), GetOutageAllowance(t.epochLength)
		if elapsed <= allowance {
			candidate.whole.addMisses(failedCount, honestMean)
		}
		if elapsed <= allowance/2 {
			candidate.firstHalf.addMisses(failedCount, honestMean)
		}
	}
}

// weighFailures sets logEvidence. At each scale it excuses the pair of outages with the most evidence, so what remains
// is at most the evidence of an honest relay's failures outside its permitted outage.
func (t *availabilityTest) weighFailures(now protocol.Timestamp, trafficGrowth float64) {
	unexcused := t.total
	for scale := range unexcused.logProducts {
		var bestWhole, bestHalf, bestPair float64
		for _, outage := range t.excusable {
			var whole, half float64
			for _, candidate := range outage {
				whole, half = max(whole, candidate.whole.logProducts[scale]), max(half, candidate.firstHalf.logProducts[scale])
			}
			bestPair, bestWhole, bestHalf = max(bestPair, bestWhole+half, bestHalf+whole), max(bestWhole, whole), max(bestHalf, half)
		}
		unexcused.logProducts[scale] -= bestPair
	}
	owedGrowth := 1.0
	if t.maxOwed = max(t.maxOwed, trafficGrowth*t.design.owedDeliveries); !t.isMostlyDeclared() {
		owedGrowth = t.maxOwed / t.minOwed
	}
	allowanceCount := countAllowances(countEpochs(max(t.startedAt, t.weighedSince), now, t.epochLength), owedGrowth, t.excessAllowance)
	t.logEvidence = max(0, unexcused.getLogValue(allowanceCount)+math.Log(availabilityTailShare))
}

// discardFailures discards the evidence and keeps the schedule.
func (t *availabilityTest) discardFailures() {
	t.outages, t.isInOutage, t.declaredStreams = outageSeries{epochLength: t.epochLength}, false, nil
	t.startedAt, t.failureCount, t.declaredCount, t.excusable, t.total, t.logEvidence = 0, 0, 0, nil, evidence{}, 0
}
