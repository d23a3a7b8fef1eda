package covert

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	testEpoch       = 20 * time.Second
	testStream      = protocol.StreamID(1)
	testDeadline    = 300 * time.Millisecond
	publishInterval = 10 * time.Millisecond
	accusedID       = 1
)

var testNetwork = protocol.NetworkID{1}

// fixture is one stream on two real relays, of which the first is the accused. It is also the issuer and the ledger.
type fixture struct {
	apiv1connect.UnimplementedIssuerServiceHandler
	serviceKey, publisherKey identity.PrivateKey
	route                    *apiv1.StreamRoute
	target                   *apiv1.AuditTarget
	relays                   []*relay.Server
	sampler                  *Sampler

	decide                                                    func(*relay.SubscriptionInfo, relay.Delivery) relay.Decision
	isRefusing, isStalled, isPublisherStopped, isOverstating  atomic.Bool
	isLedgerDown, isSharedOutage, isStreamReassigned          atomic.Bool
	issuerFailureCount, meteredCount, meteredBytes            atomic.Int64
	ticketRequestCount, targetReadCount, meteredDeliveryCount atomic.Int64
}

func newFixture(t *testing.T, decide func(*relay.SubscriptionInfo, relay.Delivery) relay.Decision) *fixture {
	t.Parallel()
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	t.Cleanup(func() { cancel(); tasks.Wait() })
	logger := slog.New(slog.DiscardHandler)
	f := &fixture{serviceKey: identity.GenerateKey(), publisherKey: identity.GenerateKey(), decide: decide}
	f.route = &apiv1.StreamRoute{
		StreamId: uint32(testStream), RouteVersion: 1, DeadlineMs: testDeadline.Milliseconds(),
		PublisherKey: f.publisherKey.Public().Bytes(), ServiceKey: f.serviceKey.Public().Bytes(),
	}
	for index, interceptor := range []relay.Interceptor{f, nil} {
		key := identity.GenerateKey()
		server, err := relay.Start(relay.Config{
			Network: testNetwork, Key: key, EpochLength: 10 * time.Minute, ListenAddress: "127.0.0.1:0", Interceptor: interceptor, Logger: logger,
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = server.Close() })
		f.relays = append(f.relays, server)
		f.route.Relays = append(f.route.Relays, &apiv1.RelayEndpoint{RelayId: uint32(index + 1), NodeKey: key.Public().Bytes(), Address: server.Addr().String()})
	}
	for _, server := range f.relays {
		server.SetRoutes([]*apiv1.StreamRoute{f.route})
	}

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	certificate, err := transport.NewCertificate(f.serviceKey)
	require.NoError(t, err)
	_, handler := apiv1connect.NewIssuerServiceHandler(f)
	issuer := transport.HTTPServer{Handler: handler, TLS: transport.NewServerConfig(certificate), MaxConnections: 8, Logger: logger}
	tasks.Go(func() { _ = issuer.Serve(ctx, listener) })
	f.target = &apiv1.AuditTarget{Relay: f.route.Relays[0], Streams: []*apiv1.AuditStream{{
		StreamId: uint32(testStream), MessagesPerEpoch: uint64(testEpoch / publishInterval), SubscriberCount: 10,
		DeadlineMs: f.route.DeadlineMs, ServiceKey: f.route.ServiceKey, IssuerAddress: listener.Addr().String(),
	}}}
	f.sampler = NewSampler(Config{
		Network: testNetwork, EpochLength: testEpoch, Certificate: certificate, Ledger: f, Logger: logger,
		Meter: func(kind audit.MessageKind, messageCount, byteCount int) {
			if kind == audit.KindDelivery {
				f.meteredDeliveryCount.Add(int64(messageCount))
			}
			f.meteredCount.Add(int64(messageCount))
			f.meteredBytes.Add(int64(byteCount))
		},
	})
	t.Cleanup(f.sampler.Close)

	connections := f.attachPublisher(t)
	tasks.Go(func() { f.publishMessages(ctx, connections) })
	require.Eventually(t, func() bool {
		first, second := f.relays[0].GetStatistics(), f.relays[1].GetStatistics()
		return min(first.ReceivedCount, second.ReceivedCount) > 0 && first.StalledStreamCount+second.StalledStreamCount == 0
	}, 30*time.Second, publishInterval)
	return f
}

func (f *fixture) attachPublisher(t *testing.T) []*relayclient.Connection {
	certificate, err := transport.NewCertificate(f.publisherKey)
	require.NoError(t, err)
	var connections []*relayclient.Connection
	for _, endpoint := range f.route.Relays {
		connection, err := relayclient.Dial(t.Context(), nil, endpoint, certificate)
		require.NoError(t, err)
		t.Cleanup(connection.Close)
		require.NoError(t, connection.WriteControl(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{uint32(testStream)}}))
		_, err = connection.ReadFrame()
		require.NoError(t, err)
		require.NoError(t, connection.WriteFrames(wire.SignCheckpoint(f.publisherKey, testNetwork, testStream, 0, 1, time.Now())))
		connections = append(connections, connection)
	}
	return connections
}

