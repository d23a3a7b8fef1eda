package publishercore

import (
	"slices"
	"time"
)

const (
	// congestionDelay exceeds the time in which a healthy relay acknowledges a batch, on any terrestrial path.
	congestionDelay = 750 * time.Millisecond
	// congestedBatchInterval is the longest interval that a publisher may configure.
	congestedBatchInterval = 100 * time.Millisecond
	// spacingFactor is the time between two batches over the relays' queue delay. A saturated host delays a task by only a few
	// scheduler slices, whatever its backlog.
	spacingFactor = 32
)

// HandleRound seals the open batch, or lets it grow while the relays or the paths to them are overloaded. Signatures, headers
// and packets are spent for each batch, so longer ones lower every party's load (journal/overload.md).
func (s *Stream) HandleRound(now time.Time) {
	if s.builder.GetMessageCount() == 0 || !s.heldUntil.IsZero() {
		return
	}
	delay := s.getSpacing() - now.Sub(s.lastSealAt)
	if inFlight := s.history.listAfter(s.confirmation.received); len(inFlight) > 0 && now.Sub(inFlight[0].sealedAt) >= congestionDelay {
		delay = max(delay, congestedBatchInterval)
	}
	if delay = min(delay, s.heartbeatAt.Sub(now)); delay > 0 {
		s.heldUntil = now.Add(delay)
	} else {
		s.SealBatch(now)
	}
}

// getSpacing returns the least time between two batches. It follows the delay that three quarters of the relays state, because
// colluders hold a mere majority of some routes.
func (s *Stream) getSpacing() time.Duration {
	delays := make([]time.Duration, 0, 32) // It stays on the stack.
	for _, feed := range s.feeds {
		if feed.isAttached() && feed.queueDelay > 0 {
			delays = append(delays, feed.queueDelay)
		}
	}
	quorum := max(1, (3*len(s.feeds)+3)/4)
	if len(delays) < quorum {
		return 0
	}
	slices.Sort(delays)
	return min(spacingFactor*delays[len(delays)-quorum], s.route.Deadline/2)
}
