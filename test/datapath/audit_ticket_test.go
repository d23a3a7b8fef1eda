package datapath_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// containsPayloadKey tries every 32 consecutive bytes of answer as the key of batch.
func containsPayloadKey(t *testing.T, answer proto.Message, batch wire.Frame) bool {
	encoded, err := proto.Marshal(answer)
	require.NoError(t, err)
	for ; len(encoded) >= payloadkey.KeySize; encoded = encoded[1:] {
		if _, err := wiretest.DecryptBatch(batch, payloadkey.Key(encoded)); err == nil {
			return true
		}
	}
	return false
}

func TestAuditTicketReceivesBatchesButCannotDecryptThem(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.subscribe() // The issuers now have the route.
	payload := n.publishToAllRelays(1, 64)[0]
	certificate, err := transport.NewCertificate(n.sponsor.ServiceKey)
	require.NoError(t, err)
	pool := issuerclient.NewPool(nil, certificate)
	defer pool.Close()
	key, target := identity.GenerateKey(), n.getRoute().GetRelays()[0]
	home := issuerclient.Issuer{Address: n.getRoute().GetIssuerAddress(), Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}}
	answer, err := issuerclient.Call(n.ctx, pool, home, apiv1connect.IssuerServiceClient.IssueAuditTickets, &apiv1.IssueAuditTicketsRequest{
		RelayId: target.GetRelayId(), Orders: []*apiv1.AuditTicketOrder{{StreamId: uint32(n.stream), SubscriberKeys: [][]byte{key.Public().Bytes()}}},
	})
	require.NoError(t, err)
	require.Len(t, answer.Batches[0].Tickets, 1)

	connection, _, err := relayclient.Subscribe(n.ctx, nil, target, n.ledger.Client.NetworkID(), key,
		&apiv1.Subscribe{Ticket: answer.Batches[0].Tickets[0], Mode: &apiv1.SetMode{Start: apiv1.Start_START_LATEST}})
	require.NoError(t, err)
	defer connection.Close()
	defer context.AfterFunc(n.ctx, connection.Close)()
	batch, err := connection.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, wire.TypeBatch, batch.Type())
	require.NotContains(t, string(batch), string(payload))
	require.False(t, containsPayloadKey(t, answer, batch))

	grant, err := pool.NewSession(home.Address, n.sponsor.Key.Public(), streamName, key).RequestGrant(n.ctx, n.newToken(issuer.Claims{}))
	require.NoError(t, err)
	require.True(t, containsPayloadKey(t, grant, batch))
}

func TestSubscriberPassesItsLimitedTicketsOnItsPrimary(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	subscription, primary := n.subscribe()
	n.exchangeMessages(subscription, 200)
	n.ledger.WaitUntil("the primary has sent every batch", func() bool { return primary.server.GetStatistics().DeliveryCount >= 200 })
}
