package streamlog

import (
	"sort"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// minSegmentBytes keeps a nearly idle stream small. Segments double in size from here up to MaxChunkBytes.
	minSegmentBytes = 1 << 10
	// MaxChunkBytes bounds the frames of one Chunk.
	MaxChunkBytes = 64 << 10
)

// history retains batches in sequence order. They lie side by side in segments, so several are written without a
// copy, and the garbage collector has few pointers to trace.
type history struct {
	// floor is the last message that was evicted.
	floor protocol.Sequence
	// gapEnd is the last message that was never received.
	gapEnd protocol.Sequence
	// segments are not empty, and are ordered oldest first.
	segments []segment
	// byteCount is the sum of the segments' capacities.
	byteCount int
	// appendedBytes counts the bytes of every batch ever appended.
	appendedBytes int64
}

// segment holds batches with no gap between them.
type segment struct {
	entries []entry
	frames  []byte
	// gapEnd and offset are the history's gapEnd and appendedBytes before the first batch.
	gapEnd         protocol.Sequence
	offset         int64
	lastReceivedAt protocol.Timestamp
}

type entry struct {
	last         protocol.Sequence
	messageCount int32
	// end is where the batch's frame ends within its segment.
	end int32
}

func (e entry) getFirst() protocol.Sequence { return e.last - protocol.Sequence(e.messageCount) + 1 }

func (s *segment) getLastEntry() entry { return s.entries[len(s.entries)-1] }

// releaseSpareBytes copies a finished segment that large batches have left partly empty, and returns the bytes saved.
func (s *segment) releaseSpareBytes() int {
	spareBytes := cap(s.frames) - len(s.frames)
	if spareBytes < MaxChunkBytes/16 {
		return 0
	}
	s.frames = append(make([]byte, 0, len(s.frames)), s.frames...)
	return spareBytes
}

// Chunk is the next part of a range: consecutive batches, a gap, or nothing.
type Chunk struct {
	// Last is the cursor after the chunk, or 0 when the range has nothing.
	Last protocol.Sequence
	// Frames is empty for a gap. It is never modified.
	Frames                   []byte
	BatchCount, MessageCount int
	// LagBytes is the size of the batches after the chunk.
	LagBytes int64
}

func (h *history) appendBatch(header wire.Header, frame wire.Frame, now protocol.Timestamp) {
	var last *segment
	if len(h.segments) > 0 {
		last = &h.segments[len(h.segments)-1]
	}
	if last == nil || last.gapEnd != h.gapEnd || len(last.frames)+len(frame) > cap(last.frames) {
		if last != nil {
			h.byteCount -= last.releaseSpareBytes()
		}
		size := max(min(h.byteCount, MaxChunkBytes), minSegmentBytes, len(frame))
		h.segments = append(h.segments, segment{
			entries: make([]entry, 0, size/len(frame)), frames: make([]byte, 0, size), gapEnd: h.gapEnd, offset: h.appendedBytes,
		})
		h.byteCount += size
		last = &h.segments[len(h.segments)-1]
	}
	last.frames, last.lastReceivedAt = append(last.frames, frame...), now
	last.entries = append(last.entries, entry{header.GetHead().Sequence, int32(header.MessageCount), int32(len(last.frames))})
	h.appendedBytes += int64(len(frame))
}

// Retention selects the batches that Trim keeps.
type Retention struct {
	// MaxUnreadBytes replaces MaxBytes for batches above OldestCursor or received from UnreadSince on.
	MaxBytes, MaxUnreadBytes       int
	OldestCursor                   protocol.Sequence
	UnreadSince, OldestReceiveTime protocol.Timestamp
}

// Trim evicts the oldest segments that retention does not keep.
func (h *history) Trim(retention Retention) {
	for len(h.segments) > 0 {
		oldest, maxBytes := &h.segments[0], retention.MaxBytes
		if oldest.lastReceivedAt >= retention.UnreadSince || oldest.getLastEntry().last > retention.OldestCursor {
			maxBytes = retention.MaxUnreadBytes
		}
		if h.byteCount <= maxBytes && oldest.lastReceivedAt >= retention.OldestReceiveTime {
			return
		}
		h.floor = oldest.getLastEntry().last
		h.byteCount -= cap(oldest.frames)
		*oldest = segment{}
		h.segments = h.segments[1:]
	}
}

// GetByteCount returns the memory that the retained batches take.
func (h *history) GetByteCount() int { return h.byteCount }

// GetFloor returns the last message that was evicted, or 0.
func (h *history) GetFloor() protocol.Sequence { return h.floor }

// GetGapEnd returns the last message that was never received, or 0.
func (h *history) GetGapEnd() protocol.Sequence { return h.gapEnd }

// GetOldestCursor returns the lowest cursor from which the next Chunk is not a gap and omits nothing.
func (h *history) GetOldestCursor() protocol.Sequence {
	if len(h.segments) == 0 {
		return max(h.floor, h.gapEnd)
	}
	return max(h.floor, h.segments[0].gapEnd)
}

// ReadChunk returns the start of what is retained of (after, until].
func (h *history) ReadChunk(after, until protocol.Sequence) Chunk {
	index := len(h.segments) - 1
	if index < 0 || after >= h.segments[index].getLastEntry().last {
		return newGapChunk(after, min(until, h.gapEnd))
	}
	if after < h.segments[index].entries[0].last {
		index = sort.Search(index, func(index int) bool { return h.segments[index].getLastEntry().last > after })
	}
	found := &h.segments[index]
	if after < found.gapEnd || after >= until {
		return newGapChunk(after, min(until, found.gapEnd))
	}
	skippedCount := sort.Search(len(found.entries), func(index int) bool { return found.entries[index].last > after })
	var start int32
	if skippedCount > 0 {
		start = found.entries[skippedCount-1].end
	}
	var chunk Chunk
	for _, batch := range found.entries[skippedCount:] {
		if batch.getFirst() > until {
			break
		}
		chunk.Last, chunk.Frames = batch.last, found.frames[start:batch.end:batch.end]
		chunk.LagBytes = h.appendedBytes - found.offset - int64(batch.end)
		chunk.BatchCount++
		chunk.MessageCount += int(batch.messageCount)
	}
	return chunk
}

func newGapChunk(after, until protocol.Sequence) Chunk {
	if after >= until {
		return Chunk{}
	}
	return Chunk{Last: until}
}
