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
	// leased is the last message that was published under a lease, or before one. Only those can be confirmed.
	leased protocol.Sequence
	// received is the last message that any relay has acknowledged.
	received protocol.Sequence
	// progressAt is when confirmed last advanced, or was last equal to published.
	progressAt time.Time
	hasWarned  bool
	heads      []protocol.Sequence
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

// isMajorityStalled is false for a stream that only waits for its turn on the connections.
func (s *Stream) isMajorityStalled(now time.Time) bool {
	return s.confirmation.isStalled(now) && s.countFeeds(func(feed *feed) bool {
		return feed.isAttached() && feed.followsRun && !s.hasUnconfirmedBatchThrough(feed.gapEnd) &&
			(feed.acknowledged > s.confirmation.confirmed || s.hasActiveLink(now, feed))
	}) < s.getMajority()
}

func (s *Stream) updateConfirmation(now time.Time) {
	c := &s.confirmation
	s.applyLease(now)
	s.hasBackpressure = s.countFeeds(func(feed *feed) bool { return feed.isAttached() && feed.hasBackpressure }) > 0
	for s.phase != phaseStopped {
		s.skipDiscardedMessages(now)
		c.heads = c.heads[:0]
		for _, feed := range s.feeds {
			c.received = max(c.received, feed.acknowledged)
			if !s.hasUnconfirmedBatchThrough(feed.gapEnd) { // Otherwise the others must first confirm what it lacks.
				c.heads = append(c.heads, feed.acknowledged)
			}
		}
		slices.Sort(c.heads)
		index := len(c.heads) - s.getMajority()
		if index < 0 || c.heads[index] <= c.confirmed {
			return
		}
		c.confirmed, c.progressAt = c.heads[index], now
	}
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
		discardCount, gapCount, firstEnd := 0, 0, c.published
		hasProvenDiscard := s.countFeeds(func(feed *feed) bool { return feed.discardedUntil > c.confirmed }) > 0
		for _, feed := range s.feeds {
			if until := max(feed.discardedUntil, s.findObscuredEnd(now, feed)); until > c.confirmed {
				discardCount, firstEnd = discardCount+1, min(firstEnd, until)
			} else if c.isStalled(now) && s.hasUnconfirmedBatchThrough(feed.gapEnd) && (hasProvenDiscard || feed.hasLastingGap(now)) {
				gapCount++ // It may have followed that run unseen.
			}
		}
		if discardCount == 0 || len(s.feeds)-discardCount-gapCount >= s.getMajority() {
			return
		}
		s.recordDiscard(c.confirmed, "a majority of the relays followed another publisher")
		c.confirmed, c.progressAt = firstEnd, now
	}
}

// findObscuredEnd returns 0 or, during a stall, the last unconfirmed message below a relay's gap in another run. No resend closes
// that gap, and its gap_end does not show whether the relay has the messages below it.
func (s *Stream) findObscuredEnd(now time.Time, feed *feed) protocol.Sequence {
	batches := s.history.listRange(s.confirmation.confirmed, feed.gapEnd)
	if len(batches) == 0 || !s.confirmation.isStalled(now) || wire.GetGeneration(batches[len(batches)-1].last) == wire.GetGeneration(feed.gapEnd) {
		return 0
	}
	return batches[len(batches)-1].last
}

// recordDiscard fails the confirmation of every message above after.
func (s *Stream) recordDiscard(after protocol.Sequence, reason string) {
	if c := &s.confirmation; c.firstDiscarded == 0 || after < c.firstDiscarded-1 {
		c.firstDiscarded, c.discardReason = max(after+1, s.run.firstGeneration.GetFirstSequence()), reason
		s.addWarning("%w: %s, so subscribers may miss messages from sequence %d", ErrUnconfirmed, reason, c.firstDiscarded)
	}
}

// RequestConfirmation sends the open batch, asks the relays to acknowledge at once, and returns the last message
// published, or 0.
func (s *Stream) RequestConfirmation(now time.Time) protocol.Sequence {
	s.SealBatch(now)
	s.applyLease(now)
	s.confirmation.requested = s.confirmation.published
	for _, feed := range s.feeds {
		s.scheduleFeed(feed)
	}
	return s.confirmation.published
}

// CheckConfirmation returns nil when a majority has acknowledged every message through sequence, and a lease covers
// them. Otherwise the error matches ErrUnconfirmed, and isFinal tells whether waiting cannot change it.
func (s *Stream) CheckConfirmation(sequence protocol.Sequence) (isFinal bool, err error) {
	switch c := &s.confirmation; {
	case c.firstDiscarded != 0 && c.firstDiscarded <= sequence:
		return true, fmt.Errorf("%w: %s, from sequence %d", ErrUnconfirmed, c.discardReason, c.firstDiscarded)
	case sequence <= s.GetLastConfirmed():
		return true, nil
	case s.phase == phaseStopped:
		return true, fmt.Errorf("%w: %w", ErrUnconfirmed, s.stopCause)
	case sequence <= c.confirmed:
		return false, fmt.Errorf("%w: the relays have sequence %d, but %s", ErrUnconfirmed, sequence, s.describeMissingLease())
	default:
		return false, fmt.Errorf("%w: %d of %d relays have acknowledged sequence %d, and %d must", ErrUnconfirmed,
			s.countFeeds(func(feed *feed) bool { return feed.acknowledged >= sequence }), len(s.feeds), sequence, s.getMajority())
	}
}

// GetLastConfirmed returns the highest sequence for which CheckConfirmation returns nil.
func (s *Stream) GetLastConfirmed() protocol.Sequence {
	c := &s.confirmation
	if c.firstDiscarded != 0 {
		return min(c.confirmed, c.leased, c.firstDiscarded-1)
	}
	return min(c.confirmed, c.leased)
}

// warnOfStall warns once for each period in which calls wait for relays.
func (s *Stream) warnOfStall(now time.Time) {
	isStalled := s.isMajorityStalled(now) || (s.phase < phaseRunning && now.Sub(s.run.openedAt) >= ProgressTimeout)
	switch {
	case !isStalled || s.confirmation.hasWarned:
	case s.phase == phaseStarting && s.countFeeds((*feed).isAttached) > 0 && !s.config.IsTimeCorroborated():
		s.addWarning("network time is unknown: the ledger does not answer, and this host's clock agrees with no relay's")
	case s.phase == phaseStarting && s.countFeeds((*feed).isAttached) > 0:
		s.addWarning("the ledger has not registered the run for %s", ProgressTimeout)
	default:
		s.addWarning("no majority has answered for %s: %d of %d relays are attached", ProgressTimeout, s.countFeeds((*feed).isAttached), len(s.feeds))
	}
	s.confirmation.hasWarned = isStalled
}
