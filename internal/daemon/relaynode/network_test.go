package relaynode_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/daemon/relaynode"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	epochLength     = 20 * time.Second
	relayCount      = 5
	streamName      = "quotes"
	publishInterval = 50 * time.Millisecond
	// idleTicketCount tickets without a connection give the network the reported traffic that pays for audits.
	idleTicketCount = 2500
	subscriberCount = 40
)

// network is a ledger, a sponsor, a publisher and relayCount relay daemons that all carry one stream.
type network struct {
	*ledgertest.Cluster
	t      *testing.T
	ctx    context.Context
	tasks  *sync.WaitGroup
	source subscriber.Source
	relays []*testRelay
}

// testRelay is one relay daemon.
type testRelay struct {
	ledgertest.Relay
	address string
	config  relaynode.Config
	stop    func()
	node    atomic.Pointer[relaynode.Node]

	dropPercent atomic.Int32
	// isCutOff fails the relay's covert subscriptions.
	isCutOff atomic.Bool
	logMutex sync.Mutex
	log      bytes.Buffer
}

// droppingListener makes its relay omit dropPercent of the batches to subscribers.
type droppingListener struct {
	relay.Listener
	dropPercent *atomic.Int32
}

func (l droppingListener) Accept() (*relay.Client, error) {
	accepted, err := l.Listener.Accept()
	if err == nil && accepted.FirstFrame.Type() == wire.TypeSubscribe {
		accepted.Conn = droppingConn{accepted.Conn, l.dropPercent}
	}
	return accepted, err
}

type droppingConn struct {
	net.Conn
	dropPercent *atomic.Int32
}

func (c droppingConn) Write(frames []byte) (int, error) {
	var kept []byte
	for reader := wire.NewReader(bytes.NewReader(frames)); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			_, err = c.Conn.Write(kept)
			return len(frames), err
		}
		if frame.Type() != wire.TypeBatch || rand.Int32N(100) >= c.dropPercent.Load() {
			kept = append(kept, frame...)
		}
	}
}

func (r *testRelay) Write(line []byte) (int, error) {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	return r.log.Write(line)
}

func (r *testRelay) getLog() string {
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	return r.log.String()
}

