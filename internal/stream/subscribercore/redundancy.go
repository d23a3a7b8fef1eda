package subscribercore

// redundancyDelay spaces a link's returns to the redundant state, so that a primary whose faults alternate with good batches
// cannot make it exceed its relay's limit of control frames.
const redundancyDelay = 4 * minLiveTime

// isFeedRedundant reports whether a backup's feed serves only Config.HasLiveBackup, because another relay delivers the stream.
func (s *Subscription) isFeedRedundant(relay *relayState, mode Mode) bool {
	if !s.config.HasLiveBackup || mode.Start == StartRepairOnly || relay == s.relays[0] || s.order.hasMissing() || s.order.latest.HasReplacedKey || s.isClosed() {
		return false
	}
	for index, other := range s.relays {
		if other.link != nil && other.link.isDelivering() && (index > 0 || s.feeds.primaryFault == FaultNone) {
			return other != relay
		}
	}
	return false
}

// updateRedundancy tells each backup whether a subscriber without a feed may displace this one.
func (s *Subscription) updateRedundancy() {
	for _, relay := range s.listActiveRelays() {
		if !relay.isOpen() || relay.isRedundant == s.isFeedRedundant(relay, relay.link.config.Mode) {
			continue
		}
		if relay.isRedundant {
			relay.redundantAt = s.now.Add(redundancyDelay)
		} else if !s.pollDeadline(relay.redundantAt) {
			continue
		}
		relay.isRedundant = !relay.isRedundant
		s.emitAction(Action{Kind: ActionSetRedundant, Relay: relay.id, IsRedundant: relay.isRedundant})
	}
}

// isRedialDue ignores the backoff of a redundant link once its feed is needed. A full relay refuses only the former.
func (s *Subscription) isRedialDue(relay *relayState, mode Mode) bool {
	return relay.isRedundant && !s.isFeedRedundant(relay, mode) || s.pollDeadline(relay.redialAt)
}
