package subscribercore

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// secondAckTimeout bounds the wait for further relays when the first could not show that it is current.
	secondAckTimeout = 4 * minResponseTimeout
	// firstAckTimeout exceeds the wait in a busy relay's queue. A join is owed no message yet, and one that took a slow
	// handshake for a failure would multiply the storm that makes it slow.
	firstAckTimeout = DefaultConnectTimeout / 2
)

// startState finds the position at which a subscription starts. Only a signed frame can set it, so a relay cannot
// place it above the stream's head.
type startState struct {
	isFixed bool
	// best is the acknowledgement with the latest head proof, and firstAckAt the arrival of the first.
	best       LinkEvent
	firstAckAt time.Time
	fixedAt    time.Time
	// queueProgressAt is when a queue of handshakes last advanced toward the first dial of a relay.
	queueProgressAt time.Time
	// hedgeAt is the time before which no dial is overdue.
	hedgeAt time.Time
	// head is the stream's when StartLatest or StartAfter started.
	head protocol.Sequence
	// hasVerifiedFrame means that a live feed has had a valid frame before the start.
	hasVerifiedFrame bool
	// hasPublisher means that an acknowledgement has declared no stall.
	hasPublisher bool
}

func (s *Subscription) considerStart(relay *relayState, event LinkEvent) {
	switch link := relay.link; {
	case event.Kind == LinkQueued, event.Kind == LinkDequeued:
		if relay.failureCount == 0 && !relay.hasProof && !relay.hasNoProof { // Redials never end.
			s.start.queueProgressAt = s.now
		}
	case s.config.Mode.Start == StartAfter:
		s.considerResumption(event)
	case event.Kind == LinkFrame && link.IsCurrent() && s.config.Mode.Start == StartNew:
		s.fixStart(event.Header.Previous, event.Header)
	case event.Kind == LinkFrame:
		s.start.hasVerifiedFrame = true
	case event.Kind == LinkAck:
		relay.hasProof, relay.hasNoProof, relay.hasInvalidProof = event.hasCurrentProof(), !event.hasCurrentProof(), event.HasInvalidProof
		s.start.hasPublisher = s.start.hasPublisher || !event.IsStalled
		if best := s.start.best; event.Header.IsAfter(best.Header) || best.IsRestored && !best.Header.IsAfter(event.Header) {
			s.start.best = event
		}
		maxAge := wire.GetHeartbeatInterval(s.route.EpochLength) + s.route.Deadline
		if s.config.Mode.Start == StartNew && relay.hasProof && link.fault == FaultNone && link.getDelay(s.now, event.Header) <= maxAge {
			s.startAtBestProof()
		}
		if s.start.firstAckAt.IsZero() { // The further handshakes may take as long as this one.
			s.start.firstAckAt, s.start.hedgeAt = s.now, s.now.Add(link.responseTimeout)
		}
	}
}

// considerRecordedEnd takes a relay's proof of messages that its feed will not have. Any other proof is at least as good a start.
func (s *Subscription) considerRecordedEnd(end wire.Header) {
	if end.GetRun().Generation > wire.GetMaxGeneration(s.now.Add(s.route.ClockOffset)) {
		return
	}
	if s.order.knownHead = max(s.order.knownHead, end.GetHead()); end.IsAfter(s.start.best.Header) {
		s.start.best = LinkEvent{Header: end, IsRestored: true}
	}
}

