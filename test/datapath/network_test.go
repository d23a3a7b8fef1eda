// Package datapath_test runs a ledger, a sponsor's daemon, relays, a publisher and subscribers on real sockets.
package datapath_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuer"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/sponsornode"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	relayCount = 5
	shardCount = 2
	streamName = "quotes"
)

var tokenSecret = bytes.Repeat([]byte{7}, issuer.MinTokenSecretSize)

// faultInjector applies one replaceable decision to each live message.
type faultInjector struct {
	decide    atomic.Pointer[func(relay.Delivery) relay.Decision]
	isStalled atomic.Bool
	// includesBacklog extends decide to backlogs and repairs.
	includesBacklog  atomic.Bool
	dropsCheckpoints atomic.Bool
	refusesRepairs   atomic.Bool
	alterAck         atomic.Pointer[func(relay.SubscriptionKind, *apiv1.SubscribeAck)]
}

func (f *faultInjector) AdmitSubscription(subscription *relay.SubscriptionInfo) bool {
	return subscription.Kind == relay.KindLive || !f.refusesRepairs.Load()
}

func (*faultInjector) InterceptProbe(*apiv1.Probe) *apiv1.Receipt { return nil }
func (f *faultInjector) IsStalled(protocol.StreamID) bool         { return f.isStalled.Load() }

func (f *faultInjector) InterceptDelivery(_ *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
	if delivery.Kind == relay.DeliveryCheckpoint && f.dropsCheckpoints.Load() {
		return relay.Decision{Action: relay.ActionDrop}
	}
	isSelected := delivery.Kind == relay.DeliveryLive || (delivery.Kind == relay.DeliveryBacklog && f.includesBacklog.Load())
	if decide := f.decide.Load(); decide != nil && isSelected {
		return (*decide)(delivery)
	}
	return relay.Decision{}
}

func (f *faultInjector) InterceptAck(kind relay.SubscriptionKind, ack *apiv1.SubscribeAck) {
	if alterAck := f.alterAck.Load(); alterAck != nil {
		(*alterAck)(kind, ack)
	}
}

type testRelay struct {
	faultInjector
	key    identity.PrivateKey
	server *relay.Server
}

// networkTiming has a ticketLifetime of 0 for the issuer's default.
type networkTiming struct{ epochLength, deadline, ticketLifetime time.Duration }

var defaultTiming = networkTiming{epochLength: 20 * time.Second, deadline: 5 * time.Second}

type testNetwork struct {
	networkTiming
	t               *testing.T
	ctx             context.Context
	ledger          *ledgertest.Cluster
	sponsor         ledgertest.Sponsor
	issuerAddresses []string
	issuerURLs      []string
	stopIssuers     func()
	relays          map[protocol.RelayID]*testRelay
	stream          protocol.StreamID
	publisherConfig publisher.Config
	publisher       *publisher.Publisher
	publishedCount  int
	lastSequence    protocol.Sequence
	lossReports     chan relay.LossReport
}

func startNetwork(t *testing.T) *testNetwork { return startTimedNetwork(t, defaultTiming) }

func startTimedNetwork(t *testing.T, timing networkTiming) *testNetwork {
	t.Parallel()
	ledger := ledgertest.Start(t, ledgertest.Config{EpochLength: timing.epochLength})
	n := &testNetwork{networkTiming: timing, t: t, ctx: ledger.NewContext(), ledger: ledger, relays: map[protocol.RelayID]*testRelay{}, lossReports: make(chan relay.LossReport, 1000)}
	for range relayCount {
		n.addRelay()
	}
	n.startIssuers()
	n.publisherConfig = publisher.Config{Ledger: ledger.Client, Key: identity.GenerateKey(), StateDirectory: t.TempDir(), StreamNames: []string{streamName}}
	n.stream = ledger.AddStream(n.sponsor, &apiv1.StreamSettings{
		Name: streamName, PublisherKey: n.publisherConfig.Key.Public().Bytes(), RelayCount: relayCount, PayPerEpoch: 100, DeadlineMs: timing.deadline.Milliseconds(),
	})
	ledger.WaitUntil("every position is filled", func() bool {
		route, err := ledger.Client.GetStreamRoute(n.ctx, n.stream)
		require.NoError(t, err)
		for _, assigned := range n.relays {
			assigned.server.SetRoutes([]*apiv1.StreamRoute{route})
		}
		return !slices.ContainsFunc(route.GetRelays(), func(endpoint *apiv1.RelayEndpoint) bool { return endpoint.GetRelayId() == 0 })
	})
	n.openPublisher()
	return n
}

