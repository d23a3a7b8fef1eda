package datapath_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestIssuerWithoutTheLedgerLeavesReceiptsToOneThatHasIt(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	homeIndex := int(n.stream) % issuerCount
	ledgerPath, cutLedgerPath := context.WithCancel(n.ctx)
	defer cutLedgerPath()
	issuers := n.issuers
	n.issuerDials[homeIndex] = func(ctx context.Context, network, address string) (net.Conn, error) {
		if slices.ContainsFunc(issuers[:], func(peer testIssuer) bool { return peer.address == address }) {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		connection, err := new(net.Dialer).DialContext(ledgerPath, network, address)
		if err == nil {
			context.AfterFunc(ledgerPath, func() { _ = connection.Close() })
		}
		return connection, err
	}
	n.stopIssuers()
	n.startIssuers(1)
	n.ledger.Launch()
	certificate, err := transport.NewCertificate(n.sponsor.ServiceKey)
	require.NoError(t, err)
	pool := issuerclient.NewPool(new(net.Dialer).DialContext, certificate)
	defer pool.Close()
	home := issuerclient.Issuer{Address: issuers[homeIndex].address, Trust: issuerclient.Trust{ServiceKey: n.sponsor.ServiceKey.Public()}}
	session := pool.NewSession(home.Address, home.Trust.ServiceKey, streamName, identity.GenerateKey())
	var grant *apiv1.Grant
	renewGrant := func() bool {
		grant, err = session.RequestGrant(n.ctx, n.newToken(issuer.Claims{WithholdingLimit: 100}))
		return err == nil && grant.GetLaunchTimeMs() != 0
	}
	submitReceipt := func() error {
		return session.SubmitReceipt(n.ctx, &apiv1.WithholdingReceipt{
			Epoch: n.ledger.GetStatus().GetEpoch(), DurationMs: 1, LossMillionths: ticket.Million, MinReceiptMillionths: ticket.Million,
			RelayId: ticket.GetPrimaryRelay(grant.GetRoute(), protocol.Slot(grant.GetTicket().GetSlot())).GetRelayId(),
		})
	}
	n.ledger.WaitUntil("the home issuer knows of the launch", renewGrant)

	cutLedgerPath()
	n.ledger.WaitUntil("the home issuer refuses claims", func() bool {
		_, err := issuerclient.Call(n.ctx, pool, home, apiv1connect.IssuerServiceClient.ForwardClaims, new(apiv1.ForwardClaimsRequest))
		return connect.CodeOf(err) == connect.CodeUnavailable && strings.Contains(err.Error(), "cannot reach the ledger")
	})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(submitReceipt()))
	require.True(t, renewGrant())
	require.False(t, grant.GetStale(), "the grant is not from the other issuer")
	require.NoError(t, submitReceipt())

	session = pool.NewSession(issuers[(homeIndex+1)%issuerCount].address, home.Trust.ServiceKey, streamName, identity.GenerateKey())
	require.True(t, renewGrant())
	require.False(t, grant.GetStale(), "the other issuer redirected to the home issuer")
}
