package audit

import (
	"math/rand/v2"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const (
	// minWindow exceeds the scheduling jitter of a relay and of an auditor.
	minWindow = 20 * time.Millisecond
	// maxBurstFactor ends a window at this multiple of its class's mean, in batches. It bounds a sample's cost at any rate.
	maxBurstFactor = 8
	// typicalRoundTrip and maxBatchesPerS only estimate costs. A publisher sends at most about one batch a millisecond.
	typicalRoundTrip = 70 * time.Millisecond
	maxBatchesPerS   = 1000
)

// window is the part of a sample that is fixed before it opens.
type window struct {
	// delay is the time for which the sample waits as a repair-only backup link.
	delay, duration          time.Duration
	meanMessages, maxBatches float64
	// weightSum is the sampler's sum of subscribers / duration, in 1/s, when the stream was drawn.
	weightSum float64
}

// estimateCost counts the subscription, the window, the batch that ends it, and those in flight at the close.
func (w window) estimateCost() cost {
	seconds := (w.duration + typicalRoundTrip).Seconds()
	messages := w.meanMessages * seconds / w.duration.Seconds()
	estimate := newCost(exchangeMessages + 1)
	estimate.add(cost{messages: messages, frames: min(messages, maxBatchesPerS*seconds)}, 1)
	return estimate
}

// sampler opens one class of samples of one suspect at Poisson times. It draws a stream in proportion to its
// subscribers over its window's duration, which exposes every delivery of the relay equally.
type sampler struct {
	suspect *suspect
	class   windowClass
	// score is the suspicion that directs this class of samples. It is never evidence.
	score float64
	// samplesPerS is the rate at which the suspect's next opening was drawn.
	samplesPerS float64

	// cumulativeWeights is parallel to suspect.streams.
	cumulativeWeights []float64
	meanCost          cost

	// waitingRates holds the samplesPerS of each opening that waits for a ticket.
	waitingRates []float64
	tickets      []plannedSample
	isFetching   bool

	// evidence is nil until a sample has loss.
	evidence *evidence
	history  availabilityHistory
}

type plannedSample struct {
	order     TicketOrder
	ticket    Ticket
	fetchedAt time.Time
}

func (s *sampler) getWindow(stream *apiv1.AuditStream, epochLength time.Duration) window {
	messagesPerEpoch := float64(stream.GetMessagesPerEpoch())
	duration := max(minWindow, scaleDuration(epochLength, min(s.class.MaxEpochs, s.class.MeanMessages/messagesPerEpoch)))
	return window{
		duration: duration, meanMessages: messagesPerEpoch * duration.Seconds() / epochLength.Seconds(),
		maxBatches: maxBurstFactor * s.class.MeanMessages,
	}
}

// planStreams recomputes the weights after a change of the suspect's streams.
func (s *sampler) planStreams(epochLength time.Duration) {
	var weightSum float64
	var costSum cost
	s.cumulativeWeights, s.meanCost = slices.Grow(s.cumulativeWeights[:0], len(s.suspect.streams)), cost{}
	for _, stream := range s.suspect.streams {
		planned := s.getWindow(stream, epochLength)
		weight := float64(stream.GetSubscriberCount()) / planned.duration.Seconds()
		weightSum += weight
		costSum.add(planned.estimateCost(), weight)
		s.cumulativeWeights = append(s.cumulativeWeights, weightSum)
	}
	if weightSum > 0 {
		s.meanCost.add(costSum, 1/weightSum)
	}
}

// drawOrder draws the next sample's stream. A window that its cost keeps from reaching old age waits for the rest of
// the time as a backup link, which is free. Half do not, because a relay may serve its backup links better.
func (s *sampler) drawOrder(epochLength time.Duration, random *rand.Rand) TicketOrder {
	weightSum := s.cumulativeWeights[len(s.cumulativeWeights)-1]
	index, _ := slices.BinarySearch(s.cumulativeWeights, random.Float64()*weightSum)
	order := TicketOrder{Stream: s.suspect.streams[index], window: s.getWindow(s.suspect.streams[index], epochLength)}
	order.window.weightSum = weightSum
	delay := scaleDuration(epochLength, s.class.MaxEpochs) - order.window.duration
	if s == &s.suspect.samplers[longSampler] && delay > order.window.duration && random.IntN(2) == 0 {
		order.IsBackup, order.window.delay = true, delay
	}
	return order
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
