// Package admission decides which connections a relay keeps when it cannot keep them all. It uses no clock or socket,
// and its types are not safe for concurrent use.
package admission

import (
	"container/list"

	"github.com/streamjury/streamjury/internal/protocol"
)

// Priority orders subscriptions for displacement, lowest first.
type Priority uint8

// A relay is liable only for Primary subscriptions: those of its own position that are within their sponsor's quota. A
// best-effort one is outside the quota, or has stopped renewing. A redundant one has the stream from another relay too.
const (
	Redundant Priority = iota
	BestEffortBackup
	BestEffortPrimary
	Backup
	Primary
	priorityCount
)

// Request describes a subscription to Capacity.
type Request struct {
	Sponsor protocol.SponsorID
	Stream  protocol.StreamID
	// Pay is what the relay earns for the stream in an epoch.
	Pay      uint64
	Priority Priority
	// BatchLimit is above 0 for a limited ticket, with which every sample starts. It rises with the subscription's age.
	BatchLimit uint32
	// IsUnmetered exempts the subscription from ShedTraffic.
	IsUnmetered bool
}

func (r Request) getWeight() float64 { return float64(max(r.Pay, 1)) }

func (r Request) isLimitedPrimary() bool { return r.Priority == Primary && r.BatchLimit > 0 }

// Capacity bounds a relay's subscriptions. At the limit it removes one of the lowest priority: the newest, from the
// sponsor and then the stream that has the most subscriptions for its pay. For a limited ticket it removes the oldest
// instead, so that no number of tickets makes the relay refuse an auditor.
type Capacity[Subscription comparable] struct {
	// MaxExemptCount Primary subscriptions with limited tickets do not count toward the limit that displaces a Primary one. Colluding
	// auditors can hold that many, and nothing distinguishes them from new subscribers.
	MaxExemptCount int
	// limitedCount is the number of Primary subscriptions with limited tickets.
	limitedCount int

	entries  map[Subscription]entry
	sponsors map[protocol.SponsorID]*sponsorShare
	// freeByteRate is the bandwidth that the last ShedTraffic left, without what has been reserved since.
	freeByteRate float64
	// byteRates is the argument of the last ShedTraffic. It includes streams without subscriptions.
	byteRates map[protocol.StreamID]float64
}

type entry struct {
	Request
	element *list.Element
}

type share struct {
	totalCount      int
	countByPriority [priorityCount]int
	weight          float64
}

type sponsorShare struct {
	share
	streams map[protocol.StreamID]*streamShare
}

type streamShare struct {
	share
	// subscriptions hold Subscription values, oldest first.
	subscriptions [priorityCount]list.List
	// byteRate is what one subscription receives a second.
	byteRate float64
	// meteredCounts counts the subscriptions that ShedTraffic may remove.
	meteredCounts map[rank]int
}

// NewCapacity returns a Capacity without subscriptions.
func NewCapacity[Subscription comparable]() *Capacity[Subscription] {
	return &Capacity[Subscription]{entries: make(map[Subscription]entry), sponsors: make(map[protocol.SponsorID]*sponsorShare)}
}

// GetCount returns the number of subscriptions.
func (c *Capacity[Subscription]) GetCount() int { return len(c.entries) }

// Admit adds subscription. If that exceeds limit, it removes and returns another one, or subscription itself.
func (c *Capacity[Subscription]) Admit(subscription Subscription, request Request, limit int) (removed Subscription, isFull bool) {
	c.addEntry(subscription, request)
	for priority := Priority(0); len(c.entries) > limit && !isFull; priority++ {
		if priority == Primary && len(c.entries)-min(c.limitedCount, c.MaxExemptCount) <= limit {
			break
		}
		// Ties go against the new subscription, so that streams at their shares do not displace one another for ever.
		var sponsor *sponsorShare
		if sponsor, isFull = findMostLoaded(c.sponsors, request.Sponsor, priority); isFull {
			stream, _ := findMostLoaded(sponsor.streams, request.Stream, priority)
			if removed = stream.subscriptions[priority].Back().Value.(Subscription); request.BatchLimit > 0 {
				removed = stream.subscriptions[priority].Front().Value.(Subscription)
			}
			c.Remove(removed)
		}
	}
	return removed, isFull
}

// Update replaces the Request of a subscription, unless it has been removed.
func (c *Capacity[Subscription]) Update(subscription Subscription, request Request) {
	if current, isPresent := c.entries[subscription]; isPresent && current.Request != request {
		c.Remove(subscription)
		c.addEntry(subscription, request)
	}
}

// Remove has no effect on a subscription that has been removed.
func (c *Capacity[Subscription]) Remove(subscription Subscription) {
	removed, isPresent := c.entries[subscription]
	if !isPresent {
		return
	}
	delete(c.entries, subscription)
	if removed.isLimitedPrimary() {
		c.limitedCount--
	}
	sponsor := c.sponsors[removed.Sponsor]
	stream := sponsor.streams[removed.Stream]
	stream.subscriptions[removed.Priority].Remove(removed.element)
	if !removed.IsUnmetered {
		stream.meteredCounts[removed.getRank()]--
	}
	stream.addCount(removed.Priority, -1)
	sponsor.addCount(removed.Priority, -1)
	if stream.totalCount == 0 {
		sponsor.weight -= stream.weight
		delete(sponsor.streams, removed.Stream)
	}
	if sponsor.totalCount == 0 {
		delete(c.sponsors, removed.Sponsor)
	}
}

func (c *Capacity[Subscription]) addEntry(subscription Subscription, request Request) {
	sponsor := c.sponsors[request.Sponsor]
	if sponsor == nil {
		sponsor = &sponsorShare{streams: make(map[protocol.StreamID]*streamShare)}
		c.sponsors[request.Sponsor] = sponsor
	}
	stream := sponsor.streams[request.Stream]
	if stream == nil {
		stream = &streamShare{byteRate: c.byteRates[request.Stream], meteredCounts: map[rank]int{}}
		sponsor.streams[request.Stream] = stream
	}
	weight := request.getWeight()
	sponsor.weight += weight - stream.weight
	stream.weight = weight
	if !request.IsUnmetered {
		stream.meteredCounts[request.getRank()]++
	}
	if request.isLimitedPrimary() {
		c.limitedCount++
	}
	stream.addCount(request.Priority, 1)
	sponsor.addCount(request.Priority, 1)
	c.entries[subscription] = entry{request, stream.subscriptions[request.Priority].PushBack(subscription)}
}

func (s *share) addCount(priority Priority, count int) {
	s.totalCount += count
	s.countByPriority[priority] += count
}

func (s *share) hasPriority(priority Priority) bool { return s.countByPriority[priority] > 0 }

func (s *share) getLoad() float64 { return float64(s.totalCount) / s.weight }

type loadedShare interface {
	hasPriority(priority Priority) bool
	getLoad() float64
}

// findMostLoaded considers the shares that have a subscription of priority. Among equals it returns the share of
// preferredID, or else the one with the lowest ID.
func findMostLoaded[ID ~uint32, Share loadedShare](shares map[ID]Share, preferredID ID, priority Priority) (found Share, isFound bool) {
	var foundID ID
	for id, candidate := range shares {
		if !candidate.hasPriority(priority) {
			continue
		}
		winsTie := id == preferredID || foundID != preferredID && id < foundID
		if !isFound || candidate.getLoad() > found.getLoad() || candidate.getLoad() == found.getLoad() && winsTie {
			found, foundID, isFound = candidate, id, true
		}
	}
	return found, isFound
}
