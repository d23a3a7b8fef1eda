package relaycore

import (
	"slices"
	"sort"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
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
	// gaps are the ranges above floor that the history lacks, in order. evictedGapEnd is the end of the last below it.
	gaps          []Gap
	evictedGapEnd protocol.Sequence
	// segments are not empty, and are ordered oldest first.
	segments []segment
	// byteCount is the sum of the segments' capacities.
	byteCount int
	// The first reclaimableCount segments, of reclaimableBytes in all, stay only for Retention.MaxReclaimableBytes.
	reclaimableCount, reclaimableBytes int
	// appendedBytes is the offset of the next batch.
	appendedBytes int64
}

// Gap is the range (After, Until] of missing messages.
type Gap struct{ After, Until protocol.Sequence }

// segment holds batches that were published in one hour, with no gap between them.
type segment struct {
	entries []entry
	frames  []byte
	// offset exceeds that of the previous segment by the size of its batches.
	offset         int64
	lastReceivedAt protocol.Timestamp
	hour           payloadkey.Hour
}

type entry struct {
	last         protocol.Sequence
	messageCount int32
	// end is where the batch's frame ends within its segment.
	end int32
}

func (e entry) getFirst() protocol.Sequence { return e.last - protocol.Sequence(e.messageCount) + 1 }

func (s *segment) getLastEntry() entry { return s.entries[len(s.entries)-1] }

// skipEntries returns the number and the size of the batches that end at or below after.
func (s *segment) skipEntries(after protocol.Sequence) (count int, size int32) {
	if count = sort.Search(len(s.entries), func(index int) bool { return s.entries[index].last > after }); count > 0 {
		size = s.entries[count-1].end
	}
	return count, size
}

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
	// ReceivedAt is no earlier than the arrival of the chunk's batches.
	ReceivedAt protocol.Timestamp
}

// searchGaps returns the index of the first gap that ends above after.
func (h *history) searchGaps(after protocol.Sequence) int {
	return sort.Search(len(h.gaps), func(index int) bool { return h.gaps[index].Until > after })
}

// searchSegments returns the index of the first segment that ends above after.
func (h *history) searchSegments(after protocol.Sequence) int {
	switch lastIndex := len(h.segments) - 1; {
	case lastIndex < 0 || after >= h.segments[lastIndex].getLastEntry().last:
		return len(h.segments)
	case after >= h.segments[lastIndex].entries[0].last:
		return lastIndex
	default:
		return sort.Search(lastIndex, func(index int) bool { return h.segments[index].getLastEntry().last > after })
	}
}

// findCursorBefore returns the start of the last segment that begins before unixMicros, or 0.
func (h *history) findCursorBefore(unixMicros int64) protocol.Sequence {
	count := sort.Search(len(h.segments), func(index int) bool {
		header, _ := wire.Frame(h.segments[index].frames[:h.segments[index].entries[0].end]).DecodeHeader() // The relay has verified it.
		return unixMicros == 0 || header.PublishedAtMicros >= unixMicros
	})
	if count == 0 {
		return 0
	}
	return h.segments[count-1].entries[0].getFirst() - 1
}

// appendGap merges the gaps that successive heartbeats of one run reveal.
func (h *history) appendGap(gap Gap) {
	if index := len(h.gaps) - 1; index >= 0 && h.gaps[index].Until == gap.After && wire.GetGeneration(gap.After) == wire.GetGeneration(gap.Until) {
		h.gaps[index].Until = gap.Until
	} else {
		h.gaps = append(h.gaps, gap)
	}
}

func (h *history) isWithinGap(header wire.Header) bool {
	index := h.searchGaps(header.GetHead() - 1)
	return header.Type == wire.TypeBatch && index < len(h.gaps) && h.gaps[index].After < header.FirstSequence
}

// shrinkGap leaves what precedes and follows a batch that isWithinGap.
func (h *history) shrinkGap(header wire.Header) {
	last := header.GetHead()
	index := h.searchGaps(last - 1)
	remainders := []Gap{{h.gaps[index].After, header.Previous}, {last, h.gaps[index].Until}}
	h.gaps = slices.Replace(h.gaps, index, index+1, slices.DeleteFunc(remainders, func(gap Gap) bool { return gap.After >= gap.Until })...)
}

