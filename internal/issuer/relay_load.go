package issuer

import (
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/withholding"
)

// reportedTraffic is what the ledger holds about one stream.
type reportedTraffic struct {
	messagesPerEpoch                                  uint64
	subscriberCounts                                  []uint32
	unweightedCount, webSocketPercent, coveredPercent uint32
}

// relayLoad sums the sponsor's streams on one relay.
type relayLoad struct {
	streamCount, ticketCount         int
	subscriberWeight, deliveryWeight float64
	receiptLoad                      withholding.Load
}

func (l *relayLoad) addSubscribers(ticketCount int, weight float64, messagesPerEpoch uint64) {
	l.ticketCount += ticketCount
	l.subscriberWeight += weight
	l.receiptLoad.AddSubscriptions(weight, messagesPerEpoch)
	l.deliveryWeight += weight * float64(max(1, messagesPerEpoch))
}

// leaseTerms is what a grant says about a lease.
type leaseTerms struct {
	slot protocol.Slot
	// reportProbability is the chance of a report right.
	reportProbability float64
	// minReceiptProbability is 0 for a free account.
	minReceiptProbability float64
}

func (t *audienceTable) openLoadLocked(relay *apiv1.RelayEndpoint) *relayLoad {
	id := protocol.RelayID(relay.GetRelayId())
	if t.loads[id] == nil {
		t.loads[id] = new(relayLoad)
	}
	return t.loads[id]
}

func (t *audienceTable) openPrimaryLoadLocked(route *apiv1.StreamRoute, slot protocol.Slot) *relayLoad {
	return t.openLoadLocked(route.GetRelays()[protocol.GetPrimaryPosition(slot, len(route.GetRelays()))])
}

func (t *audienceTable) getTermsLocked(a *audience, route *apiv1.StreamRoute, held *lease) leaseTerms {
	load, terms := t.openPrimaryLoadLocked(route, held.slot), leaseTerms{slot: held.slot}
	messagesPerEpoch := float64(max(1, t.reported[protocol.StreamID(route.GetStreamId())].messagesPerEpoch))
	serviceShare := ticket.GetServiceShare(messagesPerEpoch/max(messagesPerEpoch, load.deliveryWeight), 1/max(1, load.subscriberWeight))
	terms.reportProbability = ticket.GetReportProbability(serviceShare, load.streamCount, float64(a.getPosition(held.slot).getWeightedCount()))
	if !held.isBilled() {
		terms.reportProbability *= a.getPosition(held.slot).freeReportWeight
		return terms
	}
	sum := a.sumPositions()
	billedFraction := float64(sum.billed) / (float64(sum.billed) + a.getPosition(held.slot).freeWeight*float64(sum.free))
	terms.minReceiptProbability = load.receiptLoad.GetMinReceiptProbability(uint64(messagesPerEpoch), billedFraction)
	return terms
}

// refreshLoads drops the expired leases and the closed streams, and recomputes the weights and the relays' loads.
// The weights of a stream for which isHome is false come from the ledger.
func (t *audienceTable) refreshLoads(routes map[protocol.StreamID]*apiv1.StreamRoute, isHome func(protocol.StreamID) bool, now protocol.Timestamp) {
	t.weighBilledLeases(now)
	for stream, route := range routes { // The mutex is free between streams, since there are millions of leases.
		t.mutex.Lock()
		if isHome(stream) || t.audiences[stream] != nil {
			a := t.openAudienceLocked(route)
			a.removeExpired(now)
			a.coveredPercent = a.measureCoveredPercent(route.GetPayPerEpoch(), t.reported[stream].coveredPercent)
		}
		t.mutex.Unlock()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.audiences, func(stream protocol.StreamID, a *audience) bool {
		if routes[stream] == nil { // The stream is closed, or newer than routes.
			a.removeExpired(now)
		}
		return routes[stream] == nil && len(a.leases) == 0
	})
	t.leaseCount, t.maxAccessDuration = 0, 0
	for _, a := range t.audiences {
		t.leaseCount, t.maxAccessDuration = t.leaseCount+len(a.leases), max(t.maxAccessDuration, a.maxAccessDuration)
	}
	t.weighFreeAccountsLocked()
	clear(t.loads)
	for stream, route := range routes {
		traffic := t.reported[stream]
		if isHome(stream) {
			traffic.subscriberCounts, _ = t.openAudienceLocked(route).getWeightedCounts()
		}
		for position, relay := range route.GetRelays() {
			weightedCount := getCount(traffic.subscriberCounts, position)
			var ticketCount uint32
			if a := t.audiences[stream]; a != nil && position < len(a.positions) {
				counts := a.positions[position]
				ticketCount = counts.billed + counts.free + counts.released + counts.inherited
			}
			load := t.openLoadLocked(relay)
			load.streamCount++
			load.addSubscribers(int(ticketCount), float64(weightedCount), traffic.messagesPerEpoch)
		}
	}
}

// weighFreeAccountsLocked caps, where the sponsor bills, the free subscribers that count on each stream, so that nobody
// can dilute a relay's loss or crowd out its reporters with accounts that cost nothing. The cap is twice what the median
// stream's ratio of free to billed subscribers predicts, with the median billed audience added for chance. Moving a
// median takes free accounts on half of all billed streams, which changes their weights alike. Each position has an
// equal share of the cap, because the holder of many accounts can keep only those with one primary.
func (t *audienceTable) weighFreeAccountsLocked() {
	var billedCounts, freeRatios []float64
	for _, a := range t.audiences {
		if sum := a.sumPositions(); sum.billed > 0 {
			billedCounts, freeRatios = append(billedCounts, float64(sum.billed)), append(freeRatios, float64(sum.free)/float64(sum.billed))
		}
		for index := range a.positions {
			a.positions[index].freeWeight, a.positions[index].freeReportWeight = 1, 1
		}
	}
	if t.isBilling = len(billedCounts) > 0; !t.isBilling {
		return
	}
	medianBilledCount, maxRatio := findMedian(billedCounts), max(1, 2*findMedian(freeRatios))
	for _, a := range t.audiences {
		maxCount := max(1, maxRatio*(float64(a.sumPositions().billed)+medianBilledCount)/float64(len(a.positions)))
		for index, position := range a.positions {
			a.positions[index].freeWeight = min(1, maxCount/float64(max(1, position.free)))
			// The square bounds the sum of the rights over any number of released leases.
			releaseFactor := min(1, maxCount/float64(max(1, position.released)))
			a.positions[index].freeReportWeight = a.positions[index].freeWeight * releaseFactor * releaseFactor
		}
	}
}

func findMedian(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func getCount(counts []uint32, position int) uint32 {
	if position >= len(counts) {
		return 0
	}
	return counts[position]
}
