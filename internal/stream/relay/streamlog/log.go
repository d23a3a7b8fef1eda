// Package streamlog is what a relay knows of one stream: its highest run, its head, its gaps and its recent batches.
// It uses no clock or socket, and verifies no signature.
package streamlog

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Log is empty as its zero value. It is not safe for concurrent use, but never modifies bytes that it has returned.
type Log struct {
	history
	forkDetector
	head protocol.Sequence
	// latestFrame is the last accepted frame, and latest is its header.
	latest      wire.Header
	latestFrame wire.Frame
	frameCount  uint64
	run         wire.Run
	// runProof is set while run is known only from a proof.
	runProof wire.HeadProof
	// replacedRun is what run was when the publisher key was last replaced.
	replacedRun wire.Run
	// resent is the last range that a publisher has sent again without an omission.
	resent Gap
}

// Outcome is what Append does with a frame.
type Outcome uint8

const (
	// Accepted means that the frame follows the head.
	Accepted Outcome = iota
	// AcceptedAfterGap means that the messages between the head and the frame become a gap.
	AcceptedAfterGap
	// Filled means that the frame is a batch of a gap. The head and the run stay.
	Filled
	// Duplicate means that the frame belongs to the highest run, and has nothing new.
	Duplicate
	// Superseded means that the frame belongs to a run that cannot become the highest.
	Superseded
)

// IsHigherRun reports whether a frame of run would replace the highest run.
func (l *Log) IsHigherRun(run wire.Run, now protocol.Timestamp) bool {
	return run.Generation > l.run.Generation && run.Generation <= wire.GetMaxGeneration(now.Time())
}

// Classify returns what Append would.
func (l *Log) Classify(header wire.Header, now protocol.Timestamp) Outcome {
	switch run := header.GetRun(); {
	case l.isWithinGap(header) && (run == l.run || run.Generation < l.run.Generation):
		return Filled
	case run != l.run && !l.IsHigherRun(run, now):
		return Superseded
	case !header.IsAfter(l.latest) || header.FirstSequence <= l.head:
		return Duplicate
	case header.Classify(wire.Position{Sequence: l.head}) == wire.Missing:
		return AcceptedAfterGap
	default:
		return Accepted
	}
}

// Append copies a verified frame into the Log, unless it is a Duplicate or Superseded.
func (l *Log) Append(header wire.Header, frame wire.Frame, now protocol.Timestamp) Outcome {
	outcome := l.Classify(header, now)
	switch outcome {
	case Duplicate, Superseded:
		return outcome
	case Filled:
		l.recordFrame(header, l.gaps[l.searchGaps(header.GetHead().Sequence-1)].After)
		l.shrinkGap(header)
		l.insertBatch(header, frame, now)
		return outcome
	case AcceptedAfterGap:
		l.appendGap(Gap{After: l.head, Until: header.Previous.Sequence})
	}
	l.recordFrame(header, l.head)
	if header.Type == wire.TypeBatch {
		l.latestFrame = l.insertBatch(header, frame, now)
	} else {
		l.latestFrame = slices.Clone(frame)
	}
	l.head, l.latest = max(l.head, header.GetHead().Sequence), header
	l.run, l.runProof = header.GetRun(), nil
	l.frameCount++
	return outcome
}

// RecordResend takes a verified frame from a publisher, before Append. A gap that is already evicted cannot be filled, but
// no longer counts toward GetGapEnd once its batches have arrived.
func (l *Log) RecordResend(header wire.Header) {
	last, run := header.GetHead().Sequence, header.GetRun()
	if header.Type != wire.TypeBatch || last > l.head || run != l.run && run.Generation >= l.run.Generation {
		return
	}
	if header.Previous.Sequence != l.resent.Until {
		l.resent.After = header.Previous.Sequence
	}
	if l.resent.Until = last; last >= l.evictedGapEnd {
		l.evictedGapEnd = min(l.evictedGapEnd, l.resent.After)
	}
}

// RaiseRun makes the run of a verified proof the highest if it is higher, and reports whether it did. The head stays,
// because the run's batches may still arrive.
func (l *Log) RaiseRun(run wire.Run, proof wire.HeadProof, now protocol.Timestamp) bool {
	if !l.IsHigherRun(run, now) {
		return false
	}
	l.run, l.runProof = run, proof
	return true
}

// RecordKeyReplacement notes that the key of the highest run has been replaced.
func (l *Log) RecordKeyReplacement() { l.replacedRun = l.run }

// MayFillWithReplacedKey reports whether header fills a gap, and belongs to no later run than the highest of the replaced key.
// Whatever revokes its run then revokes that one too, so the batch is as valid as those that the Log already has.
func (l *Log) MayFillWithReplacedKey(header wire.Header, now protocol.Timestamp) bool {
	run := header.GetRun()
	return (run == l.replacedRun || run.Generation < l.replacedRun.Generation) && l.Classify(header, now) == Filled
}

// IsRevokedBy reports whether header revokes the highest run.
func (l *Log) IsRevokedBy(header wire.Header) bool {
	return header.Revokes(wire.Header{HasReplacedKey: l.run == l.replacedRun, RunID: l.run.ID, FirstSequence: l.run.Generation.GetFirstSequence()})
}

// GetHead returns the last message that an accepted frame has shown, or 0.
func (l *Log) GetHead() protocol.Sequence { return l.head }

// GetLatest returns the last accepted frame, or the zero Header.
func (l *Log) GetLatest() wire.Header { return l.latest }

// GetRun returns the highest run.
func (l *Log) GetRun() wire.Run { return l.run }

// HasRunEnded reports whether the highest run has signed its end.
func (l *Log) HasRunEnded() bool { return l.latest.Type == wire.TypeRunEnd && l.runProof == nil }

// IsHeadProven reports whether ProveHead shows the highest run and the head.
func (l *Log) IsHeadProven() bool { return l.runProof == nil && l.latest.GetHead().Sequence == l.head }

// GetEmptyFrame returns the last accepted frame if that is a Heartbeat or RunEnd, and the number of accepted frames.
func (l *Log) GetEmptyFrame() (frame wire.Frame, frameCount uint64) {
	if l.latest.Type == wire.TypeBatch {
		return nil, l.frameCount
	}
	return l.latestFrame, l.frameCount
}

// GetLatestCursor returns the cursor before the latest retained batch, or the head if there is none.
func (l *Log) GetLatestCursor() protocol.Sequence {
	if len(l.segments) == 0 {
		return l.head
	}
	return l.segments[len(l.segments)-1].getLastEntry().getFirst() - 1
}

// ProveHead returns the proof of the last accepted frame, or nil.
func (l *Log) ProveHead() wire.HeadProof {
	if l.latestFrame == nil {
		return nil
	}
	return wire.NewHeadProof(l.latestFrame)
}

// ProveMessage returns the proof of the retained batch that has the message sequence, or nil.
func (l *Log) ProveMessage(sequence protocol.Sequence) wire.HeadProof {
	if batch := l.ReadChunk(max(sequence, 1)-1, sequence).Frames; len(batch) > 0 {
		return wire.NewHeadProof(batch)
	}
	return nil
}

// ProveRun returns the proof of the latest known frame of the highest run, or nil.
func (l *Log) ProveRun() wire.HeadProof {
	if l.runProof != nil {
		return l.runProof
	}
	return l.ProveHead()
}
