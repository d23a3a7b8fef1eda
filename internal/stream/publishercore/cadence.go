package publishercore

import "time"

// DefaultBatchInterval keeps the p99 delay within 2 ms of sending each message alone (journal/client-cost.md).
const DefaultBatchInterval = 1500 * time.Microsecond

// Cadence times the rounds in which a publisher seals the open batches of all its streams. They then share one write to
// each relay.
type Cadence struct {
	// Interval is the least time between two rounds.
	Interval time.Duration
	nextAt   time.Time
}

// ScheduleRound returns the delay of the next round, which is 0 for an idle publisher. The driver calls it for the first
// Actions.HasOpenedBatch after a round.
func (c *Cadence) ScheduleRound(now time.Time) time.Duration {
	delay := max(c.nextAt.Sub(now), 0)
	c.nextAt = now.Add(delay + c.Interval)
	return delay
}
