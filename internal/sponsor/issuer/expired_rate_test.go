package issuer

import (
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

func TestExpiredRateWeighsReceiptsUntilAMajorityShowsNoRecentFrame(t *testing.T) {
	t.Parallel()
	const reportedRate, epochLength = 36_000, 4 * time.Second
	cluster, logger := ledgertest.Start(t, ledgertest.Config{EpochLength: epochLength}), slog.New(slog.DiscardHandler)
	network, publisherKey, servers := cluster.Client.NetworkID(), identity.GenerateKey(), []*relay.Server(nil)
	sponsor := cluster.AddSponsor("sponsor", "127.0.0.1:9")
	stream := cluster.AddStream(sponsor, &apiv1.StreamSettings{Name: "match", PublisherKey: publisherKey.Public().Bytes(), RelayCount: 3, PayPerEpoch: 900, DeadlineMs: 5000})
	for range 3 {
		owner, nodeKey := identity.GenerateKey(), identity.GenerateKey()
		listener, err := relay.Listen(relay.ListenerConfig{Key: nodeKey, Address: "127.0.0.1:0", Logger: logger})
		require.NoError(t, err)
		server, err := relay.Start(relay.Config{Network: network, Key: nodeKey, EpochLength: epochLength, Listener: listener, Logger: logger, Now: time.Now})
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, server.Close()) })
		servers = append(servers, server)
		cluster.Fund(owner.Public(), 1_000_000)
		cluster.Submit(owner, cluster.Client.NewJoinRelay(owner.Public(), nodeKey, listener.Addr().String(), 10_000))
	}
	cluster.Submit(publisherKey, transaction.NewBody(&apiv1.ReportPublishRates{StreamIds: []uint32{uint32(stream)}, MessagesPerEpoch: []uint64{reportedRate}}))

	ledger := cluster.NewClient(sponsor.ServiceKey)
	routes := view.New(view.Config{Client: ledger, Filter: view.NewSponsorFilter(sponsor.ServiceKey.Public()), Logger: logger})
	issuer, err := New(Config{Ledger: ledger, View: routes, ServiceKey: sponsor.ServiceKey, Access: Access{IsPublic: true}, Logger: logger})
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { assert.NoError(t, routes.Run(t.Context())) })
	running.Go(func() { issuer.Run(t.Context()) })
	var route *apiv1.StreamRoute
	cluster.WaitUntil("the stream has its relays", func() bool {
		route = issuer.getRoutes().Routes[stream]
		return protocol.CountRelays(route) == len(servers)
	})
	setRoutes := func(assigned []*relay.Server, routes ...*apiv1.StreamRoute) {
		for _, server := range assigned {
			server.SetRoutes(routes)
		}
	}
	subscriberKey := identity.GenerateKey().Public().Bytes()
	waitForRate := func(description string, expectedRate uint64) {
		cluster.WaitUntil(description, func() bool {
			_, err := issuer.answerRequest(t.Context(), &tokenVerifier{access: issuer.config.Access}, &apiv1.IssueTicketRequest{StreamName: "match", SubscriberKey: subscriberKey})
			_, loads, isKnown := issuer.counter.MeasureLoads(audience.Routes{stream: route}, nil, 0, 0)
			return err == nil && isKnown && loads[0].MessagesPerEpoch == expectedRate && loads[0].IsPublisherStopped == (expectedRate == 0)
		})
	}

	setRoutes(servers[:1], route)
	waitForRate("the issuer has read the rate", reportedRate)
	require.False(t, issuer.hasPublisherStopped(t.Context(), route), "only a minority answers")
	setRoutes(servers, route)
	waitForRate("the stopped publisher's rate is 0", 0)

	// The publisher resumes without the ledger, and reaches one relay. Its frame stays recent however slowly the test runs.
	certificate, err := transport.NewCertificate(publisherKey)
	require.NoError(t, err)
	connection, err := relayclient.Dial(cluster.NewContext(), nil, route.GetRelays()[0], certificate)
	require.NoError(t, err)
	defer connection.Close()
	run := wiretest.Stream{Key: publisherKey, Network: network, Scope: protocol.GetStreamScope(network, route), ID: stream}.StartFirstRun()
	attach := wire.EncodeControl(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{uint32(stream)}})
	require.NoError(t, connection.WriteFrames(slices.Concat(attach, run.SignHeartbeat(time.Now().Add(time.Hour)))))
	waitForRate("the last rate counts again", reportedRate)
}
