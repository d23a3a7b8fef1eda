package audit

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

// batchesPerChargedBatch makes a ticket's price the least that its holder's own budget reserves for the sample: it orders
// twice the batches that it expects, a ticket covers half of its limit, and the limits are a factor of 4 apart.
const batchesPerChargedBatch = 16

// GetTicketPrice returns the audit messages that an issuer charges for a ticket with batchLimit, of a stream with messagesPerS.
func GetTicketPrice(messagesPerS float64, batchLimit uint32) float64 {
	return max(1, messagesPerS/maxBatchesPerS) * float64(batchLimit) / batchesPerChargedBatch
}

// GetBatchCount returns the batches that the sample's tickets must cover: twice as many as it expects.
func (o TicketOrder) GetBatchCount() uint32 {
	if o.window.isExtended && o.window.age == 0 { // A brief window ends at its first batch. Those in flight at the close need no ticket.
		return 2
	}
	return uint32(min(2*o.window.estimateCost().frames, math.MaxUint32))
}

func (o TicketOrder) getPrice() float64 {
	batchLimits, _ := ticket.ListBatchLimits(o.GetBatchCount())
	return GetTicketPrice(o.window.countMessages(time.Second), slices.Max(batchLimits))
}

// EndEarly ends a sample whose last ticket is used up, or whose dial has failed on the auditor's own host. An outage that
// is not yet confirmed does not count, because the relay can no longer end it.
func (s *Sample) EndEarly(now time.Time) []LinkAction {
	if s.actions = s.actions[:0]; s.windowStart.IsZero() { // The relay has had no chance to answer.
		s.measurement = nil
	}
	return s.completeSample(now)
}

// AwaitClose follows an acknowledgement whose head lies beyond the last ticket. In an outage the relay may rightly pause
// that link, but not close it, so the sample goes on to see which it does. Otherwise it ends.
func (s *Sample) AwaitClose(now time.Time) []LinkAction {
	if s.link.mayBePaused = true; s.outage.referenceAt.IsZero() {
		return s.EndEarly(now)
	}
	return nil
}

// GetPeerBudget returns the capacity and the refill, in messages, of the bucket to which a sponsor holds a peer with
// deliveriesPerEpoch on its streams. Where no sentinel watches, every peer must be able to complete a check.
func GetPeerBudget(deliveriesPerEpoch float64, hasSentinel bool) (capacity, refillPerEpoch float64) {
	share, debt := peerPolicy.unwatchedShare, firstStageMessages+maxCheckMessages
	if hasSentinel {
		share, debt = peerPolicy.watchedShare, 0
	}
	return rules.WindowEpochs*share*deliveriesPerEpoch + debt, share * deliveriesPerEpoch
}
