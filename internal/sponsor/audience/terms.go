package audience

import (
	"cmp"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// freeQuotaPercent is the part of a quota that free accounts can fill where the sponsor bills.
const freeQuotaPercent = 67

// SetQuotas takes the ledger's quotas. With isOffline they are older than the lifetime of a report.
func (c *Counter) SetQuotas(quotas []*apiv1.Quota, isOffline bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.quotas = make(map[protocol.RelayID]int, len(quotas))
	for _, quota := range quotas {
		if c.quotas[protocol.RelayID(quota.GetRelayId())] = int(quota.GetCount()); isOffline {
			c.quotas[protocol.RelayID(quota.GetRelayId())] = int(quota.GetOfflineCount())
		}
	}
}

func (c *Counter) listTermsLocked(streamIDs []uint32, routes Routes) *apiv1.CountTicketEventsResponse {
	response, isListed := new(apiv1.CountTicketEventsResponse), map[uint32]bool{0: true}
	for _, id := range streamIDs {
		route := routes[protocol.StreamID(id)]
		if route == nil || !c.isCounting {
			continue
		}
		// Anyone can obtain a shorter access, with a token that is about to expire, so audit tickets imitate the longest.
		a := c.openAudienceLocked(route)
		terms := &apiv1.StreamTerms{StreamId: id, AccessMs: cmp.Or(a.maxAccessDuration, c.maxAccessDuration).Milliseconds()}
		for index, relay := range route.GetRelays() {
			load := c.openLoadLocked(relay)
			terms.Positions = append(terms.Positions, load.GetRights(&a.Stream, index, c.reported[protocol.StreamID(id)].messagesPerEpoch, c.meanRelayDeliveries))
			if !isListed[relay.GetRelayId()] {
				isListed[relay.GetRelayId()], response.Relays = true, append(response.Relays, c.measureRoomLocked(relay, load))
			}
		}
		response.Streams = append(response.Streams, terms)
	}
	return response
}

func (c *Counter) measureRoomLocked(relay *apiv1.RelayEndpoint, load *RelayLoad) *apiv1.RelayRoom {
	quota, uncountedRoom := rules.GetCoveredCapacity(relay.GetCapacity()), max(0, c.limits.MaxSubscriptions-c.subscriptionCount)
	if shared, isShared := c.quotas[protocol.RelayID(relay.GetRelayId())]; isShared {
		quota = min(quota, shared)
	}
	room := &apiv1.RelayRoom{RelayId: relay.GetRelayId(), BilledCount: int32(min(quota-load.ticketCount, uncountedRoom))}
	if room.FreeCount = room.BilledCount; c.isBilling {
		room.FreeCount = int32(min(quota*freeQuotaPercent/100-load.ticketCount, uncountedRoom))
	}
	return room
}