func (r *testRelay) dialCovertly(ctx context.Context, network, address string) (net.Conn, error) {
	if r.isCutOff.Load() {
		return nil, os.ErrDeadlineExceeded
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

func listen(t *testing.T, host string) net.Listener {
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(t, err)
	return listener
}

func startNetwork(t *testing.T, hasSentinel bool) *network {
	t.Parallel()
	n := &network{Cluster: ledgertest.Start(t, ledgertest.Config{EpochLength: epochLength}), t: t, tasks: new(sync.WaitGroup)}
	ctx, cancel := context.WithCancel(context.Background())
	n.ctx = ctx
	t.Cleanup(func() { cancel(); n.tasks.Wait() })
	for range relayCount {
		n.addRelay()
	}
	sponsor := n.startSponsor(hasSentinel)
	publisherKey := identity.GenerateKey()
	stream := n.AddStream(sponsor, &apiv1.StreamSettings{
		Name: streamName, PublisherKey: publisherKey.Public().Bytes(), RelayCount: relayCount, PayPerEpoch: 1000, DeadlineMs: 10_000,
	})
	n.startPublisher(publisherKey, stream)
	n.startSubscribers()
	n.WaitUntil("the ledger knows the traffic", func() bool { return n.GetStatus().DeliveriesPerEpoch > idleTicketCount*300 })
	n.Launch()
	return n
}

func (n *network) addRelay() {
	// A loopback address of its own keeps the port free for a restart.
	listener := listen(n.t, fmt.Sprintf("127.77.%d.%d", rand.IntN(250), 1+rand.IntN(250)))
	require.NoError(n.t, listener.Close())
	added := &testRelay{address: listener.Addr().String(), Relay: n.AddRelay(listener.Addr().String(), 10_000)}
	added.config = relaynode.Config{
		Genesis: n.Genesis, Key: added.NodeKey, DataDirectory: n.t.TempDir(),
		AuditDial: added.dialCovertly, OnReady: added.node.Store,
		Logger: slog.New(slog.NewTextHandler(added, nil)),
	}
	n.relays = append(n.relays, added)
	n.startRelay(added)
	n.t.Cleanup(func() {
		added.stop()
		if n.t.Failed() {
			n.t.Logf("log of relay %d:\n%s", added.ID, added.getLog())
		}
	})
}

func (n *network) startRelay(started *testRelay) {
	ctx, cancel := context.WithCancel(n.ctx)
	var running sync.WaitGroup
	started.node.Store(nil)
	listener, err := relay.Listen(relay.ListenerConfig{Key: started.NodeKey, Address: started.address, Logger: started.config.Logger})
	require.NoError(n.t, err)
	started.config.Listener = droppingListener{listener, &started.dropPercent}
	running.Go(func() { assert.NoError(n.t, relaynode.Run(ctx, started.config)) })
	started.stop = func() { cancel(); running.Wait() }
	n.WaitUntil("the relay is ready", func() bool { return started.node.Load() != nil })
}

func (n *network) startSponsor(hasSentinel bool) ledgertest.Sponsor {
	config := sponsornode.Config{
		Genesis: n.Genesis, DataDirectory: n.t.TempDir(), IssuerListener: listen(n.t, "127.0.0.1"),
		Access: issuer.Access{IsPublic: true}, Logger: slog.New(slog.DiscardHandler),
	}
	issuerAddresses := []string{config.IssuerListener.Addr().String()}
	sponsor := n.AddSponsor("sponsor", issuerAddresses...)
	if config.ServiceKey = sponsor.ServiceKey; hasSentinel {
		config.SentinelListener = listen(n.t, "127.0.0.1")
		n.SetServices(sponsor, issuerAddresses, []string{config.SentinelListener.Addr().String()})
	}
	n.source = subscriber.Source{IssuerAddress: issuerAddresses[0], ServiceKey: sponsor.ServiceKey.Public(), StreamName: streamName}
	n.tasks.Go(func() { assert.NoError(n.t, sponsornode.Run(n.ctx, config)) })
	return sponsor
}

func (n *network) startPublisher(key identity.PrivateKey, stream protocol.StreamID) {
	opened, err := publisher.Open(n.NewContext(), publisher.Config{
		Ledger: n.NewClient(key), Key: key, StateDirectory: n.t.TempDir(), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(n.t, err)
	n.tasks.Go(func() {
		defer opened.Close()
		// A fixed schedule keeps the reported rate true on a busy machine.
		for next := time.Now(); retry.Sleep(n.ctx, time.Until(next)) == nil; next = next.Add(publishInterval) {
			_, _ = opened.Publish(n.ctx, stream, []byte("payload")) // It fails only while the test ends.
		}
	})
	n.WaitUntil("every relay receives messages", func() bool {
		for _, carrier := range n.relays {
			if carrier.node.Load().Server.GetStatistics().ReceivedCount == 0 {
				return false
			}
		}
		return true
	})
}

func (n *network) startSubscribers() {
	subscribers := subscriber.NewClient(subscriber.Config{})
	for range subscriberCount {
		var subscription *subscriber.Subscription
		n.WaitUntil("the issuer knows the stream", func() bool {
			subscription, _ = subscribers.Subscribe(n.ctx, subscriber.Request{Source: n.source})
			return subscription != nil
		})
		n.tasks.Go(func() {
			defer subscription.Close()
			for n.ctx.Err() == nil {
				_, _ = subscription.Next(n.ctx) // The subscriber package's own tests check what arrives.
			}
		})
	}
	const holderCount = 10
	var granted sync.WaitGroup
	for range holderCount {
		granted.Add(1)
		n.tasks.Go(func() { n.holdIdleTickets(idleTicketCount/holderCount, sync.OnceFunc(granted.Done)) })
	}
	granted.Wait()
}

// holdIdleTickets renews them as subscribers do, so that the reported traffic outlasts a slow test.
func (n *network) holdIdleTickets(ticketCount int, onGranted func()) {
	defer onGranted()
	issuers := issuerclient.NewPool(nil)
	defer issuers.Close()
	sessions := make([]*issuerclient.Session, ticketCount)
	for index := range sessions {
		sessions[index] = issuers.NewSession(n.source.IssuerAddress, n.source.ServiceKey, streamName, identity.GenerateKey())
	}
	for next := time.Now(); retry.Sleep(n.ctx, time.Until(next)) == nil; next = next.Add(2 * epochLength) {
		for _, session := range sessions {
			_, err := session.RequestGrant(n.ctx, "")
			for deadline := time.Now().Add(ledgertest.Timeout); connect.CodeOf(err) == connect.CodeDeadlineExceeded && time.Now().Before(deadline); {
				_, err = session.RequestGrant(n.ctx, "")
			}
			if n.ctx.Err() != nil || !assert.NoError(n.t, err) {
				return
			}
		}
		onGranted()
	}
}

func (n *network) flagRelay(flagger, accused *testRelay) protocol.CaseID {
	flag := &apiv1.FlagRelay{AccusedId: uint32(accused.ID), Charge: apiv1.Charge_CHARGE_DROPPING, Samples: &apiv1.SampleSummary{}}
	return protocol.CaseID(n.Submit(flagger.NodeKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_FlagRelay{FlagRelay: flag}})[0])
}

func (n *network) waitForCase(description string, accused *testRelay, condition func(*apiv1.Case) bool) (found *apiv1.Case) {
	n.WaitUntil(description, func() bool {
		for _, isClosed := range []bool{false, true} {
			response, _ := n.Client.ListCases(n.ctx, &apiv1.ListCasesRequest{AccusedId: uint32(accused.ID), Closed: isClosed})
			for _, found = range response.GetCases() {
				if condition(found) {
					return true
				}
			}
		}
		return false
	})
	return found
}
