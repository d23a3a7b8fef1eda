// Package datapath_test runs a ledger, a sponsor's daemons, relays, a publisher and subscribers on real sockets.
package datapath_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	relayCount  = 5
	issuerCount = 2
	streamName  = "quotes"
	// testTimeout covers all of a test's waits together. Each has ledgertest.Timeout, so that no test passes by waiting
	// for a periodic renewal.
	testTimeout = 10 * time.Minute
)

var tokenSecret = bytes.Repeat([]byte{7}, issuer.MinTokenSecretSize)

// networkOptions has the product's default for each zero field, except epochLength and deadline.
type networkOptions struct {
	epochLength, deadline, ticketLifetime time.Duration
	relayCount, maxTicketsPerAccount      int
	ledgerNodeCount                       int
	relayLimits                           relay.Limits
}

var longEpochOptions = networkOptions{epochLength: 10 * time.Minute}

type testIssuer struct {
	address, browserURL, dataDirectory string
	stop                               func()
}

type testNetwork struct {
	networkOptions
	t               testing.TB
	ctx             context.Context
	logger          *slog.Logger
	ledger          *ledgertest.Cluster
	sponsor         ledgertest.Sponsor
	issuers         [issuerCount]testIssuer
	issuerDials     [issuerCount]transport.DialFunc
	relays          map[protocol.RelayID]*testRelay
	stream          protocol.StreamID
	publisherConfig publisher.Config
	publisher       *publisher.Publisher
	publishedCount  int
	lastSequence    protocol.Sequence
	lossReports     chan relay.LossReport
	partition       partition
	// nextTokenSecret, when set, replaces tokenSecret at the issuers' next start.
	nextTokenSecret []byte
}

func startNetwork(t *testing.T, options networkOptions) *testNetwork {
	t.Parallel()
	return newNetwork(t, options)
}

func newNetwork(t testing.TB, options networkOptions) *testNetwork {
	n := newIdleNetwork(t, options)
	n.openPublisher()
	n.waitForRegisteredRun()
	return n
}

// waitForRegisteredRun returns once a relay has shown a frame that is not provisional. A publisher starts in the background, and
// provisionally if the ledger stalls, which rightly gives each subscription until then a possible gap.
func (n *testNetwork) waitForRegisteredRun() {
	key, network, route := identity.GenerateKey(), n.ledger.Client.NetworkID(), n.getRoute()
	// No issuer signs this ticket, because a restarted counter would inherit the observer.
	issued := ticket.NewStream(network, route).Issue(n.sponsor.ServiceKey, 1, key.Public(), protocol.NewTimestamp(time.Now().Add(time.Minute)))
	n.ledger.WaitUntil("the run is registered", func() bool {
		connection, ack, err := relayclient.Subscribe(n.ctx, nil, route.GetRelays()[0], network, key, &apiv1.Subscribe{Ticket: issued})
		if err != nil {
			return false
		}
		connection.Close()
		header, _ := wire.HeadProof(ack.GetHeadProof()).DecodeHeader() // An empty proof has the zero Header.
		return header.RunID != 0 && !header.IsProvisional
	})
	for _, running := range n.relays {
		n.ledger.WaitUntil("the observer has left", func() bool { return running.server.GetStatistics().SubscriptionCount == 0 })
	}
}

// newIdleNetwork has a stream that has had no publisher.
func newIdleNetwork(t testing.TB, options networkOptions) *testNetwork {
	options.epochLength, options.deadline = cmp.Or(options.epochLength, 20*time.Second), cmp.Or(options.deadline, 5*time.Second)
	options.relayCount = cmp.Or(options.relayCount, relayCount)
	ledger := ledgertest.Start(t, ledgertest.Config{
		NodeCount: options.ledgerNodeCount, EpochLength: options.epochLength,
		AdjustGenesis: func(g *apiv1.Genesis) { g.FormatVersion = genesis.MaxFormatVersion },
	})
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	t.Cleanup(cancel)
	n := &testNetwork{
		networkOptions: options, t: t, ctx: ctx, logger: slog.New(slog.DiscardHandler), ledger: ledger,
		relays: map[protocol.RelayID]*testRelay{}, lossReports: make(chan relay.LossReport, 1000),
	}
	for range options.relayCount {
		n.addRelay()
	}
	n.setRoutes() // The relays see the stream open.
	n.sponsor = ledger.AddSponsor("sponsor", "127.0.0.1:1")
	n.startIssuers(1)
	n.publisherConfig = publisher.Config{Ledger: ledger.Client, Key: identity.GenerateKey(), StateDirectory: t.TempDir(), StreamNames: []string{streamName}, Logger: n.logger}
	n.addStream()
	return n
}

