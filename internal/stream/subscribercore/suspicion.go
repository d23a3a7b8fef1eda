package subscribercore

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// A timeout, lateness and a declared stall are suspicions: congestion causes them too, and acting on them adds to it. So a
// subscription asks its client's RecoveryBudget before it starts a backup's feed, dials beside an overdue backup, replaces a
// failing one, or closes a link for a timeout. Evidence, which is any other fault, and repairs need no budget.

const (
	// No request waits for more than 1/admissionDelayDivisor of the relays' retention time, so that a client's other subscriptions
	// cannot starve one. A much shorter wait lets a large watchlist fill its link with dials.
	admissionDelayDivisor = 10
	// A refused request is repeated after 1/admissionRetryDivisor of its wait so far, which favors recent suspicions.
	admissionRetryDivisor = 4
)

// admission is the answer to a suspicion.
type admission uint8

const (
	admissionRefused admission = iota
	// admissionExempt rests on the silence of a relay on all of the client's links.
	admissionExempt
	admissionGranted
)

// backupRequest covers one period in which the subscription needs a live backup.
type backupRequest struct {
	neededSince, admittedAt time.Time
	admission               admission
	// redialedAt is zero, or when a new link to the primary took the turn of the backup.
	redialedAt time.Time
}

func (s *Subscription) getRelayKey(relay *relayState) relayKey {
	return relayKey{launchTime: s.route.LaunchTime, id: relay.id}
}

// recordActivity credits a first copy, and charges a duplicate unless a feed is current, which shows spare capacity. A replayed
// frame costs nothing, or a relay could empty the budget.
func (s *Subscription) recordActivity(relay *relayState, event LinkEvent, observation Observation, isFirstCopy bool) {
	if fault := observation.Fault; fault != FaultNone {
		isTimeout := event.Kind == LinkTick || fault == FaultSilence
		relay.hasEvidence = !isTimeout && fault != FaultLate && relay.link.fault != FaultStall
	}
	if !event.isFromRelay() {
		return
	}
	costBytes := 0
	if isFirstCopy {
		costBytes = -(len(event.Frame) + packetBytes) / shareDivisor
	} else if event.Kind == LinkFrame && observation.Delivered.Batches+observation.Late.Batches > 0 &&
		!s.config.HasLiveBackup && !slices.ContainsFunc(s.relays, (*relayState).hasCurrentFeed) {
		costBytes = len(event.Frame) + packetBytes
	}
	s.config.Budget.recordFrame(s.now, s.getRelayKey(relay), costBytes)
}

func getAdmissionRetryDelay(waited time.Duration) time.Duration {
	return max(minResponseTimeout, (waited / admissionRetryDivisor).Truncate(time.Microsecond))
}

// admitSuspicion decides whether the suspect's fault, which has lasted from since, may cause one dial. searchLength is that of
// RecoveryBudget.spendDial.
func (s *Subscription) admitSuspicion(suspect *relayState, since time.Time, searchLength int) admission {
	budget, maxDelay := s.config.Budget, wire.GetRetentionTime(s.route.EpochLength)/admissionDelayDivisor
	if searchLength > 0 {
		maxDelay = min(maxDelay, s.getMaxRotationDelay())
	}
	switch {
	case s.order.hasMissing() && s.start.isFixed, s.order.latest.HasReplacedKey, s.needsSecondAck(), s.isClosed():
	case (suspect.link == nil || suspect.link.isAwaitingResponse()) && budget.exemptDial(s.now, s.getRelayKey(suspect)):
		return admissionExempt
	case budget.spendDial(s.now, searchLength):
	case s.pollDeadline(since.Add(maxDelay)):
		budget.chargeDial(s.now)
	default:
		s.pollDeadline(s.now.Add(getAdmissionRetryDelay(s.now.Sub(since))))
		return admissionRefused
	}
	return admissionGranted
}

