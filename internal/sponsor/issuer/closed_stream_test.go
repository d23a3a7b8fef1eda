package issuer

import (
	"log/slog"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestClosureThatTheIssuerSawOutlastsTheLedger(t *testing.T) {
	t.Parallel()
	cluster, logger := ledgertest.Start(t, ledgertest.Config{}), slog.New(slog.DiscardHandler)
	sponsor := cluster.AddSponsor("sponsor", "127.0.0.1:9")
	stream := cluster.AddStream(sponsor, &apiv1.StreamSettings{Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 3, PayPerEpoch: 900, DeadlineMs: 5000})
	ledger := cluster.NewClient(sponsor.ServiceKey)
	routes := view.New(view.Config{Client: ledger, Filter: view.NewSponsorFilter(sponsor.ServiceKey.Public()), Logger: logger})
	issuer, err := New(Config{Ledger: ledger, View: routes, ServiceKey: sponsor.ServiceKey, Access: Access{IsPublic: true}, Logger: logger})
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, routes.Run(t.Context())) })
	running.Go(func() { issuer.Run(t.Context()) })
	cluster.WaitUntil("the issuer has the route", func() bool { return issuer.getRoutes().Routes[stream] != nil })

	cluster.Submit(sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(stream)}))
	cluster.WaitUntil("the issuer has confirmed the closure", func() bool {
		closed, exists := issuer.closedStreams.Load(stream)
		return exists && closed.(*closedStream).record.Load() != nil
	})
	cluster.StopNode(1)
	_, err = issuer.answerRequest(t.Context(), &tokenVerifier{access: issuer.config.Access}, &apiv1.IssueTicketRequest{StreamName: "quotes", PreviousTicket: &apiv1.Ticket{StreamId: uint32(stream)}})
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
}

func TestIssuerKeepsTheRouteOfAStreamThatLeavesItsViewBeforeItRuns(t *testing.T) {
	t.Parallel()
	cluster, logger := ledgertest.Start(t, ledgertest.Config{}), slog.New(slog.DiscardHandler)
	sponsor := cluster.AddSponsor("sponsor", "127.0.0.1:9")
	stream := cluster.AddStream(sponsor, &apiv1.StreamSettings{Name: "quotes", PublisherKey: identity.GenerateKey().Public().Bytes(), RelayCount: 3, PayPerEpoch: 900, DeadlineMs: 5000})
	ledger := cluster.NewClient(sponsor.ServiceKey)
	routes := view.New(view.Config{Client: ledger, Filter: view.NewSponsorFilter(sponsor.ServiceKey.Public()), Logger: logger})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, routes.Run(t.Context())) })
	cluster.WaitUntil("the view has the route", func() bool { return routes.GetSnapshot().Routes[stream] != nil })
	issuer, err := New(Config{Ledger: ledger, View: routes, ServiceKey: sponsor.ServiceKey, Access: Access{IsPublic: true}, Logger: logger})
	require.NoError(t, err)

	cluster.Submit(sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(stream)}))
	cluster.WaitUntil("the view lacks the route", func() bool { return routes.GetSnapshot().Routes[stream] == nil })
	closed := issuer.findClosedStream(issuer.getRoutes(), &apiv1.IssueTicketRequest{StreamName: "quotes", PreviousTicket: &apiv1.Ticket{StreamId: uint32(stream)}})
	require.NotNil(t, closed)
	require.NotNil(t, closed.route)
}

func TestLastRouteIsFinalWhateverKeysWereMissed(t *testing.T) {
	known := &apiv1.StreamRoute{RouteVersion: 3, PublisherKey: []byte("a"), ServiceKey: []byte("s"), Relays: []*apiv1.RelayEndpoint{{RelayId: 1}, {RelayId: 2}}}
	for name, last := range map[string]*apiv1.StreamRoute{
		"same keys":          {PublisherKey: []byte("a"), ServiceKey: []byte("s")},
		"one publisher key":  {PublisherKey: []byte("b"), PreviousPublisherKey: []byte("a"), ServiceKey: []byte("s")},
		"two publisher keys": {PublisherKey: []byte("c"), PreviousPublisherKey: []byte("b"), ServiceKey: []byte("s")},
		"service key":        {PublisherKey: []byte("a"), ServiceKey: []byte("t")},
	} {
		last.Relays = []*apiv1.RelayEndpoint{{RelayId: 1}, {RelayId: 3}, {RelayId: 4}}
		record := &apiv1.Stream{RouteVersion: 14, LastRoute: last, Settings: &apiv1.StreamSettings{PublisherKey: last.GetPublisherKey()}}
		route, isFinal := applyLastKeys(known, record, nil)
		require.True(t, isFinal, name)
		require.Len(t, route.GetRelays(), 3, name)
		require.Zero(t, protocol.CountLaterChanges(route, record), name)
	}
}

func TestOnlyAPromptRemovalDatesAClosure(t *testing.T) {
	const sealedAtMs, roundMs = 10_000, 2000
	for removedAt, expected := range map[protocol.Timestamp]int64{0: 0, 11_500: 11_500, 14_000: 0} {
		require.Equal(t, expected, (&closedStream{removedAt: removedAt}).getPromptRemovalTime(sealedAtMs, roundMs))
	}
	require.Zero(t, (&closedStream{removedAt: 1_800_000_000_000}).getPromptRemovalTime(0, roundMs), "the rules date no closure")
}