// insertBatch returns its copy of frame.
func (h *history) insertBatch(header wire.Header, frame wire.Frame, now protocol.Timestamp) wire.Frame {
	index := h.prepareSegment(header.FirstSequence, payloadkey.GetHour(header.GetPublishTime()), len(frame))
	target := &h.segments[index]
	target.frames, target.lastReceivedAt = append(target.frames, frame...), now
	target.entries = append(target.entries, entry{header.GetHead(), int32(header.MessageCount), int32(len(target.frames))})
	if index < len(h.segments)/2 { // Only the offsets' differences count, so the fewer ones move.
		for earlier := range index + 1 {
			h.segments[earlier].offset -= int64(len(frame))
		}
	} else {
		for later := index + 1; later < len(h.segments); later++ {
			h.segments[later].offset += int64(len(frame))
		}
		h.appendedBytes += int64(len(frame))
	}
	if index+1 < len(h.segments) && h.segments[index+1].entries[0].getFirst() == header.GetNextSequence() {
		h.byteCount -= target.releaseSpareBytes()
	}
	return target.frames[len(target.frames)-len(frame):]
}

// prepareSegment returns the index of the segment at whose end the batch that starts at first belongs and fits.
func (h *history) prepareSegment(first protocol.Sequence, hour payloadkey.Hour, frameSize int) int {
	index := h.searchSegments(first)
	if h.unmarkReclaimable(max(index-1, 0)); index > 0 {
		previous := &h.segments[index-1]
		followsGap := h.searchGaps(previous.getLastEntry().last) != h.searchGaps(first)
		if !followsGap && previous.hour == hour && len(previous.frames)+frameSize <= cap(previous.frames) {
			return index - 1
		}
		h.byteCount -= previous.releaseSpareBytes()
	}
	size, offset := max(min(h.byteCount, MaxChunkBytes), minSegmentBytes, frameSize), h.appendedBytes
	if index < len(h.segments) {
		// No later segment releases the spare bytes of this one, and a peer chooses the order in which a gap fills.
		size, offset = max(minSegmentBytes, frameSize), h.segments[index].offset
		if index > 0 && h.segments[index-1].getLastEntry().last+1 == first {
			size = max(size, min(2*len(h.segments[index-1].frames), MaxChunkBytes))
		}
	}
	h.segments = slices.Insert(h.segments, index, segment{entries: make([]entry, 0, size/frameSize), frames: make([]byte, 0, size), offset: offset, hour: hour})
	h.byteCount += size
	return index
}

// Retention selects the batches that Trim keeps.
type Retention struct {
	// MaxUnreadBytes bounds the history while its oldest batch is above OldestCursor, and MaxRecentBytes otherwise.
	// MaxBytes also bounds the batches up to OldestCursor, unless they were received from RecentSince on. They include
	// those that a closed connection has lost in its buffers.
	MaxBytes, MaxRecentBytes, MaxUnreadBytes int
	OldestCursor                             protocol.Sequence
	RecentSince, OldestReceiveTime           protocol.Timestamp
	// The oldest batches in excess of those limits are reclaimable, and do not count toward them. They stay while the whole
	// history is within MaxReclaimableBytes, which must not exceed MaxUnreadBytes.
	MaxReclaimableBytes int
	// latest is the stream's last frame. No age evicts its last values.
	latest wire.Header
}

// hasPayloadKey reports whether a grant has the payload key of the segment's batches.
func (r *Retention) hasPayloadKey(retained *segment) bool {
	return retained.hour >= payloadkey.GetHour(r.OldestReceiveTime.Time())
}

// trim evicts the oldest segments that retention does not keep.
func (h *history) trim(retention Retention) {
	h.unmarkReclaimable(h.searchSegments(retention.OldestCursor))
	for h.reclaimableCount < len(h.segments) && !h.keepsOldestSegment(retention) {
		h.reclaimableBytes += cap(h.segments[h.reclaimableCount].frames)
		h.reclaimableCount++
	}
	for h.reclaimableCount > 0 && !h.keepsReclaimableSegment(retention) {
		h.EvictThrough(h.segments[0].getLastEntry().last)
	}
}

// unmarkReclaimable leaves at most the first maxCount segments reclaimable.
func (h *history) unmarkReclaimable(maxCount int) {
	for h.reclaimableCount > maxCount {
		h.reclaimableCount--
		h.reclaimableBytes -= cap(h.segments[h.reclaimableCount].frames)
	}
}

// keepsOldestSegment ignores the reclaimable segments.
func (h *history) keepsOldestSegment(retention Retention) bool {
	switch oldest, byteCount := &h.segments[h.reclaimableCount], h.byteCount-h.reclaimableBytes; {
	case oldest.lastReceivedAt < retention.OldestReceiveTime && !h.isAgeless(retention):
		return false
	case oldest.getLastEntry().last > retention.OldestCursor:
		return byteCount <= retention.MaxUnreadBytes
	case oldest.lastReceivedAt >= retention.RecentSince:
		return byteCount <= retention.MaxRecentBytes
	default:
		return (retention.hasPayloadKey(oldest) || h.isAgeless(retention)) && byteCount <= min(retention.MaxRecentBytes, retention.MaxBytes+h.GetBytesAfter(retention.OldestCursor))
	}
}

