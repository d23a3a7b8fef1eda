package subscribercore

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// A relay that has left the route completes its live feed, and may be the only one that retains the backlog. It is in
// Subscription.departed, and neither primary nor backup, until it has completed that feed or fails to advance the head.

// maxFormerCount bounds Subscription.former. It exceeds the relays of a stream.
const maxFormerCount = 32

// departRelay keeps the relay's link if that is live. A disconnection causes an early grant, so the feed may be between two links.
func (s *Subscription) departRelay(relay *relayState) {
	switch {
	case relay.link != nil && relay.link.isLive():
		relay.isDeparted, relay.mayRedial, s.departed = true, true, append(s.departed, relay)
		relay.repair.restartTimers(s.now)
		s.linkCount--
	case relay.link == nil && s.start.isFixed && (relay == s.relays[0] || relay.detachedHead != 0):
		relay.isDeparted, s.departed = true, append(s.departed, relay)
		s.redialDepartedRelay(relay)
	default:
		s.closeLink(relay)
		s.former, s.formerLeftAt = append(s.former[max(0, len(s.former)+1-maxFormerCount):], relay.id), s.now
	}
}

// IsFormerBackup reports whether an ActionDial may yet name a relay that has left the route, and has no link.
func (s *Subscription) IsFormerBackup(id protocol.RelayID) bool { return slices.Contains(s.former, id) }

// recallFormerBackups precedes a gap. A primary may have concealed a batch until every relay that has it had left.
func (s *Subscription) recallFormerBackups() {
	for _, id := range s.former {
		s.departed = append(s.departed, &relayState{id: id, isDeparted: true})
		s.redialDepartedRelay(s.departed[len(s.departed)-1])
		s.pollDeadline(s.now.Add(repairTimeout))
	}
	s.former = nil
}

// redialDepartedRelay replaces the relay's link with a feed from the head, which verifies with the current keys.
func (s *Subscription) redialDepartedRelay(relay *relayState) {
	if !s.start.isFixed {
		s.closeDepartedLink(relay)
		return
	}
	relay.mayRedial, relay.mayRepeatTimeout, relay.failureCount = false, false, 0
	relay.repair = repairState{readyAt: s.now, progressAt: s.now}
	s.replaceDepartedLink(relay)
}

func (s *Subscription) replaceDepartedLink(relay *relayState) {
	mode := Mode{Start: StartAfter, After: s.GetHead()}
	relay.link = NewLink(s.now, LinkConfig{Timing: s.route.Timing, Mode: mode})
	s.emitAction(Action{Kind: ActionDial, Relay: relay.id, Mode: mode})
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
	s.former = slices.DeleteFunc(s.former, func(former protocol.RelayID) bool { return former == id })
	relay := findRelay(s.departed, id)
	if relay == nil {
		return &relayState{id: id}
	}
	if relay.link.isClosed {
		s.closeDepartedLink(relay)
		return &relayState{id: id}
	}
	relay.isDeparted, s.departed = false, removeRelay(s.departed, relay)
	s.linkCount++
	return relay
}

// maintainDeparted closes the feeds that have stopped advancing the head, and all once the primary continues from there.
func (s *Subscription) maintainDeparted() {
	if order := &s.order; len(s.former) > 0 && !order.isLatestPending && order.latest.GetPublishTime().After(s.formerLeftAt.Add(s.route.ClockOffset)) {
		s.former = nil
	}
	for _, relay := range slices.Clone(s.departed) {
		isReplaced := len(s.relays) > 0 && s.relays[0].link != nil && s.relays[0].link.isDelivering() && !s.order.hasMissing()
		if len(s.relays) > 0 && s.relays[0].failureCount > 0 && findOpenRelay(s.relays) == nil {
			relay.mayRepeatTimeout = true
		}
		switch hasTimedOut := isDue(s.now, relay.repair.readyAt.Add(repairTimeout)); {
		case isReplaced, hasTimedOut && !relay.mayRepeatTimeout:
			s.closeDepartedLink(relay)
			continue
		case hasTimedOut:
			s.redialDepartedRelay(relay)
		case relay.link.isClosed && s.pollDeadline(relay.redialAt):
			s.replaceDepartedLink(relay)
		}
		s.pollDeadline(relay.repair.readyAt.Add(repairTimeout))
	}
}

func (s *Subscription) handleDepartedEvent(relay *relayState, event LinkEvent) {
	head := s.GetHead()
	relay.link.Step(s.now, event) // Its faults do not count, but the relay may join the route again.
	switch s.acceptEvent(relay, event); {
	case event.Kind == LinkClosed && event.IsUnassigned:
		s.closeDepartedLink(relay)
	case event.Kind == LinkClosed && relay.mayRedial:
		s.redialDepartedRelay(relay)
	case event.Kind == LinkClosed: // The driver keeps the ended link, which has the relay's endpoint.
		relay.redialAt = s.now.Add(s.addJitter(getBackoff(minResponseTimeout, relay.failureCount, repairTimeout/4)))
		relay.failureCount++
	case s.GetHead() > head:
		relay.mayRedial, relay.mayRepeatTimeout = true, true
		relay.repair.restartTimers(s.now)
	}
}
