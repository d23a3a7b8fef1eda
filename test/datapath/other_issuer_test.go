package datapath_test

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestSubscriberOfAnotherIssuerCountsTowardTheAudience(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.issuers[int(n.stream)%issuerCount].stop()
	waitForCount := func(expected uint64) {
		n.ledger.WaitUntil("the ledger has the subscriber count", func() bool {
			stream, err := n.ledger.Client.GetStream(n.ctx, n.stream)
			require.NoError(t, err)
			return stream.GetStanding().GetSubscriberCount() == expected
		})
	}
	subscription, _ := n.subscribe()
	waitForCount(1)
	subscription.Close()
	waitForCount(0)
}

func TestHomeIssuerStopsCountingASubscriberThatMoved(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	pool, key, homeIndex := issuerclient.NewPool(new(net.Dialer).DialContext), identity.GenerateKey(), int(n.stream)%issuerCount
	defer pool.Close()
	request := &apiv1.IssueTicketRequest{
		StreamName: streamName, SubscriberKey: key.Public().Bytes(), Token: n.newToken(issuer.Claims{}), WireVersion: ticket.WireVersion, RefusesRedirect: true,
	}
	requestTicket := func(issuerIndex int) *apiv1.Ticket {
		target := issuerclient.Issuer{Address: n.issuers[issuerIndex].address, Trust: issuerclient.Trust{ServiceKey: n.sponsor.ServiceKey.Public()}}
		response, err := issuerclient.Call(n.ctx, pool, target, apiv1connect.IssuerServiceClient.IssueTicket, request)
		require.NoError(t, err)
		return response.GetGrant().GetTicket()
	}
	isCountedAtHome := func() bool {
		stream, err := n.ledger.Client.GetStream(n.ctx, n.stream)
		require.NoError(t, err)
		home, _ := protocol.SplitAudience(stream, uint32(homeIndex))
		return slices.Contains(home.GetSubscriberCounts(), 1)
	}
	first := requestTicket(homeIndex)
	n.ledger.WaitUntil("the home issuer counts the subscriber", isCountedAtHome)

	request.PreviousTicket, request.ReleaseSignature = first, ticket.SignRelease(key, n.ledger.Client.NetworkID(), first)
	requestTicket((homeIndex + 1) % issuerCount)
	n.ledger.WaitUntil("the home issuer counts nobody", func() bool { return !isCountedAtHome() })
	require.Less(t, time.Now().UnixMilli(), first.GetExpiresAtMs(), "the first lease counted until it expired")
}
