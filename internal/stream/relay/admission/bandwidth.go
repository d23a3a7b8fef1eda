package admission

import (
	"cmp"
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// ShedTraffic removes and returns subscriptions until the others need at most limit bytes a second. byteRates holds
// what one subscription of each stream receives. It spares limited tickets, whose traffic is bounded. Of the lowest
// priority it takes the newest, from the stream that has the most traffic for its pay.
func (c *Capacity[Subscription]) ShedTraffic(byteRates map[protocol.StreamID]float64, limit float64) (removed []Subscription) {
	var streams []*streamShare
	c.freeByteRate, c.byteRates = limit, byteRates
	for _, sponsor := range c.sponsors {
		for id, stream := range sponsor.streams {
			streams, stream.byteRate = append(streams, stream), byteRates[id]
			c.freeByteRate -= stream.byteRate * stream.countUnlimited(Redundant)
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
				if held := c.entries[element.Value.(Subscription)]; !held.IsLimited && stream.byteRate > 0 {
					load += stream.byteRate / stream.weight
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
		c.freeByteRate, removed = c.freeByteRate+stream.byteRate, append(removed, subscription)
		c.Remove(subscription)
	}
	return removed
}

// ReserveBandwidth reports false for a subscription that ShedTraffic would remove at the rates of its last call.
func (c *Capacity[Subscription]) ReserveBandwidth(request Request) bool {
	if request.IsLimited {
		return true
	}
	stream := &streamShare{share: share{weight: request.getWeight()}, byteRate: c.byteRates[request.Stream]}
	if sponsor := c.sponsors[request.Sponsor]; sponsor != nil {
		stream = cmp.Or(sponsor.streams[request.Stream], stream)
	}
	if deficit := stream.byteRate - c.freeByteRate; stream.byteRate > 0 && deficit > 0 && deficit > c.sumDisplaceableByteRate(stream, request.Priority) {
		return false
	}
	c.freeByteRate -= stream.byteRate
	return true
}

// sumDisplaceableByteRate returns the traffic that ShedTraffic would remove before a new subscription of requested. Ties
// go against the new subscription, as in Admit.
func (c *Capacity[Subscription]) sumDisplaceableByteRate(requested *streamShare, priority Priority) (byteRate float64) {
	const roundingTolerance = 1e-6
	load := (requested.countUnlimited(priority) + 1) * requested.byteRate / requested.weight
	for _, sponsor := range c.sponsors {
		for _, stream := range sponsor.streams {
			if stream.byteRate > 0 {
				keptCount := max(stream.countUnlimited(priority+1), math.Floor(load*stream.weight/stream.byteRate+roundingTolerance))
				byteRate += stream.byteRate * (stream.countUnlimited(Redundant) - min(keptCount, stream.countUnlimited(priority)))
			}
		}
	}
	return byteRate
}

func (s *streamShare) countUnlimited(minPriority Priority) (total float64) {
	for _, count := range s.unlimitedCounts[minPriority:] {
		total += float64(count)
	}
	return total
}
