package streamsim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// The violations that Run reports.
var (
	ErrSilentLoss  = errors.New("silent loss")
	ErrOrder       = errors.New("delivery out of order")
	ErrNoProgress  = errors.New("no progress after the faults")
	ErrNeedlessGap = errors.New("gap in a clean history")
	ErrNoSuccessor = errors.New("superseded without a successor")
	ErrWrongCause  = errors.New("blames a restore, and none has followed its start")
)

// record has what the applications saw, and nothing of the cores' state.
type record struct {
	// frames has everything that a publisher has written, and keyIndexes the key of each run.
	frames       []wire.Frame
	keyIndexes   map[uint64]int
	publishers   []*publisher
	confirmed    []*message
	restoreTimes []time.Time
	// isHealed is true once the faults have ended. The last publisher starts at healedAt, unless the stream is closed.
	isHealed bool
	healedAt time.Time
	// formerStreamEnd is the last confirmed message of the name's closed streams, which a new subscription is not owed.
	formerStreamEnd protocol.Sequence
	// violation is the first one that a check has found during the history.
	violation error
}

type message struct {
	sequence    protocol.Sequence
	runID       wire.RunID
	publishedAt time.Time
	// subject is empty unless the message is retained.
	subject string
}

// report is a delivery of (after, until] from runID, or a gap if that is 0.
type report struct {
	after, until protocol.Sequence
	runID        wire.RunID
}

type consumer struct {
	// lostLatest is 0, or the last message that was confirmed before the start, if no relay of the route had it then, or at the request.
	start, lostLatest, lastDelivered protocol.Sequence
	// closedAt is when the stream closed for the subscription. A restore can reopen it.
	startedAt, closedAt, endedAt time.Time
	// isLatest means that the first message precedes the subscription, and is not owed.
	isLatest bool
	reports  []report
}

func (s *subscriber) recordAction(action subscribercore.Action) {
	switch c := &s.consumer; action.Kind {
	case subscribercore.ActionStart:
		if c.startedAt.IsZero() {
			c.start, c.lostLatest, c.startedAt = action.After, max(c.lostLatest, s.findLostLatest()), s.now
			if c.isLatest {
				c.start++
			}
			c.start = max(c.start, s.record.formerStreamEnd)
			if s.highestGeneration != 0 {
				c.start = max(c.start, s.highestGeneration.GetFirstSequence()-1)
			}
			s.trace("subscriber %d starts above %s", s.index, formatSequence(c.start))
		}
	case subscribercore.ActionDeliver:
		c.lastDelivered = action.Header.GetHead()
		c.reports = append(c.reports, report{max(action.After, action.Header.FirstSequence-1), c.lastDelivered, action.Header.RunID})
		s.trace("subscriber %d receives %s of run %d from relay %d", s.index, formatSequence(c.lastDelivered), action.Header.RunID, action.Relay)
	case subscribercore.ActionGap:
		c.reports = append(c.reports, report{after: action.After, until: action.Until})
		s.trace("subscriber %d has gap (%s, %s], uncertain %t", s.index, formatSequence(action.After), formatSequence(action.Until), action.IsUncertain)
	case subscribercore.ActionEnd:
		c.endedAt = s.now
		s.trace("subscriber %d ends", s.index)
	}
}

func (w *world) findLostLatest() protocol.Sequence {
	if len(w.record.confirmed) == 0 {
		return 0
	}
	last := w.record.confirmed[len(w.record.confirmed)-1].sequence
	if slices.ContainsFunc(w.ledger.relays, func(id protocol.RelayID) bool {
		return !w.relays[id-1].isLiar && len(w.relays[id-1].log.ReadChunk(last-1, last).Frames) > 0
	}) {
		return 0
	}
	return last
}

// findMessage reports whether owed was delivered or reported before any later message, and whether there was a later one.
func (c *consumer) findMessage(owed *message) (isCovered, isPassed bool) {
	for _, seen := range c.reports {
		if seen.after < owed.sequence && owed.sequence <= seen.until && (seen.runID == 0 || seen.runID == owed.runID) {
			return true, false
		} else if seen.runID != 0 && seen.until >= owed.sequence {
			return false, true
		}
	}
	return false, false
}

