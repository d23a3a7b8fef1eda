package subscribercore

import (
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// drainTimeout is the time without a new batch or answer after which a closed stream ends. It covers two attempts at a
// relay.
const drainTimeout = 2 * DefaultConnectTimeout

// endState is zero until the stream is closed.
type endState struct{ closedAt, progressAt time.Time }

func (s *Subscription) isClosed() bool { return !s.end.closedAt.IsZero() }

func (s *Subscription) startDrain() {
	if s.isClosed() {
		return
	}
	s.end = endState{closedAt: s.now, progressAt: s.now}
	for _, relay := range s.relays {
		relay.hasAnswered, relay.failureCount, relay.redialAt = false, 0, time.Time{}
	}
}

func (s *Subscription) extendDrain() {
	if s.isClosed() {
		s.end.progressAt = s.now
	}
}

// recordEnd takes the last event of a link, and reports whether it is the relay's first answer. A link that was dialed before
// the closure may have ended because the stream moved.
func (s *Subscription) recordEnd(relay *relayState, event LinkEvent) bool {
	if !s.isClosed() || relay.dialedAt.Before(s.end.closedAt) || relay.hasAnswered || !event.IsUnassigned {
		return false
	}
	relay.hasAnswered = true
	s.extendDrain()
	return true
}

// findEnd returns the stream's last run, with the end that the ledger has or a relay has shown.
func (s *Subscription) findEnd() LastRun {
	switch last, latest := s.route.LastRun, s.order.latest; {
	case last == nil:
		return LastRun{}
	case !last.HasEnd && latest.Type == wire.TypeRunEnd && latest.RunID == last.RunID:
		return LastRun{RunID: last.RunID, HasEnd: true, LastSequence: latest.Previous, UncertainBefore: latest.UncertainBefore}
	default:
		return *last
	}
}

// requestEnds replaces maintainFeeds for a closed stream. Only the primary is asked for a backlog. While the end is unknown
// the others are asked for their last heads.
func (s *Subscription) requestEnds() {
	end := s.findEnd()
	s.order.knownHead = max(s.order.knownHead, end.LastSequence)
	for index, relay := range s.relays {
		if relay.hasAnswered || index > 0 && end.HasEnd && s.start.isFixed {
			continue
		}
		if relay.link != nil && !relay.link.isLive() && len(relay.repair.requests) == 0 {
			s.closeLink(relay)
		}
		if index == 0 {
			s.ensureFeed(relay, search{})
		} else {
			s.ensureLink(relay, Mode{Start: StartNew}, search{})
		}
	}
}

// maintainDrain ends a closed stream at its end, or once nothing more arrives, and reports what may be missing. It gives a
// running publisher drainTimeout to record its end.
func (s *Subscription) maintainDrain() {
	if !s.isClosed() {
		return
	}
	end := s.findEnd()
	hasAllAnswers := !slices.ContainsFunc(s.relays, func(relay *relayState) bool { return !relay.hasAnswered })
	isComplete := hasAllAnswers && !s.start.isFixed
	if s.start.isFixed && !s.order.hasMissing() {
		isComplete = end.HasEnd && s.GetHead() >= end.LastSequence || s.route.LastRun == nil && hasAllAnswers
	}
	if !isComplete && !s.pollDeadline(s.end.progressAt.Add(drainTimeout)) {
		return
	}
	if !s.start.isFixed && s.config.Mode.Start == StartAfter { // A resumed consumer is owed what it has missed.
		s.fixStart(s.config.Mode.After, wire.Header{})
	}
	if s.start.isFixed {
		s.skipMissing(max(s.order.knownHead, s.order.latest.GetHead(), end.LastSequence))
		if end.HasEnd {
			s.reportUncertainty(end.LastSequence, end.UncertainBefore, math.MaxInt64)
		} else {
			s.reportPossibleGap(s.GetHead(), math.MaxInt64)
		}
	}
	s.endSubscription()
}
