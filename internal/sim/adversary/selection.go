package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// streamOrder returns a stream's sort key.
type streamOrder func(StreamLoad) float64

var (
	quietestFirst streamOrder = func(load StreamLoad) float64 { return load.DeliveriesPerS }
	busiestFirst  streamOrder = func(load StreamLoad) float64 { return -load.DeliveriesPerS }
	fastestFirst  streamOrder = func(load StreamLoad) float64 { return -load.MessagesPerS }
)

// selectStreams returns a drop probability for the first streams in order that together carry fraction of the
// deliveries. It is 1 for all but the last of them.
func selectStreams(streams []StreamLoad, fraction float64, order streamOrder) map[protocol.StreamID]float64 {
	var remaining float64
	for _, stream := range streams {
		remaining += fraction * stream.DeliveriesPerS
	}
	probabilities := map[protocol.StreamID]float64{}
	for _, stream := range slices.SortedFunc(slices.Values(streams), func(a, b StreamLoad) int {
		return cmp.Or(cmp.Compare(order(a), order(b)), cmp.Compare(a.Stream, b.Stream))
	}) {
		if stream.DeliveriesPerS > remaining {
			probabilities[stream.Stream] = remaining / stream.DeliveriesPerS
			break
		}
		probabilities[stream.Stream] = 1
		remaining -= stream.DeliveriesPerS
	}
	return probabilities
}

// selectDecoyStream returns the stream with the most messages among those with at most half of the deliveries, or 0.
func selectDecoyStream(streams []StreamLoad) protocol.StreamID {
	var totalPerS float64
	for _, stream := range streams {
		totalPerS += stream.DeliveriesPerS
	}
	var decoy StreamLoad
	for _, stream := range streams {
		if stream.DeliveriesPerS <= totalPerS/2 && stream.MessagesPerS > decoy.MessagesPerS {
			decoy = stream
		}
	}
	return decoy.Stream
}

// isSubscriberSelected selects fraction of all subscriber keys.
func isSubscriberSelected(seed workload.Seed, subscription *Subscription, fraction float64) bool {
	return seed.Derive(int(subscription.SubscriberID)).GetUniform() < fraction
}

// windowSlotCount is the resolution of a windowCounter.
const windowSlotCount = 60

// windowCounter counts the messages of about the last epoch, and the marked ones among them. It covers one slot
// more than the epoch, so that a limit on it holds for every window of one epoch's length.
type windowCounter struct {
	slotDuration time.Duration
	slotEnd      time.Duration
	slots        [windowSlotCount + 1]struct{ total, marked float64 }
	slotIndex    int

	total, marked float64
}

func newWindowCounter(epochLength time.Duration) windowCounter {
	return windowCounter{slotDuration: epochLength / windowSlotCount, slotEnd: -workload.Never}
}

// advanceTo discards the slots that have left the window.
func (w *windowCounter) advanceTo(now time.Duration) {
	for w.slotEnd = max(w.slotEnd, now-time.Duration(len(w.slots))*w.slotDuration); w.slotEnd <= now; w.slotEnd += w.slotDuration {
		w.slotIndex = (w.slotIndex + 1) % len(w.slots)
		expired := &w.slots[w.slotIndex]
		w.total, w.marked = w.total-expired.total, w.marked-expired.marked
		expired.total, expired.marked = 0, 0
	}
}

func (w *windowCounter) recordMessages(delivery Delivery, isMarked bool) {
	w.advanceTo(delivery.Now)
	count := float64(delivery.MessageCount)
	w.total += count
	w.slots[w.slotIndex].total += count
	if isMarked {
		w.marked += count
		w.slots[w.slotIndex].marked += count
	}
}
