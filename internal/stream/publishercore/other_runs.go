package publishercore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// What relays show of other runs only spares subscribers a gap or a delay. The ledger decides what is confirmed.

// recordRelayRun returns an error for a refusal or an invalid proof.
func (s *Stream) recordRelayRun(now time.Time, feed *feed, state *apiv1.StreamAck) error {
	if state.GetRefusal() != apiv1.CloseCode_CLOSE_CODE_UNSPECIFIED {
		return fmt.Errorf("refused with %s", state.GetRefusal())
	}
	feed.subscriberCursor, feed.isRunStalled = protocol.Sequence(state.GetSubscriberCursor()), state.GetStalled()
	if len(state.GetHeadProof()) > 0 || feed.state == feedAttaching {
		if err := s.recordProof(feed, state.GetHeadProof()); err != nil {
			return err
		}
	}
	if s.phase == phaseStarting {
		return nil
	}
	s.recordForeignRun(feed)
	s.recordSilence(now)
	r, proof := &s.run, feed.proof
	// Only a registered generation supersedes, and the ledger may have registered any that this run has proposed.
	switch generation := proof.GetRun().Generation; {
	case generation >= max(s.getGeneration(), r.proposed) && !proof.IsProvisional:
		s.stopAsSuperseded(fmt.Sprintf("relay %d follows generation %d, and this publisher has %d", feed.relay, generation, s.getGeneration()))
	case s.isBlockedWithoutLedger(now, feed):
		s.continueProvisionally(now, generation)
	case r.blockedSince.IsZero() && s.findBlockingGeneration(now) != 0:
		s.scheduleRead(now.Add(maintenanceInterval))
	}
	return nil
}

// isBlockedWithoutLedger reports whether the relay follows a provisional run that has ended or stalled, above this one.
func (s *Stream) isBlockedWithoutLedger(now time.Time, feed *feed) bool {
	generation := feed.proof.GetRun().Generation
	isSilent := feed.isRunStalled && !s.run.silentSince.IsZero() && now.Sub(s.run.silentSince) >= renumberingDelay
	return s.run.hasLedgerFailed && s.phase == phaseRunning && (feed.proof.Type == wire.TypeRunEnd || isSilent) &&
		generation >= s.getGeneration() && generation <= wire.GetMaxGeneration(s.config.GetNetworkTime())
}

// recordSilence dates the time since which most of the relays that follow a later run hear nothing from it. One relay's report
// is no proof: it may have been paused, may lie, or may only be the first to answer.
func (s *Stream) recordSilence(now time.Time) {
	followsLaterRun := func(feed *feed) bool { return feed.proof.GetRun().Generation >= s.getGeneration() }
	if 2*s.countFeeds(func(feed *feed) bool { return followsLaterRun(feed) && feed.isRunStalled }) > s.countFeeds(followsLaterRun) {
		s.run.silentSince = cmp.Or(s.run.silentSince, now)
	} else {
		s.run.silentSince = time.Time{}
	}
}

func (s *Stream) recordProof(feed *feed, proof wire.HeadProof) error {
	header, err := proof.DecodeHeader()
	if err != nil {
		return err
	}
	// A forgery of this publisher's own run gains nothing, because a relay can acknowledge what it discards anyway.
	feed.followsRun = header.RunID == s.config.RunID
	if feed.hasRunEnd = feed.followsRun && header.Type == wire.TypeRunEnd; feed.followsRun {
		feed.proof, feed.supersededUntil = wire.Header{}, header.GetRun().Generation.GetFirstSequence()-1
		return nil
	}
	feed.proof, feed.supersededUntil = wire.Header{}, 0
	if header, err = s.config.Verifier.VerifyProof(proof); err != nil || header.RunID == 0 {
		return err
	}
	if feed.proof, feed.supersededUntil = header, header.GetRun().Generation.GetLastSequence(); header.Type == wire.TypeRunEnd {
		feed.endProof = slices.Clone(proof)
	}
	return nil
}

// recordForeignRun notes the messages that a relay has discarded for another run. Its head will cover them all the same.
func (s *Stream) recordForeignRun(feed *feed) {
	switch generation := feed.proof.GetRun().Generation; {
	case generation >= s.getGeneration():
		feed.discardedUntil = s.confirmation.published
	case generation >= s.run.firstGeneration:
		if batches := s.history.batches[:len(s.history.batches)-len(s.history.listAfter(generation.GetLastSequence()))]; len(batches) > 0 {
			feed.discardedUntil = max(feed.discardedUntil, batches[len(batches)-1].last)
		}
	}
}

// findBlockingGeneration returns 0, or the generation above which every relay and subscriber would take this run.
func (s *Stream) findBlockingGeneration(now time.Time) (generation wire.Generation) {
	for _, feed := range s.feeds {
		generation = max(generation, feed.proof.GetRun().Generation)
		if feed.subscriberCursor >= s.getNextSequence() && !now.Before(s.run.cursorIgnoredUntil) {
			generation = max(generation, wire.GetGeneration(feed.subscriberCursor))
		}
	}
	if generation < s.getGeneration() {
		return 0
	}
	return generation
}

// delayCursors follows a renumbering. Anyone can state a false cursor, so each that is passed doubles the wait for the next,
// up to half of the time for which its subscriber could still repair.
func (s *Stream) delayCursors(now time.Time) {
	isPassed := func(feed *feed) bool { // One beyond the ledger's lead takes several renumberings.
		return feed.subscriberCursor >= s.getNextSequence() && wire.GetGeneration(feed.subscriberCursor) < s.run.registered
	}
	if r := &s.run; s.countFeeds(isPassed) > 0 {
		r.cursorIgnoredUntil = now.Add(min(renumberingDelay<<min(r.cursorCount, 16), wire.GetRetentionTime(s.config.EpochLength)/2))
		r.cursorCount++
	}
}

// findLatestProof returns the zero Header if no relay has a frame. It omits those that honest relays refuse as too far ahead.
func (s *Stream) findLatestProof() (latest wire.Header) {
	for _, feed := range s.feeds {
		if feed.proof.IsAfter(latest) && feed.proof.GetRun().Generation <= wire.GetMaxGeneration(s.config.GetNetworkTime()) {
			latest = feed.proof
		}
	}
	return latest
}

// findHeadBelow returns the last message below generation that a relay has proven, which subscribers then repair up to.
func (s *Stream) findHeadBelow(generation wire.Generation) (head protocol.Sequence) {
	for _, feed := range s.feeds {
		if sequence := feed.proof.GetHead(); wire.GetGeneration(sequence) < generation {
			head = max(head, sequence)
		}
	}
	return head
}

// listRelayEnds returns the end of the log's last run, if only a relay has it.
func (s *Stream) listRelayEnds() []*apiv1.EndedRun {
	last := runlog.GetLastRun(s.run.read.Log)
	for _, feed := range s.feeds {
		if proof := feed.proof; proof.Type == wire.TypeRunEnd && uint64(proof.RunID) == last.GetId() && last.End == nil {
			return []*apiv1.EndedRun{{Id: last.Id, End: runlog.NewEnd(feed.endProof)}}
		}
	}
	return nil
}
