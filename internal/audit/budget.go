package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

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

// budget is a token bucket with the memory of rules.EndBucketTick. It stores the share that is left and not an amount, so
// a change of load leaves neither savings that would break P4 nor a debt that would stop the audit.
type budget struct {
	// capacity.messages follows the deliveries. capacity.frames is capped, which bounds the spending while a fall in load
	// is not yet reported. Batches shrink with the load, so the cap need not count their messages.
	capacity cost
	fill     float64
	// window is the time from empty to full, or 0 for a budget that is not refilled.
	window time.Duration
	// minimums holds the least spent share in each recent tick.
	minimums             []float64
	startedAt, updatedAt time.Time
}

func newRefilledBudget(now time.Time, epochLength time.Duration) budget {
	return budget{window: rules.WindowEpochs * epochLength, fill: 1, minimums: []float64{0}, startedAt: now, updatedAt: now}
}

// refill advances the bucket to now, and returns the share that may be spent. It is 0 while a debt is repaid.
func (b *budget) refill(now time.Time) float64 {
	for tickLength := b.window / rules.BucketTicksPerWindow; tickLength > 0 && now.After(b.updatedAt); {
		untilTick := tickLength - b.updatedAt.Sub(b.startedAt)%tickLength
		elapsed := min(untilTick, now.Sub(b.updatedAt))
		b.addShare(elapsed.Seconds() / b.window.Seconds())
		if b.updatedAt = b.updatedAt.Add(elapsed); elapsed == untilTick {
			spent, minimums := rules.EndBucketTick(1-b.fill, b.minimums)
			b.fill, b.minimums = 1-spent, minimums
		}
	}
	return max(0, b.fill)
}

func (b *budget) addShare(share float64) {
	b.fill = min(1, b.fill+share)
	if last := len(b.minimums) - 1; last >= 0 {
		b.minimums[last] = min(b.minimums[last], 1-b.fill)
	}
}

// getShare returns the part of the capacity that amount takes.
func (b *budget) getShare(amount cost) float64 {
	return max(amount.messages/max(1, b.capacity.messages), amount.frames/max(1, b.capacity.frames))
}

// spendShare takes share from the bucket, or returns it if it is negative, and returns what it took. What the bucket
// lacks is a debt, up to the cost of a peer's check. Only a stream that is faster than reported costs more than that
// unreserved, and its unreported deliveries pay for it.
func (b *budget) spendShare(now time.Time, share float64) float64 {
	b.refill(now)
	share = min(share, max(0, b.fill+b.getShare(newCost(maxCheckMessages))))
	b.addShare(-share)
	return share
}

// spendMessages is spendShare in messages.
func (b *budget) spendMessages(now time.Time, count float64) float64 {
	unit := b.getShare(newCost(1))
	return b.spendShare(now, count*unit) / unit
}

// spendAvailable spends up to count messages without a debt, and returns the part of count that it spent.
func (b *budget) spendAvailable(now time.Time, count float64) float64 {
	share := b.getShare(newCost(count))
	return b.spendShare(now, min(share, b.refill(now))) / share
}

// setCapacity keeps a debt's size in messages when the capacity rises, and its share when the capacity falls.
func (b *budget) setCapacity(now time.Time, capacity cost) {
	if b.refill(now) == 0 && capacity.frames > max(1, b.capacity.frames) {
		b.addShare(-b.fill * (1 - max(1, b.capacity.frames)/capacity.frames))
	}
	b.capacity = capacity
}
