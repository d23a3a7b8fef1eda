package datapath_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuerclient"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/transport"
)

func TestOnlyStakedRelaysGetAuditTicketsFromAnyShard(t *testing.T) {
	n := startNetwork(t)
	n.subscribe()
	const accusedID = 2
	requestTickets := func(caller identity.PrivateKey) (*apiv1.IssueAuditTicketsResponse, error) {
		certificate, err := transport.NewCertificate(caller)
		require.NoError(t, err)
		pool := issuerclient.NewPool(nil, certificate)
		defer pool.Close()
		order := &apiv1.AuditTicketOrder{StreamId: uint32(n.stream), SubscriberKeys: [][]byte{identity.GenerateKey().Public().Bytes()}}
		return pool.GetClient(n.issuerAddresses[(n.stream+1)%shardCount], n.sponsor.ServiceKey.Public()).
			IssueAuditTickets(n.ctx, &apiv1.IssueAuditTicketsRequest{RelayId: accusedID, Orders: []*apiv1.AuditTicketOrder{order}})
	}

	_, err := requestTickets(identity.GenerateKey())
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))

	response, err := requestTickets(n.relays[1].key)
	require.NoError(t, err)
	batch := response.GetBatches()[0]
	route, err := n.ledger.Client.GetStreamRoute(n.ctx, n.stream)
	require.NoError(t, err)
	position := protocol.GetPrimaryPosition(protocol.Slot(batch.GetTickets()[0].GetSlot()), relayCount)
	require.EqualValues(t, accusedID, route.GetRelays()[position].GetRelayId())
	require.Equal(t, route.GetPublisherKey(), batch.GetRoute().GetPublisherKey())
	require.Len(t, batch.GetRoute().GetRelays(), min(relayCount-1, 4))
	for _, witness := range batch.GetRoute().GetRelays() {
		require.NotEqualValues(t, accusedID, witness.GetRelayId())
	}
}
