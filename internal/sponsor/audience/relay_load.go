package audience

import (
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// RelayLoad sums the sponsor's streams on one relay.
type RelayLoad struct {
	// ticketCount is the part of the quota in use.
	streamCount, ticketCount         int
	subscriberWeight, deliveryWeight float64
	receiptLoad                      withholding.Load
}

// AddStream adds a position whose subscriptions have the given weight.
func (l *RelayLoad) AddStream(weight float64, messagesPerEpoch uint64) {
	l.streamCount++
	l.addWeight(weight, messagesPerEpoch)
}

func (l *RelayLoad) addWeight(weight float64, messagesPerEpoch uint64) {
	l.subscriberWeight += weight
	l.receiptLoad.AddSubscriptions(weight, messagesPerEpoch)
	l.deliveryWeight += weight * float64(max(1, messagesPerEpoch))
}

// GetRights returns the probabilities of the rights of a subscription at one of the relay's positions. meanDeliveries is
// the sponsor's deliveries per epoch at the mean relay.
func (l *RelayLoad) GetRights(stream *weighting.Stream, positionIndex int, messagesPerEpoch uint64, meanDeliveries float64) *apiv1.PositionRights {
	position, sum, rate := stream.Positions[positionIndex], stream.SumPositions(), float64(max(1, messagesPerEpoch))
	serviceShare := ticket.GetServiceShare(rate/max(rate, l.deliveryWeight), 1/max(1, l.subscriberWeight))
	reportProbability := ticket.GetReportProbability(serviceShare, l.streamCount, float64(position.GetWeightedCount()))
	billedCount := float64(max(1, sum.BilledCount))
	receipts := l.receiptLoad.GetReceiptTerms(uint64(rate), billedCount/(billedCount+position.GetWeight(false)*float64(sum.FreeCount)), meanDeliveries)
	return &apiv1.PositionRights{
		BilledReport: float32(reportProbability * position.GetReportWeight(true)), FreeReport: float32(reportProbability * position.GetReportWeight(false)),
		ReceiptRight: float32(receipts.RightProbability), MinReceipt: float32(receipts.MinProbability),
	}
}

func (c *Counter) openLoadLocked(relay *apiv1.RelayEndpoint) *RelayLoad {
	id := protocol.RelayID(relay.GetRelayId())
	if c.loads[id] == nil {
		c.loads[id] = new(RelayLoad)
	}
	return c.loads[id]
}

// moveLoadLocked counts seen at its relay until the next tick. held is the ticket event that it replaces, or nil.
func (c *Counter) moveLoadLocked(a *streamAudience, route *apiv1.StreamRoute, held, seen *subscription) {
	relay := getSlotHolder(route, seen.slot)
	isCounted := seen.isResumed && held == nil && c.hasInherited
	if held != nil && !held.isBestEffort && a.countedRoute != nil {
		previous := getSlotHolder(a.countedRoute, held.slot)
		if isCounted = previous.GetRelayId() == relay.GetRelayId() && !seen.isBestEffort; !isCounted {
			c.openLoadLocked(previous).ticketCount--
		}
	}
	if !isCounted && !seen.isBestEffort {
		load := c.openLoadLocked(relay)
		load.ticketCount++
		load.addWeight(a.getWeight(seen), c.reported[protocol.StreamID(route.GetStreamId())].messagesPerEpoch)
	}
	if a.countedRoute == nil {
		a.countedRoute = route
	}
}

func getSlotHolder(route *apiv1.StreamRoute, slot protocol.Slot) *apiv1.RelayEndpoint {
	return route.GetRelays()[protocol.GetPrimaryPosition(slot, len(route.GetRelays()))]
}

// RunTick drops the expired subscriptions and the closed streams, and recomputes the weights and the relays' loads.
func (c *Counter) RunTick(routes Routes, now protocol.Timestamp) {
	c.weighBilledSubscriptions(now)
	c.visitAudiences(func(stream protocol.StreamID, a *streamAudience) {
		route := routes[stream]
		if route != nil {
			a.setPositionCount(len(route.GetRelays()))
		}
		if a.removeExpired(now, route.GetPayPerEpoch(), c.reported[stream].coveredPercent); route == nil && len(a.subscriptions) == 0 {
			delete(c.audiences, stream)
		}
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.expireInheritedLocked(now)
	c.updateWeightsLocked()
	clear(c.loads)
	var deliveries float64
	for _, stream := range slices.Sorted(maps.Keys(routes)) {
		deliveries += c.addStreamLoadLocked(routes[stream])
	}
	c.meanRelayDeliveries = deliveries / float64(max(1, len(c.loads)))
}

func (c *Counter) updateWeightsLocked() {
	streams := make([]*weighting.Stream, 0, len(c.audiences))
	c.subscriptionCount, c.maxAccessDuration = 0, 0
	for _, a := range c.audiences {
		streams = append(streams, &a.Stream)
		c.subscriptionCount, c.maxAccessDuration = c.subscriptionCount+len(a.subscriptions), max(c.maxAccessDuration, a.maxAccessDuration)
	}
	c.freeLimit = weighting.NewFreeLimit(streams)
	c.isBilling = c.freeLimit.IsBilling()
	for _, stream := range streams {
		stream.UpdateWeights(c.freeLimit)
	}
}

// addStreamLoadLocked returns the stream's deliveries per epoch. A counter without its own counts takes the ledger's.
func (c *Counter) addStreamLoadLocked(route *apiv1.StreamRoute) (deliveries float64) {
	reported := c.reported[protocol.StreamID(route.GetStreamId())]
	var a *streamAudience
	if c.isCounting {
		a = c.openAudienceLocked(route)
		a.countedRoute = route
		reported.subscriberCounts, _, _ = a.getWeightedCounts()
	}
	for index, relay := range route.GetRelays() {
		load, weightedCount := c.openLoadLocked(relay), protocol.GetPositionCount(reported.subscriberCounts, index)
		load.AddStream(float64(weightedCount), reported.messagesPerEpoch)
		if a == nil {
			load.ticketCount += int(weightedCount + protocol.GetPositionCount(reported.unweightedCoveredCounts, index))
		} else {
			position := a.Positions[index]
			load.ticketCount += position.GetCoveredCount() + position.ReleasedCount
		}
		deliveries += float64(weightedCount) * float64(reported.messagesPerEpoch)
	}
	return deliveries
}

// GetDeliveries returns the sponsor's deliveries per epoch at relay.
func (c *Counter) GetDeliveries(relay protocol.RelayID) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if load := c.loads[relay]; load != nil {
		return load.deliveryWeight
	}
	return 0
}