func (n *testNetwork) addStream() {
	n.stream = n.ledger.AddStream(n.sponsor, &apiv1.StreamSettings{
		Name: streamName, PublisherKey: n.publisherConfig.Key.Public().Bytes(), RelayCount: uint32(n.relayCount), PayPerEpoch: 100, DeadlineMs: n.deadline.Milliseconds(),
	})
	n.ledger.WaitUntil("every position is filled", func() bool {
		return !slices.ContainsFunc(n.getRoute().GetRelays(), func(endpoint *apiv1.RelayEndpoint) bool { return endpoint.GetRelayId() == 0 })
	})
	n.setRoutes(n.getRoute())
}

func (n *testNetwork) getRoute() *apiv1.StreamRoute {
	route, err := n.ledger.Client.GetStreamRoute(n.ctx, n.stream)
	require.NoError(n.t, err)
	return route
}

func (n *testNetwork) setRoutes(routes ...*apiv1.StreamRoute) {
	for _, assigned := range n.relays {
		assigned.server.SetRoutes(routes)
	}
}

// listen chooses a port when address is empty.
func (n *testNetwork) listen(address string) (listener net.Listener) {
	n.ledger.WaitUntil("the address is free", func() bool {
		var err error
		listener, err = net.Listen("tcp", cmp.Or(address, "127.0.0.1:0"))
		return err == nil
	})
	return listener
}

// startIssuers registers the sponsor's service key with the given serial, unless that is 0, and runs issuers with it.
// They keep their addresses across restarts.
func (n *testNetwork) startIssuers(serial uint64) {
	serviceKey := n.sponsor.ServiceKey
	var listeners [issuerCount]net.Listener
	for index := range listeners {
		listeners[index] = n.listen(n.issuers[index].address)
		n.issuers[index].address = listeners[index].Addr().String()
	}
	if serial > 0 {
		n.registerServiceKey(serial)
	}
	access := issuer.Access{TokenSecrets: [][]byte{tokenSecret}}
	if n.nextTokenSecret != nil {
		access.TokenSecrets[0] = n.nextTokenSecret
	}
	for index, listener := range listeners {
		config := sponsornode.Config{
			Genesis: n.ledger.Genesis, ServiceKey: serviceKey, DataDirectory: cmp.Or(n.issuers[index].dataDirectory, n.t.TempDir()), Logger: n.logger,
			TicketLifetime: n.ticketLifetime, MaxTicketsPerSubject: n.maxTicketsPerAccount,
			IssuerListener: listener, BrowserListener: n.listen(strings.TrimPrefix(n.issuers[index].browserURL, "http://")),
			IssuerIndex: index, Access: access, Dial: n.issuerDials[index],
		}
		ctx, cancel := context.WithCancel(n.ctx)
		var daemon sync.WaitGroup
		daemon.Go(func() {
			if err := sponsornode.Run(ctx, config); err != nil {
				n.t.Error(err)
			}
		})
		n.issuers[index] = testIssuer{
			address: listener.Addr().String(), browserURL: "http://" + config.BrowserListener.Addr().String(), stop: func() { cancel(); daemon.Wait() },
			dataDirectory: config.DataDirectory,
		}
		n.t.Cleanup(n.issuers[index].stop)
	}
}

func (n *testNetwork) registerServiceKey(serial uint64) {
	serviceKey := n.sponsor.ServiceKey.Public()
	services := &apiv1.SponsorServices{ServiceKey: serviceKey.Bytes(), Endorsement: ticket.EndorseServiceKey(n.sponsor.Key, n.ledger.Client.NetworkID(), serviceKey, serial)}
	for _, registered := range n.issuers {
		services.IssuerAddresses = append(services.IssuerAddresses, registered.address)
	}
	n.ledger.Submit(n.sponsor.Key, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_SetSponsorServices{SetSponsorServices: services}})
}

func (n *testNetwork) stopIssuers() {
	for _, running := range n.issuers {
		running.stop()
	}
}

func (n *testNetwork) openPublisher() {
	opened, err := publisher.Open(n.ctx, n.publisherConfig)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = opened.Close() }) // publishMessages has checked every confirmation.
	n.publisher = opened
}

func (n *testNetwork) restartPublisher() {
	require.NoError(n.t, n.publisher.Close())
	n.openPublisher()
}

