package sponsornode_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestIssuerReplacesABudgetKeeperWithoutALedger(t *testing.T) {
	n := startSponsorNetwork(t)
	keeperIndex := int(n.relays[1].NodeKey.Public().Bytes()[1]) % 2
	var refusalCount atomic.Int32
	n.adjustConfig = func(config *sponsornode.Config) {
		config.WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if config.IssuerIndex != keeperIndex || request.URL.Path != apiv1connect.IssuerServiceIssueAuditTicketsProcedure {
					next.ServeHTTP(writer, request)
					return
				}
				refusalCount.Add(1)
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("no ledger node answers")))
			})
		}
	}
	n.restartIssuers()
	certificate, err := transport.NewCertificate(n.relays[1].NodeKey)
	require.NoError(t, err)
	pool := issuerclient.NewPool(nil, certificate)
	defer pool.Close()
	for range 2 {
		order := &apiv1.AuditTicketOrder{StreamId: uint32(n.stream), SubscriberKeys: [][]byte{identity.GenerateKey().Public().Bytes()}}
		response, err := issuerclient.Call(n.NewContext(), pool, issuerclient.Issuer{Address: n.addresses[1-keeperIndex], Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}},
			apiv1connect.IssuerServiceClient.IssueAuditTickets, &apiv1.IssueAuditTicketsRequest{RelayId: uint32(n.relays[0].ID), Orders: []*apiv1.AuditTicketOrder{order}})
		require.NoError(t, err)
		require.NotEmpty(t, response.Batches[0].Tickets)
	}
	require.LessOrEqual(t, refusalCount.Load(), int32(1))
}
