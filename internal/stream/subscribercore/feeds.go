package subscribercore

import (
	"cmp"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// minLiveTime keeps a primary that alternates between failing and serving from exceeding a backup's frame limit.
	minLiveTime = time.Second
	// firstRotationDelay is how long the first failing backup is kept.
	firstRotationDelay = minResponseTimeout
	// lateDelayFactor spaces the attempts to replace a late feed, each of which can waste one deadline of capacity.
	lateDelayFactor = 4
)

// feedState decides which links carry the live feed.
type feedState struct {
	// primaryFault outlasts the link that showed it, so that a primary does not recover merely by reconnecting.
	primaryFault Fault
	// hasRedialedPrimary is true once the primary has been dialed on a path that a backup has shown to work.
	hasRedialedPrimary bool
	// liveUntil keeps the backup live after the primary has recovered.
	liveUntil time.Time
	// backupFailingSince is zero unless the live backup has a fault. It is kept for at least stallDelay from then.
	backupFailingSince time.Time
	stallDelay         time.Duration
	// needsSuccessor is true while the live backup is due for replacement, but has the only feed of a backlog.
	needsSuccessor bool
	// rotationCount counts consecutive live backups that did not help.
	rotationCount int
	// failedBackupCount counts those of them that had a fault.
	failedBackupCount int
	// lateRetryAt is the next comparison of a late primary with a backup.
	lateRetryAt   time.Time
	secondBackup  secondBackupState
	backupRequest backupRequest
}

func (s *Subscription) updatePrimaryHealth(link *Link, isFirstCopy bool) {
	feeds := &s.feeds
	switch {
	case link.fault != FaultNone:
		if feeds.primaryFault == FaultNone {
			s.counters.Failovers++
		}
		feeds.primaryFault = link.fault
	case feeds.primaryFault != FaultNone && (link.IsCurrent() || isFirstCopy):
		feeds.primaryFault, feeds.hasRedialedPrimary = FaultNone, false
		if link.isCurrent { // Otherwise the backup would only duplicate a backlog.
			feeds.rotationCount, feeds.failedBackupCount = 0, 0
			s.keepBackupLive(minLiveTime)
		}
	}
}

func (s *Subscription) keepBackupLive(duration time.Duration) {
	if until := s.now.Add(duration); until.After(s.feeds.liveUntil) {
		s.feeds.liveUntil = until
	}
}

// maintainFeeds keeps the primary live, and one or two backups while they are needed. When a backup is slow to answer, the
// next is tried beside it, and the first to answer stays.
func (s *Subscription) maintainFeeds() {
	s.rotateFailingBackup()
	s.redialUnresponsivePrimary()
	isPrimaryResponsive := s.ensureFeed(s.relays[0], search{})
	needsBackup := s.admitLiveBackup(s.needsLiveBackup(isPrimaryResponsive))
	second, needsSecond := s.maintainSecondBackup(isPrimaryResponsive)
	if !needsBackup && len(s.listActiveRelays()) == 1 {
		return
	}
	live, pass := s.findLiveBackup(), s.startSearch(s.isFeedOverdue)
	isSearching := live == nil || needsSecond && second == nil
	if !isSearching {
		s.demoteOverdueBackups()
	}
	for _, relay := range s.relays[1:] {
		if needsBackup && (relay == live || relay == second) {
			relay.neededAt = s.now
		} else if needsBackup && isSearching && pass.needsRelay() {
			if s.ensureFeed(relay, pass) {
				pass.pendingCount++
			} else {
				s.loss.currentAt = time.Time{}
			}
		} else if s.hasDetachedBacklog(relay) {
			s.ensureFeed(relay, pass)
		} else if s.holdsBacklog(relay) || s.isOnlyBacklogFeed(relay) || !s.relays[0].hasProvenFeed() && s.isAdvancingHead(relay) {
			relay.neededAt = s.now
		} else if relay.link != nil && relay.link.isLive() {
			s.stopFeed(relay)
		}
	}
}

// isAdvancingHead reports whether the relay's feed has just supplied the head, or has just started there.
func (s *Subscription) isAdvancingHead(relay *relayState) bool {
	return relay.hasFeed() && relay.link.head == s.GetHead() && !s.pollDeadline(relay.repair.readyAt.Add(repairTimeout))
}

// holdsBacklog reports whether the relay's feed is supplying messages that another feed has passed. The relay may retain
// them only for that feed.
func (s *Subscription) holdsBacklog(relay *relayState) bool {
	return s.order.hasMissing() && s.isAdvancingHead(relay)
}