func (n *testNetwork) addRelay() {
	added := &testRelay{key: identity.GenerateKey()}
	var err error
	added.server, err = relay.Start(relay.Config{
		Network: n.ledger.Client.NetworkID(), Key: added.key, EpochLength: n.epochLength, ListenAddress: "127.0.0.1:0", WebSocketAddress: "127.0.0.1:0",
		Interceptor: added, OnLossReport: func(report relay.LossReport) { n.lossReports <- report },
	})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = added.server.Close() })
	stake := protocol.Amount(n.ledger.Genesis.GetParameters().GetMinStake())
	join := n.ledger.Client.NewJoinRelay(n.ledger.AdminKey.Public(), added.key, added.server.Addr().String(), stake)
	join.GetJoinRelay().WebsocketUrl = "ws://" + added.server.WebSocketAddr().String()
	n.relays[protocol.RelayID(n.ledger.Submit(n.ledger.AdminKey, join)[0])] = added
}

func (n *testNetwork) startIssuers() {
	listeners := make([]net.Listener, shardCount)
	for index := range listeners {
		var err error
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(n.t, err)
		n.issuerAddresses = append(n.issuerAddresses, listeners[index].Addr().String())
	}
	n.sponsor = n.ledger.AddSponsor("sponsor", n.issuerAddresses...)
	ctx, cancel := context.WithCancel(n.ctx)
	var daemons sync.WaitGroup
	for index, listener := range listeners {
		browserListener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(n.t, err)
		n.issuerURLs = append(n.issuerURLs, "http://"+browserListener.Addr().String())
		config := sponsornode.Config{
			Genesis: n.ledger.Genesis, ServiceKey: n.sponsor.ServiceKey, DataDirectory: n.t.TempDir(), TicketLifetime: n.ticketLifetime,
			IssuerListener: listener, BrowserListener: browserListener, IssuerIndex: index, Access: issuer.Access{TokenSecret: tokenSecret},
		}
		daemons.Go(func() {
			if err := sponsornode.Run(ctx, config); err != nil {
				n.t.Error(err)
			}
		})
	}
	n.stopIssuers = func() { cancel(); daemons.Wait() }
	n.t.Cleanup(n.stopIssuers)
}

func (n *testNetwork) openPublisher() {
	opened, err := publisher.Open(n.ctx, n.publisherConfig)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, opened.Close()) })
	n.publisher = opened
}

// newRequest names the shard that does not serve the stream, so every subscription follows a redirect.
func (n *testNetwork) newRequest(name string) subscriber.Request {
	token, err := issuer.NewToken(tokenSecret, "test", []string{"*"}, time.Now().Add(time.Hour))
	require.NoError(n.t, err)
	address := n.issuerAddresses[(int(n.stream)+1)%shardCount]
	return subscriber.Request{Token: token, Source: subscriber.Source{IssuerAddress: address, ServiceKey: n.sponsor.ServiceKey.Public(), StreamName: name}}
}

func (n *testNetwork) trySubscribe(request subscriber.Request) (*subscriber.Subscription, error) {
	client := subscriber.NewClient(subscriber.Config{})
	n.t.Cleanup(client.Close)
	subscription, err := client.Subscribe(n.ctx, request)
	if err == nil {
		n.t.Cleanup(subscription.Close)
	}
	return subscription, err
}

// subscribe returns a subscription that has received one message, and the relay that delivered it.
func (n *testNetwork) subscribe() (*subscriber.Subscription, protocol.RelayID) {
	subscription, err := n.trySubscribe(n.newRequest(streamName))
	require.NoError(n.t, err)
	return subscription, n.exchangeMessages(subscription, 1).Relay
}

// publishMessages returns the payloads, once every reachable relay has them.
func (n *testNetwork) publishMessages(count, size int) [][]byte {
	payloads := make([][]byte, count)
	for index := range payloads {
		n.publishedCount++
		payloads[index] = fmt.Appendf(nil, "%0*d", size, n.publishedCount)
		var err error
		n.lastSequence, err = n.publisher.Publish(n.ctx, n.stream, payloads[index])
		require.NoError(n.t, err)
	}
	require.NoError(n.t, n.publisher.Flush(n.ctx))
	return payloads
}

// requireMessages fails unless exactly the expected payloads come next. It returns the last message.
func (n *testNetwork) requireMessages(subscription *subscriber.Subscription, expected [][]byte) (message subscriber.Message) {
	for _, payload := range expected {
		var err error
		message, err = subscription.Next(n.ctx)
		require.NoError(n.t, err)
		require.Equal(n.t, string(payload), string(message.Payload))
	}
	return message
}

func (n *testNetwork) exchangeMessages(subscription *subscriber.Subscription, count int) subscriber.Message {
	return n.requireMessages(subscription, n.publishMessages(count, 8))
}
