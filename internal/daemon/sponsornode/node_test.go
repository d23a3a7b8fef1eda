package sponsornode_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

var tokenSecret = bytes.Repeat([]byte{7}, issuer.MinTokenSecretSize)

// sponsorNetwork is a ledger and two issuers of one stream, whose three relays do not run.
type sponsorNetwork struct {
	*ledgertest.Cluster
	t          *testing.T
	sponsor    ledgertest.Sponsor
	serial     uint64
	addresses  []string
	stopIssuer []func()
	relays     []ledgertest.Relay
	stream     protocol.StreamID
	pool       *issuerclient.Pool
	// adjustConfig, when set, changes each issuer that starts.
	adjustConfig func(*sponsornode.Config)
}

func startSponsorNetwork(t *testing.T) *sponsorNetwork {
	t.Parallel()
	n := &sponsorNetwork{Cluster: ledgertest.Start(t, ledgertest.Config{EpochLength: 10 * time.Minute}), t: t, pool: issuerclient.NewPool(nil)}
	t.Cleanup(n.pool.Close)
	for range 2 { // A loopback address of its own keeps the port free for a restart.
		n.addresses = append(n.addresses, fmt.Sprintf("127.%d.%d.%d:7300", 100+rand.IntN(100), rand.IntN(250), 1+rand.IntN(250)))
	}
	for range 3 {
		n.relays = append(n.relays, n.AddRelay("127.0.0.1:9", 10_000))
	}
	n.sponsor = n.AddSponsor("sponsor", n.addresses...)
	n.stream = n.AddStream(n.sponsor, &apiv1.StreamSettings{
		Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 3, PayPerEpoch: 900, DeadlineMs: 5000,
	})
	n.WaitUntil("the stream has its relays", func() bool {
		stream, err := n.Client.GetStream(n.NewContext(), n.stream)
		return err == nil && !slices.Contains(stream.RelayIds, 0)
	})
	n.replaceServiceKey()
	return n
}

func (n *sponsorNetwork) replaceServiceKey() {
	n.stopIssuers()
	n.sponsor.ServiceKey, n.serial = identity.GenerateKey(), n.serial+1
	serviceKey := n.sponsor.ServiceKey
	n.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.SponsorServices{
		ServiceKey: serviceKey.Public().Bytes(), IssuerAddresses: n.addresses,
		Endorsement: ticket.EndorseServiceKey(n.sponsor.Key, n.Client.NetworkID(), serviceKey.Public(), n.serial),
	}))
	n.restartIssuers()
}

func (n *sponsorNetwork) stopIssuers() {
	for _, stop := range n.stopIssuer {
		stop()
	}
	n.stopIssuer = nil
}

func (n *sponsorNetwork) restartIssuers() {
	n.stopIssuers()
	for index := range n.addresses {
		n.stopIssuer = append(n.stopIssuer, n.startIssuer(index, n.t.TempDir()))
	}
}

func (n *sponsorNetwork) startIssuer(index int, dataDirectory string) (stop func()) {
	listener, err := net.Listen("tcp", n.addresses[index])
	require.NoError(n.t, err)
	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	var isReady atomic.Bool
	config := sponsornode.Config{
		Genesis: n.Genesis, ServiceKey: n.sponsor.ServiceKey, DataDirectory: dataDirectory, IssuerListener: listener, IssuerIndex: index,
		Access: issuer.Access{TokenSecrets: [][]byte{tokenSecret}}, Logger: slog.New(slog.DiscardHandler), OnReady: func() { isReady.Store(true) },
	}
	if n.adjustConfig != nil {
		n.adjustConfig(&config)
	}
	running.Go(func() { assert.NoError(n.t, sponsornode.Run(ctx, config)) })
	stop = func() { cancel(); running.Wait() }
	n.t.Cleanup(stop)
	n.WaitUntil("the issuer is ready", isReady.Load)
	return stop
}

