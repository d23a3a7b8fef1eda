package subscribercore

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// secondAckTimeout bounds the wait for further relays when the first could not show that it is current.
const secondAckTimeout = 4 * minResponseTimeout

// startState finds the position at which a subscription starts. Only a signed frame can set it, so a relay cannot
// place it above the stream's head.
type startState struct {
	isFixed bool
	// best is the acknowledgement with the latest head proof, and firstAckAt the arrival of the first.
	best       LinkEvent
	firstAckAt time.Time
	fixedAt    time.Time
	// hasVerifiedFrame means that a live feed has had a valid frame before the start.
	hasVerifiedFrame bool
	// owedSince is the publish time from which every message is delivered or reported. It is at most fixedAt.
	owedSince time.Time
	// isResumeDated means that owedSince covers the batch of the message Mode.After.
	isResumeDated bool
	// precedesKeyChange means that the replaced publisher key was the current one after owedSince.
	precedesKeyChange bool
	// unreportedUntil ends the runs before the start, until a gap has covered them. A publisher of such a run may still
	// get messages confirmed, if the stream moves during a partition.
	unreportedUntil protocol.Sequence
}

func (s *Subscription) considerStart(relay *relayState, event LinkEvent) {
	switch link := relay.link; {
	case event.Kind == LinkAck && s.config.Mode.Start == StartAfter:
		s.fixStart(wire.Position{Sequence: s.config.Mode.After}, wire.Header{})
	case event.Kind == LinkFrame && link.IsCurrent() && s.config.Mode.Start == StartNew:
		s.fixStart(event.Header.Previous, event.Header)
	case event.Kind == LinkFrame:
		s.start.hasVerifiedFrame = true
	case event.Kind == LinkAck:
		relay.hasProof, relay.hasNoProof, relay.hasInvalidProof = event.hasCurrentProof(), !event.hasCurrentProof(), event.HasInvalidProof
		if best := s.start.best; event.Header.IsAfter(best.Header) || best.IsRestored && !best.Header.IsAfter(event.Header) {
			s.start.best = event
		}
		maxAge := wire.GetHeartbeatInterval(s.route.EpochLength) + s.route.Deadline
		if s.config.Mode.Start == StartNew && relay.hasProof && link.fault == FaultNone && link.getDelay(s.now, event.Header) <= maxAge {
			s.startAtBestProof()
		}
		s.start.firstAckAt = GetEarliest(s.start.firstAckAt, s.now)
	}
}

func (e LinkEvent) hasCurrentProof() bool { return e.Header.RunID != 0 && !e.IsRestored }

// mayHaveOutdatedKey reports whether most answers have a proof that the route's publisher keys do not verify. The stream then
// has messages, and a start at 0 would deliver them as new ones once a grant has their key.
func (s *Subscription) mayHaveOutdatedKey() bool {
	invalidCount, answerCount := 0, 0
	for _, relay := range s.relays {
		if relay.hasInvalidProof {
			invalidCount++
		}
		if relay.hasNoProof {
			answerCount++
		}
	}
	return 2*invalidCount > answerCount && !s.start.best.hasCurrentProof() && !s.start.hasVerifiedFrame
}

// resetStart discards the answers that were verified with an earlier publisher key.
func (s *Subscription) resetStart() {
	s.start = startState{}
	for _, relay := range s.relays {
		relay.hasProof, relay.hasNoProof, relay.hasInvalidProof = false, false, false
	}
}

func (s *Subscription) needsSecondAck() bool { return !s.start.isFixed && !s.start.firstAckAt.IsZero() }

func (s *Subscription) maintainStart() {
	// An unreachable relay that may retain the latest message must not hold back newer ones.
	if order := &s.order; order.optional > s.GetHead() && len(order.buffer) > 0 && s.pollDeadline(s.start.fixedAt.Add(secondAckTimeout)) {
		s.skipMissing(order.optional)
	}
	if !s.needsSecondAck() {
		return
	}
	if s.config.Mode.Start == StartLatest {
		if (s.pollDeadline(s.start.firstAckAt.Add(secondAckTimeout)) || !s.requestMajorityProofs()) && !s.mayHaveOutdatedKey() {
			s.startAtLatest()
		}
		return
	}
	openCount := 0
	for _, relay := range s.relays {
		if relay.isOpen() {
			openCount++
		}
	}
	// Below the stream's head the subscription would deliver old messages, so it starts at 0, or at a restored
	// proof, only if no relay has a better one.
	hasAnswer := openCount >= min(2, len(s.relays))
	if !s.start.best.hasCurrentProof() {
		hasAnswer = !slices.ContainsFunc(s.relays, func(relay *relayState) bool { return !relay.hasNoProof && relay.failureCount == 0 })
	}
	if hasAnswer || s.pollDeadline(s.start.firstAckAt.Add(secondAckTimeout)) {
		if !s.mayHaveOutdatedKey() {
			s.startAtBestProof()
		}
	} else if backup := s.findLiveBackup(); backup != nil && backup.hasNoProof {
		s.relays = append(removeRelay(s.relays, backup), backup)
		s.closeLink(backup)
	}
}

