package audit

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// The policy's windows, rates and penalties suit a jury seat with at least ordinarySampleCount samples, and buy speed with
// evidence. This file gives a seat with fewer the most evidence for each message. Its penalty and weights are fixed before
// the first sample, and its windows and rates depend only on earlier samples, so the bound of P2 holds.
const (
	ordinarySampleCount = rules.JurySeatMessages / 2 / budgetedSampleMessages
	// penaltyPerLogThreshold about minimizes the failed samples of a proof, (logThreshold + k) / log(1 + k c), for c from 1 to 10.
	penaltyPerLogThreshold = 2.0 / 3
)

// smallBudget is the state of such a seat.
type smallBudget struct {
	seatMessages float64
	// deliveredByStream sums what the samples of each stream received in their windows.
	deliveredByStream map[uint32]cost
}

// fitSmallBudget precedes the first sample of a jury seat without a hint.
func (s *suspect) fitSmallBudget(logThreshold float64, epochLength time.Duration) {
	fresh := &s.samplers[freshSampler]
	seatMessages := s.budget.capacity * jurorPolicy.logThreshold / logThreshold
	if seatMessages >= ordinarySampleCount*fresh.meanCost.messages {
		return
	}
	s.smallBudget = &smallBudget{seatMessages: seatMessages, deliveredByStream: map[uint32]cost{}}
	fresh.evidence = &evidence{
		weights: [measureCount]float64{measureAnchored: 0.8, measureOpening: 0.2}, isBrief: true, singlePenalty: penaltyPerLogThreshold * logThreshold,
	}
	fresh.planStreams(epochLength)
}

// recordBatchSize plans the windows again after a sample has changed the estimate of its stream's batch size.
func (s *suspect) recordBatchSize(sample *Sample, epochLength time.Duration) {
	b, streamID := s.smallBudget, sample.Stream.GetStreamId()
	if b == nil {
		return
	}
	previousSize, delivered := b.getBatchSize(streamID), b.deliveredByStream[streamID]
	delivered.add(sample.delivered, 1)
	if b.deliveredByStream[streamID] = delivered; b.getBatchSize(streamID) != previousSize {
		sample.sampler.planStreams(epochLength)
	}
}

// getBatchSize rounds the mean to a power of 2, because each new plan discards tickets.
func (b *smallBudget) getBatchSize(streamID uint32) float64 {
	delivered := b.deliveredByStream[streamID]
	return math.Exp2(math.Round(math.Log2(max(1, delivered.messages/max(1, delivered.frames)))))
}

// getMinWindow returns the best size of a cluster sample: the geometric mean of a sample's overhead, and of the time in which
// the ejected loss takes one batch. A longer window adds losses that prove less than those of another sample.
// The seat can still afford minConclusiveCount samples whose overhead is as large as their windows.
func (b *smallBudget) getMinWindow(stream *apiv1.AuditStream, epochLength time.Duration) time.Duration {
	messageIntervalS := epochLength.Seconds() / max(1, float64(stream.GetMessagesPerEpoch()))
	batchIntervalS := max(1.0/maxBatchesPerS, b.getBatchSize(stream.GetStreamId())*messageIntervalS)
	durationS := math.Sqrt((typicalRoundTrip.Seconds() + batchIntervalS) * batchIntervalS / rules.EjectedLoss)
	durationS = min(durationS, b.seatMessages/minConclusiveCount/2*messageIntervalS, windowClasses[freshSampler].maxEpochs*epochLength.Seconds())
	return max(minWindow, scaleDuration(time.Second, durationS))
}
