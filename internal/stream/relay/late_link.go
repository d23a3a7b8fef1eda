package relay

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// lateLinkState lets a stream whose publisher link works, but is late, take its frames from a peer that has them sooner.
// TCP divides a publisher's slow uplink unevenly, and only the relay would be blamed for the difference.
//
// The cause may also be the relay's own link, which further copies would slow. The stream therefore keeps only the peer
// that has frames first, tries one other at a time while frames are still late, and pauses after it has tried each.
type lateLinkState struct {
	// lateReceivedAt is when the publisher link last delivered a late frame.
	lateReceivedAt time.Time
	// isLogLate describes the last accepted frame, and fastestPeer is the relay ID of its source, or 0 for the publisher.
	isLogLate   bool
	fastestPeer uint32
	// isTrialDue is set by a late frame that no peer had sooner, until the next trial starts. A link that was blocked by a burst
	// catches up between two checks, which thus never see isLogLate.
	isTrialDue bool
	// declaredRateDueAt is when a link that works at the declared rate would have delivered the last accepted frame.
	declaredRateDueAt time.Time
	// The first frame after trialEndAt decides the trial of the peer that was dialed last.
	trialEndAt, nextTrialAt time.Time
	trialCount              int
}

// isFrameLate leaves half of the deadline for dialing a peer.
func isFrameLate(assigned *route, header wire.Header, now time.Time) bool {
	return now.Sub(header.GetPublishTime()) > assigned.getDeadline()/2
}

// recordPublisherFrame takes each frame of the publisher link.
func (s *lateLinkState) recordPublisherFrame(assigned *route, header wire.Header, outcome relaycore.Outcome, now time.Time) {
	if outcome != relaycore.Superseded && outcome != relaycore.Filled && isFrameLate(assigned, header, now) {
		s.lateReceivedAt = now
	}
	s.recordFrame(assigned, header, outcome, 0, now)
}

// recordFrame takes a frame of the followed relay with ID peer, or of the publisher if that is 0.
func (s *lateLinkState) recordFrame(assigned *route, header wire.Header, outcome relaycore.Outcome, peer uint32, now time.Time) {
	if outcome != relaycore.Accepted && outcome != relaycore.AcceptedAfterGap {
		return
	}
	isLate := isFrameLate(assigned, header, now)
	s.isLogLate, s.fastestPeer = isLate, peer
	// A relay owes no more than the declared rate.
	if rate := time.Duration(assigned.GetDeclaredMessagesPerS()); rate > 0 {
		s.declaredRateDueAt = s.declaredRateDueAt.Add(time.Duration(header.MessageCount) * time.Second / rate)
		if !isLate || s.declaredRateDueAt.After(now) {
			s.declaredRateDueAt = now
		}
		s.isLogLate = now.Sub(s.declaredRateDueAt) > assigned.getDeadline()/4
	}
	s.isTrialDue = peer == 0 && (s.isTrialDue || s.isLogLate)
}

// isPublisherLateLocked stays true for an epoch after a late frame, and for at least one heartbeat interval. A blocked link shows
// its delay only afterwards, so the timely peer must be in place before the next burst.
func (st *stream) isPublisherLateLocked(now time.Time) bool {
	return now.Sub(st.lateLink.lateReceivedAt) <= max(st.server.config.EpochLength, st.server.config.getSilenceTimeout()) ||
		now.Sub(st.getLinkLateTimeLocked()) <= st.server.config.getSilenceTimeout()
}

// isPeerOutpacedLocked reports whether a peer's copy of a frame is late although the publisher link has frames first, and has been
// timely for half a deadline. Such a peer protects from no burst, and its copies may be what keeps its uplink full.
func (st *stream) isPeerOutpacedLocked(header wire.Header, now time.Time) bool {
	return st.hasPublisher && isFrameLate(st.route.Load(), header, now) && now.Sub(st.lateLink.lateReceivedAt) > st.route.Load().getDeadline()/2 &&
		st.lateLink.fastestPeer == 0
}

// getLinkLateTimeLocked returns when the publisher link last made any of its streams late.
func (st *stream) getLinkLateTimeLocked() time.Time {
	if st.publisher == nil {
		return time.Time{}
	}
	return time.Unix(0, st.publisher.lateReceivedAtNs.Load())
}

// mayBeBlockedLocked reports whether the stream's only source has delivered another stream's late frame since its own last one.
func (st *stream) mayBeBlockedLocked() bool {
	return len(st.follower.cancelByPeer) == 0 && st.getLinkLateTimeLocked().After(st.publisherSeenAt)
}

// checkPeerTrialLocked ends or starts the trial of a peer, while the publisher link is late.
func (st *stream) checkPeerTrialLocked(now time.Time) {
	s := &st.lateLink
	if now.Before(s.trialEndAt) || len(st.follower.cancelByPeer) > 0 && st.acceptedAt.Before(s.trialEndAt) {
		return
	}
	isLate := s.isLogLate || s.isTrialDue || st.mayBeBlockedLocked()
	for peer, cancel := range st.follower.cancelByPeer {
		// A link that was late a moment ago may be so again, and one timely frame of it dismisses no peer.
		if peer != s.fastestPeer && (isLate || s.fastestPeer != 0) {
			cancel()
		}
	}
	if !isLate || !st.follower.isNeeded || now.Before(s.nextTrialAt) || !st.server.followLimiter.Allow() {
		return
	}
	st.followNextPeerLocked()
	s.trialEndAt, s.isTrialDue = now.Add(pongTimeout), false
	if s.trialCount++; s.trialCount >= len(st.listPeers()) {
		s.trialCount, s.nextTrialAt = 0, s.trialEndAt.Add(st.server.config.getSilenceTimeout())
	}
}
