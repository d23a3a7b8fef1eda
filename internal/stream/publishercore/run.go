package publishercore

import (
	"cmp"
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// minorityTimeout is how long a start waits for further relays, once one has answered.
	minorityTimeout = time.Second
	// startMargin is the least difference of two start times that orders them despite the error of the clocks.
	startMargin = ProgressTimeout
)

// runState is the run's standing on the ledger.
type runState struct {
	// openedAt is when the Stream was created, and answeredAt when its first relay accepted it.
	openedAt, answeredAt time.Time
	// read is the last answer of the ledger, which has failed since if hasLedgerFailed.
	read            LedgerRead
	hasLedgerFailed bool
	// readAt is when the next read is due, or zero while the driver has a request.
	readAt time.Time
	lease  lease

	// start is the next RunStart, or nil. proposed is the highest generation of any so far.
	start    *apiv1.RunStart
	proposed wire.Generation
	// registered is the run's generation on the ledger, and firstGeneration the first one that it has signed.
	registered, firstGeneration wire.Generation
	// provisional, unless 0, is the first generation that the run has signed and the ledger has not registered.
	provisional wire.Generation
	// isInterrupted means that the ledger cannot continue the generation in use, as after a restore.
	isInterrupted bool
	// relaysAskedAt is zero unless the run has asked the relays for a standby since that interruption.
	relaysAskedAt time.Time
	// overlappingSince is zero unless an earlier run may still confirm.
	overlappingSince time.Time
	// blockedSince is zero unless the run has been last in the log, and below a relay's position, since then.
	blockedSince time.Time
	// silentSince is zero unless most relays that follow a later run have reported it as stalled since then.
	silentSince time.Time
	// A subscriber's cursor causes no renumbering before cursorIgnoredUntil, and has caused cursorCount so far.
	cursorIgnoredUntil time.Time
	cursorCount        int

	// end is nil until the run has published its last message.
	end                            *apiv1.RunEnd
	hasSubmittedEnd, isEndRecorded bool
}

func (s *Stream) getGeneration() wire.Generation { return s.signer.GetNextHeader().GetRun().Generation }

// hasRelayAnswers reports whether the start has heard enough relays. Any one of them may be alone to have the end of an
// unended predecessor, or a provisional run.
func (s *Stream) hasRelayAnswers(now time.Time) bool {
	r, attachedCount := &s.run, s.countFeeds((*feed).isAttached)
	last := runlog.GetLastRun(r.read.Log)
	isPredecessorKnown := !r.read.SentAt.IsZero() && (last == nil || last.End != nil)
	return attachedCount > 0 &&
		(s.countFeeds((*feed).isPending) == 0 || isPredecessorKnown && attachedCount >= s.getMajority() || now.Sub(r.answeredAt) >= minorityTimeout)
}

// advanceStart proposes the first generation once the relays and the ledger have answered, or starts a provisional run.
func (s *Stream) advanceStart(now time.Time) {
	r := &s.run
	if s.phase != phaseStarting {
		return
	}
	if r.answeredAt.IsZero() && s.countFeeds((*feed).isAttached) > 0 {
		r.answeredAt = now
	}
	latest := s.findLatestProof()
	// A generation dates the start of its run, or a renumbering. Only the ledger has the start time itself.
	mayBeLater := latest.Type != wire.TypeRunEnd && !latest.HasReplacedKey && s.followsOwnStart(now, latest.GetRun().Generation.GetEndTime().Add(-runlog.MaxLead))
	switch {
	case !s.hasRelayAnswers(now):
	case r.hasLedgerFailed && !s.config.IsTimeCorroborated():
	case mayBeLater && latest.IsProvisional && (r.hasLedgerFailed || s.awaitsStandby(now, latest.GetRun().Generation)): // The ledger may refuse that run.
	case mayBeLater && r.hasLedgerFailed:
		s.stopAsSuperseded("it started while this publisher reached no relay")
	case r.hasLedgerFailed:
		r.provisional = s.selectProvisionalGeneration(latest.GetRun().Generation)
		s.addWarning("the ledger does not answer, so subscribers get a possible gap, and no message is confirmed until it does")
		s.startGeneration(now, r.provisional, s.findHeadBelow(r.provisional), r.provisional)
	case s.awaitsReplacedKey(now):
		s.scheduleRead(now.Add(maintenanceInterval))
	case r.start == nil && r.proposed == 0 && r.read.IsPublisher:
		s.proposeGeneration(now, max(r.read.getNextGeneration(), latest.GetRun().Generation+1))
	}
}

// awaitsReplacedKey gives the publisher of a key that has just been replaced the time to end its run.
func (s *Stream) awaitsReplacedKey(now time.Time) bool {
	last := runlog.GetLastRun(s.run.read.Log)
	return last.GetId() != 0 && !runlog.IsFinished(last) && wire.Generation(last.Generation) < s.config.Verifier.GetFirstGeneration() &&
		now.Sub(s.run.answeredAt) < wire.DrainDelay
}

