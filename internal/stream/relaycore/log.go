// Package relaycore makes a relay's decisions about one stream: which frames it takes, what it retains, what it
// acknowledges, and where a feed starts. It uses no clock or socket, and stores nothing.
package relaycore

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Log is empty as its zero value. It is not safe for concurrent use, but never modifies bytes that it has returned.
type Log struct {
	history
	head protocol.Sequence
	// latestFrame is the last accepted frame, and latest is its header.
	latest      wire.Header
	latestFrame wire.Frame
	frameCount  uint64
	// subscriberCursor is the highest position that a subscriber has asked to continue from.
	subscriberCursor protocol.Sequence
	// isHeadCurrent means that a publisher has shown the log's head to be the stream's.
	isHeadCurrent bool
	// hasEarlierRun means that the log has accepted frames of several publishers.
	hasEarlierRun bool
	// resent is the last range that a publisher has sent again without an omission.
	resent Gap
	// gapsChangedAt is when a gap last opened or shrank.
	gapsChangedAt protocol.Timestamp
	// RecordedEnd is the ledger's proof of the stream's last end, or nil. Subscribers get it while the log has no later frame.
	RecordedEnd wire.HeadProof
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

// isHigherRun reports whether a frame of run would replace the highest run.
func (l *Log) isHigherRun(run wire.Run, now protocol.Timestamp) bool {
	return run.Generation > l.GetRun().Generation && run.Generation <= wire.GetMaxGeneration(now.Time())
}

// Classify returns what Append would.
func (l *Log) Classify(header wire.Header, now protocol.Timestamp) Outcome {
	switch run := header.GetRun(); {
	case l.isWithinGap(header) && (run == l.GetRun() || run.Generation < l.GetRun().Generation):
		return Filled
	case run != l.GetRun() && !l.isHigherRun(run, now):
		return Superseded
	case !header.IsAfter(l.latest) || header.FirstSequence <= l.head:
		return Duplicate
	case header.Classify(l.head) == wire.Missing:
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
		l.gapsChangedAt = now
		l.shrinkGap(header)
		l.insertBatch(header, frame, now)
		return outcome
	case AcceptedAfterGap:
		l.gapsChangedAt = now
		l.appendGap(Gap{After: l.head, Until: header.Previous})
	}
	if header.Type == wire.TypeBatch {
		l.latestFrame = l.insertBatch(header, frame, now)
	} else {
		l.latestFrame = slices.Clone(frame)
	}
	l.hasEarlierRun = l.hasEarlierRun || l.frameCount > 0 && header.RunID != l.latest.RunID
	l.head, l.latest = max(l.head, header.GetHead()), header
	l.frameCount++
	return outcome
}

// AppendFromPublisher is Append for a frame of the publisher's own link.
func (l *Log) AppendFromPublisher(header wire.Header, frame wire.Frame, now protocol.Timestamp) Outcome {
	l.recordResend(header)
	outcome := l.Append(header, frame, now)
	if header.Type != wire.TypeBatch && header.GetRun() == l.GetRun() { // It follows every batch that the publisher resends.
		l.isHeadCurrent = true
	}
	return outcome
}

// recordResend precedes Append. A gap that is already evicted cannot be filled, but no longer counts toward GetGapEnd once
// its batches have arrived.
func (l *Log) recordResend(header wire.Header) {
	last, run := header.GetHead(), header.GetRun()
	if header.Type != wire.TypeBatch || last > l.head || run != l.GetRun() && run.Generation >= l.GetRun().Generation {
		return
	}
	if header.Previous != l.resent.Until {
		l.resent.After = header.Previous
	}
	if l.resent.Until = last; last >= l.evictedGapEnd {
		l.evictedGapEnd = min(l.evictedGapEnd, l.resent.After)
	}
}

// Trim evicts the oldest batches that retention does not keep.
func (l *Log) Trim(retention Retention) {
	retention.latest = l.latest
	l.trim(retention)
}

// GetHead returns the last message that an accepted frame has shown, or 0.
func (l *Log) GetHead() protocol.Sequence { return l.head }

// GetLatest returns the last accepted frame, or the zero Header.
func (l *Log) GetLatest() wire.Header { return l.latest }

// GetRun returns the highest run.
func (l *Log) GetRun() wire.Run { return l.latest.GetRun() }

// HasRunEnded reports whether the highest run has signed its end.
func (l *Log) HasRunEnded() bool { return l.latest.Type == wire.TypeRunEnd }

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

// MarkHeadOutdated notes that the relay has left the stream, which may continue without it.
func (l *Log) MarkHeadOutdated() { l.isHeadCurrent = false }

// IsVerifiable reports whether the log can continue under the publisher keys of verifier. It cannot after a frame that a
// replaced key signed above its last generation.
func (l *Log) IsVerifiable(verifier *wire.Verifier) bool {
	_, err := verifier.VerifyProof(l.ProveHead())
	return err == nil
}