func (n *sponsorNetwork) newToken(lifetime time.Duration, withholdingLimit float64) string {
	token, err := issuer.NewToken(tokenSecret, issuer.Claims{Subject: "alice", Streams: []string{"*"}, Expiry: time.Now().Add(lifetime), WithholdingLimit: withholdingLimit})
	require.NoError(n.t, err)
	return token
}

// newSession starts at issuer 0.
func (n *sponsorNetwork) newSession(pinnedKey identity.PrivateKey) *issuerclient.Session {
	return n.pool.NewSession(n.addresses[0], pinnedKey.Public(), "quotes", identity.GenerateKey())
}

func (n *sponsorNetwork) getIssuer(index int) issuerclient.Issuer {
	return issuerclient.Issuer{Address: n.addresses[index], Trust: issuerclient.Trust{ServiceKey: n.sponsor.ServiceKey.Public()}}
}

func (n *sponsorNetwork) requireGrant(session *issuerclient.Session, token string) *apiv1.Grant {
	grant, err := session.RequestGrant(n.NewContext(), token)
	require.NoError(n.t, err)
	return grant
}

func TestGrantEndsWithItsToken(t *testing.T) {
	n := startSponsorNetwork(t)
	short := n.requireGrant(n.newSession(n.sponsor.Key), n.newToken(time.Minute, 0))
	require.LessOrEqual(t, short.Ticket.ExpiresAtMs, time.Now().Add(time.Minute).UnixMilli())
	require.Nil(t, short.LongTicket)
	require.LessOrEqual(t, len(short.PayloadKeys), 2)
	require.Zero(t, short.MinReceiptMillionths)

	long := n.requireGrant(n.newSession(n.sponsor.Key), n.newToken(100*time.Hour, 50))
	require.Equal(t, long.TimeMs+granting.MaxTicketLifetime.Milliseconds(), long.LongTicket.ExpiresAtMs)
	require.True(t, long.LongTicket.BestEffort)
	require.InDelta(t, 25, len(long.PayloadKeys), 1)
	require.Positive(t, long.MinReceiptMillionths)

	_, err := n.newSession(n.sponsor.Key).RequestGrant(n.NewContext(), n.newToken(-time.Minute, 0))
	require.ErrorIs(t, err, issuerclient.ErrDenied)
}

func TestTicketOfAnExpiringTokenDoesNotOutlastIt(t *testing.T) {
	n := startSponsorNetwork(t)
	n.WaitUntil("the issuer has answered before the token's expiry", func() bool {
		expiry := time.Now().Add(3 * time.Second).Truncate(time.Second)
		token, err := issuer.NewToken(tokenSecret, issuer.Claims{Subject: "alice", Streams: []string{"*"}, Expiry: expiry})
		require.NoError(t, err)
		grant, err := n.newSession(n.sponsor.Key).RequestGrant(n.NewContext(), token)
		require.LessOrEqual(t, grant.GetTicket().GetExpiresAtMs(), expiry.UnixMilli())
		return err == nil
	})
}

func TestRestartedIssuerTakesAReceiptAfterARenewal(t *testing.T) {
	n := startSponsorNetwork(t)
	n.Launch()
	session, token := n.newSession(n.sponsor.Key), n.newToken(time.Hour, 50)
	grant := n.requireGrant(session, token)
	primary := ticket.GetPrimaryRelay(grant.Route, protocol.Slot(grant.Ticket.Slot))
	receipt := &apiv1.WithholdingReceipt{RelayId: primary.RelayId, Epoch: 1, DurationMs: 1, LossMillionths: ticket.Million}
	n.restartIssuers()
	n.WaitUntil("the issuer asks for a renewal", func() bool {
		err := session.SubmitReceipt(n.NewContext(), receipt)
		return connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeUnavailable
	})
	n.requireGrant(session, token)
	n.WaitUntil("the counter has the renewal", func() bool { return session.SubmitReceipt(n.NewContext(), receipt) == nil })
}

