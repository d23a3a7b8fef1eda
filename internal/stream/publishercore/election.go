package publishercore

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// minorityTimeout is how long a start waits for the remaining relays, once a majority has answered.
	minorityTimeout = time.Second
	// witnessTimeout is how long a start that follows a clean end waits for every relay, before it gives up certainty.
	witnessTimeout = 3 * time.Second
	// maxClaimCount bounds the repeated claims of publishers that start at the same moment.
	maxClaimCount = 3
)

type phase uint8

const (
	// phaseReading collects the relays' proofs of earlier runs.
	phaseReading phase = iota
	// phaseClaiming waits until a majority follows this run, so that no other run can use its sequence numbers.
	phaseClaiming
	phaseRunning
	phaseEnding
	phaseStopped
)

// election is what a publisher knows of other runs. It rests on signed proofs only, so a relay can hide a run but
// cannot invent one.
type election struct {
	verifier  *wire.Verifier
	startedAt time.Time
	// startUnixTime is the network time, in seconds, at which the stream was opened; 0 if unknown at the first claim.
	startUnixTime int64
	// answeredAt is when enough relays had answered, or zero.
	answeredAt time.Time
	// runAt, when not zero, is when network time passes the claimed generation. No batch leaves before that, so a
	// successor that knows nothing of this run still numbers above it.
	runAt time.Time
	// lastProof has been verified; most relays show the same one.
	lastProof               wire.HeadProof
	hasLastProofReplacedKey bool
	// latest is the last frame of any other run, and head the last message.
	latest wire.Header
	head   wire.Position

	claimCount int
	claimedAt  time.Time
	// claimMicros is the publish time of the last claim. A relay replaces it only by a heartbeat of a later time.
	claimMicros int64
	// publishedBeforeRun is the last message that this publisher accepted in an earlier generation.
	publishedBeforeRun protocol.Sequence
	// isMinority means that the run has the minority ID, because no majority follows this publisher yet.
	isMinority bool
	// claimed is the generation of the last claim. isCertain means that it names the exact end of the run before, which
	// is provisional until the run starts. No subscriber passes that end before the first batch.
	claimed   wire.Generation
	isCertain bool
	// requiredGeneration, unless 0, is the lowest run that a relay must follow to count toward a majority.
	requiredGeneration wire.Generation
}

// handleProof records which run a relay follows.
func (s *Stream) handleProof(now time.Time, feed *feed, state *apiv1.StreamAck) error {
	e, proof := &s.election, wire.HeadProof(state.GetHeadProof())
	header, err := proof.DecodeHeader()
	if err != nil {
		return err
	}
	generation := header.GetRun().Generation
	if header.RunID == s.config.RunID || header.RunID == s.getMinorityID(generation) {
		// A forgery gains nothing here, because a relay can acknowledge what it discards anyway.
		feed.generation, feed.followsRun, feed.hasRunEnd = generation, generation >= e.claimed, header.Type == wire.TypeRunEnd
		feed.supersededUntil = generation.GetFirstSequence() - 1
		feed.isRunEndWitness = feed.hasRunEnd && state.GetWitness()
		if last := feed.publishedBeforeTakeover; state.ForkEnd == nil && generation > wire.GetGeneration(last) && feed.acknowledged < last {
			feed.discardedUntil = max(feed.discardedUntil, last) // The run came from a peer, and may hide the superseded one.
		}
		// Another run may have reached the relay between its proof and the claim.
		feed.isWitness = feed.isWitness && protocol.Sequence(state.GetHead()) <= e.head.Sequence
		return nil
	}
	feed.followsRun, feed.supersededUntil = false, 0
	if !bytes.Equal(proof, e.lastProof) {
		if header, err = e.verifier.VerifyProof(proof); err != nil {
			return s.handleRevokedProof(feed, proof, err)
		}
		if limit := wire.GetMaxGeneration(s.config.GetNetworkTime()); generation > limit {
			return fmt.Errorf("%w: generation is %d, limit is %d", wire.ErrMalformedFrame, generation, limit)
		}
		e.lastProof, e.hasLastProofReplacedKey = proof, header.HasReplacedKey
	}
	if !e.hasLastProofReplacedKey {
		feed.supersededUntil = (generation + 1).GetFirstSequence() - 1
	}
	feed.isWitness = state.GetWitness() && protocol.Sequence(state.GetHead()) <= header.GetHead().Sequence
	isNewHead := header.GetHead().Sequence > e.head.Sequence
	if isNewHead {
		e.head = header.GetHead()
	}
	isNewRun := generation > e.latest.GetRun().Generation
	if header.IsAfter(e.latest) {
		e.latest = header
	}
	if s.phase == phaseReading {
		return nil
	}
	// The relay's head covers sequence numbers of this publisher, with other messages.
	if generation >= s.getGeneration() {
		feed.discardedUntil = s.confirmation.published
	} else if generation >= e.claimed {
		feed.discardedUntil = max(feed.discardedUntil, e.publishedBeforeRun)
	}
	winsTie := generation == s.getGeneration() && outranksRun(s.signer.GetNextHeader().RunID, header.RunID)
	winsByStart := generation >= s.getGeneration() && s.isEarlierPublisher(header.GetRun())
	switch {
	case s.mustYield():
		s.stopAsSuperseded("it started later")
	case generation >= s.getGeneration() && s.phase == phaseClaiming && (e.claimCount < maxClaimCount || winsTie || winsByStart):
		s.claimRun(now, !s.isMajorityAttached())
	case winsByStart && s.phase == phaseRunning:
		s.markTakeover(s.allFeeds)
		s.supersedeUnknownRuns(now, generation+1) // The other relays may still confirm the earlier publisher's messages.
	case winsTie && s.phase == phaseRunning:
		s.markTakeover(s.allFeeds)
		s.retractCertainty(now)
	case generation >= s.getGeneration():
		s.stopAsSuperseded(fmt.Sprintf("relay %d follows generation %d, and this publisher has %d", feed.relay, generation, s.getGeneration()))
	case (isNewHead || isNewRun) && e.isCertain && s.phase != phaseEnding:
		s.retractCertainty(now)
	}
	return nil
}

