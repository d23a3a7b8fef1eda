package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// creditPerMiss makes the credit grow above a loss of about 2.5%.
	creditPerMiss = 40
	// sustainedCredit, after sustainedMissCount missed samples, is more than an honest relay's loss builds.
	sustainedCredit    = 150
	sustainedMissCount = 3
	// Samples answer late, so the rate anticipates the credit of a loss that continues: anticipationPerMiss times the
	// present credit for each missed sample after the first, up to maxAnticipation.
	anticipationPerMiss = 2
	maxAnticipation     = 6
	// recentMessageCount is the horizon of recentLoss.
	recentMessageCount = 20
	// emptyWindowCost is the credit that each empty window beyond emptyRunLimit subtracts.
	emptyWindowCost = 0.3
	// After failureRunLimit consecutive samples that failed or were inconclusive, credit buys no samples.
	failureRunLimit = 5
)

// lossTest is a sentinel's series of samples, all of one subscription age, that tests for dropped messages.
//
// It keeps a credit, in messages: each delivered one subtracts 1 and each missing one adds creditPerMiss. The rate
// follows the credit, and evidence weighs each miss by the rate of its sample, so no rate can harm an honest relay.
type lossTest struct {
	epochLength time.Duration
	design      *samplingDesign
	startedAt   protocol.Timestamp
	// age delays each window after its subscription.
	age time.Duration
	// tailShare is the test's part of SentinelTail.
	tailShare float64

	credit, maxCredit float64
	pendingCount      int
	failureRun        int
	// emptyRun is the number of consecutive served windows without a message.
	emptyRun int
	// emptyCount and fullCount count the windows without and with one.
	emptyCount, fullCount int
	deliveredCount        int
	// missCount counts samples, and missingCount their missing messages.
	missCount, missingCount int
	lastMissAt              protocol.Timestamp
	// recentLoss is the loss fraction of the latest sampled messages.
	recentLoss float64
	evidence   evidenceWindows
	// logEvidence is ln(1/p), where p bounds the probability that an honest relay causes the misses, or 0.
	logEvidence float64
}

// getFreeCredit returns the credit that the samples in flight are expected to leave.
func (t *lossTest) getFreeCredit() float64 {
	if t.failureRun >= failureRunLimit {
		return 0
	}
	anticipation := min(anticipationPerMiss*float64(max(0, t.missCount-1)), maxAnticipation)
	return max(0, t.credit*(1+anticipation)-float64(t.pendingCount)*t.design.messagesPerSample)
}

func (t *lossTest) hasSustainedLoss() bool {
	return t.missCount >= sustainedMissCount && t.credit >= sustainedCredit
}

func (t *lossTest) getElapsedEpochs(instant protocol.Timestamp) float64 {
	return countEpochs(t.startedAt, instant, t.epochLength)
}

func (t *lossTest) recordSample(now protocol.Timestamp, request SampleRequest, result SampleResult, trafficGrowth float64) {
	t.pendingCount--
	if result.Outcome == OutcomeInconclusive || result.Outcome == OutcomeUnavailable {
		t.failureRun++
		return
	}
	t.failureRun, t.deliveredCount = 0, t.deliveredCount+result.DeliveredCount
	t.updateCredit(float64(result.DeliveredCount), float64(result.MissedCount))
	t.evidence.addSample(t.getElapsedEpochs(request.OpenedAt), result.MissedCount,
		t.design.getExcessAllowance(request, float64(result.DeliveredCount)), t.design.getSampleMean(request))
	if result.Outcome == OutcomeMissed {
		t.missCount, t.missingCount, t.lastMissAt = t.missCount+1, t.missingCount+result.MissedCount, max(t.lastMissAt, request.OpenedAt)
		// Each epoch that the windows have entered brings a new loss allowance.
		t.logEvidence = max(0, t.evidence.getLogValue(t.getElapsedEpochs(now.Add(-t.age)), trafficGrowth)+math.Log(t.tailShare))
	}
}

func (t *lossTest) updateCredit(deliveredCount, missedCount float64) {
	messageCount := deliveredCount + missedCount
	if messageCount == 0 {
		// An empty window says nothing about loss, but idle streams must not hold a high rate.
		if t.emptyRun, t.emptyCount = t.emptyRun+1, t.emptyCount+1; t.emptyRun > emptyRunLimit {
			t.credit = max(0, t.credit-emptyWindowCost)
		}
		return
	}
	t.emptyRun, t.fullCount = 0, t.fullCount+1
	t.recentLoss -= math.Expm1(-messageCount/recentMessageCount) * (missedCount/messageCount - t.recentLoss)
	if t.missCount == 0 && missedCount == 0 {
		// Against loss that takes whole windows, one that a burst fills is still only one observation.
		deliveredCount = min(deliveredCount, math.Ceil(2*t.design.messagesPerSample))
	}
	t.credit = min(max(0, t.credit+creditPerMiss*missedCount-deliveredCount), t.maxCredit)
}
