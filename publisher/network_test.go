package publisher_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/publisher"
)

const (
	relayCount  = 5
	streamName  = "quotes"
	epochLength = 10 * time.Second
)

// testNetwork is a ledger and the relays of one stream, on loopback.
type testNetwork struct {
	t       *testing.T
	ctx     context.Context
	ledger  *ledgertest.Cluster
	sponsor ledgertest.Sponsor
	relays  []*relay.Server
	stream  protocol.StreamID
	route   *apiv1.StreamRoute
	config  publisher.Config
	keyPath string
}

func startNetwork(t *testing.T) *testNetwork { return startNetworkWithEpochLength(t, epochLength) }

func startNetworkWithEpochLength(t *testing.T, epochLength time.Duration) *testNetwork {
	t.Parallel()
	return startSerialNetwork(t, epochLength)
}

func startSerialNetwork(t *testing.T, epochLength time.Duration) *testNetwork {
	ledger := ledgertest.Start(t, ledgertest.Config{EpochLength: epochLength})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	n := &testNetwork{t: t, ctx: ctx, ledger: ledger, sponsor: ledger.AddSponsor("sponsor", "127.0.0.1:1")}
	n.keyPath = filepath.Join(t.TempDir(), "publisher.key")
	publisherKey, err := keyfile.Generate(n.keyPath)
	require.NoError(t, err)
	n.config = publisher.Config{Ledger: ledger.Client, Key: publisherKey, StreamNames: []string{streamName}}
	for range relayCount {
		key := identity.GenerateKey()
		listener, err := relay.Listen(relay.ListenerConfig{Key: key, Address: "127.0.0.1:0"})
		require.NoError(t, err)
		server, err := relay.Start(relay.Config{Network: ledger.Client.NetworkID(), Key: key, EpochLength: epochLength, Listener: listener})
		require.NoError(t, err)
		t.Cleanup(func() { _ = server.Close() })
		ledger.Submit(ledger.AdminKey, ledger.Client.NewJoinRelay(ledger.AdminKey.Public(), key, listener.Addr().String(), protocol.Amount(ledger.Genesis.GetParameters().GetMinStake())))
		n.relays = append(n.relays, server)
	}
	n.stream = ledger.AddStream(n.sponsor, &apiv1.StreamSettings{Name: streamName, PublisherKey: n.config.Key.Public().Bytes(), RelayCount: relayCount, PayPerEpoch: 1000, DeadlineMs: 2000})
	n.distributeRoute()
	return n
}

func (n *testNetwork) distributeRoute() {
	n.ledger.WaitUntil("every position is filled", func() bool {
		var err error
		n.route, err = n.ledger.Client.GetStreamRoute(n.ctx, n.stream)
		require.NoError(n.t, err)
		return !slices.ContainsFunc(n.route.GetRelays(), func(endpoint *apiv1.RelayEndpoint) bool { return endpoint.GetRelayId() == 0 })
	})
	for _, server := range n.relays {
		server.SetRoutes([]*apiv1.StreamRoute{n.route})
	}
}

func (n *testNetwork) openPublisher() *publisher.Publisher {
	opened, err := publisher.Open(n.ctx, n.config)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func (n *testNetwork) publishConfirmed(sender *publisher.Publisher, payloads ...string) error {
	for _, payload := range payloads {
		if _, err := sender.Publish(n.ctx, n.stream, []byte(payload)); err != nil {
			return err
		}
	}
	return sender.Flush(n.ctx)
}

// testFeed is a subscription to one relay, without repairs, so it shows exactly what the publisher sent.
type testFeed struct {
	*testNetwork
	connection *relayclient.Connection
	head       protocol.Sequence
}

func (n *testNetwork) openFeed() *testFeed {
	key, network := identity.GenerateKey(), n.ledger.Client.NetworkID()
	issued := ticket.NewStream(network, n.route).Issue(n.sponsor.ServiceKey, 1, key.Public(), protocol.NewTimestamp(time.Now().Add(time.Hour)))
	connection, ack, err := relayclient.Subscribe(n.ctx, nil, n.route.GetRelays()[0], network, key, &apiv1.Subscribe{Ticket: issued})
	require.NoError(n.t, err)
	context.AfterFunc(n.ctx, connection.Close)
	return &testFeed{testNetwork: n, connection: connection, head: protocol.Sequence(ack.GetHead())}
}

// waitForRun returns once the relay has the run's first heartbeat. A run starts with a majority, and a relay that attaches later gets the latest batch first.
func (f *testFeed) waitForRun() {
	for {
		frame, err := f.connection.ReadFrame()
		if require.NoError(f.t, err); frame.Type() == wire.TypeHeartbeat {
			return
		}
	}
}

func (f *testFeed) readBatch() (wire.Frame, wire.Header) {
	for {
		frame, err := f.connection.ReadFrame()
		require.NoError(f.t, err)
		if frame.Type() == wire.TypeBatch {
			header, err := frame.DecodeHeader()
			require.NoError(f.t, err)
			return frame, header
		}
	}
}

func (f *testFeed) deriveKey(header wire.Header) (payloadkey.ID, payloadkey.Key) {
	secret, err := payloadkey.NewIssuerSecret(f.sponsor.ServiceKey, f.config.Key.Public())
	require.NoError(f.t, err)
	return secret.DeriveKey(protocol.GetStreamScope(f.ledger.Client.NetworkID(), f.route), payloadkey.GetHour(header.GetPublishTime()))
}

func (f *testFeed) skipBatch() (hasCurrentKey bool) {
	_, header := f.readBatch()
	keyID, _ := f.deriveKey(header)
	f.head = header.GetHead()
	return header.KeyID == keyID
}

// expectMessages takes each message as its subject followed by its payload, and a marker for each break in continuity.
// Like a subscriber, it has only the payload keys of the current keys and time.
func (f *testFeed) expectMessages(expected ...string) {
	f.t.Helper()
	var actual []string
	for len(actual) < len(expected) {
		frame, header := f.readBatch()
		require.WithinDuration(f.t, time.Now(), header.GetPublishTime(), 5*time.Minute)
		if continuity := header.Classify(f.head); continuity != wire.Contiguous {
			actual = append(actual, "<"+continuity.String()+">")
		}
		_, key := f.deriveKey(header)
		messages, err := wiretest.DecryptBatch(frame, key)
		require.NoError(f.t, err)
		for _, message := range messages {
			actual = append(actual, message.Subject+string(message.Payload))
		}
		f.head = header.GetHead()
	}
	for index, message := range expected {
		require.Equal(f.t, message, actual[index], "message %d", index)
	}
}

func newPayloads(count, size int) []string {
	payloads := make([]string, count)
	for index := range payloads {
		payloads[index] = fmt.Sprintf("%0*d", size, index)
	}
	return payloads
}

// halfOpenDialer's connections discard their traffic, without an error, once resetCount changes. Later ones work.
type halfOpenDialer struct{ resetCount atomic.Int32 }

type halfOpenConnection struct {
	net.Conn
	isHalfOpen func() bool
}

func (d *halfOpenDialer) dial(ctx context.Context, network, address string) (net.Conn, error) {
	initialCount := d.resetCount.Load()
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return halfOpenConnection{connection, func() bool { return d.resetCount.Load() != initialCount }}, nil
}

func (c halfOpenConnection) Read(buffer []byte) (int, error) {
	for {
		if byteCount, err := c.Conn.Read(buffer); err != nil || !c.isHalfOpen() {
			return byteCount, err
		}
	}
}

func (c halfOpenConnection) Write(buffer []byte) (int, error) {
	if c.isHalfOpen() {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}
