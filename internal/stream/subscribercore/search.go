package subscribercore

import "slices"

// slowSearchWidth bounds the dials of a search for a slow stream's feed, until a heartbeat is overdue. It covers a route of seven relays.
// A sudden congestion looks like a partition at first, and a crowd that dials every relay then spreads it to their hosts.
const slowSearchWidth = 6

// search paces one pass over the relays for a live feed or a repair. It tries as many relays at once as have failed it, so
// it reaches the last of n within log2(n) response timeouts, and costs nothing while the first one answers.
type search struct {
	// failedCount counts the overdue or exhausted relays, and pendingCount those whose answer can be expected soon.
	failedCount, pendingCount int
}

func (s *Subscription) startSearch(hasFailed func(*relayState) bool) (pass search) {
	for _, relay := range s.relays[1:] {
		if hasFailed(relay) {
			pass.failedCount++
		}
	}
	return pass
}

func (s *Subscription) isFeedOverdue(relay *relayState) bool {
	link := relay.link
	return link != nil && link.isLive() && !link.hasFeed() && s.isOverdue(link, link.requestedAt)
}

// hasFailedRepair leaves out the slow answer of an open link, which may mean a congested path.
func (s *Subscription) hasFailedRepair(relay *relayState) bool {
	repair := &relay.repair
	return max(repair.exhaustedUntil, repair.failedUntil) > s.GetHead() ||
		len(repair.requests) > 0 && !relay.isOpen() && s.isOverdue(relay.link, repair.progressAt)
}

func (p search) needsRelay() bool { return p.pendingCount < max(p.failedCount, 1) }

// mayExceedLinkLimit reports whether the search may dial relay beyond maxBackupLinks. A subscriber that hears no relay does
// so only once, or it would start a handshake with each when its own path returns. One that hears relays late never does.
func (s *Subscription) mayExceedLinkLimit(relay *relayState, mode Mode, pass search) bool {
	if pass.failedCount < maxBackupLinks || s.getCongestedTimeout() > 0 || s.feeds.primaryFault == FaultLate || s.heardAt.Before(relay.dialedAt) {
		return false
	}
	if mode.Start == StartRepairOnly {
		return s.pollDeadline(s.repairedAt.Add(minResponseTimeout))
	}
	return s.linkCount <= slowSearchWidth || s.order.isBusy() ||
		s.pollDeadline(s.order.latest.GetPublishTime().Add(s.getMaxTimeout()-s.route.ClockOffset))
}

// demoteOverdueBackups puts the backups that a live one has overtaken behind the others, so that the next search starts
// with untried relays.
func (s *Subscription) demoteOverdueBackups() {
	for _, relay := range slices.Clone(s.relays[1:]) {
		if s.isFeedOverdue(relay) {
			s.relays = append(removeRelay(s.relays, relay), relay)
		}
	}
}

// closeExcessBackups returns to maxBackupLinks open links, once one is unused or would duplicate a repair that has begun to
// arrive. Of the latter it keeps those that answered last.
func (s *Subscription) closeExcessBackups() {
	for s.linkCount > maxBackupLinks {
		var closed *relayState
		openCount := 0
		for _, relay := range s.relays[1:] {
			if !relay.isOpen() {
				continue
			}
			switch openCount++; {
			case relay.link.isLive(), closed != nil && len(closed.repair.requests) == 0:
			case len(relay.repair.requests) == 0, s.repairedAt.After(relay.dialedAt) && (closed == nil || relay.heardAt.Before(closed.heardAt)):
				closed = relay
			}
		}
		if openCount <= maxBackupLinks || closed == nil {
			return
		}
		s.closeLink(closed)
	}
}