func (f *fixture) publishMessages(ctx context.Context, connections []*relayclient.Connection) {
	for head := protocol.Sequence(0); retry.Sleep(ctx, publishInterval) == nil && !f.isPublisherStopped.Load(); head++ {
		message := wire.Message{Stream: testStream, Sequence: head + 1, Previous: head, PublishedAtMicros: time.Now().UnixMicro(), Payload: []byte("payload")}
		for _, connection := range connections {
			_ = connection.WriteFrames(wire.SignMessage(f.publisherKey, testNetwork, message)) // A test may close a relay.
		}
	}
}

func (f *fixture) IssueAuditTickets(_ context.Context, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	if f.issuerFailureCount.Add(-1) >= 0 {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("injected failure"))
	}
	f.ticketRequestCount.Add(1)
	response := new(apiv1.IssueAuditTicketsResponse)
	for _, order := range request.Orders {
		batch := &apiv1.AuditTicketBatch{Route: f.route.CloneVT()}
		batch.Route.StreamId = order.StreamId
		for _, key := range order.SubscriberKeys {
			signed, _ := f.IssueAuditTicket(protocol.StreamID(order.StreamId), accusedID, identity.PublicKey(key))
			batch.Tickets = append(batch.Tickets, signed)
		}
		response.Batches = append(response.Batches, batch)
	}
	return response, nil
}

func (f *fixture) IssueAuditTicket(stream protocol.StreamID, _ protocol.RelayID, subscriber identity.PublicKey) (*apiv1.Ticket, *apiv1.StreamRoute) {
	expiry := protocol.NewTimestamp(time.Now().Add(time.Hour))
	return ticket.Issue(f.serviceKey, testNetwork, stream, protocol.Slot(rand.Uint64()), subscriber, expiry), f.route
}

func (f *fixture) GetAuditTarget(context.Context, protocol.RelayID) (*apiv1.AuditTarget, error) {
	f.targetReadCount.Add(1)
	if f.isStreamReassigned.Load() {
		return &apiv1.AuditTarget{Relay: f.target.Relay}, nil
	}
	return f.target, nil
}

func (f *fixture) needsTarget() bool                              { return false }
func (f *fixture) updateTarget(*apiv1.AuditTarget)                {}
func (f *fixture) IsConnected() bool                              { return !f.isLedgerDown.Load() }
func (f *fixture) IsSharedOutage() bool                           { return f.isSharedOutage.Load() }
func (f *fixture) AdmitSubscription(*relay.SubscriptionInfo) bool { return !f.isRefusing.Load() }
func (f *fixture) InterceptProbe(*apiv1.Probe) *apiv1.Receipt     { return nil }
func (f *fixture) IsStalled(protocol.StreamID) bool               { return f.isStalled.Load() }

func (f *fixture) InterceptAck(_ relay.SubscriptionKind, ack *apiv1.SubscribeAck) {
	if f.isOverstating.Load() {
		ack.Head += 1000
	}
}

func (f *fixture) InterceptDelivery(subscription *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
	if f.decide == nil || delivery.Kind != relay.DeliveryLive {
		return relay.Decision{}
	}
	return f.decide(subscription, delivery)
}

// newSession returns a session with a ticket and a spare in stock.
func (f *fixture) newSession(t *testing.T, target *apiv1.AuditTarget) *session {
	stock := newTicketStock(f.sampler, target)
	require.True(t, stock.refillStock(t.Context(), []int{0}))
	return newSession(f.sampler, target, stock, f)
}

// takeSample takes one sample of 30 messages in a new session.
func (f *fixture) takeSample(t *testing.T, request audit.SampleRequest) audit.SampleResult {
	return f.takeSampleIn(t, f.newSession(t, f.target), request)
}

func (f *fixture) takeSampleIn(t *testing.T, current *session, request audit.SampleRequest) audit.SampleResult {
	request.Stream, request.OpenedAt, request.Duration = testStream, f.sampler.GetTime(), 30*publishInterval
	return current.takeSample(t.Context(), request)
}

// runJuror runs a juror's audit to its end.
func (f *fixture) runJuror(t *testing.T, kind apiv1.PanelKind, charge apiv1.Charge, duration time.Duration) *apiv1.CastVote {
	courtCase := &apiv1.Case{AccusedId: accusedID, Charge: charge, Panels: []*apiv1.Panel{{Kind: kind, SeatMessageBudget: 3000}}}
	now := f.sampler.GetTime()
	examination := audit.NewJurorAudit(testEpoch, audit.Duty{Case: courtCase, SeatCount: 1, Deadline: now.Add(duration)}, f.target, now, NewSecretRandom())
	f.sampler.Run(t.Context(), f.target, examination.Audit, new(sync.Mutex))
	require.True(t, examination.IsDone())
	return examination.GetBallot()
}

func applyAlways(action relay.Action) func(*relay.SubscriptionInfo, relay.Delivery) relay.Decision {
	return func(_ *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
		return relay.Decision{Action: action, NotBefore: delivery.Now.Add(3 * testDeadline)}
	}
}
