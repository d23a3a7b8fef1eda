package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// getAdaptiveRate takes the full rate only for failures that may go unexcused. A stall shows only at the end of a
// window, too late to raise the rate, so the full rate continues between recurring outages.
func (t *availabilityTest) getAdaptiveRate(now protocol.Timestamp) float64 {
	isExcusable := t.failedStreams != nil && now.Sub(t.outageStartAt) < GetOutageAllowance(t.epochLength)
	switch isRecurring := len(t.excusedCounts) >= excusedOutageCount; {
	case isExcusable && (!isRecurring || t.failureRun >= excusedRunLimit), t.failureCount == 0, t.credit == 0 && !isRecurring:
		return t.rule.idleSamplesPerEpoch
	default:
		return t.rule.samplesPerEpoch
	}
}

// weighFailure adds a failure to an adaptive test. At each scale, it excuses the outages with the most evidence, so
// what remains is at most the evidence of an honest relay's failures outside its permitted outage.
func (t *availabilityTest) weighFailure(now protocol.Timestamp, request SampleRequest, result SampleResult, isExcusable bool) {
	if len(t.excusedEvidence) < len(t.excusedCounts) {
		t.excusedEvidence = append(t.excusedEvidence, evidence{})
	}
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
