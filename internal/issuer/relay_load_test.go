package issuer

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/expectedfailure"
	"github.com/streamjury/streamjury/internal/protocol"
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
	expectedfailure.Require(t, "sponsors-exceed-capacity", violation)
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
