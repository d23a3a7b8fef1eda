package audit

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/rules"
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

const (
	// capacitiesPerWindow is what a budget gives out in one window: its capacity and one refill.
	capacitiesPerWindow = 2
	// ticksPerWindow is the resolution of a budget's memory. It holds spending for up to a tick too long.
	ticksPerWindow = 30
)

// budget is a token bucket that remembers only the last window, the period of P4. In any interval of up to one window
// it gives out at most its capacity and that interval's refill. An ordinary bucket has the same bound, but gives out its
// capacity only once, and this one does so in every window. No earlier spending lowers the refill.
//
// It counts shares of its capacity and not messages, so a change of load leaves neither savings nor debt.
type budget struct {
	// capacity.messages follows the deliveries. capacity.frames is capped, which bounds the spending while a fall in load
	// is not yet reported. Batches shrink with the load, so the cap need not count their messages.
	capacity cost
	// window is 0 for a budget that is not refilled.
	window time.Duration
	// fill is the initial fill and all refills, less all spending. overflow is the most by which that exceeded 1 in
	// the last window, and overflows holds the same for each tick.
	fill, overflow       float64
	overflows            []float64
	startedAt, updatedAt time.Time
}

func newRefilledBudget(now time.Time, epochLength time.Duration) budget {
	return budget{window: rules.WindowEpochs * epochLength, fill: 1, overflows: make([]float64, ticksPerWindow+1), startedAt: now, updatedAt: now}
}

// getFill returns the share that may be spent now. It is 0 while overspending is repaid.
func (b *budget) getFill(now time.Time) float64 {
	for tickLength := b.window / ticksPerWindow; tickLength > 0 && now.After(b.updatedAt); {
		untilTick := tickLength - b.updatedAt.Sub(b.startedAt)%tickLength
		elapsed := min(untilTick, now.Sub(b.updatedAt))
		b.addShare(elapsed.Seconds() / b.window.Seconds())
		if b.updatedAt = b.updatedAt.Add(elapsed); elapsed == untilTick {
			b.overflows = append(slices.Delete(b.overflows, 0, 1), b.fill-1)
			b.overflow = slices.Max(b.overflows)
		}
	}
	return max(0, b.fill-b.overflow)
}

func (b *budget) addShare(share float64) {
	b.fill += share
	if last := len(b.overflows) - 1; last >= 0 {
		b.overflow, b.overflows[last] = max(b.overflow, b.fill-1), max(b.overflows[last], b.fill-1)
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
	b.getFill(now)
	share = min(share, max(0, b.fill-b.overflow+b.getShare(newCost(maxCheckMessages))))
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
	return b.spendShare(now, min(share, b.getFill(now))) / share
}

// setCapacity keeps a debt's size in messages when the capacity rises, and its share when the capacity falls.
func (b *budget) setCapacity(now time.Time, capacity cost) {
	if b.getFill(now) == 0 && capacity.frames > max(1, b.capacity.frames) {
		b.addShare((b.overflow - b.fill) * (1 - max(1, b.capacity.frames)/capacity.frames))
	}
	b.capacity = capacity
}
