package relay_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const (
	testStream      = 7
	testTimeout     = 60 * time.Second
	testEpochLength = time.Hour
)

var (
	testNetwork = protocol.NetworkID{1}
	// base precedes the first message of the first run.
	base = wire.MinGeneration.GetFirstSequence() - 1
)

// fixture is one stream and its relays on loopback sockets. The relays' clock moves only by advanceClock.
type fixture struct {
	testing.TB
	publisherKey, serviceKey identity.PrivateKey
	relayKeys                []identity.PrivateKey
	endpoints                []*relay.Endpoints
	servers                  []*relay.Server
	configs                  []fixtureConfig
	route                    *apiv1.StreamRoute
	startedAt                time.Time
	clockOffset              atomic.Int64
}

type fixtureConfig struct {
	relay.Config
	listener relay.ListenerConfig
}

func withLimits(limits relay.Limits) func(*fixtureConfig) {
	return func(config *fixtureConfig) { config.Limits = limits }
}

func newFixture(t testing.TB, relayCount int, options ...func(*fixtureConfig)) *fixture {
	t.Helper()
	f := &fixture{TB: t, publisherKey: identity.GenerateKey(), serviceKey: identity.GenerateKey(), startedAt: time.Now()}
	f.route = &apiv1.StreamRoute{
		StreamId: testStream, SponsorId: 1, Name: "prices", PublisherKey: f.publisherKey.Public().Bytes(), ServiceKey: f.serviceKey.Public().Bytes(),
	}
	for index := range relayCount {
		key, logger := identity.GenerateKey(), slog.New(slog.DiscardHandler)
		config := fixtureConfig{
			relay.Config{Network: testNetwork, Key: key, EpochLength: testEpochLength, Logger: logger, Now: f.getTime},
			relay.ListenerConfig{Key: key, Address: "127.0.0.1:0", WebSocketAddress: "127.0.0.1:0", Logger: logger},
		}
		for _, apply := range options {
			apply(&config)
		}
		endpoints, err := relay.Listen(config.listener)
		require.NoError(t, err)
		config.Listener = endpoints
		server, err := relay.Start(config.Config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, server.Close()) })
		f.configs = append(f.configs, config)
		f.servers, f.endpoints, f.relayKeys = append(f.servers, server), append(f.endpoints, endpoints), append(f.relayKeys, key)
		f.route.Relays = append(f.route.Relays, &apiv1.RelayEndpoint{
			RelayId: uint32(index + 1), NodeKey: key.Public().Bytes(), Address: endpoints.Addr().String(), WebsocketUrl: "ws://" + endpoints.WebSocketAddr().String(),
		})
	}
	f.updateRoute(func(*apiv1.StreamRoute) {})
	return f
}

func (f *fixture) updateRoute(update func(*apiv1.StreamRoute)) {
	f.route = f.route.CloneVT()
	update(f.route)
	for _, server := range f.servers {
		server.SetRoutes([]*apiv1.StreamRoute{f.route})
	}
}

func (f *fixture) getTime() time.Time { return f.startedAt.Add(time.Duration(f.clockOffset.Load())) }

func (f *fixture) advanceClock(duration time.Duration) { f.clockOffset.Add(int64(duration)) }

func (f *fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	f.Cleanup(cancel)
	return ctx
}

func (f *fixture) waitUntil(relayIndex int, condition func(relay.Statistics) bool) {
	f.Helper()
	require.Eventually(f, func() bool { return condition(f.servers[relayIndex].GetStatistics()) }, testTimeout, 2*time.Millisecond)
}

// advanceClockUntil moves the clock about ten times as fast as real time.
func (f *fixture) advanceClockUntil(relayIndex int, condition func(relay.Statistics) bool) {
	f.Helper()
	f.waitUntil(relayIndex, func(statistics relay.Statistics) bool {
		f.advanceClock(20 * time.Millisecond)
		return condition(statistics)
	})
}

