package audience

import (
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// inheritance lets the ledger's counts stand in for the subscriptions from before the counter's start, until each has
// had time to renew.
type inheritance struct {
	inheritUntil protocol.Timestamp
	// hasInherited is false while the counter waits for the ledger's figures.
	hasInherited bool
	// previousMixes describes the inherited subscribers, as far as the receipt log does.
	previousMixes map[streamRelay]accountMix
}

type streamRelay struct {
	stream protocol.StreamID
	relay  protocol.RelayID
}

// accountMix divides a position's weighted subscriptions.
type accountMix struct{ billedCount, freeCount float64 }

// SetCounting starts the counter, or puts it on standby and forgets its subscriptions. A counter that starts takes the
// counts of the next SetReported as inherited.
func (c *Counter) SetCounting(isCounting bool, now protocol.Timestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isCounting == c.isCounting {
		return
	}
	c.isCounting, c.inheritUntil, c.hasInherited = isCounting, now.Add(c.limits.CountedDuration), false
	if !isCounting {
		c.audiences, c.subscriptionCount, c.changes, c.previousMixes = map[protocol.StreamID]*streamAudience{}, 0, changeLog{}, nil
	}
}

// IsCounting is false on standby.
func (c *Counter) IsCounting() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isCounting
}

// NeedsReported reports whether the counter has started, and SetReported has not been called since.
func (c *Counter) NeedsReported() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isCounting && !c.hasInherited
}

// SetPreviousLoads takes the loads of the last tick before a restart.
func (c *Counter) SetPreviousLoads(loads []withholding.StreamLoad) {
	mixes := map[streamRelay]accountMix{}
	for _, load := range loads {
		for _, position := range load.Positions {
			mixes[streamRelay{load.Stream, position.Relay}] = accountMix{position.BilledCount, max(0, position.SubscriberCount-position.BilledCount)}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.previousMixes = mixes
}

// inheritCountsLocked adds the reported subscribers, less those that have renewed since the start.
func (c *Counter) inheritCountsLocked(routes Routes) {
	c.hasInherited = true
	for stream, route := range routes {
		a := c.openAudienceLocked(route)
		a.setInheritedCounts(c.reported[stream].subscriberCounts, c.reported[stream].unweightedCoveredCounts)
		for _, held := range a.subscriptions {
			held.isResumed = held.isResumed && a.removeInherited(held.slot)
		}
	}
}

func (c *Counter) expireInheritedLocked(now protocol.Timestamp) {
	if now <= c.inheritUntil {
		return
	}
	c.previousMixes = nil
	for _, a := range c.audiences {
		a.setInheritedCounts(nil, nil)
	}
}

// setInheritedCounts also takes counts for another number of positions, because the route and the counts are read separately.
func (a *streamAudience) setInheritedCounts(weightedCounts, unweightedCounts []uint32) {
	spreadCounts := func(counts []uint32) []uint32 {
		if len(counts) == 0 || len(counts) == len(a.Positions) || len(a.Positions) == 0 {
			return counts
		}
		return protocol.SpreadCounts(counts, uint32(len(a.Positions)))
	}
	weightedCounts, unweightedCounts = spreadCounts(weightedCounts), spreadCounts(unweightedCounts)
	for index := range a.Positions {
		a.Positions[index].InheritedCount = int(protocol.GetPositionCount(weightedCounts, index))
		a.Positions[index].UnweightedInheritedCount = int(protocol.GetPositionCount(unweightedCounts, index))
	}
}

// countBilledInherited returns how many of a position's inherited subscriptions may be billed. previous is from before
// the start, and resumed has renewed since. The greater estimate applies, so that a restart enlarges nobody's weight.
func countBilledInherited(inheritedCount float64, previous, resumed accountMix) float64 {
	return min(inheritedCount, max(0, previous.billedCount-resumed.billedCount, inheritedCount-(previous.freeCount-resumed.freeCount)))
}
