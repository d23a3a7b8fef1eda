package peer

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/platform/transport"
)

// link is everything that belongs to one peer. Its context ends when the peer is removed.
type link struct {
	transport *Transport
	member    consensus.Member
	ctx       context.Context
	cancel    context.CancelFunc
	// hasEnvelopes wakes the writer. hasDialedIn ends the redial delay, because the peer is evidently up.
	hasEnvelopes, hasDialedIn chan struct{}

	mutex       sync.Mutex
	queue       []*replicapb.Envelope
	queuedBytes int
	// cancelInbound ends the peer's current connection of each kind.
	cancelInbound [connectionKindCount]context.CancelCauseFunc
}

func newLink(t *Transport, member consensus.Member) *link {
	l := &link{transport: t, member: member, hasEnvelopes: make(chan struct{}, 1), hasDialedIn: make(chan struct{}, 1)}
	l.ctx, l.cancel = context.WithCancel(t.ctx)
	return l
}

func signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (l *link) enqueue(envelope *replicapb.Envelope) {
	size := envelope.SizeVT()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if size > consensus.MaxEnvelopeBytes || l.queuedBytes+size > maxQueueBytes {
		l.transport.config.DroppedEnvelopes.WithLabelValues("queue_full").Inc()
		return
	}
	l.queue, l.queuedBytes = append(l.queue, envelope), l.queuedBytes+size
	signal(l.hasEnvelopes)
}

func (l *link) takeQueue() []*replicapb.Envelope {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.queue
	l.queue, l.queuedBytes = nil, 0
	return queue
}

func (l *link) maintainConnection() {
	config := l.transport.config
	for delay := minRedialDelay; ; delay = min(2*delay, maxRedialDelay) {
		wasAccepted, err := l.sendEnvelopes()
		if l.ctx.Err() != nil {
			return
		}
		if wasAccepted {
			delay = minRedialDelay
		}
		if delay == minRedialDelay {
			config.Logger.Info("peer is unreachable", "peer", l.member.ID, "address", l.member.Address, "error", err)
		}
		config.DroppedEnvelopes.WithLabelValues("disconnected").Add(float64(len(l.takeQueue())))
		select {
		case <-l.ctx.Done():
			return
		case <-l.hasDialedIn:
		case <-time.After(delay/2 + rand.N(delay/2)):
		}
	}
}

// sendEnvelopes serves one connection until it fails, and reports whether the peer had accepted it.
func (l *link) sendEnvelopes() (wasAccepted bool, err error) {
	connection, err := l.dial(l.ctx, nil)
	if err != nil {
		return false, err
	}
	group, ctx := errgroup.WithContext(l.ctx)
	defer closeOnCancel(ctx, connection.NetConn())()
	group.Go(func() error {
		for keepalives := make([]byte, 64); ; wasAccepted = true {
			if _, err := (idleTimeoutConn{connection, keepaliveTimeout}).Read(keepalives); err != nil {
				return fmt.Errorf("read keepalive: %w", err)
			}
		}
	})
	group.Go(func() error { return l.writeQueue(ctx, bufio.NewWriterSize(connection, bufferBytes)) })
	err = group.Wait()
	return wasAccepted, err
}

func (l *link) writeQueue(ctx context.Context, writer *bufio.Writer) error {
	for {
		for _, envelope := range l.takeQueue() {
			size := envelope.SizeVT()
			frame := slices.Grow(protowire.AppendVarint(writer.AvailableBuffer(), uint64(size)), size)
			frame = frame[:len(frame)+size]
			_, _ = envelope.MarshalToSizedBufferVT(frame) // The generated encoder has no failure path.
			if _, err := writer.Write(frame); err != nil {
				return err
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-l.hasEnvelopes:
		}
	}
}

// dial connects, authenticates and sends the Hello.
func (l *link) dial(ctx context.Context, snapshotOffer *replicapb.Envelope) (*tls.Conn, error) {
	t := l.transport
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := transport.DialTLS(ctx, t.config.Dial, l.member.Address, transport.NewClientConfig(l.member.Key, t.certificate))
	if err != nil {
		return nil, err
	}
	hello := &replicapb.Hello{
		ProtocolVersion: protocolVersion, Network: t.config.Network[:], SnapshotOffer: snapshotOffer,
	}
	addIntroductions(hello, t.config.ListIntroductions(), uint64(l.member.ID))
	if _, err := protodelim.MarshalTo(connection, hello); err != nil {
		_ = connection.NetConn().Close()
		return nil, fmt.Errorf("send hello: %w", err)
	}
	return connection, nil
}

// addIntroductions presents the one that acceptorID has issued, and as many others as every release reads, newest first.
func addIntroductions(hello *replicapb.Hello, held []*replicapb.Introduction, acceptorID uint64) {
	index := slices.IndexFunc(held, func(introduction *replicapb.Introduction) bool { return introduction.IssuerId == acceptorID })
	if index < 0 {
		return
	}
	hello.Introduction = held[index]
	slices.SortFunc(held, func(a, b *replicapb.Introduction) int { return cmp.Compare(b.MembershipIndex, a.MembershipIndex) })
	for _, other := range held {
		if other != hello.Introduction {
			abridged := &replicapb.Introduction{IssuerId: other.IssuerId, MembershipIndex: other.MembershipIndex, Signature: other.Signature}
			if hello.HeldIntroductions = append(hello.HeldIntroductions, abridged); hello.SizeVT() > maxHelloBytes {
				hello.HeldIntroductions = hello.HeldIntroductions[:len(hello.HeldIntroductions)-1]
			}
		}
	}
}

// SendSnapshot runs exchange on a new connection to the recipient of offer, and waits until that has stored the result.
func (t *Transport) SendSnapshot(ctx context.Context, offer *replicapb.Envelope, exchange func(io.ReadWriter) error) error {
	l := t.getLink(offer.To)
	if l == nil {
		return fmt.Errorf("replica %d is not a peer", offer.To)
	}
	connection, err := l.dial(ctx, offer)
	if err != nil {
		return err
	}
	defer closeOnCancel(ctx, connection.NetConn())()
	stream := idleTimeoutConn{connection, snapshotIdleTimeout}
	if err := exchange(stream); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, make([]byte, 1)); err != nil {
		return fmt.Errorf("read confirmation: %w", err)
	}
	return nil
}

// idleTimeoutConn fails a single Read or Write that takes longer than timeout.
type idleTimeoutConn struct {
	connection *tls.Conn
	timeout    time.Duration
}

func (c idleTimeoutConn) Read(buffer []byte) (int, error) {
	_ = c.connection.SetReadDeadline(time.Now().Add(c.timeout))
	return c.connection.Read(buffer)
}

func (c idleTimeoutConn) Write(data []byte) (int, error) {
	_ = c.connection.SetWriteDeadline(time.Now().Add(c.timeout))
	return c.connection.Write(data)
}
