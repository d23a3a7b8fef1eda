package issuer

import (
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// reportedTraffic is what the ledger holds about one stream.
type reportedTraffic struct {
	messagesPerEpoch uint64
	// otherCounts holds the subscribers of the other issuers. The remaining counts are this issuer's report.
	subscriberCounts, otherCounts                     []uint32
	unweightedCount, webSocketPercent, coveredPercent uint32
	// expiredRate is the ledger's rate if the publisher no longer confirms it, and otherwise 0. It counts as
	// messagesPerEpoch, except while the relays show that the publisher has stopped.
	expiredRate uint64
	// homeCounts is the last report of the home issuer, if that is another, and nonHomeCounts sums those of the remaining ones.
	homeCounts, nonHomeCounts []uint32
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
	// minReceiptProbability is 0 without the right to send receipts.
	minReceiptProbability float64
	// hasMoved is true for the first grant of a subscriber that came from another issuer.
	hasMoved bool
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

func (t *audienceTable) drawTermsLocked(a *audience, request leaseRequest, held *lease) leaseTerms {
	route := request.route
	load, terms := t.openPrimaryLoadLocked(route, held.slot), leaseTerms{slot: held.slot, hasMoved: request.previous != nil && held.movedAt == request.now}
	messagesPerEpoch := float64(max(1, t.reported[protocol.StreamID(route.GetStreamId())].messagesPerEpoch))
	serviceShare := ticket.GetServiceShare(messagesPerEpoch/max(messagesPerEpoch, load.deliveryWeight), 1/max(1, load.subscriberWeight))
	terms.reportProbability = ticket.GetReportProbability(serviceShare, load.streamCount, float64(a.getPosition(held.slot).GetWeightedCount()))
	terms.reportProbability *= a.getPosition(held.slot).GetReportWeight(held.isBilled())
	if !held.isBilled() {
		return terms
	}
	sum := a.SumPositions()
	billedFraction := float64(sum.BilledCount) / (float64(sum.BilledCount) + a.getPosition(held.slot).GetWeight(false)*float64(sum.FreeCount))
	if receipts := load.receiptLoad.GetReceiptTerms(uint64(messagesPerEpoch), billedFraction, t.meanRelayDeliveries); request.receiptDraw < receipts.RightProbability {
		held.receiptRightProbability, terms.minReceiptProbability = receipts.RightProbability, receipts.MinProbability
		held.minReceiptProbability = receipts.MinProbability
	}
	return terms
}

// refreshLoads drops the expired leases and the closed streams, and recomputes the weights and the relays' loads.
// The weights of the other issuers' subscribers come from the ledger, and replace this one's where reportsAudience is false.
func (t *audienceTable) refreshLoads(routes map[protocol.StreamID]*apiv1.StreamRoute, reportsAudience func(protocol.StreamID) bool, now protocol.Timestamp) {
	t.weighBilledLeases(now)
	for stream, route := range routes { // The mutex is free between streams, since there are millions of leases.
		t.mutex.Lock()
		if reportsAudience(stream) || t.audiences[stream] != nil {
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
	t.updateWeightsLocked()
	clear(t.loads)
	var deliveries float64
	for stream, route := range routes {
		if a := t.audiences[stream]; a != nil {
			a.countedRoute = route
			t.countVacanciesLocked(a, route)
		}
		traffic := t.reported[stream]
		if reportsAudience(stream) {
			traffic.subscriberCounts, _ = t.openAudienceLocked(route).getWeightedCounts()
		}
		for position, relay := range route.GetRelays() {
			weightedCount := getCount(traffic.subscriberCounts, position) + getCount(traffic.otherCounts, position)
			var ticketCount int
			if a := t.audiences[stream]; a != nil && position < len(a.Positions) {
				counts := a.Positions[position]
				ticketCount = counts.BilledCount + counts.FreeCount + counts.ReleasedCount + counts.InheritedCount
			}
			load := t.openLoadLocked(relay)
			load.streamCount++
			deliveries += float64(weightedCount) * float64(traffic.messagesPerEpoch)
			load.addSubscribers(ticketCount, float64(weightedCount), traffic.messagesPerEpoch)
		}
	}
	t.meanRelayDeliveries = deliveries / float64(max(1, len(t.loads)))
}

// countVacanciesLocked counts the tickets of vacant positions at the relays that serve them.
func (t *audienceTable) countVacanciesLocked(a *audience, route *apiv1.StreamRoute) {
	relays := route.GetRelays()
	if !slices.ContainsFunc(relays, func(relay *apiv1.RelayEndpoint) bool { return relay.GetRelayId() == 0 }) {
		return
	}
	for _, held := range a.leases {
		if position := findPrimaryPosition(route, held.slot); position != protocol.GetPrimaryPosition(held.slot, len(relays)) {
			t.openLoadLocked(relays[position]).ticketCount++
		}
	}
}

func (t *audienceTable) updateWeightsLocked() {
	streams := make([]*weighting.Stream, 0, len(t.audiences))
	for _, a := range t.audiences {
		streams = append(streams, &a.Stream)
	}
	t.freeLimit = weighting.NewFreeLimit(streams)
	t.isBilling = t.freeLimit.IsBilling()
	for _, stream := range streams {
		stream.UpdateWeights(t.freeLimit)
	}
}

func getCount(counts []uint32, position int) uint32 {
	if position >= len(counts) {
		return 0
	}
	return counts[position]
}
