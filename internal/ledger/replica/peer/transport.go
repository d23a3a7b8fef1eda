// Package peer carries envelopes and snapshots between replicas over mutually authenticated TLS 1.3.
//
// Each replica dials every peer and only sends on that connection: a Hello, then Envelopes, each preceded by its
// length as a varint. The acceptor writes one keepalive byte at a fixed interval, by which the dialer detects a
// dead path. A snapshot has a connection of its own, so that it never delays a heartbeat.
package peer

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	protocolVersion = 1

	handshakeTimeout  = 3 * time.Second
	keepaliveInterval = 500 * time.Millisecond
	// receivingInterval is that of Raft's heartbeats.
	receivingInterval = 2 * consensus.TickInterval
	// keepaliveTimeout replaces a connection sooner than TCP's retransmission backoff would resume it.
	keepaliveTimeout = 4 * time.Second
	// snapshotIdleTimeout limits each read and write of a transfer, including the wait for the receiver's sync.
	snapshotIdleTimeout = 30 * time.Second
	minRedialDelay      = 20 * time.Millisecond
	maxRedialDelay      = 500 * time.Millisecond

	// maxHandshakes limits unauthenticated connections. The oldest is closed to admit a new one.
	maxHandshakes = 64
	maxHelloBytes = 1 << 10
	// maxQueueBytes limits the envelopes that wait for one peer. It exceeds Raft's window for a follower.
	maxQueueBytes = 48 << 20
	bufferBytes   = 64 << 10
)

// Config configures a Transport. Every field but Dial is required. The callbacks run concurrently.
type Config struct {
	ID       protocol.ReplicaID
	Key      identity.PrivateKey
	Network  protocol.NetworkID
	Listener net.Listener
	Dial     transport.DialFunc
	Logger   *slog.Logger
	// DroppedEnvelopes has the label "reason".
	DroppedEnvelopes *prometheus.CounterVec

	// OnEnvelope receives each envelope, with an authenticated From. Blocking slows the sender.
	OnEnvelope func(*replicapb.Envelope)
	// OnReceiving reports, at most every receivingInterval, that bytes of an incomplete envelope keep arriving.
	OnReceiving func(protocol.ReplicaID)
	// OnSnapshot receives exactly one transfer over stream.
	OnSnapshot func(offer *replicapb.Envelope, stream io.ReadWriter) error
	// OnDisconnect reports that a peer's connection to this replica has ended.
	OnDisconnect func(protocol.ReplicaID)
	// ListIntroductions returns those that the peers have issued to this replica.
	ListIntroductions func() []*replicapb.Introduction
	// OnIntroduction receives, unchecked, a Hello with an introduction from the holder of a key that is no peer's.
	OnIntroduction func(identity.PublicKey, *replicapb.Hello)
}

// Transport is one replica's connections. Its methods are safe for concurrent use.
type Transport struct {
	config      Config
	certificate tls.Certificate
	ctx         context.Context
	cancel      context.CancelFunc
	goroutines  sync.WaitGroup

	mutex      sync.RWMutex
	links      map[protocol.ReplicaID]*link
	handshakes []net.Conn
}

// New returns a Transport that has no peers and accepts no connection until Start.
func New(config Config) (*Transport, error) {
	certificate, err := transport.NewCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	t := &Transport{config: config, certificate: certificate, links: map[protocol.ReplicaID]*link{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t, nil
}

// Start begins to accept connections.
func (t *Transport) Start() { t.goroutines.Go(t.acceptConnections) }

// SetPeers connects to members, and refuses everyone else. It has no effect once Close has been called.
func (t *Transport) SetPeers(members []consensus.Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	previous := t.links
	t.links = make(map[protocol.ReplicaID]*link, len(members))
	for _, member := range members {
		if existing := previous[member.ID]; existing != nil && existing.member == member {
			t.links[member.ID] = existing
			delete(previous, member.ID)
			continue
		}
		added := newLink(t, member)
		t.links[member.ID] = added
		t.goroutines.Go(added.maintainConnection)
	}
	for _, removed := range previous {
		removed.cancel()
	}
}

// Send queues envelope without blocking. It is dropped if the peer is unknown, unreachable or too slow.
func (t *Transport) Send(envelope *replicapb.Envelope) {
	if link := t.getLink(envelope.To); link != nil {
		link.enqueue(envelope)
	} else {
		t.config.DroppedEnvelopes.WithLabelValues("unknown_peer").Inc()
	}
}

// ListPeers returns the IDs of the last SetPeers, in no particular order.
func (t *Transport) ListPeers() []protocol.ReplicaID {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Collect(maps.Keys(t.links))
}

// Close closes the listener and every connection, and waits for the callbacks to return.
func (t *Transport) Close() {
	t.mutex.Lock() // SetPeers must not start a goroutine during the wait.
	t.cancel()
	t.mutex.Unlock()
	_ = t.config.Listener.Close()
	t.goroutines.Wait()
}

func (t *Transport) getLink(id uint64) *link {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.links[protocol.ReplicaID(id)]
}

// closeOnCancel closes socket when ctx ends or the returned function is called. It takes the TCP connection,
// because closing a TLS connection may block while it sends an alert.
func closeOnCancel(ctx context.Context, socket net.Conn) (closeNow func()) {
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	return func() {
		stop()
		_ = socket.Close()
	}
}
