package audit

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// watchesPerSeat silence watches must all fail. Each outlasts an honest outage by a quarter of an epoch, in which an honest
// relay can fail under a twentieth of its deliveries. Three fail with a probability of 1e-4, below 1/jurorThreshold.
const watchesPerSeat = 3

// silenceAudit is the whole audit of a seat on a panel that court.WatchesSilence.
type silenceAudit struct {
	// sampler only holds the tickets.
	sampler sampler
	// pendingCount watches have not failed yet.
	pendingCount int
	isOrdered    bool
	downtime     downtime
}

// advanceSilenceAudit opens the watches, and abstains unless all of them fail. The next jury then samples as usual.
func (j *Juror) advanceSilenceAudit(now time.Time, held *seat) {
	watched := held.silence
	if !watched.isOrdered && held.target != nil {
		watched.isOrdered = true
		j.orderWatches(now, held)
	}
	for _, planned := range watched.sampler.tickets {
		j.openSample(now, &watched.sampler, planned, 1)
	}
	watched.sampler.tickets = nil
	if watched.isOrdered && !watched.sampler.isFetching && held.runningCount+len(held.unverified) < watched.pendingCount && !held.needsHandshakes() {
		j.submitBallot(held, apiv1.Finding_FINDING_ABSTAIN, held.summarizeSamples(now, proof{}))
	}
}

// orderWatches draws each watch's stream in proportion to its deliveries.
func (j *Juror) orderWatches(now time.Time, held *seat) {
	epochLength, watched := j.config.EpochLength, held.silence
	var weightSum float64
	var cumulativeWeights []float64
	for _, stream := range held.streams {
		weightSum += float64(stream.GetMessagesPerEpoch()) * float64(stream.GetSubscriberCount())
		cumulativeWeights = append(cumulativeWeights, weightSum)
	}
	if weightSum == 0 {
		return
	}
	request := FetchTickets{Relay: held.relay, Case: held.caseID, sampler: &watched.sampler}
	planned := window{duration: rules.GetExcusedOutage(epochLength) + rules.GetExcusedRestart(epochLength), isWatch: true, isBrief: true, weightSum: 1}
	for range watched.pendingCount {
		index, _ := slices.BinarySearch(cumulativeWeights, (1-j.config.Random.Float64())*weightSum)
		request.Orders = append(request.Orders, TicketOrder{Stream: held.streams[index], window: planned})
	}
	watched.sampler.isFetching, j.actions = true, append(j.actions, request)
	held.budget.spendMessages(now, exchangeMessages)
}

// recordWatch takes a watch that has failed. The ballot states the shortest.
func (j *Juror) recordWatch(now time.Time, held *seat, sample *Sample) {
	watched := held.silence
	found, duration := &watched.downtime, sample.endedAt.Sub(sample.windowStart)
	if found.failedCount++; found.total == 0 || duration < found.total {
		found.total = duration
	}
	found.firstAt, found.lastAt = subscribercore.GetEarliest(found.firstAt, sample.windowStart), now
	if watched.pendingCount--; watched.pendingCount == 0 {
		summary := held.summarizeSamples(now, proof{class: classPath, downtime: *found})
		summary.Hint = court.NewSilenceHint() // A ballot on failed handshakes has none.
		j.submitBallot(held, apiv1.Finding_FINDING_UNAVAILABLE, summary)
	}
}