// isAgeless reports whether the oldest segment has a last value. So is the last one before the retention time, while issuers grant
// its key: it proves to a subscriber that nothing since is missing.
func (h *history) isAgeless(retention Retention) bool {
	segments := h.segments[h.reclaimableCount:]
	return segments[0].getLastEntry().last > retention.latest.GetLastValuesCursor() ||
		len(segments) > 1 && segments[0].lastReceivedAt < retention.OldestReceiveTime && segments[1].lastReceivedAt >= retention.OldestReceiveTime &&
			segments[0].hour >= retention.latest.GetLastValuesHour()
}

func (h *history) keepsReclaimableSegment(retention Retention) bool {
	oldest := &h.segments[0]
	return h.byteCount <= retention.MaxReclaimableBytes && oldest.lastReceivedAt >= retention.OldestReceiveTime && retention.hasPayloadKey(oldest)
}

// GetReclaimableBytes returns the part of GetByteCount that only Retention.MaxReclaimableBytes keeps.
func (h *history) GetReclaimableBytes() int { return h.reclaimableBytes }

// GetBytesAfter returns the size of the retained batches above cursor.
func (h *history) GetBytesAfter(cursor protocol.Sequence) int {
	index := h.searchSegments(cursor)
	if index == len(h.segments) {
		return 0
	}
	_, start := h.segments[index].skipEntries(cursor)
	return int(h.appendedBytes-h.segments[index].offset) - int(start)
}

// EvictThrough raises the floor to last, which ends a batch.
func (h *history) EvictThrough(last protocol.Sequence) {
	h.floor = max(h.floor, last)
	if count := h.searchGaps(last); count > 0 {
		h.evictedGapEnd, h.gaps = h.gaps[count-1].Until, h.gaps[count:]
	}
	for len(h.segments) > 0 && h.segments[0].getLastEntry().last <= last {
		size := cap(h.segments[0].frames)
		if h.byteCount -= size; h.reclaimableCount > 0 {
			h.reclaimableCount, h.reclaimableBytes = h.reclaimableCount-1, h.reclaimableBytes-size
		}
		h.segments[0] = segment{}
		h.segments = h.segments[1:]
	}
}

// GetByteCount returns the memory that the retained batches take.
func (h *history) GetByteCount() int { return h.byteCount }

// GetLastSegmentBytes returns the least part of GetByteCount that retains the last batch.
func (h *history) GetLastSegmentBytes() int {
	if len(h.segments) == 0 {
		return 0
	}
	return cap(h.segments[len(h.segments)-1].frames)
}

// GetFloor returns the last message that was evicted, or 0.
func (h *history) GetFloor() protocol.Sequence { return h.floor }

// GetGapEnd returns the last message that was never received, or 0.
func (h *history) GetGapEnd() protocol.Sequence {
	if len(h.gaps) == 0 {
		return h.evictedGapEnd
	}
	return h.gaps[len(h.gaps)-1].Until
}

// FindGap returns the first missing range above after.
func (h *history) FindGap(after protocol.Sequence) (gap Gap, isFound bool) {
	index := h.searchGaps(after)
	if index == len(h.gaps) {
		return Gap{}, false
	}
	return Gap{max(after, h.gaps[index].After), h.gaps[index].Until}, true
}

// GetOldestCursor returns the lowest cursor from which the next Chunk is not a gap and omits nothing.
func (h *history) GetOldestCursor() protocol.Sequence {
	leadingCount := len(h.gaps)
	if len(h.segments) > 0 {
		leadingCount = h.searchGaps(h.segments[0].entries[0].last)
	}
	if leadingCount == 0 {
		return h.floor
	}
	return h.gaps[leadingCount-1].Until
}

// ReadChunk returns the start of what is retained of (after, until].
func (h *history) ReadChunk(after, until protocol.Sequence) Chunk {
	if after = max(after, h.floor); after >= until {
		return Chunk{}
	}
	index := h.searchSegments(after)
	if gap, isFound := h.FindGap(after); isFound && (index == len(h.segments) || gap.Until < h.segments[index].entries[0].last) {
		return Chunk{Last: min(until, gap.Until)}
	}
	if index == len(h.segments) {
		return Chunk{}
	}
	found := &h.segments[index]
	skippedCount, start := found.skipEntries(after)
	chunk := Chunk{ReceivedAt: found.lastReceivedAt}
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
