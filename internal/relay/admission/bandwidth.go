package admission

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// ShedTraffic removes and returns subscriptions until the others need at most limit bytes a second. byteRates holds
// what one subscription of each stream receives. It spares limited tickets, whose traffic is bounded. Of the lowest
// priority it takes the newest, from the stream that has the most traffic for its pay.
func (c *Capacity[Subscription]) ShedTraffic(byteRates map[protocol.StreamID]float64, limit float64) (removed []Subscription) {
	var streams []*streamShare
	c.freeByteRate = limit
	for _, sponsor := range c.sponsors {
		for id, stream := range sponsor.streams {
			streams, stream.byteRate = append(streams, stream), byteRates[id]
			c.freeByteRate -= stream.byteRate * float64(stream.totalCount)
		}
	}
	if c.freeByteRate >= 0 {
		return nil
	}
	type candidate struct {
		entry
		stream *streamShare
		// load is that of the stream's subscriptions up to this one.
		load float64
	}
	var candidates []candidate
	for _, stream := range streams {
		load := 0.0
		for priority := priorityCount; priority > 0; priority-- {
			for element := stream.subscriptions[priority-1].Front(); element != nil; element = element.Next() {
				if held := c.entries[element.Value.(Subscription)]; held.IsLimited {
					c.freeByteRate += stream.byteRate
				} else if load += stream.byteRate / stream.weight; load > 0 {
					candidates = append(candidates, candidate{held, stream, load})
				}
			}
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(b.load, a.load), cmp.Compare(a.Stream, b.Stream))
	})
	for ; len(candidates) > 0 && c.freeByteRate < 0; candidates = candidates[1:] {
		stream, subscription := candidates[0].stream, candidates[0].element.Value.(Subscription)
		c.freeByteRate, stream.minPriority, removed = c.freeByteRate+stream.byteRate, candidates[0].Priority+1, append(removed, subscription)
		c.Remove(subscription)
	}
	return removed
}

// ReserveBandwidth reports false for a subscription that would undo the last ShedTraffic.
func (c *Capacity[Subscription]) ReserveBandwidth(request Request) bool {
	sponsor := c.sponsors[request.Sponsor]
	if request.IsLimited || sponsor == nil || sponsor.streams[request.Stream] == nil {
		return true
	}
	stream := sponsor.streams[request.Stream]
	mayDisplace := request.Priority >= stream.minPriority || request.Priority > Redundant && stream.hasPriority(Redundant)
	if !mayDisplace && stream.byteRate > c.freeByteRate {
		return false
	}
	c.freeByteRate -= stream.byteRate
	return true
}