// markTakeover precedes a run that supersedes another publisher's, which the relays of feeds may follow. It affects only
// those that state no fork_end.
func (s *Stream) markTakeover(feeds []*feed) {
	for _, feed := range feeds {
		feed.publishedBeforeTakeover = s.confirmation.published
	}
}

func (s *Stream) stopAsSuperseded(reason string) {
	s.Stop(fmt.Errorf("%w: %s", ErrSuperseded, reason))
	s.addWarning("%w", s.stopCause)
}

// IsSuperseded reports whether another publisher has taken over the stream.
func (s *Stream) IsSuperseded() bool { return errors.Is(s.stopCause, ErrSuperseded) }

// outranksRun orders the runs of one generation, so that of two publishers only one stops. A minority run ranks lowest.
func outranksRun(id, other wire.RunID) bool {
	if id.IsMinority() != other.IsMinority() {
		return other.IsMinority()
	}
	return id > other
}

// handleRevokedProof returns cause, with which the proof failed, unless the replaced key signed it. A relay that learned
// late of the replacement follows such a run until it gets a frame of this one, and its head says nothing of this run.
func (s *Stream) handleRevokedProof(feed *feed, proof wire.HeadProof, cause error) error {
	if _, err := wire.NewVerifier(s.config.Network, s.config.Scope, s.config.Stream, s.config.PreviousKey, identity.PublicKey{}).VerifyProof(proof); err != nil {
		return cause
	}
	feed.discardedUntil, feed.isWitness = s.confirmation.published, false
	return nil
}

func (s *Stream) getGeneration() wire.Generation { return s.signer.GetNextHeader().GetRun().Generation }

func (s *Stream) isMajorityAttached() bool {
	return s.countFeeds((*feed).isAttached) >= s.getMajority()
}

func (s *Stream) isMajorityFollowing() bool {
	return s.countFeeds(func(feed *feed) bool { return s.isFollowing(feed) && s.intersectsLaterRoute(feed, s.isFollowing) }) >= s.getMajority()
}

// advanceElection starts a minority run after ProgressTimeout, so that a stream flows through any relay that is
// reachable. The other relays may go on confirming an earlier run, which its ID tells every subscriber.
func (s *Stream) advanceElection(now time.Time) {
	e, requiredCount := &s.election, s.getMajority()
	if now.Sub(e.startedAt) >= ProgressTimeout {
		requiredCount = 1
	}
	switch s.phase {
	case phaseReading:
		if s.countFeeds((*feed).isAttached) < requiredCount || !s.config.IsTimeCorroborated() {
			return
		}
		if e.answeredAt.IsZero() {
			e.answeredAt = now
		}
		s.stampRunID(now)
		switch {
		case s.mustYield():
			s.stopAsSuperseded("it started while this publisher reached no relay")
		case s.countFeeds((*feed).isPending) == 0 || now.Sub(e.answeredAt) >= s.getProofTimeout():
			s.claimRun(now, !s.isMajorityAttached())
		}
	case phaseClaiming:
		if now.Before(e.runAt) {
			return
		}
		e.runAt = time.Time{}
		if e.isCertain && s.countFeeds(func(feed *feed) bool { return feed.isWitness && feed.followsRun }) < len(s.feeds) {
			if s.countFeeds((*feed).mayBeWitness) == len(s.feeds) && now.Sub(e.answeredAt) < witnessTimeout {
				return
			}
			s.retractCertainty(now)
		}
		// A relay that has given the generation to another run stops a running publisher, but only repeats a claim.
		if s.countFeeds((*feed).isAwaitingAttach) > 0 && now.Sub(e.answeredAt) < minorityTimeout {
			return
		}
		switch {
		case s.countFeeds(s.isFollowing) < requiredCount:
		case e.isMinority || s.isMajorityFollowing():
			s.startPublishing(now)
		case now.Sub(e.claimedAt) >= minorityTimeout:
			s.claimRun(now, true)
		}
	}
	if s.phase == phaseRunning && e.isMinority && s.isMajorityFollowing() {
		e.isMinority = false
		s.startNextRun(now, s.getGeneration()+1, false)
	}
}