// admitLiveBackup returns isNeeded unless the budget refuses the backup. An exemption ends when the primary's relay is heard on
// any link before a backup has answered, so the end of the client's own outage does not complete a dial for each subscription.
func (s *Subscription) admitLiveBackup(isNeeded bool) bool {
	request, primary := &s.feeds.backupRequest, s.relays[0]
	if !isNeeded {
		*request = backupRequest{}
		return false
	}
	request.neededSince = GetEarliest(request.neededSince, s.now)
	switch budget := s.config.Budget; {
	case s.config.HasLiveBackup, primary.hasEvidence, s.findLiveBackup() != nil:
		request.admission = admissionGranted
	case request.admission == admissionExempt && budget.isHeardSince(s.getRelayKey(primary), request.admittedAt):
		fallthrough
	case request.admission == admissionRefused:
		if request.admission = admissionRefused; !s.replaceSilentLink() {
			request.admission, request.admittedAt = s.admitSuspicion(primary, request.neededSince, 0), s.now
		}
	}
	if request.admission == admissionRefused {
		s.loss.currentAt = time.Time{} // The backlog of a later backup is not the primary's loss.
	}
	return request.admission != admissionRefused
}

// replaceSilentLink redials a primary whose relay answers on the client's other links again, and reports whether the backup must
// wait for that. The likely cause is TCP's backoff. A backup would cost a second dial, and the backlog twice.
func (s *Subscription) replaceSilentLink() (isPending bool) {
	request, primary := &s.feeds.backupRequest, s.relays[0]
	link := primary.link
	if link != nil && request.redialedAt.IsZero() && link.isAwaitingPong && link.fault == FaultSilence && !link.hasBacklog &&
		s.config.Budget.isHeardSince(s.getRelayKey(primary), link.requestedAt) && s.config.Budget.hasRecentOutage(s.getRelayKey(primary)) {
		if s.admitSuspicion(primary, request.neededSince, 0) == admissionRefused {
			return true
		}
		s.closeLink(primary)
		primary.redialAt, request.redialedAt = s.now, s.now
		s.ensureFeed(primary, search{})
	}
	if request.redialedAt.IsZero() || primary.link == nil {
		return !s.pollDeadline(request.redialedAt.Add(minResponseTimeout))
	}
	return !s.isOverdue(primary.link, primary.link.requestedAt)
}

// admitHedge reports whether a backup may be dialed for a live feed. The first of a search is covered by admitLiveBackup.
func (s *Subscription) admitHedge() bool {
	index := slices.IndexFunc(s.relays[1:], s.isFeedOverdue)
	if index < 0 {
		return true
	}
	overdue := s.relays[1+index]
	return s.admitSuspicion(overdue, overdue.link.requestedAt, 0) != admissionRefused
}

// admitRotation reports whether a backup that has been failing from since may be replaced.
func (s *Subscription) admitRotation(backup *relayState, since time.Time) bool {
	return backup.hasEvidence || s.admitSuspicion(backup, since, len(s.relays)) != admissionRefused
}

// deferTimeout precedes a tick of the relay's link. It keeps a live link whose replacement the budget does not cover, and a dial in
// the client's own queue, whose replacement would only join the end of that.
func (s *Subscription) deferTimeout(relay *relayState) {
	link := relay.link
	if !link.isLive() || !link.isAwaitingResponse() || !isDue(s.now, link.getTimeoutTime()) {
		return
	}
	searchLength := 0
	if relay == s.relays[0] && s.findLiveBackup() != nil {
		searchLength = 1 // The stream does not wait for this dial.
	}
	if waited := s.now.Sub(link.requestedAt); link.isQueued || s.admitSuspicion(relay, link.requestedAt, searchLength) == admissionRefused {
		link.congestedTimeout = waited + getAdmissionRetryDelay(waited)
	} else if request := &s.feeds.backupRequest; relay == s.relays[0] {
		request.redialedAt = GetEarliest(request.redialedAt, s.now)
	}
}
