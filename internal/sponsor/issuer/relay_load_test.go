package issuer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestStreamWithoutAReportedRateHasReportersOnABusyRelay(t *testing.T) {
	table := newTestAudiences(t, 2, 0)
	table.reported = map[protocol.StreamID]reportedTraffic{1: {messagesPerEpoch: 1000}}
	table.addSubscribers(20_000, 1, 0)
	table.countSubscribers(1, 0)
	require.InDelta(t, 1, table.requireLease(table.newRequest(2, 0)).reportProbability, 1e-9)
}

func TestIssuersTogetherKeepToARelaysCapacity(t *testing.T) {
	addresses, admittedCount := []string{"a:1", "b:1", "c:1"}, 0
	for issuerIndex := range addresses {
		table := newTestAudiences(t, 1, 100)
		table.routes[1].IssuerAddresses = addresses
		for range 1000 {
			if _, err := table.renewLease(table.newRequest(1, 0)); err == nil {
				admittedCount++
			}
			table.refreshLoads(table.routes, func(protocol.StreamID) bool { return issuerIndex == 0 }, 0)
		}
	}
	require.Equal(t, 375, admittedCount)
}

// Each table is the only issuer of another sponsor, and both sponsors' streams have the same five relays.
func TestSponsorsTogetherKeepToARelaysCapacity(t *testing.T) {
	const capacity, relayCount = 100, 5
	admittedCount := 0
	for range 2 {
		table := newTestAudiences(t, 1, capacity)
		for range 2 * capacity * relayCount {
			if _, err := table.renewLease(table.newRequest(1, 0)); err == nil {
				admittedCount++
			}
		}
	}
	var violation error
	if admittedCount > capacity*relayCount {
		violation = fmt.Errorf("the issuers admitted %d subscribers to relays with a total capacity of %d", admittedCount, capacity*relayCount)
	}
	expectedfailure.Require(t, "sponsors-exceed-capacity", violation, `admitted \d+ subscribers`)
}

func TestBrowserLeavesAPrimaryThatWithdrawsItsWebSocketURL(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	request, relays := table.newRequest(1, 0), table.routes[1].Relays
	request.usesWebSocket, request.keyedSlot, request.previous = true, 1, &apiv1.Ticket{Slot: 1}
	relays[1].WebsocketUrl, relays[3].WebsocketUrl = "wss://one", "wss://three"
	require.Equal(t, 1, protocol.GetPrimaryPosition(table.requireLease(request).slot, 5))
	relays[1].WebsocketUrl = ""
	require.Equal(t, 3, protocol.GetPrimaryPosition(table.requireLease(request).slot, 5))
	require.EqualValues(t, 1, table.countSubscribers(1, 0))
}

func TestBrowserOfAVacantPositionGetsAPrimaryWithAWebSocketURL(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	request, relays := table.newRequest(1, 0), table.routes[1].Relays
	request.usesWebSocket, request.previous, relays[1].WebsocketUrl = true, &apiv1.Ticket{Slot: 1}, "wss://one"
	last := relays[protocol.GetPositionOrder(table.requireLease(request).slot, 5)[4]]
	relays[1], last.WebsocketUrl = new(apiv1.RelayEndpoint), "wss://last"
	require.Equal(t, last.RelayId, ticket.GetPrimaryRelay(table.routes[1], table.requireLease(request).slot).RelayId)
}

func TestBrowsersReceiptNeedsARelayThatHadAWebSocketURL(t *testing.T) {
	for _, url := range []string{"", "wss://withdrawn"} {
		f := newClaimFixture(t)
		f.request.usesWebSocket, f.audiences.routes[1].Relays[0].WebsocketUrl = true, url
		f.renewLease()
		f.runTicks(traffic.TicksPerEpoch + 10)
		f.audiences.routes[1] = f.audiences.routes[1].CloneVT()
		f.audiences.routes[1].Relays[0].WebsocketUrl = ""
		require.Equal(t, url != "", f.submitOutage(time.Minute, time.Minute) == nil, "URL %q", url)
	}
}

func TestNewRelayCountKeepsTheInheritedAudience(t *testing.T) {
	for _, reportedCounts := range [][]uint32{{20, 20, 20, 20, 20}, {16, 16, 17, 17, 17, 17}} {
		table := newTestAudiences(t, 1, 0)
		table.setReported(map[protocol.StreamID]reportedTraffic{}, []inheritedAudience{{table.routes[1], reportedCounts}})
		table.routes[1].Relays = append(table.routes[1].Relays, &apiv1.RelayEndpoint{RelayId: 6})
		require.EqualValues(t, 100, table.countSubscribers(1, 0))
	}
}

