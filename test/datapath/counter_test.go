package datapath_test

import (
	"context"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/subscriber"
)

func (n *testNetwork) getSubscriberCount() uint64 {
	stream, err := n.ledger.Client.GetStream(n.ctx, n.stream)
	require.NoError(n.t, err)
	return stream.GetStanding().GetSubscriberCount()
}

func (n *testNetwork) waitForSubscriberCount(expected uint64) {
	n.t.Helper()
	n.ledger.WaitUntil("the ledger has the subscriber count", func() bool { return n.getSubscriberCount() == expected })
}

func (n *testNetwork) subscribeAt(issuerIndex int) *subscriber.Subscription {
	request := n.newRequest()
	request.Source.IssuerAddress = n.issuers[issuerIndex].address
	return n.subscribeWith(request)
}

func TestAudienceOfAllIssuersOutlastsTheCounter(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.publishToAllRelays(1, 8)
	n.subscribeAt(0)
	leaving := n.subscribeAt(1)
	n.waitForSubscriberCount(2)
	n.issuers[0].stop()
	n.subscribeAt(1)
	n.waitForSubscriberCount(3)
	leaving.Close()
	n.waitForSubscriberCount(2)
}

// cutIssuerDials restarts the issuers. Once ctx ends, the given one loses its connections to the other issuer, or to
// everything else.
func (n *testNetwork) cutIssuerDials(ctx context.Context, issuerIndex int, cutsIssuers bool) {
	issuers := n.issuers
	n.issuerDials[issuerIndex] = func(dialContext context.Context, network, address string) (net.Conn, error) {
		if slices.ContainsFunc(issuers[:], func(peer testIssuer) bool { return peer.address == address }) != cutsIssuers {
			return new(net.Dialer).DialContext(dialContext, network, address)
		}
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			context.AfterFunc(ctx, func() { _ = connection.Close() })
		}
		return connection, err
	}
	n.stopIssuers()
	n.startIssuers(1)
}

func TestIssuerWithoutTheLedgerPassesTicketEventsAndReceiptsToOneThatHasIt(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	ledgerPath, cutLedgerPath := context.WithCancel(n.ctx)
	defer cutLedgerPath()
	n.cutIssuerDials(ledgerPath, 0, false)
	n.ledger.Launch()
	pool := issuerclient.NewPool(func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != n.issuers[0].address {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	defer pool.Close()
	session := pool.NewSession(n.issuers[0].address, n.sponsor.ServiceKey.Public(), streamName, identity.GenerateKey())
	var grant *apiv1.Grant
	renewGrant := func() bool {
		grant, _ = session.RequestGrant(n.ctx, n.newToken(issuer.Claims{WithholdingLimit: 100}))
		return grant.GetLaunchTimeMs() != 0
	}
	n.ledger.WaitUntil("issuer 0 knows of the launch", renewGrant)
	n.waitForSubscriberCount(1)
	cutLedgerPath()
	require.NoError(t, session.ReleaseTicket(n.ctx))
	n.ledger.WaitUntil("issuer 1 counts the release", func() bool { return session.ReleaseTicket(n.ctx) == nil && n.getSubscriberCount() == 0 })

	require.True(t, renewGrant())
	n.waitForSubscriberCount(1)
	require.NoError(t, session.SubmitReceipt(n.ctx, &apiv1.WithholdingReceipt{
		Epoch: n.ledger.GetStatus().GetEpoch(), RelayId: grant.GetTicket().GetRelayId(), DurationMs: 1, LossMillionths: ticket.Million, MinReceiptMillionths: ticket.Million,
	}))
}
