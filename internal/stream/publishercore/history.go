package publishercore

import (
	"sort"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Budget bounds the memory of all streams of a publisher. A stream may hold only as much as remains free, so one busy
// stream gets half, n get a share of 1/(n+1) each, and the others always find room. It is safe for concurrent use.
type Budget struct {
	freeBytes atomic.Int64
	// reservedBytes is the part that batches which every attached relay has acknowledged leave free. A quiet stream keeps
	// such batches, and no other stream can evict them.
	reservedBytes int64
}

// NewBudget returns a budget of byteCount bytes. Each stream may exceed its share by one batch.
func NewBudget(byteCount int64) *Budget {
	budget := &Budget{reservedBytes: byteCount / 2}
	budget.freeBytes.Store(byteCount)
	return budget
}

type retainedBatch struct {
	frame wire.Frame
	last  protocol.Sequence
	// offset is the size of all earlier batches of the history, removed ones included.
	offset   int64
	sealedAt time.Time
}

func (b retainedBatch) getSize() int64 { return int64(len(b.frame)) + int64(unsafe.Sizeof(b)) }

// history holds one copy of each recent batch. Feeds are positions in it, so a slow relay costs no memory.
type history struct {
	budget  *Budget
	batches []retainedBatch
	// head is the last message of the last batch, which may have been removed.
	head      protocol.Sequence
	endOffset int64
}

func (h *history) appendBatch(now time.Time, frame wire.Frame, last protocol.Sequence) {
	batch := retainedBatch{frame: frame, last: last, offset: h.endOffset, sealedAt: now}
	h.batches, h.head, h.endOffset = append(h.batches, batch), last, h.endOffset+batch.getSize()
	h.budget.freeBytes.Add(-batch.getSize())
}

func (h *history) removeOldest() {
	h.budget.freeBytes.Add(h.batches[0].getSize())
	h.batches[0] = retainedBatch{}
	if h.batches = h.batches[1:]; len(h.batches) == 0 {
		h.batches = nil
	}
}

func (h *history) listAfter(sequence protocol.Sequence) []retainedBatch {
	return h.batches[sort.Search(len(h.batches), func(index int) bool { return h.batches[index].last > sequence }):]
}

// listRange returns the batches whose last message is in (after, until].
func (h *history) listRange(after, until protocol.Sequence) []retainedBatch {
	if until <= after {
		return nil
	}
	batches := h.listAfter(after)
	return batches[:len(batches)-len(h.listAfter(until))]
}

func (h *history) getSize() int64 { return h.measureSuffix(h.batches) }

func (h *history) getSizeAfter(sequence protocol.Sequence) int64 {
	return h.measureSuffix(h.listAfter(sequence))
}

// isWithin reports whether the batches after sequence have fewer than limit bytes.
func (h *history) isWithin(sequence protocol.Sequence, limit int64) bool {
	return h.getSize() < limit || h.getSizeAfter(sequence) < limit
}

func (h *history) measureSuffix(suffix []retainedBatch) int64 {
	if len(suffix) == 0 {
		return 0
	}
	return h.endOffset - suffix[0].offset
}

func (h *history) isFull() bool { return h.getSize() > max(0, h.budget.freeBytes.Load()) }

func (h *history) usesReserve() bool {
	return h.getSize() > h.budget.freeBytes.Load()-h.budget.reservedBytes
}
