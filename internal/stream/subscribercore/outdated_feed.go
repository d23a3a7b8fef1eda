package subscribercore

import "github.com/streamjury/streamjury/internal/protocol/wire"

// outdatedFeed marks a link that still verifies with the keys of an earlier Route. It stays open because its buffers may
// have the only copy of a backlog, and a relay that has left may refuse a new service key's ticket.
type outdatedFeed struct {
	// lastGeneration is that of the latest run at the change of keys, or 0 if the link's keys are current.
	lastGeneration wire.Generation
	hasReplacedKey bool
}

// keepOutdatedFeed reports whether the relay's link outlasts the new keys of route. None outlasts two changes.
func (s *Subscription) keepOutdatedFeed(relay *relayState, route Route) bool {
	if !relay.hasFeed() || !s.isPaused && !relay.isDeparted || relay.link.outdated.lastGeneration != 0 || s.order.latest.RunID == 0 {
		return false
	}
	relay.link.outdated = outdatedFeed{lastGeneration: s.order.latest.GetRun().Generation, hasReplacedKey: route.HasNewPublisherKey}
	return true
}

// admitLinkEvent corrects the header of an outdated feed's event. If the current keys could judge the event differently, it
// closes or replaces the link without a fault and returns false.
func (s *Subscription) admitLinkEvent(relay *relayState, event *LinkEvent) bool {
	if relay == nil || relay.link == nil || relay.link.outdated.lastGeneration == 0 {
		return true
	}
	outdated, header := relay.link.outdated, &event.Header
	isUnverified := event.Kind == LinkInvalid || event.Kind == LinkAck || event.Kind == LinkClosed
	switch {
	case !isUnverified && !header.HasReplacedKey && header.GetRun().Generation <= outdated.lastGeneration:
		header.HasReplacedKey = outdated.hasReplacedKey && header.RunID != 0
		return true
	case relay.isDeparted:
		s.redialDepartedRelay(relay)
	default:
		s.closeLink(relay)
	}
	return false
}