func TestAnyIssuerRenewsATicket(t *testing.T) {
	n := startSponsorNetwork(t)
	session, token := n.newSession(n.sponsor.Key), n.newToken(time.Hour, 0)
	first := n.requireGrant(session, token)
	n.stopIssuer[0]()
	renewed := n.requireGrant(session, token)
	require.Equal(t, first.Ticket.Slot, renewed.Ticket.Slot)
	require.Contains(t, renewed.PayloadKeys, first.PayloadKeys[len(first.PayloadKeys)-1])
}

func TestSessionsFollowAReplacedServiceKey(t *testing.T) {
	n := startSponsorNetwork(t)
	oldKey, token := n.sponsor.ServiceKey, n.newToken(time.Hour, 0)
	running := n.newSession(oldKey)
	first := n.requireGrant(running, token)
	n.replaceServiceKey()
	renewed := n.requireGrant(running, token)
	require.Equal(t, n.sponsor.ServiceKey.Public().Bytes(), renewed.Route.ServiceKey)
	require.Equal(t, first.Ticket.Slot, renewed.Ticket.Slot)
	n.requireGrant(n.newSession(n.sponsor.Key), token)
	_, err := n.newSession(oldKey).RequestGrant(n.NewContext(), token)
	require.ErrorIs(t, err, issuerclient.ErrUntrusted)
}

func TestClientOfAnotherVersionIsToldToUpgrade(t *testing.T) {
	n := startSponsorNetwork(t)
	_, err := issuerclient.Call(n.NewContext(), n.pool, n.getIssuer(0), apiv1connect.IssuerServiceClient.IssueTicket, &apiv1.IssueTicketRequest{StreamName: "quotes"})
	require.ErrorContains(t, err, "upgrade the client")
	_, err = issuerclient.Call(n.NewContext(), n.pool, n.getIssuer(0), apiv1connect.IssuerServiceClient.IssueTickets, &apiv1.IssueTicketsRequest{WireVersion: ticket.WireVersion + 1})
	require.ErrorContains(t, err, "upgrade the client")
}

func TestAuditTicketsNeedASeatOrAPositionOnTheStream(t *testing.T) {
	n := startSponsorNetwork(t)
	stranger := n.AddRelay("127.0.0.1:9", 10_000)
	requestTickets := func(caller identity.PrivateKey, caseID uint64) (*apiv1.IssueAuditTicketsResponse, error) {
		certificate, err := transport.NewCertificate(caller)
		require.NoError(t, err)
		pool := issuerclient.NewPool(nil, certificate)
		defer pool.Close()
		order := &apiv1.AuditTicketOrder{StreamId: uint32(n.stream), SubscriberKeys: [][]byte{identity.GenerateKey().Public().Bytes()}}
		return issuerclient.Call(n.NewContext(), pool, issuerclient.Issuer{Address: n.addresses[0], Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}},
			apiv1connect.IssuerServiceClient.IssueAuditTickets,
			&apiv1.IssueAuditTicketsRequest{RelayId: uint32(n.relays[0].ID), CaseId: caseID, Orders: []*apiv1.AuditTicketOrder{order}})
	}
	for caller, expectedCount := range map[*identity.PrivateKey]int{&n.relays[1].NodeKey: 1, &n.sponsor.ServiceKey: 1, &stranger.NodeKey: 0} {
		response, err := requestTickets(*caller, 0)
		require.NoError(t, err)
		require.Len(t, response.Batches[0].Tickets, expectedCount)
	}
	_, err := requestTickets(stranger.NodeKey, 1)
	require.ErrorContains(t, err, "has no seat")
}

