package publishercore

import (
	"container/heap"
	"time"
)

// DefaultBatchInterval keeps the p99 delay within 2 ms of sending each message alone (journal/client-cost.md).
const DefaultBatchInterval = 1500 * time.Microsecond

// Cadence times the rounds in which a publisher seals the open batches of its streams, which then share one write to each
// relay. T identifies a stream.
type Cadence[T any] struct {
	// Interval is the least time between two rounds.
	Interval time.Duration
	// nextAt is the earliest time of the next round.
	nextAt time.Time
	open   batchHeap[T]
}

// AddBatch schedules the batch that stream has opened for the last round until dueAt, or else for the next.
func (c *Cadence[T]) AddBatch(stream T, dueAt time.Time) {
	heap.Push(&c.open, openBatch[T]{stream, dueAt})
}

// GetRoundTime returns when TakeRound is due.
func (c *Cadence[T]) GetRoundTime() (roundAt time.Time, isScheduled bool) {
	if len(c.open) > 0 && c.open[0].dueAt.After(c.nextAt) {
		return c.open[0].dueAt, true
	}
	return c.nextAt, len(c.open) > 0
}

// TakeRound appends to streams those that cannot wait for a later round. The driver calls HandleRound for each.
func (c *Cadence[T]) TakeRound(now time.Time, streams []T) []T {
	for c.nextAt = now.Add(c.Interval); len(c.open) > 0 && c.open[0].dueAt.Before(c.nextAt); {
		streams = append(streams, heap.Pop(&c.open).(openBatch[T]).stream)
	}
	return streams
}

type openBatch[T any] struct {
	stream T
	dueAt  time.Time
}

// batchHeap implements heap.Interface, with the earliest dueAt first.
type batchHeap[T any] []openBatch[T]

func (h batchHeap[T]) Len() int                  { return len(h) }
func (h batchHeap[T]) Less(left, right int) bool { return h[left].dueAt.Before(h[right].dueAt) }
func (h batchHeap[T]) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *batchHeap[T]) Push(batch any)           { *h = append(*h, batch.(openBatch[T])) }

func (h *batchHeap[T]) Pop() (batch any) {
	last := len(*h) - 1
	batch, (*h)[last], *h = (*h)[last], openBatch[T]{}, (*h)[:last]
	return batch
}
