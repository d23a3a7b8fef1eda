package publishercore

import (
	"fmt"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// confirmation tracks which of this publisher's messages a majority of the relays has acknowledged.
type confirmation struct {
	// published is the last message that Publish accepted, and requested the last that a flush waits for.
	published, requested protocol.Sequence
	// Every message through confirmed was acknowledged by a majority or, from firstDiscarded on, possibly discarded.
	confirmed, firstDiscarded protocol.Sequence
	discardReason             string
	// received is the last message that any relay has acknowledged.
	received protocol.Sequence
	// progressAt is when confirmed last advanced, or was last equal to published.
	progressAt time.Time
	// confirmedAt is when a majority last confirmed a message.
	confirmedAt time.Time
	hasWarned   bool
	heads       []protocol.Sequence
	// lastProof is of the last confirmed batch, once the history no longer has it.
	lastProof wire.HeadProof
}

func (c *confirmation) isPending() bool { return c.confirmed < c.published }

func (c *confirmation) isStalled(now time.Time) bool {
	return c.isPending() && now.Sub(c.progressAt) >= ProgressTimeout
}

func (c *confirmation) recordMessage(now time.Time, sequence protocol.Sequence) {
	if !c.isPending() {
		c.progressAt = now
	}
	c.published = sequence
}

func (s *Stream) getMajority() int { return len(s.feeds)/2 + 1 }

func (s *Stream) updateConfirmation(now time.Time) {
	c := &s.confirmation
	s.hasBackpressure = s.countFeeds(func(feed *feed) bool { return feed.isAttached() && feed.hasBackpressure }) > 0
	for s.phase != phaseStopped {
		s.skipDiscardedMessages(now)
		c.heads = c.heads[:0]
		for _, feed := range s.feeds {
			c.received = max(c.received, feed.acknowledged)
			if s.mayConfirm(feed) {
				c.heads = append(c.heads, s.getCountedHead(feed))
			}
		}
		slices.Sort(c.heads)
		index := len(c.heads) - s.getMajority()
		if index < 0 || c.heads[index] <= c.confirmed {
			return
		}
		c.confirmed, c.progressAt, c.confirmedAt = c.heads[index], now, now
	}
}

// mayConfirm counts a relay only once the others have confirmed the messages of this publisher that it lacks.
func (s *Stream) mayConfirm(feed *feed) bool {
	return !feed.mayHaveForgotten && feed.generation >= s.election.requiredGeneration && !s.hasUnconfirmedBatchThrough(feed.gapEnd)
}

// hasUnconfirmedBatchThrough reports whether an unconfirmed batch may have a message at or below sequence. A lower generation
// than the first such batch's has only confirmed messages, and those of other publishers, which this one cannot resend.
func (s *Stream) hasUnconfirmedBatchThrough(sequence protocol.Sequence) bool {
	if sequence <= s.confirmation.confirmed {
		return false
	}
	batches := s.history.listAfter(s.confirmation.confirmed)
	return len(batches) > 0 && wire.GetGeneration(batches[0].last) <= wire.GetGeneration(sequence)
}

// skipDiscardedMessages fails the messages that so many relays may have discarded for another run that no majority can
// confirm them.
func (s *Stream) skipDiscardedMessages(now time.Time) {
	c := &s.confirmation
	for c.isPending() {
		discardCount, firstEnd := 0, c.published
		for _, feed := range s.feeds {
			if feed.discardedUntil > c.confirmed {
				discardCount, firstEnd = discardCount+1, min(firstEnd, feed.discardedUntil)
			}
		}
		if discardCount == 0 || len(s.feeds)-discardCount >= s.getMajority() {
			return
		}
		s.recordDiscard("the relays followed another publisher")
		c.confirmed, c.progressAt = firstEnd, now
	}
}

// recordDiscard fails every confirmation from the first unconfirmed message on.
func (s *Stream) recordDiscard(reason string) {
	if c := &s.confirmation; c.firstDiscarded == 0 {
		c.firstDiscarded, c.discardReason = max(c.confirmed+1, s.election.claimed.GetFirstSequence()), reason
		s.addWarning("%w: %s, so messages from sequence %d may reach only a minority of relays", ErrUnconfirmed, reason, c.firstDiscarded)
	}
}

// RequestConfirmation sends the open batch, asks the relays to acknowledge at once, and returns the last message
// published, or 0.
func (s *Stream) RequestConfirmation(now time.Time) protocol.Sequence {
	s.SealBatch(now)
	s.confirmation.requested = s.confirmation.published
	for _, feed := range s.feeds {
		s.scheduleFeed(feed)
	}
	return s.confirmation.published
}

// CheckConfirmation returns nil when a majority has acknowledged every message through sequence. Otherwise the error
// matches ErrUnconfirmed, and isFinal tells whether waiting cannot change it.
func (s *Stream) CheckConfirmation(sequence protocol.Sequence) (isFinal bool, err error) {
	switch c := &s.confirmation; {
	case c.firstDiscarded != 0 && c.firstDiscarded <= sequence:
		return true, fmt.Errorf("%w: %s while only a minority of relays acknowledged, from sequence %d", ErrUnconfirmed, c.discardReason, c.firstDiscarded)
	case sequence <= c.confirmed:
		return true, nil
	case s.phase == phaseStopped:
		return true, fmt.Errorf("%w: %w", ErrUnconfirmed, s.stopCause)
	default:
		return false, fmt.Errorf("%w: %d of %d relays have acknowledged sequence %d, and %d must%s", ErrUnconfirmed,
			s.countFeeds(func(feed *feed) bool { return feed.acknowledged >= sequence }), len(s.feeds), sequence, s.getMajority(), s.describeLaterRoutes())
	}
}

// warnOfStall warns once for each period in which calls wait for relays.
func (s *Stream) warnOfStall(now time.Time) {
	isStalled := s.confirmation.isStalled(now) || (s.phase < phaseRunning && now.Sub(s.election.startedAt) >= ProgressTimeout)
	switch {
	case !isStalled || s.confirmation.hasWarned:
	case s.phase == phaseReading && s.countFeeds((*feed).isAttached) > 0 && !s.config.IsTimeCorroborated():
		s.addWarning("network time is unknown: the ledger does not answer, and this host's clock agrees with no relay's")
	default:
		s.addWarning("no majority has answered for %s: %d of %d relays are attached%s", ProgressTimeout, s.countFeeds((*feed).isAttached), len(s.feeds), s.describeLaterRoutes())
	}
	s.confirmation.hasWarned = isStalled
}
