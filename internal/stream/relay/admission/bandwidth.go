package admission

import (
	"cmp"
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

// rank orders one stream's subscriptions for ShedTraffic, lowest first: by priority, and then by falling batch limit. A sample
// is thus removed only after every older subscription of its stream, and one that was removed displaces no younger one.
type rank uint64

func newRank(priority Priority, batchLimit uint32) rank {
	return rank(priority)<<32 | rank(-batchLimit)
}

func (r Request) getRank() rank { return newRank(r.Priority, r.BatchLimit) }

// ShedTraffic removes and returns metered subscriptions until the others need at most limit bytes a second. byteRates holds
// what one subscription of each stream receives. Of the lowest priority it takes the stream that has the most traffic for
// its pay, and there the newest of the lowest rank.
func (c *Capacity[Subscription]) ShedTraffic(byteRates map[protocol.StreamID]float64, limit float64) (removed []Subscription) {
	var streams []*streamShare
	c.freeByteRate, c.byteRates = limit, byteRates
	for _, sponsor := range c.sponsors {
		for id, stream := range sponsor.streams {
			streams, stream.byteRate = append(streams, stream), byteRates[id]
			c.freeByteRate -= stream.byteRate * stream.countMetered(0)
		}
	}
	if c.freeByteRate >= 0 {
		return nil
	}
	var candidates []candidate
	for _, stream := range streams {
		candidates = append(candidates, c.listCandidates(stream)...)
	}
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(b.load, a.load), cmp.Compare(a.Stream, b.Stream))
	})
	for ; len(candidates) > 0 && c.freeByteRate < 0; candidates = candidates[1:] {
		subscription := candidates[0].element.Value.(Subscription)
		c.freeByteRate, removed = c.freeByteRate+byteRates[candidates[0].Stream], append(removed, subscription)
		c.Remove(subscription)
	}
	return removed
}

type candidate struct {
	entry
	// load is the traffic, for the stream's pay, of this subscription and of those that the stream keeps longer.
	load float64
}

func (c *Capacity[Subscription]) listCandidates(stream *streamShare) (candidates []candidate) {
	for priority := range stream.subscriptions {
		for element := stream.subscriptions[priority].Front(); element != nil && stream.byteRate > 0; element = element.Next() {
			if held := c.entries[element.Value.(Subscription)]; !held.IsUnmetered {
				candidates = append(candidates, candidate{entry: held})
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.getRank(), a.getRank()) })
	for index := range candidates {
		candidates[index].load = float64(index+1) * stream.byteRate / stream.weight
	}
	return candidates
}

// ReserveBandwidth reports false for a subscription that ShedTraffic would remove at the rates of its last call.
func (c *Capacity[Subscription]) ReserveBandwidth(request Request) bool {
	if request.IsUnmetered {
		return true
	}
	stream := &streamShare{share: share{weight: request.getWeight()}, byteRate: c.byteRates[request.Stream]}
	if sponsor := c.sponsors[request.Sponsor]; sponsor != nil {
		stream = cmp.Or(sponsor.streams[request.Stream], stream)
	}
	if deficit := stream.byteRate - c.freeByteRate; stream.byteRate > 0 && deficit > 0 && deficit > c.sumDisplaceableByteRate(stream, request) {
		return false
	}
	c.freeByteRate -= stream.byteRate
	return true
}

// sumDisplaceableByteRate returns the traffic that ShedTraffic would remove before a new subscription of requested. Ties
// go against the new subscription, as in Admit.
func (c *Capacity[Subscription]) sumDisplaceableByteRate(requested *streamShare, request Request) (byteRate float64) {
	const roundingTolerance = 1e-6
	aheadCount := requested.countMetered(request.getRank())
	load := (aheadCount + 1) * requested.byteRate / requested.weight
	for _, sponsor := range c.sponsors {
		for _, stream := range sponsor.streams {
			keptCount := aheadCount
			if stream != requested && stream.byteRate > 0 {
				keptCount = max(stream.countMetered(newRank(request.Priority+1, 0)), math.Floor(load*stream.weight/stream.byteRate+roundingTolerance))
				keptCount = min(keptCount, stream.countMetered(newRank(request.Priority, 0)))
			}
			byteRate += stream.byteRate * (stream.countMetered(0) - keptCount)
		}
	}
	return byteRate
}

func (s *streamShare) countMetered(minRank rank) (total float64) {
	for counted, count := range s.meteredCounts {
		if counted >= minRank {
			total += float64(count)
		}
	}
	return total
}
