package publishercore

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// The last values come from the highest signed batch of the earlier runs, which need not be the run's Previous. Only the
// recorded end, or the relays, can show that a batch is the highest (journal/inherited-values.md).

const (
	// inheritedOffset makes a value due for a repeat, so that the suffix moves into this publisher's history.
	inheritedOffset = math.MinInt64 / 2
	// absentRelayTimeout is how long a message waits for a relay that may have the last values, and connectedRelayTimeout the
	// same for one that has a connection. Its answer may be queued behind those of all other streams.
	absentRelayTimeout    = 2 * ProgressTimeout
	connectedRelayTimeout = time.Minute
)

// inheritance is the search for the last values of the earlier runs.
type inheritance struct {
	// previous is that of the run's first frame.
	previous protocol.Sequence
	// mergesAfter is 0 in the run's first search. A later one only adds the values of the runs above that message.
	mergesAfter protocol.Sequence
	// proof is the highest frame that states where the values lie. top is the highest one whose own messages are known or
	// irrelevant: a fetched batch, or a frame without retained subjects.
	proof, top wire.Header
	// batches has the fetched ones by their last message. None through unreadableUntil can be decrypted.
	batches         map[protocol.Sequence]inheritedBatch
	unreadableUntil protocol.Sequence
	decrypter       wire.Decrypter
	// progressAt is the start, or the arrival of the latest new batch.
	progressAt time.Time
	// isWaiting is false while nothing more is expected, so that the next message ends the search.
	isWaiting bool
	fetch     fetchState
}

type inheritedBatch struct {
	previous  protocol.Sequence
	startsRun bool
	values    []lastValue
	// lastMessage is the last one that is no repeat, if there is any.
	lastMessage messagePosition
}

func newInheritance(now time.Time, previous protocol.Sequence) *inheritance {
	return &inheritance{previous: previous, batches: map[protocol.Sequence]inheritedBatch{}, progressAt: now}
}

// prepareRenumbering precedes a higher generation. Relays may have another run's batches in place of this one's or after them, and the
// ledger may still confirm those. The next message therefore follows a repeat of the values of both.
func (s *Stream) prepareRenumbering(now time.Time) {
	s.values.markOverdue()
	end := s.getGeneration().GetLastSequence()
	mayHaveValues := func(feed *feed) bool {
		return feed.proof.FirstSequence > end && (feed.proof.RetainedAfter != 0 || s.values.size > 0)
	}
	if s.inheritance != nil || s.countFeeds(mayHaveValues) == 0 {
		return
	}
	s.inheritance = newInheritance(now, s.signer.GetNextHeader().Previous)
	s.inheritance.mergesAfter = end
	for _, feed := range s.feeds {
		feed.source = valueSource{head: feed.proof.GetHead(), hasEarlierFrame: true}
	}
}

// considerProof ignores a frame whose publisher did not know the stream's last batch.
func (i *inheritance) considerProof(proof wire.Header, until protocol.Sequence) {
	if proof.KeyID == 0 || proof.GetHead() > until {
		return
	}
	if proof.GetHead() > i.proof.GetHead() {
		i.proof = proof
	}
	if proof.RetainedAfter == 0 && proof.GetHead() > i.top.GetHead() {
		i.top = proof
	}
}

func (s *Stream) isAwaitingValues() bool { return s.inheritance != nil && s.inheritance.isWaiting }

// getInheritedEnd returns the last sequence number that an earlier run can have used.
func (s *Stream) getInheritedEnd() protocol.Sequence { return s.getGeneration().GetFirstSequence() - 1 }

// findRecordedEnd returns the last message of the earlier runs, if the ledger knows it.
func (s *Stream) findRecordedEnd() (last protocol.Sequence, isKnown bool) {
	runs := s.run.read.Log.GetRuns()
	if runlog.GetLastRun(s.run.read.Log).GetId() != uint64(s.config.RunID) {
		return 0, false
	} else if len(runs) == 1 {
		return 0, true
	}
	end := runs[len(runs)-2].End
	return protocol.Sequence(end.GetLastSequence()), end != nil && end.UncertainBefore == 0
}

// countAnswers counts the relays that take no further batch of an earlier run, and have supplied all that they have of missing.
// An empty relay may have forgotten a confirmed batch, so it is no witness.
func (s *Stream) countAnswers(missing Range) (answerCount, witnessCount int) {
	for _, feed := range s.feeds {
		if s.hasLeftEarlierRuns(feed) && feed.source.findUnanswered(missing).isEmpty() {
			if answerCount++; feed.source.hasEarlierFrame {
				witnessCount++
			}
		}
	}
	return answerCount, witnessCount
}