func (s *Stream) startPublishing(now time.Time) {
	s.phase, s.actions.HasProgress = phaseRunning, true
	for _, feed := range s.feeds {
		feed.hasAcknowledgedClaim = feed.isAttached() && feed.followsRun
	}
	if !s.election.isCertain {
		s.broadcastStatement(now, nil) // A subscriber that starts at the claim reports a possible gap.
	}
	// From here on the verifier refuses higher generations under the replaced key.
	_, _ = s.election.verifier.VerifyFrame(s.ensureStatement())
}

func (s *Stream) claimRun(now time.Time, isMinority bool) {
	e := &s.election
	e.claimCount, e.claimedAt, e.isMinority = e.claimCount+1, now, isMinority
	e.claimed = max(s.config.MinGeneration, wire.MinGeneration, e.latest.GetRun().Generation+1, e.claimed+1)
	if networkTime, isKnown := s.config.GetSharedTime(); isKnown {
		e.claimed = max(e.claimed, wire.GetMinGeneration(networkTime))
		// Only a stolen key or a ledger clock that was set back gives a longer lead, which must not block a takeover.
		if lead := e.claimed.GetEndTime().Sub(networkTime); lead <= ProgressTimeout {
			e.runAt = now.Add(lead)
		}
	}
	s.inheritRate()
	e.isCertain = !isMinority && s.mayBeCertain()
	for _, feed := range s.allFeeds {
		feed.followsRun = false
	}
	s.phase = phaseClaiming
	previous, inheritsUncertainty := e.head, e.isCertain && e.latest.IsPreviousUncertain
	if inheritsUncertainty { // The last run had no message, and a subscriber may have missed its report of a possible gap.
		run := wire.Run{Generation: e.claimed, ID: s.config.RunID}
		previous.RunID = run.EncodeUncertaintyEnd(wire.GetGeneration(e.latest.GetUncertaintyEnd()))
	}
	s.startRun(now, e.claimed, previous, !e.isCertain || inheritsUncertainty)
}

// mayBeCertain requires every relay as a witness, because the majority that confirmed a later run may have only one
// honest relay.
func (s *Stream) mayBeCertain() bool {
	e := &s.election
	return e.hasExactHead() && e.latest.GetRun().Generation >= s.config.LastGeneration && s.countFeeds((*feed).mayBeWitness) == len(s.feeds)
}

// getProofTimeout returns how long the first claim waits for pending relays. A relay that gets the claim from a peer
// can no longer prove the run before it, so a certain claim waits for every witness.
func (s *Stream) getProofTimeout() time.Duration {
	if s.isMajorityAttached() && s.mayBeCertain() {
		return witnessTimeout
	}
	return minorityTimeout
}

// hasExactHead reports whether the proofs show no earlier run, or a clean end of the last one.
func (e *election) hasExactHead() bool {
	latest := e.latest
	hasHead := latest.GetHead() == e.head || latest.IsPreviousUncertain && latest.GetHead().Sequence == e.head.Sequence
	return latest.RunID == 0 || latest.Type == wire.TypeRunEnd && !latest.RunID.IsMinority() && hasHead
}

// retractCertainty tells subscribers of a possible gap before the next batch.
func (s *Stream) retractCertainty(now time.Time) {
	if s.election.isCertain = false; s.phase == phaseClaiming {
		s.startRun(now, s.election.claimed, s.election.head, true) // The run has used no nonce yet.
	} else {
		s.startNextRun(now, s.getGeneration()+1, true)
	}
}

// startNextRun continues the stream in a higher generation, without a claim.
func (s *Stream) startNextRun(now time.Time, generation wire.Generation, isPreviousUncertain bool) {
	s.SealBatch(now)
	s.election.publishedBeforeRun = s.confirmation.published
	next := s.signer.GetNextHeader()
	s.startRun(now, generation, next.Previous, next.IsPreviousUncertain || isPreviousUncertain)
}

func (s *Stream) startRun(now time.Time, generation wire.Generation, previous wire.Position, isPreviousUncertain bool) {
	run := wire.Run{Generation: generation, ID: s.config.RunID}
	if s.election.isMinority {
		run.ID = s.getMinorityID(generation)
	}
	s.signer = wire.NewSigner(wire.SignerConfig{
		Key: s.config.Key, Network: s.config.Network, Scope: s.config.Scope, Stream: s.config.Stream,
		Run: run, Previous: previous, IsPreviousUncertain: isPreviousUncertain,
	})
	s.actions.StartedGeneration = generation
	s.broadcastStatement(now, nil)
}
