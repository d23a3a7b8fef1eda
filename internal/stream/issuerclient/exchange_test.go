package issuerclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

func TestLowerRouteVersionAppliesOnlyAfterARestoreOrWithTheNextServiceKey(t *testing.T) {
	oldKey, key, nextKey, network := identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey(), protocol.NetworkID{1}
	newGrant := func(routeVersion uint64, ledgerTimeMs int64, serviceKey, previousKey identity.PrivateKey) *validGrant {
		route := &apiv1.StreamRoute{
			StreamId: 1, RouteVersion: routeVersion, PublisherKey: key.Public().Bytes(), Relays: []*apiv1.RelayEndpoint{{}},
			ServiceKey: serviceKey.Public().Bytes(), PreviousServiceKey: previousKey.Public().Bytes(),
		}
		grant, err := validateGrant("issuer:1", &apiv1.Grant{
			NetworkId: network[:], EpochMs: 1, Route: route, LedgerTimeMs: ledgerTimeMs, Ticket: ticket.NewStream(network, route).Issue(serviceKey, 0, key.Public(), 1),
		})
		require.NoError(t, err)
		return grant
	}
	exchange := grantExchange{held: &newGrant(5, 100, key, oldKey).sessionState}
	for offered, expectedVersion := range map[*validGrant]uint64{
		newGrant(4, 100, key, oldKey): 5, newGrant(4, 101, key, oldKey): 4, newGrant(4, 99, nextKey, key): 4,
	} {
		next, err := exchange.replaceOutdatedRoute(offered)
		require.NoError(t, err)
		require.Equal(t, expectedVersion, next.grant.Route.RouteVersion)
	}
	_, err := exchange.replaceOutdatedRoute(newGrant(4, 99, oldKey, identity.GenerateKey()))
	require.ErrorContains(t, err, "outdated")
}
