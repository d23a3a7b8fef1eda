package publishercore

import (
	"bytes"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// minorityTimeout is how long a start waits for the remaining relays, once a majority has answered.
	minorityTimeout = time.Second
	// maxClaimCount ends a contest between publishers that start at the same moment.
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
	// claimAt is the end of the wait for the remaining relays; zero until enough have answered.
	claimAt time.Time
	// runAt, when not zero, is when network time passes the claimed generation. No batch leaves before that, so a
	// successor that knows nothing of this run still numbers above it.
	runAt time.Time
	// lastProof has been verified; most relays show the same one.
	lastProof wire.HeadProof
	// latest is the last frame of any other run, and head the last message.
	latest wire.Header
	head   wire.Position

	claimCount int
	// claimed is the generation of the last claim. isCertain means that it named the exact end of the run before.
	claimed   wire.Generation
	isCertain bool
}

// handleProof records which run a relay follows.
func (s *Stream) handleProof(now time.Time, feed *feed, proof wire.HeadProof, relayHead protocol.Sequence) error {
	e := &s.election
	header, err := proof.DecodeHeader()
	if err != nil {
		return err
	}
	generation := header.GetRun().Generation
	if header.RunID == s.config.RunID {
		// A forgery gains nothing here, because a relay can acknowledge what it discards anyway.
		feed.followsRun, feed.hasRunEnd = generation >= e.claimed, header.Type == wire.TypeRunEnd
		return nil
	}
	feed.followsRun = false
	if !bytes.Equal(proof, e.lastProof) {
		if _, err := e.verifier.VerifyProof(proof); err != nil {
			return err
		}
		if limit := wire.GetMaxGeneration(s.config.GetNetworkTime()); generation > limit {
			return fmt.Errorf("%w: generation is %d, limit is %d", wire.ErrMalformedFrame, generation, limit)
		}
		e.lastProof = proof
	}
	// A restarted relay may have its proof from a subscriber, and then has no head to go with it.
	if relayHead >= header.GetHead().Sequence && (relayHead > 0 || header.Type == wire.TypeRunEnd) {
		feed.hasShownRun = true
	}
	isNewHead := header.GetHead().Sequence > e.head.Sequence
	if isNewHead {
		e.head = header.GetHead()
	}
	if header.IsAfter(e.latest) {
		e.latest = header
	}
	switch {
	case s.phase == phaseReading:
	case generation >= s.getGeneration() && s.phase == phaseClaiming && e.claimCount < maxClaimCount:
		s.claimRun(now)
	case generation >= s.getGeneration():
		s.Stop(fmt.Errorf("%w: relay %d follows generation %d, and this publisher has %d", ErrSuperseded, feed.relay, generation, s.getGeneration()))
		s.addWarning("%w", s.stopCause)
	case isNewHead && e.isCertain && s.phase != phaseEnding:
		// The claim named the wrong end. A new run tells subscribers of the possible gap.
		e.isCertain = false
		s.startNextRun(now, true)
	}
	return nil
}

func (s *Stream) getGeneration() wire.Generation { return s.signer.GetNextHeader().GetRun().Generation }

// advanceElection starts without a majority after ProgressTimeout, so that a stream flows through any relay that is
// reachable. Nothing is confirmed then.
func (s *Stream) advanceElection(now time.Time) {
	e, requiredCount := &s.election, s.getMajority()
	if now.Sub(e.startedAt) >= ProgressTimeout {
		requiredCount = 1
	}
	switch s.phase {
	case phaseReading:
		pendingCount := s.countFeeds(func(feed *feed) bool { return feed.state == feedConnecting || feed.state == feedAttaching })
		if s.countFeeds((*feed).isAttached) < requiredCount || !s.config.IsTimeCorroborated() {
			return
		}
		if e.claimAt.IsZero() {
			e.claimAt = now.Add(minorityTimeout)
		}
		if pendingCount == 0 || !now.Before(e.claimAt) {
			s.claimRun(now)
		}
	case phaseClaiming:
		if now.Before(e.runAt) {
			return
		}
		e.runAt = time.Time{}
		if s.countFeeds(func(feed *feed) bool { return feed.followsRun }) >= requiredCount {
			s.phase, s.actions.HasProgress = phaseRunning, true
			// From here on the verifier refuses higher generations under the replaced key.
			_, _ = s.election.verifier.VerifyFrame(s.getStatement())
		}
	}
}

func (s *Stream) claimRun(now time.Time) {
	e := &s.election
	e.claimCount++
	e.claimed = max(s.config.MinGeneration, wire.MinGeneration, e.latest.GetRun().Generation+1)
	if networkTime, isKnown := s.config.GetSharedTime(); isKnown {
		e.claimed = max(e.claimed, wire.GetMinGeneration(networkTime))
		// Only a stolen key or a ledger clock that was set back gives a longer lead, which must not block a takeover.
		if lead := e.claimed.GetEndTime().Sub(networkTime); lead <= ProgressTimeout {
			e.runAt = now.Add(lead)
		}
	}
	// Three quarters overlap a majority that confirmed a later run in more than a quarter, so fewer liars cannot hide it.
	// A relay without a proof may have restarted and forgotten that run, so it does not count.
	e.isCertain = e.latest.Type == wire.TypeRunEnd && !e.latest.IsPreviousUncertain && e.latest.GetHead() == e.head &&
		4*s.countFeeds(func(feed *feed) bool { return feed.hasShownRun }) >= 3*len(s.feeds)
	for _, feed := range s.feeds {
		feed.followsRun = false
	}
	s.phase = phaseClaiming
	s.startRun(now, e.claimed, e.head, !e.isCertain)
}

// startNextRun continues the stream in the next generation, without a claim.
func (s *Stream) startNextRun(now time.Time, isPreviousUncertain bool) {
	s.sealBatch(now)
	next := s.signer.GetNextHeader()
	s.startRun(now, s.getGeneration()+1, next.Previous, next.IsPreviousUncertain || isPreviousUncertain)
}

func (s *Stream) startRun(now time.Time, generation wire.Generation, previous wire.Position, isPreviousUncertain bool) {
	s.signer = wire.NewSigner(wire.SignerConfig{
		Key: s.config.Key, Network: s.config.Network, Scope: s.config.Scope, Stream: s.config.Stream,
		Run: wire.Run{Generation: generation, ID: s.config.RunID}, Previous: previous, IsPreviousUncertain: isPreviousUncertain,
	})
	s.actions.StartedGeneration = generation
	s.broadcastStatement(now, nil)
}
