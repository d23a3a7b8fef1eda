package subscribercore

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// drainTimeout is the time without a new batch or answer after which a closed stream ends. It covers two attempts at a
// relay.
const drainTimeout = 2 * DefaultConnectTimeout

// endState is zero until the stream is closed.
type endState struct{ closedAt, progressAt time.Time }

// relayEnd is what the links that were dialed since the stream's closure have shown of one relay. An earlier link may
// have ended because the stream moved.
type relayEnd struct {
	// hasAnswered means that the relay no longer carries the stream, and hasFailed that a link ended otherwise.
	hasAnswered, hasFailed bool
	// isFinal means that the relay has acknowledged no message above the head of latest.
	isFinal       bool
	maxRelayCount int
	latest        wire.Header
}

func (s *Subscription) isClosed() bool { return !s.end.closedAt.IsZero() }

func (s *Subscription) startDrain() {
	if s.isClosed() {
		return
	}
	s.closeBranchPoll()
	s.end = endState{closedAt: s.now, progressAt: s.now}
	for _, relay := range s.relays {
		relay.end, relay.failureCount, relay.redialAt = relayEnd{}, 0, time.Time{}
	}
}

func (s *Subscription) extendDrain() {
	if s.isClosed() {
		s.end.progressAt = s.now
	}
}

// isLastAnswer reports whether event is what the relay has at the stream's closure.
func (s *Subscription) isLastAnswer(relay *relayState, event *LinkEvent) bool {
	return event.IsUnassigned && s.isClosed() && !relay.dialedAt.Before(s.end.closedAt)
}

// recordEnd takes the last event of a link, and reports whether it is the relay's first answer.
func (s *Subscription) recordEnd(relay *relayState, event LinkEvent) bool {
	if !s.isClosed() || relay.dialedAt.Before(s.end.closedAt) || relay.end.hasAnswered {
		return false
	}
	if !event.IsUnassigned {
		relay.end.hasFailed = true
		return false
	}
	relay.end = relayEnd{hasAnswered: true, isFinal: event.IsFinal, maxRelayCount: int(event.MaxRelayCount), latest: event.Header}
	s.extendDrain()
	return true
}

// requestEnds replaces maintainFeeds for a closed stream. A relay ends each live feed with its last head. Only the
// primary is asked for a backlog.
func (s *Subscription) requestEnds() {
	for index, relay := range s.relays {
		if relay.end.hasAnswered {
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

// isEndProven reports whether a majority of the stream's last relays has no message that the subscription does not know
// of. Every confirmed message is on one of them.
func (s *Subscription) isEndProven() bool {
	latest, finalCount := s.order.latest, 0
	for _, relay := range s.relays {
		end := relay.end
		if end.isFinal && protocol.HasCommonMajorityRelay(len(s.relays), end.maxRelayCount) &&
			(end.latest.GetRun() == latest.GetRun() || end.latest.GetHead() == latest.GetHead()) {
			finalCount++
		}
	}
	return s.route.IsFinal && finalCount > len(s.relays)/2
}

// maintainDrain ends a closed stream once no relay has more to give, and reports what may be missing.
func (s *Subscription) maintainDrain() {
	if !s.isClosed() {
		return
	}
	isProven, isComplete := s.isEndProven(), !s.order.hasMissing()
	for _, relay := range s.relays {
		isComplete = isComplete && (relay.end.hasAnswered || isProven && relay.end.hasFailed)
	}
	if !isComplete && !s.pollDeadline(s.end.progressAt.Add(drainTimeout)) {
		return
	}
	if s.start.isFixed {
		s.skipMissing(max(s.order.knownHead, s.order.latest.GetHead().Sequence))
		s.reportPendingBranches()
		if !isProven {
			s.reportPossibleGap(math.MaxInt64)
		}
		s.releaseOutput()
	}
	s.endSubscription()
}
