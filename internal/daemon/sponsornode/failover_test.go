package sponsornode_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// cutOffIssuer restarts an issuer with the present routes in its cache, and without a connection to the ledger.
func (n *sponsorNetwork) cutOffIssuer(index int) {
	n.stopIssuer[index]()
	directory := n.t.TempDir()
	stop := n.startIssuer(index, directory)
	n.WaitUntil("the view is saved", func() bool { _, err := os.Stat(filepath.Join(directory, "view")); return err == nil })
	stop()
	n.adjustConfig = func(config *sponsornode.Config) {
		config.Dial = func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("cut off") }
	}
	n.stopIssuer[index], n.adjustConfig = n.startIssuer(index, directory), nil
}

func (n *sponsorNetwork) updateStream(update *apiv1.StreamUpdate) {
	update.StreamId = uint32(n.stream)
	n.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{update}}))
}

func (n *sponsorNetwork) waitForGrant(session *issuerclient.Session, condition func(*apiv1.StreamRoute) bool) {
	n.WaitUntil("a grant has the new route", func() bool {
		grant, err := session.RequestGrant(n.NewContext(), n.newToken(time.Hour, 0))
		return err == nil && condition(grant.Route)
	})
}

func TestSessionWithOnlyStaleGrantsFollowsItsNameToTheOpenStream(t *testing.T) {
	n := startSponsorNetwork(t)
	n.cutOffIssuer(1)
	n.stopIssuer[0]()
	n.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(n.stream)}))
	reopened := n.AddStream(n.sponsor, &apiv1.StreamSettings{Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 3, PayPerEpoch: 900, DeadlineMs: 5000})
	session, token := n.pool.NewSession(n.addresses[1], n.sponsor.Key.Public(), "quotes", identity.GenerateKey()), n.newToken(time.Hour, 0)
	require.True(t, n.requireGrant(session, token).GetStale())

	n.startIssuer(0, t.TempDir())
	n.WaitUntil("the session has the open stream", func() bool {
		grant, err := session.RequestGrant(n.NewContext(), token)
		require.NotErrorIs(t, err, issuerclient.ErrUnknownStream)
		return grant.GetRoute().GetStreamId() == uint32(reopened)
	})
}

func TestSessionFollowsTheCurrentIssuerBesideAStaleOne(t *testing.T) {
	n := startSponsorNetwork(t)
	session, token := n.newSession(n.sponsor.Key), n.newToken(time.Hour, 0)
	n.cutOffIssuer(1)
	n.requireGrant(session, token)

	n.updateStream(&apiv1.StreamUpdate{DeadlineMs: new(int64(3000))})
	n.waitForGrant(session, func(route *apiv1.StreamRoute) bool { return route.DeadlineMs == 3000 })
	n.stopIssuer[0]()
	require.EqualValues(t, 3000, n.requireGrant(session, token).Route.DeadlineMs, "the stale issuer renews the ticket, and the route stays")

	stop, publisherKey := n.startIssuer(0, t.TempDir()), identity.GenerateKey().Public().Bytes()
	n.updateStream(&apiv1.StreamUpdate{PublisherKey: publisherKey})
	for _, following := range []*issuerclient.Session{session, n.newSession(n.sponsor.Key)} {
		n.waitForGrant(following, func(route *apiv1.StreamRoute) bool { return bytes.Equal(route.PublisherKey, publisherKey) })
	}
	stop()
	_, err := session.RequestGrant(n.NewContext(), token)
	require.ErrorContains(t, err, "outdated")
}

func TestStaleIssuerEndsNoSubscriptionToAReopenedName(t *testing.T) {
	n := startSponsorNetwork(t)
	closed, token := n.newSession(n.sponsor.Key), n.newToken(time.Hour, 0)
	n.requireGrant(closed, token)
	n.cutOffIssuer(1)
	n.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(n.stream)}))
	reopened := n.AddStream(n.sponsor, &apiv1.StreamSettings{Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 3, PayPerEpoch: 900, DeadlineMs: 5000})
	session := n.newSession(n.sponsor.Key)
	n.WaitUntil("a new session has the open stream", func() bool {
		session = n.newSession(n.sponsor.Key)
		grant, _ := session.RequestGrant(n.NewContext(), token)
		return grant.GetRoute().GetStreamId() == uint32(reopened)
	})
	n.WaitUntil("the closed stream's session ends", func() bool {
		_, err := closed.RequestGrant(n.NewContext(), token)
		return errors.Is(err, issuerclient.ErrUnknownStream)
	})
	n.stopIssuer[0]()
	_, err := session.RequestGrant(n.NewContext(), token)
	require.ErrorContains(t, err, "outdated")
	require.NotErrorIs(t, err, issuerclient.ErrUnknownStream)
}