// considerResumption skips what a relay has skipped for Mode.SinceMicros only if its first batch proves that to be earlier.
func (s *Subscription) considerResumption(event LinkEvent) {
	mode, header := s.config.Mode, event.Header
	switch {
	case event.Kind == LinkAck:
		s.start.head, s.start.firstAckAt = max(header.GetHead(), s.order.knownHead), GetEarliest(s.start.firstAckAt, s.now)
		if mode.SinceMicros == 0 || event.After <= mode.After || event.After >= header.GetHead() {
			s.fixStart(mode.After, wire.Header{})
		}
	case event.Kind != LinkFrame:
	case header.ProvesEarlierThan(mode.SinceMicros):
		s.fixStart(max(mode.After, header.Previous), wire.Header{})
	default:
		s.fixStart(mode.After, wire.Header{})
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

func (s *Subscription) isSecondAckOverdue() bool {
	return s.pollDeadline(s.start.firstAckAt.Add(secondAckTimeout)) && s.pollDeadline(s.start.queueProgressAt.Add(secondAckTimeout))
}

func (s *Subscription) maintainStart() {
	if s.start.hedgeAt.IsZero() && s.config.Mode.Start != StartAfter {
		s.start.hedgeAt = s.now.Add(firstAckTimeout)
	}
	// An unreachable relay that may retain the latest message must not hold back newer ones.
	if order := &s.order; order.optional > s.GetHead() && len(order.buffer) > 0 && s.pollDeadline(s.start.fixedAt.Add(secondAckTimeout)) {
		s.skipMissing(order.optional)
	}
	if !s.needsSecondAck() {
		return
	}
	if s.config.Mode.Start == StartAfter {
		if s.isSecondAckOverdue() {
			s.fixStart(s.config.Mode.After, wire.Header{})
		}
		return
	}
	if s.config.Mode.Start == StartLatest {
		if (s.isSecondAckOverdue() || !s.requestMajorityProofs() && s.hasLatestProof()) && !s.mayHaveOutdatedKey() {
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
	if hasAnswer || s.isSecondAckOverdue() {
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
		if missingCount <= 0 || relay.hasProof || relay.hasNoProof || relay.hasAnswered {
			continue
		}
		if relay.failureCount > 0 && (s.hasLatestProof() || !s.pollDeadline(relay.redialAt)) { // It may have yet to learn of the route.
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

// hasLatestProof reports whether the relays that have not answered can have no later confirmed message than the best proof. An
// empty or restored relay may have lost one, so it counts toward a majority only on a stream of which no relay has shown a frame.
// A frame that was published after the first answer shows that the feed is current. The relays of a stale route prove nothing
// without a publisher, which may have left them for a later route.
func (s *Subscription) hasLatestProof() bool {
	if s.order.latest.GetPublishTime().After(s.start.firstAckAt.Add(s.route.ClockOffset)) {
		return true
	}
	if s.route.IsStale && !s.start.hasPublisher {
		return false
	}
	proofCount, answerCount := 0, 0
	for _, relay := range s.relays {
		if relay.hasProof {
			proofCount++
		}
		if relay.hasProof || relay.hasNoProof || relay.hasAnswered {
			answerCount++
		}
	}
	return answerCount == len(s.relays) || 2*proofCount >= len(s.relays) || s.start.best.Header.RunID == 0 && 2*answerCount > len(s.relays)
}

// getMaxSequence returns the highest sequence number that a run may have by now.
func (s *Subscription) getMaxSequence() protocol.Sequence {
	return wire.GetMaxGeneration(s.now.Add(s.route.ClockOffset)).GetLastSequence()
}

// GetStartHead returns the last message that preceded the ActionStart of StartLatest or StartAfter, as far as relays have shown.
func (s *Subscription) GetStartHead() protocol.Sequence { return s.start.head }

// startAtLatest starts below the last values of the best proof. It keeps the open links that a repair may need.
func (s *Subscription) startAtLatest() {
	ack := s.start.best
	head := ack.Header.GetHead()
	if ack.After >= head && ack.Header.RetainedAfter == 0 {
		s.order.optional = head
	}
	if ack.After >= head || s.relays[0].hasNoProof { // The primary's feed may never have the messages.
		s.order.knownHead = max(s.order.knownHead, head)
	}
	s.start.head = head
	s.fixStart(ack.Header.GetLastValuesCursor(), ack.Header)
	if !s.hasLatestProof() {
		s.reportPossibleGap(head, max(head, s.getMaxSequence()))
	}
	s.deliverBatches()
	for _, relay := range s.relays[1:] {
		if relay.link != nil && !relay.link.isLive() && (!relay.isOpen() || !s.order.hasMissing()) {
			s.closeLink(relay)
		}
	}
}

// fixStart starts above head, which proof shows. The earlier runs precede the subscription, unless one of them may still publish.
func (s *Subscription) fixStart(head protocol.Sequence, proof wire.Header) {
	s.start.isFixed, s.start.fixedAt = true, s.now
	s.order.head, s.order.knownHead, s.order.runStart = head, max(s.order.knownHead, head), proof.FirstSequence
	generation := proof.GetRun().Generation
	isOverlapping := proof.IsOverlapping && generation > s.route.OverlapEndedGeneration
	s.emitAction(Action{Kind: ActionStart, After: head, IsUncertain: proof.IsProvisional || isOverlapping})
	if proof.IsProvisional {
		s.reportProvisionalRun(0, generation)
	} else if isOverlapping {
		s.reportPossibleGap(0, generation.GetFirstSequence()-1)
	}
	// Relays discard the messages of a key that the restore has forgotten, and no frame shows that before the next run.
	if known, restored := max(head, s.start.head), s.route.RestoredGeneration; restored != 0 && s.config.Mode.Start != StartNew && wire.GetGeneration(known) <= restored {
		s.reportPossibleGap(known, restored.GetLastSequence())
	}
}
