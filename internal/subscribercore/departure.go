package subscribercore

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// A relay that has left the route completes its live feed, and may be the only one that retains the backlog. It is in
// Subscription.departed, and neither primary nor backup, while that feed is of use.

// departRelay keeps the relay's link if that has a feed.
func (s *Subscription) departRelay(relay *relayState) {
	if !relay.hasFeed() {
		s.closeLink(relay)
		return
	}
	relay.isDeparted, s.departed = true, append(s.departed, relay)
	relay.repair.restartTimers(s.now)
	s.linkCount--
}

func (s *Subscription) closeDepartedLink(relay *relayState) {
	s.departed = removeRelay(s.departed, relay)
	s.emitAction(Action{Kind: ActionClose, Relay: relay.id})
}

func (s *Subscription) closeDepartedLinks() {
	for len(s.departed) > 0 {
		s.closeDepartedLink(s.departed[0])
	}
}

// takeRelay returns the state of a relay that joins the route.
func (s *Subscription) takeRelay(id protocol.RelayID) *relayState {
	relay := findRelay(s.departed, id)
	if relay == nil {
		return &relayState{id: id}
	}
	relay.isDeparted, s.departed = false, removeRelay(s.departed, relay)
	s.linkCount++
	return relay
}

// maintainDeparted closes the feeds that have stopped advancing the head, and all once the primary continues from there.
func (s *Subscription) maintainDeparted() {
	for _, relay := range slices.Clone(s.departed) {
		isReplaced := len(s.relays) > 0 && s.relays[0].link != nil && s.relays[0].link.isDelivering() && !s.order.hasMissing()
		if isReplaced || s.pollDeadline(relay.repair.readyAt.Add(repairTimeout)) {
			s.closeDepartedLink(relay)
		}
	}
}

func (s *Subscription) handleDepartedEvent(relay *relayState, event LinkEvent) {
	head := s.GetHead()
	if s.acceptEvent(relay, event); event.Kind == LinkClosed {
		s.closeDepartedLink(relay)
	} else if s.GetHead() > head {
		relay.repair.restartTimers(s.now)
	}
}