func TestSessionStartsAtAFallbackIssuer(t *testing.T) {
	n := startSponsorNetwork(t)
	token := n.newToken(time.Hour, 0)
	requestGrant := func(minSerial uint64) error {
		session := n.newSession(n.sponsor.Key)
		session.SetSource(n.addresses[1:], minSerial)
		_, err := session.RequestGrant(n.NewContext(), token)
		return err
	}
	require.ErrorIs(t, requestGrant(n.serial+1), issuerclient.ErrUntrusted)
	n.stopIssuer[0]()
	require.NoError(t, requestGrant(n.serial))
	require.NotErrorIs(t, requestGrant(n.serial+1), issuerclient.ErrUntrusted, "the stopped issuer may have the right key")
}

func TestOneIssuersDenialIsNotFinal(t *testing.T) {
	n := startSponsorNetwork(t)
	session, token := n.newSession(n.sponsor.Key), n.newToken(time.Hour, 0)
	n.requireGrant(session, token)
	n.stopIssuer[1]()
	n.adjustConfig = func(config *sponsornode.Config) {
		config.Access.TokenSecrets = [][]byte{make([]byte, issuer.MinTokenSecretSize)}
	}
	n.startIssuer(1, t.TempDir())
	n.requireGrant(session, token)
	n.requireGrant(n.newSession(n.sponsor.Key), token)
	n.stopIssuer[0]()
	_, err := session.RequestGrant(n.NewContext(), token)
	require.ErrorIs(t, err, issuerclient.ErrDenied)
}

func TestOnlyTheKeyHolderRenewsATicket(t *testing.T) {
	n := startSponsorNetwork(t)
	session, token := n.newSession(n.sponsor.Key), n.newToken(time.Hour, 0)
	first := n.requireGrant(session, token).Ticket
	response, err := issuerclient.Call(n.NewContext(), n.pool, n.getIssuer(0), apiv1connect.IssuerServiceClient.IssueTickets, &apiv1.IssueTicketsRequest{
		WireVersion: ticket.WireVersion,
		Requests:    []*apiv1.IssueTicketRequest{{StreamName: "quotes", Token: token, SubscriberKey: first.SubscriberKey, PreviousTicket: first, ReleaseSignature: first.Signature}},
	})
	require.NoError(t, err)
	require.NotEqual(t, first.Slot, response.Results[0].Grant.Ticket.Slot)
	require.Equal(t, first.Slot, n.requireGrant(session, token).Ticket.Slot)
}

func TestOneIssuerFillsTheQuotaWhileTheCounterIsDown(t *testing.T) {
	const capacity = 16
	n := startSponsorNetwork(t)
	for _, relay := range n.relays {
		n.Submit(relay.OwnerKey, transaction.NewBody(&apiv1.UpdateRelay{RelayId: uint32(relay.ID), Address: "127.0.0.1:9", Capacity: capacity}))
	}
	n.restartIssuers()
	n.stopIssuer[0]()
	token, coveredCount := n.newToken(time.Hour, 0), 0
	requestGrant := func() {
		if session := n.pool.NewSession(n.addresses[1], n.sponsor.Key.Public(), "quotes", identity.GenerateKey()); !n.requireGrant(session, token).Ticket.BestEffort {
			coveredCount++
		}
	}
	n.WaitUntil("the quota is full", func() bool { requestGrant(); return coveredCount >= len(n.relays)*capacity*3/4 })
	for range capacity {
		requestGrant()
	}
	require.Equal(t, len(n.relays)*capacity*3/4, coveredCount)
}

func TestWatchlistSharesRequestsAndEachStreamHasItsOwnResult(t *testing.T) {
	const streamCount = 50
	n := startSponsorNetwork(t)
	var requestCount atomic.Int32
	var started sync.WaitGroup
	started.Add(streamCount)
	n.adjustConfig = func(config *sponsornode.Config) {
		config.WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == apiv1connect.IssuerServiceIssueTicketsProcedure {
					requestCount.Add(1)
					started.Wait()
				}
				next.ServeHTTP(writer, request)
			})
		}
	}
	n.restartIssuers()
	token, errs := n.newToken(time.Hour, 0), make([]error, streamCount)
	var joins sync.WaitGroup
	for index := range errs {
		session := n.pool.NewSession(n.addresses[0], n.sponsor.Key.Public(), []string{"quotes", "missing"}[index%2], identity.GenerateKey())
		joins.Go(func() {
			started.Done()
			_, errs[index] = session.RequestGrant(t.Context(), token)
		})
	}
	joins.Wait()
	for index, err := range errs {
		require.ErrorIs(t, err, []error{nil, issuerclient.ErrUnknownStream}[index%2])
	}
	require.Less(t, requestCount.Load(), int32(streamCount/5))
}