func (s *Stream) hasLeftEarlierRuns(feed *feed) bool {
	return feed.isAttached() && feed.supersededUntil >= s.getInheritedEnd() && (feed.followsRun || feed.proof.GetRun().Generation >= s.getGeneration())
}

// isTopProven reports whether no confirmed batch of which a copy remains lies above inheritance.top.
func (s *Stream) isTopProven() bool {
	head := max(s.inheritance.top.GetHead(), s.inheritance.mergesAfter)
	if last, isKnown := s.findRecordedEnd(); isKnown && head >= last && s.inheritance.mergesAfter == 0 {
		return true
	}
	answerCount, witnessCount := s.countAnswers(Range{head, s.getInheritedEnd()})
	return witnessCount >= s.getMajority() || answerCount == len(s.feeds) &&
		(head >= s.inheritance.previous || s.countFeeds(func(feed *feed) bool { return feed.source.hasEarlierRun }) >= s.getMajority())
}

// findOmission returns the highest range of top's suffix that has not been fetched, so that no relay can hide a later value behind
// an earlier one. It passes the unconfirmed end of a run, which the next one's Previous may name.
func (s *Stream) findOmission() Range {
	i := s.inheritance
	after, startsRun := max(i.top.RetainedAfter, i.unreadableUntil, i.mergesAfter), false
	for cursor := i.top.GetHead(); i.top.RetainedAfter != 0 && cursor > after; {
		if batch, exists := i.batches[cursor]; exists {
			cursor, startsRun = batch.previous, batch.startsRun
			continue
		}
		omission := Range{after, cursor}
		for last := range i.batches {
			if last < cursor {
				omission.After = max(omission.After, last)
			}
		}
		if _, witnessCount := s.countAnswers(omission); !startsRun || omission.After == after || witnessCount < s.getMajority() {
			return omission
		}
		cursor = omission.After
	}
	return Range{}
}

// reviewInheritance ends the search, or asks for the next fetch.
func (s *Stream) reviewInheritance(now time.Time) {
	i := s.inheritance
	if i == nil || s.phase != phaseRunning {
		return
	}
	if i.mergesAfter == 0 {
		s.reviewProofs(now)
	}
	if i.isWaiting = true; i.fetch.isRequested {
		return
	}
	source, _, isComplete := s.selectFetch()
	switch {
	case source != nil && !now.Before(source.source.retryAt):
		i.fetch.isRequested, s.actions.NeedsLastValues = true, true
	case source != nil:
	case isComplete:
		s.endInheritance(now)
	default:
		i.isWaiting = s.countFeeds(func(feed *feed) bool { return now.Sub(i.progressAt) < s.getRelayTimeout(feed) }) > 0
	}
}

func (s *Stream) reviewProofs(now time.Time) {
	i, recorded := s.inheritance, runlog.GetEndProof(s.run.read.Log)
	for _, feed := range s.feeds {
		i.considerProof(feed.proof, s.getInheritedEnd())
	}
	if end, _ := recorded.DecodeHeader(); end.GetHead() > i.proof.GetHead() { // An invalid proof has the zero Header.
		end, _ = s.config.Verifier.VerifyProof(recorded)
		i.considerProof(end, s.getInheritedEnd())
	}
	if i.proof.RetainedAfter != 0 || i.proof.GetHead() >= i.previous {
		s.stateLastValues(now, i.proof)
	}
}

// getRelayTimeout returns how long an incomplete search waits for the relay.
func (s *Stream) getRelayTimeout(feed *feed) time.Duration {
	isAbsent, expectsValues := feed.state == feedDisconnected || feed.source.isRefusing, s.inheritance.proof.RetainedAfter != 0
	switch {
	case s.hasLeftEarlierRuns(feed), isAbsent && !expectsValues:
		return 0
	case isAbsent, !expectsValues:
		return absentRelayTimeout
	default:
		return connectedRelayTimeout
	}
}

// stateLastValues lets the frames before the run's first batch show the values of last.
func (s *Stream) stateLastValues(now time.Time, last wire.Header) {
	next := s.signer.GetNextHeader()
	if retainedAfter := min(last.RetainedAfter, max(next.Previous, 1)-1); next.KeyID != last.KeyID || next.RetainedAfter != retainedAfter {
		s.signer.SetLastValues(last.KeyID, retainedAfter)
		s.broadcastStatement(now, nil)
	}
}

