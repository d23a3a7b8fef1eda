package relay_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	testStream  protocol.StreamID = 7
	testTimeout                   = 30 * time.Second
)

var testNetwork = protocol.NetworkID{1}

// fixture is one stream and its relays on loopback sockets.
type fixture struct {
	*testing.T
	publisherKey, serviceKey identity.PrivateKey
	relayKeys                []identity.PrivateKey
	servers                  []*relay.Server
	route                    *apiv1.StreamRoute
	// clockOffset is added to every relay's clock.
	clockOffset atomic.Int64
}

func newFixture(t *testing.T, relayCount int, configure ...func(index int, config *relay.Config)) *fixture {
	t.Helper()
	f := &fixture{T: t, publisherKey: identity.GenerateKey(), serviceKey: identity.GenerateKey()}
	f.route = &apiv1.StreamRoute{
		StreamId: uint32(testStream), PublisherKey: f.publisherKey.Public().Bytes(), ServiceKey: f.serviceKey.Public().Bytes(), DeadlineMs: 60_000,
	}
	for index := range relayCount {
		config := relay.Config{
			Network: testNetwork, Key: identity.GenerateKey(), EpochLength: time.Hour, ListenAddress: "127.0.0.1:0",
			Logger: slog.New(slog.DiscardHandler),
			Now:    func() time.Time { return time.Now().Add(time.Duration(f.clockOffset.Load())) },
		}
		for _, apply := range configure {
			apply(index, &config)
		}
		server, err := relay.Start(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, server.Close()) })
		f.servers, f.relayKeys = append(f.servers, server), append(f.relayKeys, config.Key)
		f.route.Relays = append(f.route.Relays,
			&apiv1.RelayEndpoint{RelayId: uint32(index + 1), NodeKey: config.Key.Public().Bytes(), Address: server.Addr().String()})
	}
	for _, server := range f.servers {
		server.SetRoutes([]*apiv1.StreamRoute{f.route})
	}
	return f
}

func stopClock(_ int, config *relay.Config) {
	now := time.Now()
	config.Now = func() time.Time { return now }
}

func (f *fixture) newContext() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	f.Cleanup(cancel)
	return ctx
}

func (f *fixture) waitUntil(relayIndex int, condition func(relay.Statistics) bool) {
	f.Helper()
	require.Eventually(f, func() bool { return condition(f.servers[relayIndex].GetStatistics()) }, testTimeout, 2*time.Millisecond)
}

// client is a connection whose helpers fail the test on an unexpected frame.
type client struct {
	*relayclient.Connection
	f *fixture
}

func (f *fixture) newClient(connection *relayclient.Connection) client {
	f.Cleanup(connection.Close)
	connection.SetReadDeadline(time.Now().Add(testTimeout))
	return client{connection, f}
}

func (f *fixture) dial(relayIndex int, key identity.PrivateKey) client {
	f.Helper()
	certificate, err := transport.NewCertificate(key)
	require.NoError(f, err)
	connection, err := relayclient.Dial(f.newContext(), nil, f.route.Relays[relayIndex], certificate)
	require.NoError(f, err)
	return f.newClient(connection)
}

// attach connects a publisher, checks the relay's head and confirms it with a checkpoint.
func (f *fixture) attach(relayIndex int, expectedHead protocol.Sequence) client {
	f.Helper()
	publisher := f.dial(relayIndex, f.publisherKey)
	publisher.send(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{uint32(testStream), 999}})
	var resume apiv1.Resume
	publisher.expectControl(wire.TypeResume, &resume)
	require.Equal(f, []uint32{uint32(testStream)}, resume.GetStreamIds())
	require.Equal(f, []uint64{uint64(expectedHead)}, resume.GetHeads())
	require.NoError(f, publisher.WriteFrames(f.signCheckpoint(expectedHead)))
	publisher.ping()
	return publisher
}

func (f *fixture) signCheckpoint(head protocol.Sequence) wire.Frame {
	return wire.SignCheckpoint(f.publisherKey, testNetwork, testStream, head, head+1, time.Now())
}

func (f *fixture) signMessage(sequence protocol.Sequence, payloadSize int) wire.Frame {
	payload := fmt.Appendf(nil, "%0*d", payloadSize, sequence)
	return wire.SignMessage(f.publisherKey, testNetwork,
		wire.Message{Stream: testStream, Sequence: sequence, Previous: sequence - 1, PublishedAtMicros: time.Now().UnixMicro(), Payload: payload})
}