func TestPeerHasOneBudgetOfLimitedTicketsAtAllIssuers(t *testing.T) {
	n := startSponsorNetwork(t)
	certificate, err := transport.NewCertificate(n.relays[1].NodeKey)
	require.NoError(t, err)
	pool := issuerclient.NewPool(nil, certificate)
	defer pool.Close()
	requestTickets := func(address string) []*apiv1.Ticket {
		order := &apiv1.AuditTicketOrder{StreamId: uint32(n.stream), BatchCount: math.MaxUint32}
		for range 100 {
			order.SubscriberKeys = append(order.SubscriberKeys, identity.GenerateKey().Public().Bytes())
		}
		response, err := issuerclient.Call(n.NewContext(), pool, issuerclient.Issuer{Address: address, Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}},
			apiv1connect.IssuerServiceClient.IssueAuditTickets, &apiv1.IssueAuditTicketsRequest{RelayId: uint32(n.relays[0].ID), Orders: []*apiv1.AuditTicketOrder{order}})
		require.NoError(t, err)
		return response.Batches[0].Tickets
	}
	tickets := requestTickets(n.addresses[0])
	require.NotEmpty(t, tickets)
	for _, issued := range tickets {
		require.Positive(t, issued.BatchLimit)
	}
	require.Empty(t, requestTickets(n.addresses[0]))
	require.Empty(t, requestTickets(n.addresses[1]))
}

func TestIssuerSignsTheControlTicketsOfAPairedOrder(t *testing.T) {
	n := startSponsorNetwork(t)
	certificate, err := transport.NewCertificate(n.relays[1].NodeKey)
	require.NoError(t, err)
	pool := issuerclient.NewPool(nil, certificate)
	defer pool.Close()
	order := &apiv1.AuditTicketOrder{StreamId: uint32(n.stream), IsPaired: true, SubscriberKeys: [][]byte{identity.GenerateKey().Public().Bytes()}}
	response, err := issuerclient.Call(n.NewContext(), pool, issuerclient.Issuer{Address: n.addresses[0], Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}},
		apiv1connect.IssuerServiceClient.IssueAuditTickets, &apiv1.IssueAuditTicketsRequest{RelayId: uint32(n.relays[0].ID), Orders: []*apiv1.AuditTicketOrder{order}})
	require.NoError(t, err)
	batch := response.Batches[0]
	require.NotEmpty(t, batch.ControlTickets)
	for index, issued := range batch.ControlTickets {
		require.Equal(t, batch.Route.Relays[index].RelayId, issued.RelayId)
		require.EqualValues(t, audit.ControlBatchLimit, issued.BatchLimit)
	}
}

func TestCacheWithoutTheEndorsementCausesNoFinalRefusal(t *testing.T) {
	n := startSponsorNetwork(t)
	n.stopIssuer[0]()
	endorsed, err := n.Client.GetSponsor(n.NewContext(), n.sponsor.ID)
	require.NoError(t, err)
	unendorsed, dataDirectory := endorsed.Services.CloneVT(), t.TempDir()
	unendorsed.Endorsement = nil
	n.Submit(n.sponsor.Key, transaction.NewBody(unendorsed))
	stop := n.startIssuer(0, dataDirectory)
	n.WaitUntil("the view is saved", func() bool { _, err := os.Stat(filepath.Join(dataDirectory, "view")); return err == nil })
	stop()
	n.Submit(n.sponsor.Key, transaction.NewBody(endorsed.Services))
	n.StopNode(1)
	n.startIssuer(0, dataDirectory)
	isGranted := func() bool {
		_, err := n.newSession(n.sponsor.Key).RequestGrant(n.NewContext(), n.newToken(time.Hour, 0))
		require.NotErrorIs(t, err, issuerclient.ErrUntrusted)
		return err == nil
	}
	require.False(t, isGranted())
	n.StartNode(1)
	n.WaitUntil("the issuer has the endorsement", isGranted)
}

func TestDaemonWithASlowClockGetsItsTransactionsApplied(t *testing.T) {
	n := startSponsorNetwork(t)
	n.adjustConfig = func(config *sponsornode.Config) { config.Now = func() time.Time { return time.Now().Add(-time.Hour) } }
	n.replaceServiceKey()
	n.WaitUntil("the new service key is escrowed", func() bool {
		sponsor, err := n.Client.GetSponsor(n.NewContext(), n.sponsor.ID)
		return err == nil && sponsor.ServiceKeyEscrowed
	})
}
