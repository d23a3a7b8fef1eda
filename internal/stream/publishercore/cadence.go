package publishercore

import (
	"slices"
	"time"
)

// DefaultBatchInterval keeps the p99 delay within 2 ms of sending each message alone (journal/client-cost.md).
const DefaultBatchInterval = 1500 * time.Microsecond

// Cadence times the rounds in which a publisher seals the open batches of its streams, and sends those that are due. They
// then share one write to each relay. T identifies a stream.
type Cadence[T comparable] struct {
	// Interval is the least time between two rounds.
	Interval time.Duration
	// nextAt is the earliest time of the next round.
	nextAt time.Time
	opened []T
	// isUrgent means that one of opened is not held.
	isUrgent bool
	// held is in the order of AddHold, which is that of sendAt.
	held []heldStream[T]
}

type heldStream[T any] struct {
	stream T
	sendAt time.Time
}

// AddBatch lists a stream in the next round, after Actions.HasOpenedBatch. A held stream does not cause a round, which would only
// wake the publisher to sign. It is then not listed, and the driver calls HandleRound once HoldPolicy.IsBatchDue.
func (c *Cadence[T]) AddBatch(now time.Time, stream T, isHeld bool) (isListed bool) {
	roundAt, isScheduled := c.GetRoundTime()
	if isListed = !isHeld || isScheduled && roundAt.Sub(now) <= c.Interval; isListed {
		c.opened, c.isUrgent = append(c.opened, stream), c.isUrgent || !isHeld
	}
	return isListed
}

// AddHold lists a stream in the last round until sendAt.
func (c *Cadence[T]) AddHold(stream T, sendAt time.Time) {
	c.held = append(c.held, heldStream[T]{stream, sendAt})
}

// ShortenHold moves a held stream to the next round.
func (c *Cadence[T]) ShortenHold(stream T) {
	c.held = slices.DeleteFunc(c.held, func(held heldStream[T]) bool { return held.stream == stream })
	c.opened, c.isUrgent = append(c.opened, stream), true
}

// GetRoundTime returns when TakeRound is due. For an idle publisher that time has passed.
func (c *Cadence[T]) GetRoundTime() (roundAt time.Time, isScheduled bool) {
	if !c.isUrgent && len(c.held) > 0 && c.held[0].sendAt.After(c.nextAt) {
		return c.held[0].sendAt, true
	}
	return c.nextAt, len(c.opened)+len(c.held) > 0
}

// TakeRound appends the round's streams to streams, some of them twice. Every hold before nextAt ends in this round.
func (c *Cadence[T]) TakeRound(now time.Time, streams []T) (_ []T, nextAt time.Time) {
	streams, c.nextAt, c.isUrgent = append(streams, c.opened...), now.Add(c.Interval), false
	clear(c.opened)
	for c.opened = c.opened[:0]; len(c.held) > 0 && c.held[0].sendAt.Before(c.nextAt); c.held = c.held[1:] {
		streams, c.held[0] = append(streams, c.held[0].stream), heldStream[T]{}
	}
	return streams, c.nextAt
}