func TestRenewalsAfterARouteChangeKeepToARelaysCapacity(t *testing.T) {
	for name, changeRoute := range map[string]func(*apiv1.StreamRoute){
		"vacancy":         func(route *apiv1.StreamRoute) { route.Relays[0] = new(apiv1.RelayEndpoint) },
		"new relay count": func(route *apiv1.StreamRoute) { route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: 6}) },
	} {
		for _, renewalsPerTick := range []int{1, 100, 1000} {
			table, requests := newTestAudiences(t, 1, 0), make([]leaseRequest, 600)
			table.routes[1].Relays[4].Capacity = 40
			for index := range requests {
				requests[index] = table.newRequest(1, 0)
				table.requireLease(requests[index])
			}
			table.countSubscribers(1, 0)
			table.routes[1] = table.routes[1].CloneVT()
			changeRoute(table.routes[1])
			primaryCounts := map[uint32]int{}
			for index, request := range requests {
				request.route = table.routes[1]
				if primaryCounts[ticket.GetPrimaryRelay(request.route, table.requireLease(request).slot).RelayId]++; (index+1)%renewalsPerTick == 0 {
					table.countSubscribers(1, 0)
				}
			}
			require.Equal(t, 30, primaryCounts[5], "%s, %d renewals in a tick", name, renewalsPerTick)
		}
	}
}

func TestRestartedSubscriptionAvoidsItsAccountsOtherPrimary(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	for index := range 10 {
		request := table.newRequest(1, 0)
		request.account, request.keyedSlot = 1, 0
		require.Equal(t, index == 0, protocol.GetPrimaryPosition(table.requireLease(request).slot, 5) == 0, "subscription %d", index)
		if index > 0 {
			table.releaseLease(request.route, request.subscriber, new(apiv1.Ticket))
		}
	}
}

func TestRenewalsAfterARouteChangeSpreadOverFullRelaysByCapacity(t *testing.T) {
	for _, renewalsPerTick := range []int{1, 100, 1000} {
		// The five relays admit 330 subscribers, and the four that remain have a capacity of 340.
		table, requests := newTestAudiences(t, 1, 100), make([]leaseRequest, 330)
		table.routes[1].Relays[4].Capacity = 40
		for index := range requests {
			requests[index] = table.newRequest(1, 0)
			table.requireLease(requests[index])
		}
		table.countSubscribers(1, 0)
		table.routes[1] = table.routes[1].CloneVT()
		table.routes[1].Relays[0] = new(apiv1.RelayEndpoint)
		primaryCounts := map[*apiv1.RelayEndpoint]uint32{}
		for index, request := range requests {
			request.route = table.routes[1]
			if primaryCounts[ticket.GetPrimaryRelay(request.route, table.requireLease(request).slot)]++; (index+1)%renewalsPerTick == 0 {
				table.countSubscribers(1, 0)
			}
		}
		for relay, count := range primaryCounts {
			require.LessOrEqual(t, count, relay.Capacity, "relay %d, %d renewals in a tick", relay.RelayId, renewalsPerTick)
		}
	}
}

func TestDisplacedSubscribersLeaveOverfullRelaysAfterTheVacancy(t *testing.T) {
	for _, renewalsPerTick := range []int{1, 1000} {
		table, requests := newTestAudiences(t, 1, 20), make([]leaseRequest, 120)
		table.routes[1].Relays[4].Capacity = 200
		for index := range requests {
			requests[index] = table.newRequest(1, 0)
		}
		renewAll := func(route *apiv1.StreamRoute) (primaryCounts [5]int, slots []protocol.Slot) {
			table.routes[1] = route
			for index, request := range requests {
				if request.route = route; index%renewalsPerTick == 0 {
					table.countSubscribers(1, 0)
				}
				slots = append(slots, table.requireLease(request).slot)
				primaryCounts[ticket.GetPrimaryRelay(route, slots[index]).RelayId-1]++
			}
			return primaryCounts, slots
		}
		filled, vacated := table.routes[1], table.routes[1].CloneVT()
		vacated.Relays[4] = new(apiv1.RelayEndpoint)
		renewAll(filled)
		renewAll(vacated)
		primaryCounts, slots := renewAll(filled)
		require.LessOrEqual(t, slices.Max(primaryCounts[:4]), 15, "%d renewals in a tick", renewalsPerTick)
		_, laterSlots := renewAll(filled)
		require.Equal(t, slots, laterSlots, "a relay at its share keeps its subscribers")
	}
}

func TestVacancyGivesARelayNoMoreClaimantsThanItsCapacity(t *testing.T) {
	const capacity = 20
	table, requests := newTestAudiences(t, 1, capacity), make([]leaseRequest, 160)
	table.routes[1].Relays[4].Capacity = 200
	for index := range requests {
		requests[index] = table.newRequest(1, 1000)
		table.requireLease(requests[index])
	}
	table.countSubscribers(1, 0)
	route, receipts, claimantCount := table.routes[1].CloneVT(), newReceiptTable(&apiv1.Parameters{EpochMs: 20_000}, 1), 0
	route.Relays[4] = new(apiv1.RelayEndpoint)
	for _, request := range requests {
		request.route = route
		table.requireLease(request)
		if receipts.checkReceiptLocked(receiptID{request.subscriber, 1, streamEpoch{1, 1}}, table.audiences[1].leases[request.subscriber], route, nil) == nil {
			claimantCount++
		}
	}
	var violation error
	if claimantCount > capacity {
		violation = fmt.Errorf("%d subscriptions can claim against a relay with a capacity of %d", claimantCount, capacity)
	}
	expectedfailure.Require(t, "vacancy-overloads-small-relays", violation, `\d+ subscriptions can claim`)
}
