package subscribercore

import (
	"slices"
	"time"
)

// secondBackupState keeps two live feeds for Config.HasLiveBackup while the primary supplies none, and for
// feedState.needsSuccessor.
type secondBackupState struct {
	// neededSince is zero unless needsSecondBackup holds, and failingSince unless the second backup has a fault.
	neededSince, failingSince time.Time
	// rotationCount counts consecutive second backups that had a fault.
	rotationCount int
}

// maintainSecondBackup reports whether a second backup is to be live, and returns it once it has a feed. It waits
// minLiveTime, so a fault that reaches every link in turn costs no dial, and one that alternates exceeds no frame limit.
func (s *Subscription) maintainSecondBackup(isPrimaryResponsive bool) (backup *relayState, isNeeded bool) {
	state := &s.feeds.secondBackup
	if !s.feeds.needsSuccessor && !s.needsSecondBackup(isPrimaryResponsive) {
		*state = secondBackupState{}
		return nil, false
	}
	if state.neededSince = GetEarliest(state.neededSince, s.now); !s.feeds.needsSuccessor && !s.pollDeadline(state.neededSince.Add(minLiveTime)) {
		return nil, false
	}
	s.rotateSecondBackup()
	return s.findSecondBackup(), true
}

// needsSecondBackup requires a backup without a fault, which shows that the publisher and the subscriber's path work. It is
// false for a late primary, whose feed still uses that path, and while a repair needs the link for a further relay.
func (s *Subscription) needsSecondBackup(isPrimaryResponsive bool) bool {
	if fault := s.feeds.primaryFault; !s.config.HasLiveBackup || !s.start.isFixed || isPrimaryResponsive && (fault == FaultNone || fault == FaultLate) {
		return false
	}
	backups := s.relays[1:]
	return slices.ContainsFunc(backups, func(relay *relayState) bool { return relay.hasFeed() && relay.link.fault == FaultNone }) &&
		(!s.order.hasMissing() || !slices.ContainsFunc(backups, s.hasFailedRepair))
}

// rotateSecondBackup has its own backoff, which must not delay the replacement of the first backup.
func (s *Subscription) rotateSecondBackup() {
	state, backup := &s.feeds.secondBackup, s.findSecondBackup()
	if backup == nil || !backup.link.isFailing() || s.holdsBacklog(backup) || s.isOnlyBacklogFeed(backup) {
		if state.failingSince = (time.Time{}); backup != nil && backup.link.IsCurrent() {
			state.rotationCount = 0
		}
		return
	}
	state.failingSince = GetEarliest(state.failingSince, s.now)
	if len(s.relays) > 3 && s.pollDeadline(state.failingSince.Add(s.getRotationDelay(state.rotationCount))) && s.admitRotation(backup, state.failingSince) {
		state.failingSince = time.Time{}
		state.rotationCount++
		s.relays = append(removeRelay(s.relays, backup), backup)
		s.retireBackup(backup)
	}
}

func (s *Subscription) findSecondBackup() *relayState {
	first := s.findLiveBackup()
	for _, relay := range s.relays[1:] {
		if relay != first && relay.hasFeed() {
			return relay
		}
	}
	return nil
}
