package datapath_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// issuerlessChanges leave a subscription none of the relays of its grant. They call exchange while it must receive.
var issuerlessChanges = map[string]func(n *testNetwork, primary protocol.RelayID, exchange func()){
	"each relay fails and is replaced": func(n *testNetwork, _ protocol.RelayID, exchange func()) {
		for id := range protocol.RelayID(relayCount) {
			require.NoError(n.t, n.relays[id+1].server.Close())
			exchange()
			n.replaceRelay(id + 1)
			exchange()
		}
	},
	"the backups are replaced before the primary fails": func(n *testNetwork, primary protocol.RelayID, exchange func()) {
		for id := range protocol.RelayID(relayCount) {
			if id+1 != primary {
				n.replaceRelay(id + 1)
				require.NoError(n.t, n.relays[id+1].server.Close())
			}
		}
		exchange()
		require.NoError(n.t, n.relays[primary].server.Close())
		exchange()
	},
}

func TestSubscriptionFollowsRouteChangesWithoutAnIssuer(t *testing.T) {
	for name, change := range issuerlessChanges {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, longEpochOptions)
			subscription, primary := n.subscribe()
			n.stopIssuers()
			change(n, primary.id, func() { n.exchangeMessages(subscription, 2) })
			require.EqualValues(t, 1, subscription.GetStats().Grants)
		})
	}
}

func TestRelayTellsItsSubscribersOfARouteThatItHasLeft(t *testing.T) {
	n := startNetwork(t, networkOptions{relayCount: 1})
	cutFromLedger, healCut := n.restartPublisherBehindCut() // The publisher sees one change, and no vacancy.
	subscription, primary := n.subscribe()
	n.stopIssuers()
	cutFromLedger()
	replacement := n.replaceRelay(primary.id)
	healCut()
	n.ledger.WaitUntil("the replacement delivers", func() bool { return n.exchangeMessages(subscription, 1).Relay == replacement })
}

func TestFailoverAsksNoIssuer(t *testing.T) {
	n := startNetwork(t, longEpochOptions)
	subscription, primary := n.subscribe()
	require.NoError(t, primary.server.Close())
	n.ledger.WaitUntil("the primary has been dialed again and again", func() bool {
		n.exchangeMessages(subscription, 1)
		return subscription.GetStats().Dials >= 7
	})
	require.EqualValues(t, 1, subscription.GetStats().Grants)
}

func TestFullBackupAsksNoIssuer(t *testing.T) {
	n := startNetwork(t, longEpochOptions)
	subscription, primary := n.subscribe()
	n.setFilters(func(wire.Frame) []byte {
		return wire.EncodeControl(wire.TypeClose, &apiv1.Close{Code: apiv1.CloseCode_CLOSE_CODE_OVERLOADED})
	})
	primary.setFilter(filterBatches(dropFrame))
	n.publishBatches(1)
	n.ledger.WaitUntil("each backup has refused twice", func() bool { return subscription.GetStats().Dials > 2*relayCount })
	require.EqualValues(t, 1, subscription.GetStats().Grants)
}

// forgeRoutes makes every relay send, once, routes without a relay that a subscription must ignore.
func (n *testNetwork) forgeRoutes() {
	network, route := n.ledger.Client.NetworkID(), n.getRoute()
	signRoute := func(key identity.PrivateKey, age time.Duration) []byte {
		frame, err := wire.SignRoute(key, network, protocol.GetStreamScope(network, route), &apiv1.Route{
			StreamId: uint32(n.stream), LedgerTimeMs: time.Now().Add(-age).UnixMilli(), RouteVersion: 1000, Relays: []*apiv1.RelayEndpoint{{RelayId: 1000}},
		})
		require.NoError(n.t, err)
		return frame
	}
	forged := append(signRoute(identity.GenerateKey(), 0), signRoute(n.publisherConfig.Key, time.Hour)...)
	forged = append(forged, signRoute(n.publisherConfig.Key, -time.Hour)...)
	var isSent atomic.Bool
	n.setFilters(filterBatches(func(frame wire.Frame) []byte {
		if isSent.Swap(true) {
			return frame
		}
		return append(forged, frame...)
	}))
}

func TestSubscriptionIgnoresForgedOldAndFutureRoutes(t *testing.T) {
	n := startNetwork(t, longEpochOptions)
	subscription, primary := n.subscribe()
	n.stopIssuers()
	n.forgeRoutes()
	n.exchangeMessages(subscription, 2)
	require.Equal(t, primary.id, subscription.GetStats().PrimaryRelay)
}
