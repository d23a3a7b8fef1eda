package relay_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

func TestInvalidTicketsAreRefused(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1)
		for _, testCase := range []struct {
			alter        func(*credentials)
			expectedCode apiv1.CloseCode
		}{
			{func(c *credentials) { c.ticket.ExpiresAtMs++ }, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED},
			{func(c *credentials) { c.key = identity.GenerateKey() }, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED},
			{func(c *credentials) { *c = f.issueTicket(c.key, 1, -time.Second) }, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED},
			{func(c *credentials) { c.ticket.StreamId++ }, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED},
			{func(c *credentials) { c.ticket = nil }, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED},
		} {
			holder := f.newCredentials()
			testCase.alter(&holder)
			holder.isWebSocket = isWebSocket
			_, err := f.trySubscribe(0, holder, &apiv1.Subscribe{})
			requireCloseCode(t, testCase.expectedCode, err)
		}
	})
}

func TestProofIsValidOnlyOnItsOwnConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	holder, request := f.newCredentials(), new(apiv1.Subscribe)
	holder.isWebSocket = true
	_, err := f.trySubscribe(0, holder, request)
	require.NoError(t, err)
	connection, err := relayclient.DialWebSocket(f.newContext(), nil, f.route.Relays[0])
	require.NoError(t, err)
	replayer := f.newClient(connection)
	replayer.expectFrame(wire.TypeChallenge)
	replayer.sendControl(wire.TypeSubscribe, request)
	replayer.expectClose(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED)
}

func TestNewConnectionReplacesTheOldOneOfItsTicket(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{MaxConnections: 1}))
	holder := f.newCredentials()
	current := f.subscribeAs(0, holder, nil)
	for range 70 {
		replaced := current
		current = f.subscribeAs(0, holder, repairOnly)
		replaced.expectClose(apiv1.CloseCode_CLOSE_CODE_REPLACED)
	}
	current.expectIdle()
}

// The relay reads its sockets between two tasks, and so between a replacement and the close that it posts.
func TestReplacedConnectionAnswersNoFurtherPing(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var pinged *client
	f := newFixture(t, 1, func(config *fixtureConfig) {
		getTime := config.Now
		config.Now = func() time.Time {
			mutex.Lock()
			defer mutex.Unlock()
			if pinged != nil && bytes.Contains(debug.Stack(), []byte(".(*subscriber).register")) {
				_ = pinged.WriteControl(wire.TypePing, &apiv1.Ping{})
				pinged = nil
			}
			return getTime()
		}
	})
	holder := f.newCredentials()
	replaced := f.subscribeAs(0, holder, repairOnly)
	mutex.Lock()
	pinged = replaced
	mutex.Unlock()
	f.subscribeAs(0, holder, repairOnly).expectIdle()
	replaced.expectClose(apiv1.CloseCode_CLOSE_CODE_REPLACED)
	mutex.Lock()
	defer mutex.Unlock()
	require.Nil(t, pinged, "the Ping was not sent during the replacement")
}

func TestAccessEndsWithTheTicketUnlessItIsRenewed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	key := identity.GenerateKey()
	renewing := f.subscribeAs(0, f.issueTicket(key, 1, 10*time.Second), nil)
	live := f.subscribeAs(0, f.issueTicket(identity.GenerateKey(), 1, 10*time.Second), nil)
	backup := f.subscribeAs(0, f.issueTicket(identity.GenerateKey(), 1, 10*time.Second), repairOnly)
	renewing.sendControl(wire.TypeRenew, &apiv1.Renew{Ticket: f.issueTicket(key, 2, time.Hour).ticket})
	renewing.expectIdle()
	f.advanceClock(10 * time.Second)
	live.expectClose(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED)
	backup.expectClose(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED)
	renewing.expectIdle()
	renewing.sendControl(wire.TypeRenew, &apiv1.Renew{Ticket: f.newCredentials().ticket})
	renewing.expectClose(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED)
}

func TestReplacedServiceKeyOpensNoConnectionAndKeepsOpenOnesForOneRenewal(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	oldTickets := []credentials{f.issueTicket(identity.GenerateKey(), 1, 24*time.Hour), f.issueTicket(identity.GenerateKey(), 1, 24*time.Hour)}
	renewing, stale := f.subscribeAs(0, oldTickets[0], nil), f.subscribeAs(0, oldTickets[1], nil)
	f.serviceKey = identity.GenerateKey()
	f.updateRoute(func(route *apiv1.StreamRoute) {
		route.PreviousServiceKey, route.ServiceKey = route.ServiceKey, f.serviceKey.Public().Bytes()
	})
	_, err := f.trySubscribe(0, oldTickets[1], &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED, err)
	stale.expectIdle()
	renewing.sendControl(wire.TypeRenew, &apiv1.Renew{Ticket: f.issueTicket(oldTickets[0].key, 1, 24*time.Hour).ticket})
	renewing.expectIdle()

	f.advanceClock(4 * testEpochLength)
	f.updateRoute(func(route *apiv1.StreamRoute) { route.RouteVersion++ })
	stale.expectClose(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED)
	renewing.expectIdle()
	_, err = f.trySubscribe(0, oldTickets[1], &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED, err)
}

func TestReusedStreamIDAdmitsNobodyFromTheEarlierStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	earlierPublisher, holder := f.startPublisher(0), f.newCredentials()
	earlierPublisher.publishBatches(3)
	earlierSubscriber := f.subscribeAs(0, holder, nil)
	f.updateRoute(func(route *apiv1.StreamRoute) { route.Name = "premium" })
	require.Equal(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, earlierPublisher.publishFrames(signBatches(earlierPublisher.run, 1, 20)...).GetRefusal())
	batches := f.startPublisher(0).publishBatches(1)
	earlierSubscriber.expectClose(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED)
	_, err := f.trySubscribe(0, holder, &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, err)
	f.subscribeAt(0, startAfter(0)).expectFrames(batches...)
}

