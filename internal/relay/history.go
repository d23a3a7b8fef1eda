package relay

import (
	"cmp"
	"slices"
	"sort"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

// minSegmentBytes keeps a nearly idle stream small. Segments double in size from here up to maxBatchBytes.
const minSegmentBytes = 1 << 10

// history retains every message of one stream in (floor, head]. The frames lie side by side in segments that never
// move, so a run of messages is written without a copy, and the garbage collector has few pointers to trace.
type history struct {
	floor, head protocol.Sequence
	// segments are not empty, and are ordered oldest first.
	segments []segment
	// byteCount is the sum of the segments' capacities.
	byteCount int

	// evictedHeadProof proves head while segments is empty, unless the relay never had that message.
	evictedHeadProof wire.HeadProof
	// checkpoint is the one with the highest sequence number, checkpointSequence.
	checkpoint         wire.Frame
	checkpointSequence protocol.Sequence
	// runEnds are the last messages before the publisher's restarts, oldest first.
	runEnds []runEnd
}

type segment struct {
	batch
	lastReceivedAt protocol.Timestamp
}

// batch is a run of consecutive messages.
type batch struct {
	entries []historyEntry
	// frames starts at the segment's first frame, which may precede entries[0].
	frames []byte
}

type historyEntry struct {
	sequence protocol.Sequence
	// start and end delimit the message's frame within its segment.
	start, end int32
}

func (b batch) getLastSequence() protocol.Sequence { return b.entries[len(b.entries)-1].sequence }

func (b batch) getFrames() []byte {
	return b.frames[b.entries[0].start:b.entries[len(b.entries)-1].end]
}

// countThrough returns the number of entries up to sequence.
func (b batch) countThrough(sequence protocol.Sequence) int {
	count, isPresent := slices.BinarySearchFunc(b.entries, sequence, func(entry historyEntry, target protocol.Sequence) int {
		return cmp.Compare(entry.sequence, target)
	})
	if isPresent {
		count++
	}
	return count
}

func (h *history) appendMessage(message wire.Message, frame wire.Frame, now protocol.Timestamp) {
	if message.Sequence != h.head+1 {
		h.recordRunEnd()
	}
	if count := len(h.segments); count == 0 || len(h.segments[count-1].frames)+len(frame) > cap(h.segments[count-1].frames) {
		size := max(min(h.byteCount, maxBatchBytes), minSegmentBytes, len(frame))
		h.segments = append(h.segments, segment{batch: batch{make([]historyEntry, 0, size/len(frame)), make([]byte, 0, size)}})
		h.byteCount += size
	}
	last := &h.segments[len(h.segments)-1]
	start := len(last.frames)
	last.entries = append(last.entries, historyEntry{message.Sequence, int32(start), int32(start + len(frame))})
	last.frames, last.lastReceivedAt = append(last.frames, frame...), now
	h.head = message.Sequence
}

// trim evicts the oldest segments while the history exceeds maxBytes or they were received before oldestRetained.
func (h *history) trim(maxBytes int, oldestRetained protocol.Timestamp) {
	for len(h.segments) > 0 && (h.byteCount > maxBytes || h.segments[0].lastReceivedAt < oldestRetained) {
		if len(h.segments) == 1 {
			h.evictedHeadProof = h.proveHeadMessage()
		}
		h.floor = h.segments[0].getLastSequence()
		h.byteCount -= cap(h.segments[0].frames)
		h.segments[0] = segment{}
		h.segments = h.segments[1:]
	}
}

// skipTo discards every message and continues from head.
func (h *history) skipTo(head protocol.Sequence) {
	h.recordRunEnd()
	*h = history{floor: head, head: head, runEnds: h.runEnds}
}

// findBatch returns the first retained messages in (after, until], as far as they are in one segment.
func (h *history) findBatch(after, until protocol.Sequence) batch {
	if after >= min(until, h.head) || len(h.segments) == 0 {
		return batch{}
	}
	index := len(h.segments) - 1
	if after < h.segments[index].entries[0].sequence {
		index = sort.Search(index, func(index int) bool { return h.segments[index].getLastSequence() > after })
	}
	found := h.segments[index].batch
	found.entries = found.entries[found.countThrough(after):]
	found.entries = found.entries[:found.countThrough(until)]
	return found
}