func (s *Subscription) startAtBestProof() {
	s.fixStart(s.start.best.Header.GetHead(), s.start.best.Header)
}

// requestMajorityProofs dials relays for their head proofs, and another for each that is overdue. It returns false once a
// majority has sent one, or no relay is left to ask. Any minority may have missed the latest confirmed message.
func (s *Subscription) requestMajorityProofs() (isPending bool) {
	missingCount := len(s.relays)/2 + 1
	for _, relay := range s.relays {
		if relay.hasProof {
			missingCount--
		}
	}
	for _, relay := range s.relays {
		if missingCount <= 0 || relay.hasProof || relay.hasNoProof || relay.failureCount > 0 || relay.end.hasAnswered {
			continue
		}
		if isPending = true; relay.link == nil && relay != s.relays[0] && !s.isClosed() {
			s.dialRelay(relay, Mode{Start: StartRepairOnly})
		}
		if relay.link != nil && !s.isOverdue(relay.link, relay.link.requestedAt) {
			missingCount--
		}
	}
	return isPending
}

// startAtLatest starts below the head of the best proof. It keeps the open links that a repair may need.
func (s *Subscription) startAtLatest() {
	ack := s.start.best
	head := ack.Header.GetHead()
	if head.Sequence > 0 {
		if ack.After >= head.Sequence {
			s.order.optional = head.Sequence
		}
		if s.order.optional != 0 || s.relays[0].hasNoProof { // The primary's feed may never have the message.
			s.order.knownHead = max(s.order.knownHead, head.Sequence)
		}
		head.Sequence--
	}
	s.fixStart(head, ack.Header)
	s.deliverBatches()
	for _, relay := range s.relays[1:] {
		if relay.link != nil && !relay.link.isLive() && (!relay.isOpen() || !s.order.hasMissing()) {
			s.closeLink(relay)
		}
	}
}

// fixStart starts above head, which proof shows. Once a majority follows the run of proof, the earlier runs precede the
// subscription and are no gap.
func (s *Subscription) fixStart(head wire.Position, proof wire.Header) {
	s.start.isFixed, s.start.fixedAt, s.start.owedSince = true, s.now, s.now
	s.order.head, s.order.knownHead = head, max(s.order.knownHead, head.Sequence)
	s.order.recordStart()
	s.emitAction(Action{Kind: ActionStart, After: head.Sequence})
	if proof.RunID != 0 && (head.Sequence > 0 || proof.IsPreviousUncertain) {
		s.start.unreportedUntil = max(head.Sequence, proof.FirstSequence-1)
	}
	if s.order.runStart = proof.FirstSequence; proof.RunID.IsMinority() {
		s.reportMinorityRun(proof.GetRun())
	} else if proof.IsClaim() {
		s.order.runStart--
	}
}

// rewindToRun forgets a revoked run, and dials every relay again from below the run that has revoked it.
func (s *Subscription) rewindToRun(run wire.Run) {
	head, first, runChanges := s.order.head, run.Generation.GetFirstSequence(), s.order.branches.runChanges
	s.order, s.start.best, s.loss.pending, s.loss.omittedUntil = orderState{}, LinkEvent{}, nil, 0
	if head.Sequence >= first {
		head = wire.Position{Sequence: first - 1}
		s.order.uncertainAfter, s.order.uncertainBefore = head.Sequence, first
		s.start.unreportedUntil = 0
		s.emitAction(Action{Kind: ActionGap, Until: head.Sequence, IsUncertain: true, IsRewind: true})
	} else {
		s.order.branches.runChanges = runChanges
	}
	s.order.head, s.order.knownHead = head, head.Sequence
	s.route.HasNewKeys = true
	s.setRoute(s.route)
}