func (w *world) checkRecord() (result Result, err error) {
	if w.record.violation != nil {
		return result, w.record.violation
	}
	generations := map[wire.Run]bool{}
	for _, frame := range w.record.frames {
		generations[decodeHeader(frame).GetRun()] = true
	}
	result.ConfirmedCount, result.GenerationCount = len(w.record.confirmed), len(generations)
	for _, checked := range w.subscribers {
		if err := w.checkConsumer(&checked.consumer, &result); err != nil {
			return result, fmt.Errorf("seed %d, subscriber %d: %w", w.Seed, checked.index, err)
		}
	}
	confirmed := w.record.confirmed
	if !w.Profile.hasAnyLiars() && !w.ledger.isClosed && (len(confirmed) == 0 || confirmed[len(confirmed)-1].publishedAt.Before(w.record.healedAt)) {
		return result, fmt.Errorf("seed %d: %w: the last publisher has no confirmed message", w.Seed, ErrNoProgress)
	}
	return result, w.checkSuccession()
}

// checkSuccession finds publishers that have stopped one another. Those that start after the faults would hide that.
func (w *world) checkSuccession() error {
	for _, stopped := range w.record.publishers {
		isReplaced := func(other *publisher) bool { // Only a restore brings a key back.
			return other.keyIndex < stopped.keyIndex && len(w.record.restoreTimes) == 0
		}
		isSuccessor := func(other *publisher) bool {
			return !other.core.IsSuperseded() && !isReplaced(other) && other.startedAt.Before(w.record.healedAt) && (other.exitedAt.IsZero() || other.exitedAt.After(stopped.startedAt))
		}
		if stopped.hasYielded && stopped.startedAt.Before(w.record.healedAt) && !slices.ContainsFunc(w.record.publishers, isSuccessor) {
			return fmt.Errorf("seed %d: run %d is %w", w.Seed, stopped.id, ErrNoSuccessor)
		}
		if stopped.blamesRestore && !slices.ContainsFunc(w.record.restoreTimes, stopped.startedAt.Before) {
			return fmt.Errorf("seed %d: run %d %w", w.Seed, stopped.id, ErrWrongCause)
		}
	}
	return nil
}

func (w *world) checkConsumer(c *consumer, result *Result) error {
	var last protocol.Sequence
	for _, seen := range c.reports {
		switch {
		case seen.runID == 0 && w.Profile == Clean && (!c.isLatest || seen.until > max(c.start, c.lostLatest)):
			return fmt.Errorf("%w: (%s, %s]", ErrNeedlessGap, formatSequence(seen.after), formatSequence(seen.until))
		case seen.runID == 0:
			result.GapCount++
		case seen.after < last:
			return fmt.Errorf("%w: %s follows %s", ErrOrder, formatSequence(seen.after+1), formatSequence(last))
		default:
			last = seen.until
		}
	}
	for _, owed := range w.record.confirmed {
		isReopened := !c.endedAt.IsZero() && slices.ContainsFunc(w.record.restoreTimes, func(restoredAt time.Time) bool {
			return restoredAt.After(c.closedAt) && owed.publishedAt.After(restoredAt)
		})
		if c.startedAt.IsZero() || owed.sequence <= c.start && !owed.publishedAt.After(c.startedAt) || isReopened {
			continue
		}
		result.OwedCount++
		if isCovered, isPassed := c.findMessage(owed); !isCovered && (isPassed || !c.endedAt.IsZero()) {
			return fmt.Errorf("%w of %s from run %d", ErrSilentLoss, formatSequence(owed.sequence), owed.runID)
		} else if !isCovered && !w.Profile.hasAnyLiars() {
			return fmt.Errorf("%w: %s from run %d is neither delivered nor reported", ErrNoProgress, formatSequence(owed.sequence), owed.runID)
		}
	}
	return nil
}

func formatGeneration(generation wire.Generation) string {
	return fmt.Sprint(int64(generation) - int64(wire.GetMinGeneration(startTime)))
}

func formatSequence(sequence protocol.Sequence) string {
	generation := wire.GetGeneration(sequence)
	if generation == 0 {
		return "0"
	}
	return fmt.Sprintf("%s:%d", formatGeneration(generation), sequence+1-generation.GetFirstSequence())
}