// endInheritance lets Publish continue with the values that are known to be the last. A replaced value is worse than none.
func (s *Stream) endInheritance(now time.Time) {
	i := s.inheritance
	omission := s.findOmission()
	after := max(i.top.RetainedAfter, i.unreadableUntil, omission.Until)
	switch isProven := s.isTopProven(); {
	case i.mergesAfter != 0:
		s.SealBatch(now)
		i.copyValues(&s.values, max(i.mergesAfter, omission.Until))
		s.values.markOverdue()
	case !isProven && i.proof.RetainedAfter != 0:
		s.addWarning("retained values are dropped, because only a minority of the relays shows where the last publisher stopped")
	case !isProven && (i.top.GetHead() < i.previous || i.top.RunID == 0 && s.countFeeds(s.hasLeftEarlierRuns) < len(s.feeds)):
		s.addWarning("no relay has shown the stream's last message, so any retained values are lost")
	case !isProven:
	case i.top.RetainedAfter == 0:
		s.stateLastValues(now, i.top)
	default:
		if after > i.top.RetainedAfter {
			s.addWarning("retained values are dropped, because no relay has readable messages after sequence %d through %d", i.top.RetainedAfter, after)
		}
		s.stateLastValues(now, i.top)
		if i.copyValues(&s.values, after); !i.isLinked(after) {
			s.values.markOverdue() // The run's frames do not lead to all of these batches, so the values must move into its own.
		}
	}
	s.inheritance, s.actions.HasProgress = nil, true
	if i.mergesAfter == 0 && i.top.GetHead() > i.previous && s.values.size > 0 {
		s.repeatAllValues(now) // No relay fetches batches above Previous, so few may have them.
	}
}

// isLinked reports whether the Previous of each frame, from the run's first, names exactly the batches above after.
func (i *inheritance) isLinked(after protocol.Sequence) bool {
	cursor := i.previous
	for _, last := range slices.Backward(slices.Sorted(maps.Keys(i.batches))) {
		if last <= after {
			break
		} else if last != cursor {
			return false
		}
		cursor = i.batches[last].previous
	}
	return cursor <= after
}

// copyValues reduces the batches above after. A run that overlapped with another may repeat what that one has replaced.
func (i *inheritance) copyValues(values *lastValues, after protocol.Sequence) {
	origins := map[string]protocol.Sequence{}
	for subject, element := range values.bySubject {
		origins[subject] = element.Value.(*lastValue).repeat.Origin.Sequence
	}
	for _, last := range slices.Sorted(maps.Keys(i.batches)) {
		batch := i.batches[last]
		for _, value := range batch.values {
			if subject, origin := value.repeat.Subject, value.repeat.Origin.Sequence; value.position > after && origin >= max(origins[subject], i.mergesAfter) {
				origins[subject] = origin
				values.setValue(value)
			}
		}
		if batch.lastMessage.sequence > max(after, values.lastMessage.sequence) {
			values.lastMessage = batch.lastMessage
		}
	}
}

// addInheritedBatch takes a verified batch, which it overwrites.
func (s *Stream) addInheritedBatch(header wire.Header, frame wire.Frame) {
	i, hour := s.inheritance, header.KeyID.GetHour()
	if i.considerProof(header, s.getInheritedEnd()); header.GetHead() >= i.top.GetHead() {
		i.top = header
	}
	batch := inheritedBatch{previous: header.Previous, startsRun: header.BatchNumber == 1}
	_, key := s.route.Secret.DeriveKey(s.config.Scope, hour)
	messages, err := i.decrypter.DecryptBatch(frame, key)
	if err != nil { // A key has been replaced.
		i.unreadableUntil = max(i.unreadableUntil, header.GetHead())
	}
	for message, exists := messages.TakeMessage(); exists; message, exists = messages.TakeMessage() {
		if message.Origin.Sequence == 0 {
			batch.lastMessage = messagePosition{message.Sequence, hour, message.IsRetained}
		}
		if message.IsRetained {
			message.Origin = cmp.Or(message.Origin, wire.Origin{Sequence: message.Sequence, PublishedAtMicros: header.PublishedAtMicros})
			batch.values = append(batch.values, lastValue{repeat: message, position: message.Sequence, offset: inheritedOffset, hour: hour})
		}
	}
	i.batches[header.GetHead()] = batch
}
