package sponsornode_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestIssuerAccusesASuspectedRelayWhoseNameDoesNotResolve(t *testing.T) {
	n := startSponsorNetwork(t)
	n.adjustConfig = func(config *sponsornode.Config) {
		config.AuditDial = func(context.Context, string, string) (net.Conn, error) { return nil, new(net.DNSError) }
	}
	n.restartIssuers()
	n.Launch()
	certificate, err := transport.NewCertificate(n.relays[1].NodeKey)
	require.NoError(t, err)
	pool := issuerclient.NewPool(nil, certificate)
	defer pool.Close()
	order := &apiv1.AuditTicketOrder{StreamId: uint32(n.stream), SubscriberKeys: [][]byte{identity.GenerateKey().Public().Bytes()}}
	_, err = issuerclient.Call(n.NewContext(), pool, issuerclient.Issuer{Address: n.addresses[0], Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}},
		apiv1connect.IssuerServiceClient.IssueAuditTickets, &apiv1.IssueAuditTicketsRequest{RelayId: uint32(n.relays[0].ID), Orders: []*apiv1.AuditTicketOrder{order}})
	require.NoError(t, err)
	n.WaitUntil("the relay has a case", func() bool {
		accused, err := n.Client.GetRelay(n.NewContext(), n.relays[0].ID)
		return err == nil && accused.GetOpenCaseId() != 0
	})
}