// getStartTime returns the network time at which the application asked for this stream.
func (s *Stream) getStartTime(now time.Time) time.Time {
	return s.config.GetNetworkTime().Add(-now.Sub(cmp.Or(s.config.RequestedAt, s.run.openedAt)))
}

// followsOwnStart reports whether startTime is in the past, and clearly after this run's.
func (s *Stream) followsOwnStart(now, startTime time.Time) bool {
	return !startTime.After(s.config.GetNetworkTime()) && startTime.Sub(s.getStartTime(now)) >= startMargin
}

// selectProvisionalGeneration exceeds every generation that the ledger can have given out so far.
func (s *Stream) selectProvisionalGeneration(after wire.Generation) wire.Generation {
	r, ledgerLimit := &s.run, runlog.GetMaxGeneration(protocol.NewTimestamp(s.config.GetNetworkTime()))
	return max(s.config.Verifier.GetFirstGeneration(), max(ledgerLimit, after, r.proposed, wire.Generation(r.read.Log.GetGeneration()))+1)
}

// checkRunLength precedes each message. It asks for another generation when half of this one is used, so that the other half
// outlasts an outage of the ledger.
func (s *Stream) checkRunLength(now time.Time) {
	switch s.countMessages() {
	case s.config.MaxRunLength / 2:
		s.requestLedger()
	case s.config.MaxRunLength:
		s.continueProvisionally(now, s.getGeneration())
	}
}

// continueProvisionally keeps the stream flowing above the generation after, without the ledger.
func (s *Stream) continueProvisionally(now time.Time, after wire.Generation) {
	s.applyLease(now)
	generation := s.selectProvisionalGeneration(after)
	s.run.provisional = cmp.Or(s.run.provisional, generation)
	s.continueInGeneration(now, generation, false)
	s.requestLedger()
}

// countMessages returns the length of the generation in use.
func (s *Stream) countMessages() int {
	return int(s.getNextSequence() - s.getGeneration().GetFirstSequence())
}

// continueInGeneration changes only the numbering, unless another run may have come between.
func (s *Stream) continueInGeneration(now time.Time, generation wire.Generation, isInterrupted bool) {
	s.SealBatch(now)
	next := s.signer.GetNextHeader()
	if isInterrupted {
		next.UncertainBefore = generation
	}
	for _, feed := range s.feeds {
		s.recordForeignRun(feed)
	}
	s.prepareRenumbering(now)
	s.startGeneration(now, generation, next.Previous, next.UncertainBefore)
}

func (s *Stream) startGeneration(now time.Time, generation wire.Generation, previous protocol.Sequence, uncertainBefore wire.Generation) {
	var last wire.Header
	if s.signer != nil {
		last = s.signer.GetNextHeader()
	} else {
		s.inheritance = newInheritance(now, previous)
	}
	s.signer = wire.NewSigner(wire.SignerConfig{
		Key: s.config.Key, Network: s.config.Network, Scope: s.config.Scope, Stream: s.config.Stream,
		Run: wire.Run{Generation: generation, ID: s.config.RunID}, Previous: previous, UncertainBefore: uncertainBefore,
		KeyID: last.KeyID, RetainedAfter: last.RetainedAfter,
	})
	s.phase, s.run.firstGeneration, s.actions.HasProgress = phaseRunning, cmp.Or(s.run.firstGeneration, generation), true
	s.updateFlags(now)
	s.reviewInheritance(now)
	s.broadcastStatement(now, nil)
}

// updateFlags tells new subscriptions of a change at once, also on an idle stream.
func (s *Stream) updateFlags(now time.Time) {
	isOverlapping, isProvisional := !s.run.overlappingSince.IsZero(), s.run.provisional != 0
	if next := s.signer.GetNextHeader(); next.IsOverlapping != isOverlapping || next.IsProvisional != isProvisional {
		s.signer.SetFlags(isOverlapping, isProvisional)
		s.broadcastStatement(now, nil)
	}
}

// mayFollowOtherRun reports whether the ledger may have registered this run again, above one that no frame accounts for yet.
func (s *Stream) mayFollowOtherRun() bool {
	return s.run.isInterrupted && s.run.proposed > s.getGeneration()
}

// requestEnd omits the open batch, which no relay has.
func (s *Stream) requestEnd() {
	r := &s.run
	r.end = &apiv1.RunEnd{TimeMs: s.config.GetNetworkTime().UnixMilli(), MessagesPerKiloepoch: uint64(1000 * s.GetRate())}
	if s.phase == phaseEnding {
		r.end.HeadProof = wire.NewHeadProof(s.statement)
	}
	if s.signer != nil {
		next := s.signer.GetNextHeader()
		r.end.LastSequence, r.end.UncertainBefore = uint64(next.Previous), uint64(next.UncertainBefore)
		if s.mayFollowOtherRun() {
			r.end.UncertainBefore = uint64(r.proposed)
		}
	} else { // The run does not know what it would have continued from, so the ledger records only that it has stopped.
		r.end.UncertainBefore = math.MaxUint64
	}
	if r.isEndRecorded = r.proposed == 0 && r.registered == 0 && s.signer == nil; !r.isEndRecorded {
		s.requestLedger()
	}
}
