package subscribercore

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// A relay that has failed answers promptly or never, so a slow answer is the sign of a congested host or path. A further
// handshake then delays those in progress, and a timeout wastes one (journal/crowded-hosts.md).

const (
	// congestedRoundTrips allows for a handshake whose packets are sent four times.
	congestedRoundTrips = 4 * handshakeRoundTrips
	// confirmedTimeoutCount is the number of unanswered dials that the congestion outlasts once a second relay has shown it.
	confirmedTimeoutCount = 3
)

// congestionState is what slow answers have shown.
type congestionState struct {
	// roundTrip is the longest of them, halved by each prompt answer. It applies until expiresAt.
	roundTrip time.Duration
	expiresAt time.Time
	// witness gave the answer that set expiresAt, while the latest signed frame was that of publishedAtMicros.
	witness           protocol.RelayID
	publishedAtMicros int64
}

// getMaxTimeout is the time for which a relay can conceal an idle stream anyway.
func (s *Subscription) getMaxTimeout() time.Duration {
	return wire.GetHeartbeatInterval(s.route.EpochLength) + s.route.Deadline
}

// IsCongested reports whether slow answers lengthen the timeouts.
func (s *Subscription) IsCongested() bool {
	return s.congestion.roundTrip > minResponseTimeout && s.now.Before(s.congestion.expiresAt)
}

// getCongestedTimeout returns how long a handshake may take on a congested path, or 0.
func (s *Subscription) getCongestedTimeout() time.Duration {
	if !s.IsCongested() {
		return 0
	}
	s.pollDeadline(s.congestion.expiresAt)
	return min(congestedRoundTrips*s.congestion.roundTrip, s.getMaxTimeout())
}

// measureAnswer precedes the link's step for event. A prompt LinkConnected shows nothing, because it needs no process of the relay
// and one packet each way.
func (s *Subscription) measureAnswer(relay *relayState, event LinkEvent) {
	link := relay.link
	switch elapsed := s.now.Sub(link.requestedAt); {
	case event.Kind == LinkTick:
		link.congestedTimeout = s.getCongestedTimeout()
	case event.Kind == LinkAck && !link.isOpen:
		if !event.IsStalled {
			s.config.Budget.recordHandshake(s.getRelayKey(relay), elapsed)
		}
		s.recordRoundTrip(relay, (elapsed / handshakeRoundTrips).Truncate(time.Microsecond))
	case event.Kind == LinkAck && link.isAwaitingResponse(), event.Kind == LinkPong && link.isAwaitingPong:
		s.recordRoundTrip(relay, elapsed)
	case elapsed > minResponseTimeout && (event.Kind == LinkConnected || link.isAwaitingPong && event.isFromRelay()):
		s.recordRoundTrip(relay, elapsed)
	}
}

// recordRoundTrip ignores a slow answer beside a link that owes none. One relay cannot prolong the congestion unless the head
// reaches a new frame, and a prompt answer of another ends it.
func (s *Subscription) recordRoundTrip(relay *relayState, roundTrip time.Duration) {
	state, publishedAtMicros := &s.congestion, s.order.latest.PublishedAtMicros
	if !s.now.Before(state.expiresAt) || roundTrip <= minResponseTimeout && relay.id != state.witness {
		state.roundTrip, state.expiresAt = 0, time.Time{}
	}
	if roundTrip <= minResponseTimeout {
		state.roundTrip = (state.roundTrip / 2).Truncate(time.Microsecond)
		return
	}
	isIdle := func(other *relayState) bool {
		return other != relay && other.isOpen() && !other.link.isAwaitingResponse()
	}
	if slices.ContainsFunc(s.relays, isIdle) {
		return
	}
	state.roundTrip = max(state.roundTrip, roundTrip)
	duration := s.getMaxTimeout()
	if relay.id == state.witness && (publishedAtMicros == state.publishedAtMicros || s.GetHead() < s.order.latest.GetHead()) {
		return
	} else if relay.id != state.witness && s.now.Before(state.expiresAt) {
		duration *= confirmedTimeoutCount
	}
	state.expiresAt, state.witness, state.publishedAtMicros = getLatest(state.expiresAt, s.now.Add(duration)), relay.id, publishedAtMicros
}