// isOnlyBacklogFeed reports whether the relay's feed is supplying a backlog that no other feed has shown to retain, with a
// signed frame or proof.
func (s *Subscription) isOnlyBacklogFeed(relay *relayState) bool {
	retainsBacklog := func(other *relayState) bool {
		link := other.link
		return other != relay && other.hasFeed() && link.head <= s.GetHead() && (link.isDelivering() || link.fault == FaultLate)
	}
	return relay.hasFeed() && relay.link.hasBacklog && !slices.ContainsFunc(s.relays, retainsBacklog) && s.isAdvancingHead(relay)
}

func (s *Subscription) needsLiveBackup(isPrimaryResponsive bool) bool {
	switch feeds, primary := &s.feeds, s.relays[0].link; {
	case s.config.HasLiveBackup, !isPrimaryResponsive, s.needsSecondAck() && s.config.Mode.Start == StartNew:
		return true
	case s.order.latest.HasReplacedKey: // The primary may hide the run of the current key.
		return true
	case primary.fault == FaultLate:
		if backup := s.findLiveBackup(); backup != nil {
			return primary.isFailing() || backup.link.isCurrent || primary.sampledDelay > backup.link.sampledDelay+lateDelayFactor*s.route.Deadline
		}
		return primary.isFailing() && s.pollDeadline(feeds.lateRetryAt)
	default:
		if s.now.Before(feeds.liveUntil) && !s.relays[0].hasEvidence && s.config.Budget.isEmpty(s.now) {
			feeds.liveUntil = s.now // Beside a healthy primary a backup only observes.
		}
		return feeds.primaryFault != FaultNone || !s.pollDeadline(feeds.liveUntil)
	}
}

// stopFeed closes a dial that no repair needs, and a link that may have a backlog in flight, which a SetMode would not stop.
func (s *Subscription) stopFeed(relay *relayState) {
	link, primary := relay.link, s.relays[0].link
	if !link.isQueued && (link.isOpen || len(relay.repair.requests) > 0) && (link.isCurrent || primary != nil && primary.IsCurrent()) {
		s.setMode(relay, Mode{Start: StartRepairOnly})
	} else {
		s.retireBackup(relay)
	}
}

// retireBackup closes a live backup that did not help.
func (s *Subscription) retireBackup(relay *relayState) {
	if s.feeds.primaryFault == FaultLate && (relay.link.fault == FaultNone || relay.link.fault == FaultLate) {
		s.feeds.lateRetryAt = s.now.Add(s.addJitter(s.getLateDelay()))
	}
	s.feeds.rotationCount++
	relay.redialAt = s.now.Add(minLiveTime)
	s.closeLink(relay)
}

// redialUnresponsivePrimary cuts the primary's backoff or timeout short when a backup starts to deliver. They may date
// from an outage of the subscriber, which must not count as the primary's loss.
func (s *Subscription) redialUnresponsivePrimary() {
	primary := s.relays[0]
	switch link := primary.link; {
	case s.feeds.hasRedialedPrimary:
		s.feeds.hasRedialedPrimary = findOpenRelay(s.relays) != nil
	case len(s.loss.pending) == 0:
	case link != nil && !link.isAwaitingResponse():
		if arrivedAt := s.loss.pending[0].arrivedAt; primary.heardAt.Before(arrivedAt) && s.pollDeadline(arrivedAt.Add(link.responseTimeout)) {
			link.startPing(s.now)
			s.emitAction(Action{Kind: ActionPing, Relay: primary.id})
		}
	case link == nil || s.isOverdue(link, link.requestedAt):
		if link != nil && s.config.Budget.isHeardSince(s.getRelayKey(primary), link.requestedAt) {
			s.config.Budget.spendDial(s.now, 1) // A refusal would make the batches the primary's loss, so it is ignored.
		}
		s.closeLink(primary)
		primary.redialAt, s.feeds.hasRedialedPrimary = s.now, true
		s.feeds.primaryFault = cmp.Or(s.feeds.primaryFault, FaultDisconnected)
	}
}

// ensureFeed returns false when the relay may not be dialed, or is slow to start the feed.
func (s *Subscription) ensureFeed(relay *relayState, pass search) bool {
	mode := s.config.Mode
	if s.start.isFixed {
		mode = Mode{Start: StartAfter, After: s.getResumePosition(relay)}
	}
	if !s.ensureLink(relay, mode, pass) {
		return false
	}
	if !relay.link.isLive() {
		s.setMode(relay, mode)
	}
	return relay.link.hasFeed() || !s.isOverdue(relay.link, relay.link.requestedAt)
}

