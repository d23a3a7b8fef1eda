package subscribercore

import "slices"

// A relay may evict the backlog of a feed whose connection has ended, and only a live feed prevents that. So a
// backup that was disconnected in a backlog is asked for a feed, not a repair, once another feed has passed that backlog.

// recordDetachedBacklog takes a link that has failed. It allows one attempt to resume.
func (s *Subscription) recordDetachedBacklog(relay *relayState) {
	if relay != s.relays[0] && relay.hasFeed() && relay.link.hasBacklog {
		relay.detachedHead = relay.link.head
	} else if s.order.hasMissing() {
		relay.detachedHead = 0
	}
}

func (s *Subscription) hasDetachedBacklog(relay *relayState) bool {
	return relay.detachedHead != 0 && relay.detachedHead == s.GetHead() && s.order.hasMissing()
}

// promoteResumedBackup makes a backup that has resumed its backlog the live one.
func (s *Subscription) promoteResumedBackup(relay *relayState) {
	if relay.detachedHead == 0 || !relay.hasFeed() {
		return
	}
	if relay.detachedHead = 0; relay != s.relays[0] && s.holdsBacklog(relay) {
		s.relays = slices.Insert(removeRelay(s.relays, relay), 1, relay)
	}
}