func TestOnlyTheRouteAuthorizesPublishersAndPeers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	for frameType, body := range map[wire.FrameType]wire.Control{
		wire.TypeFetch: &apiv1.Fetch{StreamId: testStream}, wire.TypeProbe: &apiv1.Probe{StreamId: testStream, Nonce: []byte{1}},
	} {
		unknown := f.dialAs(0, identity.GenerateKey())
		unknown.sendControl(frameType, body)
		unknown.expectClose(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED)
	}
	unknown := f.dialAs(0, identity.GenerateKey())
	unknown.sendControl(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{testStream, testStream + 1}})
	var ack apiv1.Ack
	unknown.expectControl(wire.TypeAck, &ack)
	require.Equal(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, ack.GetStreams()[0].GetRefusal())
	require.Equal(t, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, ack.GetStreams()[1].GetRefusal())
	unknown.expectClose(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED)
}

func TestMalformedFramesAreRefusedWithAReason(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	for _, frame := range [][]byte{
		{0, 0, 0, 0}, {byte(wire.TypePing), 0xff, 0xff, 0xff}, {byte(wire.TypePing), 0, 0, 1, 0xff}, {byte(wire.TypeBatch), 0, 0, 1, 0},
		wire.EncodeControl(wire.TypeSetMode, &apiv1.SetMode{Start: 9}),
	} {
		for _, sender := range []*client{f.dialAs(0, f.publisherKey), f.subscribeAt(0, nil), f.startPublisher(0).client} {
			require.NoError(t, sender.WriteFrames(frame))
			sender.skipToClose(apiv1.CloseCode_CLOSE_CODE_MALFORMED)
		}
	}
}

func TestFramesSplitAcrossRecordsAreReassembled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	batches := signBatches(publisher.run, 5, 300)
	for part := range slices.Chunk(slices.Concat(batches...), 7) {
		require.NoError(t, publisher.WriteFrames(part))
	}
	subscriber.expectFrames(batches...)
}

func TestVersion1ClientIsToldToUpgrade(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	config := transport.NewClientConfig(f.relayKeys[0].Public())
	config.NextProtos = []string{"streamjury.1"}
	secured, err := transport.DialTLS(f.newContext(), nil, f.route.Relays[0].Address, config)
	require.NoError(t, err)
	defer secured.Close()
	//nolint:bodyclose // The WebSocket connection owns the response's body.
	upgraded, _, err := websocket.Dial(f.newContext(), f.route.Relays[0].WebsocketUrl, &websocket.DialOptions{Subprotocols: config.NextProtos})
	require.NoError(t, err)
	browser := websocket.NetConn(f.newContext(), upgraded, websocket.MessageBinary)
	defer browser.Close()
	challenge, err := wire.ReadSingleFrame(browser)
	require.NoError(t, err)
	require.EqualValues(t, 3, challenge.Type())

	for _, connection := range []net.Conn{secured, browser} {
		_, err := connection.Write([]byte{4, 0, 0, 0})
		require.NoError(t, err)
		frame, err := wire.ReadSingleFrame(connection)
		require.NoError(t, err)
		require.EqualValues(t, 9, frame.Type())
		require.Contains(t, string(frame), "upgrade the streamjury program")
	}
}

func TestWebSocketEndpointServesItsCertificate(t *testing.T) {
	t.Parallel()
	source := httptest.NewTLSServer(nil)
	defer source.Close()
	f := newFixture(t, 1, func(config *fixtureConfig) {
		config.listener.WebSocketTLS = &tls.Config{Certificates: source.TLS.Certificates}
	})
	url := "wss://" + f.endpoints[0].WebSocketAddr().String()
	//nolint:bodyclose // The WebSocket connection owns the response's body.
	upgraded, _, err := websocket.Dial(f.newContext(), url, &websocket.DialOptions{HTTPClient: source.Client(), Subprotocols: []string{wire.ProtocolName}})
	require.NoError(t, err)
	_, challenge, err := upgraded.Read(f.newContext())
	require.NoError(t, errors.Join(err, upgraded.CloseNow()))
	require.Equal(t, wire.TypeChallenge, wire.Frame(challenge).Type())

	_, err = relayclient.DialWebSocket(f.newContext(), nil, &apiv1.RelayEndpoint{WebsocketUrl: url})
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
	_, err = relayclient.DialWebSocket(f.newContext(), nil, &apiv1.RelayEndpoint{})
	require.ErrorIs(t, err, relayclient.ErrNoWebSocketURL)
}

func TestInvalidConfigurationIsRejected(t *testing.T) {
	t.Parallel()
	key := identity.GenerateKey()
	_, err := relay.Listen(relay.ListenerConfig{Key: key})
	require.ErrorContains(t, err, "no Address")
	_, err = relay.Listen(relay.ListenerConfig{Key: key, Address: "127.0.0.1:0", WebSocketAddress: "127.0.0.1"})
	require.ErrorContains(t, err, "cannot listen")
	_, err = relay.Start(relay.Config{Key: key, EpochLength: time.Hour})
	require.ErrorContains(t, err, "no Listener")
	listener, err := relay.Listen(relay.ListenerConfig{Key: key, Address: "127.0.0.1:0"})
	require.NoError(t, err)
	_, err = relay.Start(relay.Config{Key: key, Listener: listener})
	require.ErrorContains(t, err, "EpochLength")
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