// getResumePosition asks the primary for every batch that could count as its loss, so that a close from which it
// resumes in time costs it nothing.
func (s *Subscription) getResumePosition(relay *relayState) protocol.Sequence {
	switch {
	case s.hasDetachedBacklog(relay):
		return s.GetHead()
	case relay != s.relays[0]:
		return s.order.knownHead
	case len(s.loss.pending) > 0:
		return min(s.loss.pending[0].after, s.GetHead())
	default:
		return s.GetHead()
	}
}

func (s *Subscription) setMode(relay *relayState, mode Mode) {
	relay.link.SetMode(s.now, mode)
	relay.neededAt = s.now
	s.emitAction(Action{Kind: ActionSetMode, Relay: relay.id, Mode: mode})
}

// rotateFailingBackup replaces a live backup that fails too. Once all have, the likely cause is the publisher or the
// subscriber's own path, so the delay grows; it stays short enough to try every relay within their retention time.
// The only feed of a backlog stays open until a second backup, its successor, delivers that backlog too.
func (s *Subscription) rotateFailingBackup() {
	feeds, backup := &s.feeds, s.findLiveBackup()
	if backup == nil || !backup.link.isFailing() || s.holdsBacklog(backup) {
		s.cancelSuccessor()
		if feeds.backupFailingSince = (time.Time{}); backup != nil && backup.link.IsCurrent() {
			feeds.rotationCount, feeds.failedBackupCount = 0, 0
		}
		return
	}
	if feeds.backupFailingSince.IsZero() {
		feeds.backupFailingSince, feeds.stallDelay = s.now, s.drawStallDelay(backup)
	}
	delay := s.getRotationDelay(feeds.rotationCount)
	if backup.link.fault == FaultLate {
		delay = s.getLateDelay()
	} else if feeds.failedBackupCount < len(s.relays)-2 {
		delay = firstRotationDelay
	}
	delay = max(delay, feeds.stallDelay, s.getCongestedTimeout())
	// A second late feed only adds load to a path that may be congested.
	isRedundant := backup.link.fault == FaultLate && feeds.primaryFault == FaultLate && !s.config.HasLiveBackup
	isRotationDue := len(s.relays) > 2 && (feeds.needsSuccessor ||
		s.pollDeadline(feeds.backupFailingSince.Add(delay)) && s.admitRotation(backup, feeds.backupFailingSince))
	if s.isOnlyBacklogFeed(backup) {
		if feeds.needsSuccessor = isRotationDue; isRotationDue {
			s.relays = slices.Insert(removeRelay(s.relays, backup), 1, backup) // findLiveBackup must not return the successor.
		}
	} else if isRedundant || isRotationDue {
		feeds.backupFailingSince, feeds.needsSuccessor = time.Time{}, false
		feeds.failedBackupCount++
		s.relays = append(removeRelay(s.relays, backup), backup)
		s.retireBackup(backup)
	}
}

// drawStallDelay is 0 unless the primary and backup both declare a stall. The likely cause is then the publisher, whose whole
// audience searches at once, so each further relay waits for a few of the stream's batches. One that lies would gain more by silence.
func (s *Subscription) drawStallDelay(backup *relayState) time.Duration {
	if primary := s.relays[0].link; primary != nil && primary.fault == FaultStall && backup.link.fault == FaultStall {
		return s.addJitter(min(pingIntervalFactor*primary.meanInterval, s.route.Deadline)).Truncate(time.Microsecond)
	}
	return 0
}

// cancelSuccessor puts a successor that has not taken over behind the other backups, so that the next attempt tries another.
func (s *Subscription) cancelSuccessor() {
	if !s.feeds.needsSuccessor {
		return
	}
	s.feeds.needsSuccessor = false
	if successor := s.findSecondBackup(); successor != nil {
		s.relays = append(removeRelay(s.relays, successor), successor)
	}
}

func (s *Subscription) getRotationDelay(rotationCount int) time.Duration {
	return getBackoff(firstRotationDelay, rotationCount, s.getMaxRotationDelay())
}

func (s *Subscription) getMaxRotationDelay() time.Duration {
	return wire.GetRetentionTime(s.route.EpochLength) / time.Duration(2*len(s.relays))
}

func (s *Subscription) getLateDelay() time.Duration {
	return getBackoff(lateDelayFactor*s.route.Deadline, s.feeds.rotationCount, wire.GetRetentionTime(s.route.EpochLength)/lateDelayFactor)
}

func (s *Subscription) findLiveBackup() *relayState {
	for index, relay := range s.listActiveRelays() {
		if index > 0 && relay.link != nil && relay.link.hasFeed() {
			return relay
		}
	}
	return nil
}