type credentials struct {
	key    identity.PrivateKey
	ticket *apiv1.Ticket
}

func (f *fixture) issueTicket(slot protocol.Slot, lifetime time.Duration) credentials {
	key := identity.GenerateKey()
	expiry := protocol.NewTimestamp(time.Now().Add(lifetime))
	return credentials{key, ticket.Issue(f.serviceKey, testNetwork, testStream, slot, key.Public(), expiry)}
}

func (f *fixture) newCredentials() credentials {
	return f.issueTicket(protocol.Slot(rand.Uint64()), time.Hour)
}

func (f *fixture) trySubscribe(relayIndex int, holder credentials, request *apiv1.Subscribe) (client, *apiv1.SubscribeAck, error) {
	request.Ticket = holder.ticket
	connection, ack, err := relayclient.Subscribe(f.newContext(), nil, f.route.Relays[relayIndex], testNetwork, holder.key, request)
	if err != nil {
		return client{}, nil, err
	}
	return f.newClient(connection), ack, nil
}

func (f *fixture) subscribeAs(relayIndex int, holder credentials, request *apiv1.Subscribe) client {
	f.Helper()
	subscriber, _, err := f.trySubscribe(relayIndex, holder, request)
	require.NoError(f, err)
	return subscriber
}

func (f *fixture) subscribe(relayIndex int) client {
	f.Helper()
	return f.subscribeAs(relayIndex, f.newCredentials(), &apiv1.Subscribe{})
}

func (c client) send(frameType wire.FrameType, body wire.Control) {
	c.f.Helper()
	require.NoError(c.f, c.WriteControl(frameType, body))
}

// publish sends messages first to last and waits until the relay has read them.
func (c client) publish(first, last protocol.Sequence) {
	c.f.Helper()
	var frames []byte
	for sequence := first; sequence <= last; sequence++ {
		frames = append(frames, c.f.signMessage(sequence, 20)...)
	}
	require.NoError(c.f, c.WriteFrames(frames))
	c.ping()
}

// readFrame skips the relay's liveness pings.
func (c client) readFrame() (wire.Frame, error) {
	for {
		if frame, err := c.ReadFrame(); err != nil || frame.Type() != wire.TypePing {
			return frame, err
		}
	}
}

func (c client) expectFrame(expectedType wire.FrameType) wire.Frame {
	c.f.Helper()
	frame, err := c.readFrame()
	require.NoError(c.f, err)
	require.Equal(c.f, expectedType, frame.Type())
	return frame
}

func (c client) expectControl(expectedType wire.FrameType, body wire.Control) {
	c.f.Helper()
	require.NoError(c.f, c.expectFrame(expectedType).DecodeControl(body))
}

func (c client) ping() *apiv1.Pong {
	c.f.Helper()
	nonce := rand.Uint64()
	c.send(wire.TypePing, &apiv1.Ping{Nonce: nonce})
	pong := new(apiv1.Pong)
	c.expectControl(wire.TypePong, pong)
	require.Equal(c.f, nonce, pong.GetNonce())
	return pong
}

func (c client) expectStatus(isStalled bool) {
	c.f.Helper()
	var status apiv1.Status
	c.expectControl(wire.TypeStatus, &status)
	require.Equal(c.f, isStalled, status.GetStalled())
}

func (c client) expectMessages(first, last protocol.Sequence) {
	c.f.Helper()
	for sequence := first; sequence <= last; sequence++ {
		frame := c.expectFrame(wire.TypeMessage)
		message, err := frame.DecodeMessage()
		require.NoError(c.f, err)
		require.Equal(c.f, sequence, message.Sequence)
		require.True(c.f, frame.VerifySignature(c.f.publisherKey.Public(), testNetwork))
	}
}

func (c client) expectClose(expectedCode apiv1.CloseCode) {
	c.f.Helper()
	_, err := c.readFrame()
	requireCloseCode(c.f.T, expectedCode, err)
}

func requireCloseCode(t *testing.T, expectedCode apiv1.CloseCode, err error) {
	t.Helper()
	closed, isClosed := errors.AsType[*relayclient.CloseError](err)
	require.True(t, isClosed, "expected %s, got error %v", expectedCode, err)
	require.Equal(t, expectedCode, closed.Code, closed.Reason)
}
