package audit

import (
	"math"

	"github.com/streamjury/streamjury/internal/protocol"
)

// getAdaptiveRate follows the credit that the samples in flight will leave.
func (t *lossTest) getAdaptiveRate(now protocol.Timestamp, freeCredit float64) float64 {
	minRate, maxRate := t.rule.getRates(now)
	if t.failureRun >= failureRunLimit {
		return min(minRate, 60)
	}
	// Samples answer late, so the rate must anticipate the credit of a loss that continues.
	if t.missCount >= observedLossMissCount {
		freeCredit += t.credit * min(anticipation*float64(t.missCount-1), maxAnticipation)
	}
	return max(minRate, min(maxRate, t.rule.samplesPerEpoch*freeCredit))
}

const recentMessageCount = 20

const anticipation, maxAnticipation = 2, 6

// weighSample adds a sample to an adaptive test, whose evidence and credit count every missing message.
func (t *lossTest) weighSample(request SampleRequest, result SampleResult) {
	deliveredCount := float64(result.DeliveredCount)
	t.evidence.addSample(t.getElapsedEpochs(request.OpenedAt), result.MissedCount,
		deliveredCount-weightMargin*t.messagesPerSample, t.meanPerSample*request.samplesPerEpoch)
	if messageCount := deliveredCount + float64(result.MissedCount); messageCount > 0 {
		t.recentLoss -= math.Expm1(-messageCount/recentMessageCount) * (float64(result.MissedCount)/messageCount - t.recentLoss)
	}
	if result.MissedCount > 0 {
		// recordMiss adds the credit of the first missing message.
		t.credit += t.rule.creditPerMiss*float64(result.MissedCount-1) - deliveredCount
		t.credit = max(0, t.credit)
	}
}
