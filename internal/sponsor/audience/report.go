package audience

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
)

// reportedTraffic is what the ledger holds about one stream.
type reportedTraffic struct {
	messagesPerEpoch uint64
	// expiredRate is the ledger's rate if the publisher no longer confirms it, and otherwise 0. It counts as
	// messagesPerEpoch, except while the relays show that the publisher has stopped.
	expiredRate                                       uint64
	subscriberCounts, unweightedCoveredCounts         []uint32
	unweightedCount, webSocketPercent, coveredPercent uint32
}

// SetReported takes the ledger's records of the sponsor's open streams.
func (c *Counter) SetReported(streams []*apiv1.Stream, routes Routes) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reported := make(map[protocol.StreamID]reportedTraffic, len(streams))
	for _, stream := range streams {
		id := protocol.StreamID(stream.GetId())
		figures := reportedTraffic{
			messagesPerEpoch: stream.GetMessagesPerEpoch(), subscriberCounts: stream.GetSubscriberCounts(), unweightedCoveredCounts: stream.GetUnweightedCoveredCounts(),
			unweightedCount: stream.GetUnweightedSubscriberCount(), webSocketPercent: stream.GetWebsocketPercent(), coveredPercent: stream.GetCoveredPercent(),
		}
		if stream.GetRateReportedAtMs() != 0 && !stream.GetStanding().GetIsRateCurrent() {
			figures.expiredRate = stream.GetMessagesPerEpoch()
		}
		if known := c.reported[id]; figures.expiredRate > 0 && figures.expiredRate == known.expiredRate {
			figures.messagesPerEpoch = known.messagesPerEpoch
		}
		reported[id] = figures
	}
	if c.reported = reported; c.isCounting && !c.hasInherited {
		c.inheritCountsLocked(routes)
	}
}

// ListDueReports returns the audiences that differ enough from the ledger's to be reported at tick.
func (c *Counter) ListDueReports(tick int, routes Routes) (due []*apiv1.Audience) {
	c.visitAudiences(func(stream protocol.StreamID, a *streamAudience) {
		if routes[stream] == nil || !c.hasInherited {
			return
		}
		a.setPositionCount(len(routes[stream].GetRelays()))
		a.UpdateWeights(c.freeLimit)
		counts, coveredCounts, unweightedCount := a.getWeightedCounts()
		reported := c.reported[stream]
		isDue := func(reported, current uint32) bool {
			return traffic.IsReportDue(tick, uint64(reported), uint64(current))
		}
		hasChanged := isDue(reported.unweightedCount, unweightedCount) || isDue(reported.webSocketPercent, a.webSocketPercent) || isDue(reported.coveredPercent, a.coveredPercent)
		for position, count := range counts {
			hasChanged = hasChanged || isDue(protocol.GetPositionCount(reported.subscriberCounts, position), count) ||
				isDue(protocol.GetPositionCount(reported.unweightedCoveredCounts, position), protocol.GetPositionCount(coveredCounts, position))
		}
		if hasChanged {
			due = append(due, &apiv1.Audience{
				StreamId: uint32(stream), SubscriberCounts: counts, UnweightedCount: unweightedCount, WebsocketPercent: a.webSocketPercent, CoveredPercent: a.coveredPercent,
				UnweightedCoveredCounts: coveredCounts,
			})
		}
	})
	return due
}

// MarkReported takes results of ListDueReports that the ledger has accepted.
func (c *Counter) MarkReported(audiences []*apiv1.Audience) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, audience := range audiences {
		figures := c.reported[protocol.StreamID(audience.GetStreamId())]
		figures.subscriberCounts, figures.unweightedCoveredCounts, figures.unweightedCount = audience.GetSubscriberCounts(), audience.GetUnweightedCoveredCounts(), audience.GetUnweightedCount()
		figures.webSocketPercent, figures.coveredPercent = audience.GetWebsocketPercent(), audience.GetCoveredPercent()
		c.reported[protocol.StreamID(audience.GetStreamId())] = figures
	}
}

// GetMessagesPerEpoch returns the rate of stream, or 0 if it is unknown.
func (c *Counter) GetMessagesPerEpoch(stream protocol.StreamID) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reported[stream].messagesPerEpoch
}

// ListExpiredRoutes returns the streams whose publishers no longer confirm their rates. It leaves out those without
// subscribers, whose rates weigh nothing.
func (c *Counter) ListExpiredRoutes(routes Routes) (expired []*apiv1.StreamRoute) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for stream, figures := range c.reported {
		if figures.expiredRate > 0 && routes[stream] != nil && slices.ContainsFunc(figures.subscriberCounts, func(count uint32) bool { return count > 0 }) {
			expired = append(expired, routes[stream])
		}
	}
	return expired
}

// SetPublisherStopped does nothing if the publisher has confirmed a rate meanwhile.
func (c *Counter) SetPublisherStopped(stream protocol.StreamID, isStopped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if figures := c.reported[stream]; figures.expiredRate > 0 {
		if figures.messagesPerEpoch = figures.expiredRate; isStopped {
			figures.messagesPerEpoch = 0
		}
		c.reported[stream] = figures
	}
}