func (n *testNetwork) newToken(claims issuer.Claims) string {
	claims.Subject, claims.Streams = cmp.Or(claims.Subject, "test"), []string{"*"}
	if claims.Expiry.IsZero() {
		claims.Expiry = time.Now().Add(time.Hour)
	}
	token, err := issuer.NewToken(tokenSecret, claims)
	require.NoError(n.t, err)
	return token
}

// newRequest names issuer 0. All requests use one account, and therefore have the same primary.
func (n *testNetwork) newRequest() subscriber.Request {
	address := n.issuers[0].address
	return subscriber.Request{Token: n.newToken(issuer.Claims{}), Source: subscriber.Source{IssuerAddress: address, ServiceKey: n.sponsor.ServiceKey.Public(), StreamName: streamName}}
}

func (n *testNetwork) trySubscribe(ctx context.Context, config subscriber.Config, request subscriber.Request) (*subscriber.Subscription, error) {
	client := subscriber.NewClient(config)
	n.t.Cleanup(client.Close)
	subscription, err := client.Subscribe(ctx, request)
	if err == nil {
		n.t.Cleanup(subscription.Close)
	}
	return subscription, err
}

func (n *testNetwork) subscribeWith(request subscriber.Request) *subscriber.Subscription {
	subscription, err := n.trySubscribe(n.ledger.NewContext(), subscriber.Config{}, request)
	require.NoError(n.t, err)
	return subscription
}

// subscribe returns a subscription that has received one message, and its primary.
func (n *testNetwork) subscribe() (*subscriber.Subscription, *testRelay) {
	n.publishToAllRelays(1, 8)
	subscription := n.subscribeWith(n.newRequest())
	n.exchangeMessages(subscription, 1)
	return subscription, n.relays[subscription.GetStats().PrimaryRelay]
}

// publishMessages returns the payloads, once they are confirmed.
func (n *testNetwork) publishMessages(count, size int) [][]byte {
	payloads, ctx := make([][]byte, count), n.ledger.NewContext()
	for index := range payloads {
		n.publishedCount++
		payloads[index] = fmt.Appendf(nil, "%0*d", size, n.publishedCount)
		var err error
		n.lastSequence, err = n.publisher.Publish(ctx, n.stream, payloads[index])
		require.NoError(n.t, err)
	}
	require.NoError(n.t, n.publisher.Flush(ctx))
	return payloads
}

// publishBatches publishes each message in a batch of its own.
func (n *testNetwork) publishBatches(count int) (payloads [][]byte) {
	for range count {
		payloads = append(payloads, n.publishMessages(1, 8)...)
	}
	return payloads
}

// publishToAllRelays also waits for the relays outside the majority. It requires that none has restarted.
func (n *testNetwork) publishToAllRelays(count, size int) [][]byte {
	payloads := n.publishMessages(count, size)
	for _, receiver := range n.relays {
		n.ledger.WaitUntil("the relay has every message", func() bool { return receiver.server.GetStatistics().ReceivedCount >= uint64(n.publishedCount) })
	}
	return payloads
}

// requireMessages fails unless exactly the expected payloads come next. It returns the last message.
func (n *testNetwork) requireMessages(subscription *subscriber.Subscription, expected [][]byte) (message subscriber.Message) {
	n.t.Helper()
	ctx := n.ledger.NewContext()
	for _, payload := range expected {
		var err error
		if message, err = subscription.Next(ctx); err != nil {
			n.t.Fatalf("expected message %s: %v; status: %s; %+v", bytes.TrimLeft(payload, "0"), err, subscription.GetStatus(), subscription.GetStats())
		}
		require.Equal(n.t, string(payload), string(message.Payload))
	}
	return message
}

func (n *testNetwork) requireGap(subscription *subscriber.Subscription) (gap *subscriber.GapError) {
	n.t.Helper()
	message, err := subscription.Next(n.ledger.NewContext())
	require.ErrorAs(n.t, err, &gap, "received sequence %d; status: %s; %+v", message.Sequence, subscription.GetStatus(), subscription.GetStats())
	return gap
}

func (n *testNetwork) exchangeMessages(subscription *subscriber.Subscription, count int) subscriber.Message {
	n.t.Helper()
	return n.requireMessages(subscription, n.publishBatches(count))
}

func (n *testNetwork) waitForState(subscription *subscriber.Subscription, expected subscriber.State) {
	n.t.Helper()
	n.ledger.WaitUntil(string(expected), func() bool { return subscription.GetStatus().State == expected })
}
