package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// surgeEpochFraction is how long the full rate lasts after a failure or a report.
	surgeEpochFraction = 0.035
	// sufficientFailureCount in an outage that may be excused is as much as the test can use.
	sufficientFailureCount = 30
	recurringFactor        = 2
)

// getAdaptiveRate takes the full rate only during an outage, and only for failures that may go unexcused.
func (t *availabilityTest) getAdaptiveRate(now protocol.Timestamp) float64 {
	outageCount := len(t.excusedCounts)
	isExcusable := t.failedStreams != nil && now.Sub(t.outageStartAt) < GetOutageAllowance(t.epochLength)
	isProlonged := t.failedStreams != nil && !isExcusable
	if isProlonged || (now < t.surgeUntil && (!isExcusable || t.excusedCounts[outageCount-1] < sufficientFailureCount)) {
		return t.rule.samplesPerEpoch
	} else if outageCount > 1 {
		return recurringFactor * t.rule.idleSamplesPerEpoch
	}
	return t.rule.idleSamplesPerEpoch
}

// expectOutage follows a report of an outage, which a sample would show only at the end of its window. Reports
// that no failure confirms are followed less often.
func (t *availabilityTest) expectOutage(now protocol.Timestamp) {
	if (t.lastFailureAt >= t.expectedAt || now.Sub(t.expectedAt) > t.epochLength/5) && now >= t.surgeUntil {
		t.start(now)
		t.expectedAt, t.surgeUntil = now, now.Add(scaleDuration(t.epochLength, surgeEpochFraction))
	}
}

// weighFailure adds a failure to an adaptive test. At each scale, it excuses the outages with the most evidence, so
// what remains is at most the evidence of an honest relay's failures outside its permitted outage.
func (t *availabilityTest) weighFailure(now protocol.Timestamp, request SampleRequest, result SampleResult, isExcusable bool) {
	if len(t.excusedEvidence) < len(t.excusedCounts) {
		t.excusedEvidence = append(t.excusedEvidence, evidence{})
	}
	t.surgeUntil = max(t.surgeUntil, request.OpenedAt.Add(scaleDuration(t.epochLength, surgeEpochFraction)))
	// A refusal withholds a whole window.
	failedCount := cmp.Or(result.BehindCount, t.design.messagesPerSample)
	honestMean := honestFailureFraction * t.design.exposedPerSample * request.samplesPerEpoch
	if t.totalEvidence.addMisses(failedCount, honestMean); isExcusable {
		t.excusedEvidence[len(t.excusedEvidence)-1].addMisses(failedCount, honestMean)
	}
	unexcused, logProducts := t.totalEvidence, make([]float64, len(t.excusedEvidence))
	for scale := range unexcused.logProducts {
		for index, outage := range t.excusedEvidence {
			logProducts[index] = outage.logProducts[scale]
		}
		slices.Sort(logProducts)
		for _, logProduct := range logProducts[max(0, len(logProducts)-excusedOutageCount):] {
			unexcused.logProducts[scale] -= logProduct
		}
	}
	epochCount := max(1, math.Ceil(float64(now.Sub(t.startedAt))/float64(t.epochLength)))
	t.logEvidence = unexcused.getLogValue(epochCount) + math.Log(t.rule.tailShare)
	t.isPositive = t.logEvidence >= -math.Log(t.rule.tail)
}