func (f *fixture) getStream() wiretest.Stream {
	return wiretest.Stream{Key: f.publisherKey, Network: testNetwork, Scope: protocol.GetStreamScope(testNetwork, f.route), ID: testStream}
}

func (f *fixture) dialAs(relayIndex int, key identity.PrivateKey) *client {
	f.Helper()
	certificate, err := transport.NewCertificate(key)
	require.NoError(f, err)
	connection, err := relayclient.Dial(f.newContext(), nil, f.route.Relays[relayIndex], certificate)
	require.NoError(f, err)
	return f.newClient(connection)
}

// attachRun connects a publisher without sending a signed frame.
func (f *fixture) attachRun(relayIndex int, run *wiretest.Run) (*publisherClient, *apiv1.StreamAck) {
	f.Helper()
	publisher := &publisherClient{client: f.dialAs(relayIndex, f.publisherKey), run: run}
	publisher.sendControl(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{testStream}})
	return publisher, publisher.requestAck()
}

func (f *fixture) startRun(relayIndex int, run *wiretest.Run) *publisherClient {
	f.Helper()
	publisher, _ := f.attachRun(relayIndex, run)
	publisher.publishFrames(run.SignHeartbeat(time.Now()))
	return publisher
}

func (f *fixture) startPublisher(relayIndex int) *publisherClient {
	f.Helper()
	return f.startRun(relayIndex, f.getStream().StartFirstRun())
}

type credentials struct {
	key         identity.PrivateKey
	ticket      *apiv1.Ticket
	isWebSocket bool
	dial        transport.DialFunc
}

func (f *fixture) issueTicket(key identity.PrivateKey, slot protocol.Slot, lifetime time.Duration) credentials {
	expiry := protocol.NewTimestamp(f.getTime().Add(lifetime))
	return credentials{key: key, ticket: ticket.NewStream(testNetwork, f.route).Issue(f.serviceKey, slot, key.Public(), expiry)}
}

func (f *fixture) newCredentials() credentials {
	return f.issueTicket(identity.GenerateKey(), protocol.Slot(rand.Uint64()), 3*testEpochLength)
}

func (f *fixture) trySubscribe(relayIndex int, holder credentials, request *apiv1.Subscribe) (*client, error) {
	request.Ticket = holder.ticket
	subscribe := relayclient.Subscribe
	if holder.isWebSocket {
		subscribe = relayclient.SubscribeWebSocket
	}
	connection, ack, err := subscribe(f.newContext(), holder.dial, f.route.Relays[relayIndex], testNetwork, holder.key, request)
	if err != nil {
		return nil, err
	}
	subscriber := f.newClient(connection)
	subscriber.ack = ack
	return subscriber, nil
}

func (f *fixture) subscribeAs(relayIndex int, holder credentials, mode *apiv1.SetMode) *client {
	f.Helper()
	subscriber, err := f.trySubscribe(relayIndex, holder, &apiv1.Subscribe{Mode: mode})
	require.NoError(f, err)
	return subscriber
}

func (f *fixture) subscribeAt(relayIndex int, mode *apiv1.SetMode) *client {
	f.Helper()
	return f.subscribeAs(relayIndex, f.newCredentials(), mode)
}

var (
	startLatest = &apiv1.SetMode{Start: apiv1.Start_START_LATEST}
	repairOnly  = &apiv1.SetMode{Start: apiv1.Start_START_REPAIR_ONLY}
)

func startAfter(sequence protocol.Sequence) *apiv1.SetMode {
	return &apiv1.SetMode{Start: apiv1.Start_START_AFTER, AfterSequence: uint64(sequence)}
}

func runOnBothTransports(t *testing.T, test func(t *testing.T, isWebSocket bool)) {
	t.Parallel()
	for name, isWebSocket := range map[string]bool{"TLS": false, "WebSocket": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, isWebSocket)
		})
	}
}
