package audit

import "time"

// exchangeMessages is the cost of a request and its reply.
const exchangeMessages = 2

// cost is an amount of audit traffic. A batch is one frame of one or more messages.
type cost struct{ messages, frames float64 }

// newCost returns the cost of count frames of one message each.
func newCost(count float64) cost { return cost{messages: count, frames: count} }

func (c *cost) add(other cost, factor float64) {
	c.messages += other.messages * factor
	c.frames += other.frames * factor
}

// budget is a token bucket. It stores the share that is left and not an amount, so a change of load neither leaves
// savings that would break P4 nor a debt that would stop the audit. Sampling rates fall with that share, so the bucket
// slows every audit before it refuses any.
type budget struct {
	// capacity.messages follows the deliveries. capacity.frames is capped, which bounds the spending while a fall in load
	// is not yet reported. Batches shrink with the load, so the cap need not count their messages.
	capacity cost
	// refillTime is the time from empty to full, or 0 for a budget that is not refilled.
	refillTime time.Duration
	fill       float64
	updatedAt  time.Time
}

func (b *budget) getFill(now time.Time) float64 {
	if b.refillTime > 0 && now.After(b.updatedAt) {
		b.fill, b.updatedAt = min(1, b.fill+now.Sub(b.updatedAt).Seconds()/b.refillTime.Seconds()), now
	}
	return b.fill
}

// getShare returns the part of the capacity that amount takes.
func (b *budget) getShare(amount cost) float64 {
	return max(amount.messages/max(1, b.capacity.messages), amount.frames/max(1, b.capacity.frames))
}

// spendShare takes share from the bucket, or returns it if it is negative. A sample exceeds its reservation when its
// stream is faster than reported. The unreported deliveries pay for that, so the bucket keeps no debt.
func (b *budget) spendShare(now time.Time, share float64) {
	b.fill = min(1, max(0, b.getFill(now)-share))
}

func (b *budget) spendMessages(now time.Time, count float64) {
	b.spendShare(now, b.getShare(newCost(count)))
}
