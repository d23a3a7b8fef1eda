package peer

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// A peer may have one connection of each kind. A new one replaces the old one.
type connectionKind int

const (
	envelopeConnection connectionKind = iota
	snapshotConnection
	connectionKindCount
)

var errReplaced = errors.New("connection was replaced by a newer one")

func (t *Transport) acceptConnections() {
	for {
		socket, err := transport.DirectListener{Listener: t.config.Listener}.Accept()
		if t.ctx.Err() != nil && err != nil || errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			t.config.Logger.Warn("accept a peer connection", "error", err)
			time.Sleep(maxRedialDelay)
			continue
		}
		t.addHandshake(socket)
		t.goroutines.Go(func() {
			defer closeOnCancel(t.ctx, socket)()
			if err := t.serveConnection(socket); t.ctx.Err() == nil && err != nil {
				t.config.Logger.Debug("peer connection ended", "remote_address", socket.RemoteAddr(), "error", err)
			}
		})
	}
}

// addHandshake evicts the oldest handshake, not the newest, so that idle connections cannot lock a member out.
func (t *Transport) addHandshake(socket net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.handshakes) == maxHandshakes {
		_ = t.handshakes[0].Close()
		t.handshakes = slices.Delete(t.handshakes, 0, 1)
	}
	t.handshakes = append(t.handshakes, socket)
}

func (t *Transport) removeHandshake(socket net.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.handshakes = slices.DeleteFunc(t.handshakes, func(other net.Conn) bool { return other == socket })
}

func (t *Transport) serveConnection(socket net.Conn) error {
	connection := tls.Server(socket, transport.NewServerConfig(t.certificate))
	_ = socket.SetDeadline(time.Now().Add(handshakeTimeout))
	l, err := t.authenticate(connection)
	t.removeHandshake(socket)
	if err != nil {
		return err
	}
	reader := bufio.NewReaderSize(connection, bufferBytes)
	hello, err := t.readHello(reader)
	if err != nil {
		t.config.Logger.Warn("peer was refused", "peer", l.member.ID, "error", err)
		return err
	}
	_ = socket.SetDeadline(time.Time{})
	if hello.SnapshotOffer != nil {
		defer closeOnCancel(l.replaceInbound(snapshotConnection), socket)()
		return l.receiveSnapshot(hello.SnapshotOffer, connection, reader)
	}
	ctx := l.replaceInbound(envelopeConnection)
	defer closeOnCancel(ctx, socket)()
	signal(l.hasDialedIn)
	t.goroutines.Go(func() { writeKeepalives(ctx, connection) })
	err = l.receiveEnvelopes(reader)
	if !errors.Is(context.Cause(ctx), errReplaced) {
		t.config.OnDisconnect(l.member.ID)
	}
	return err
}

// authenticate returns the link of the member whose key the client holds.
func (t *Transport) authenticate(connection *tls.Conn) (*link, error) {
	if err := connection.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	key, err := transport.GetPeerKey(connection.ConnectionState())
	if err != nil {
		return nil, err
	}
	if found := t.findLink(key); found != nil {
		return found, nil
	}
	if hello, err := t.readHello(bufio.NewReader(connection)); err == nil && hello.Introduction != nil {
		t.config.OnIntroduction(key, hello)
	}
	return nil, fmt.Errorf("key %s does not belong to a member", key)
}

// findLink returns nil if key is no peer's.
func (t *Transport) findLink(key identity.PublicKey) (found *link) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, l := range t.links {
		// If a replacement has taken over a member's key, the newer ID is the one that runs.
		if l.member.Key == key && (found == nil || l.member.ID > found.member.ID) {
			found = l
		}
	}
	return found
}

func (t *Transport) readHello(reader *bufio.Reader) (*replicapb.Hello, error) {
	hello := new(replicapb.Hello)
	switch err := (protodelim.UnmarshalOptions{MaxSize: maxHelloBytes}).UnmarshalFrom(reader, hello); {
	case err != nil:
		return nil, fmt.Errorf("read hello: %w", err)
	case hello.ProtocolVersion != protocolVersion:
		return nil, fmt.Errorf("peer has protocol version %d, expected %d", hello.ProtocolVersion, protocolVersion)
	case string(hello.Network) != string(t.config.Network[:]):
		return nil, fmt.Errorf("peer belongs to network %x, expected %s", hello.Network, t.config.Network)
	}
	return hello, nil
}

// replaceInbound ends the peer's previous connection of kind, and returns the context of the new one.
func (l *link) replaceInbound(kind connectionKind) context.Context {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if cancel := l.cancelInbound[kind]; cancel != nil {
		cancel(errReplaced)
	}
	ctx, cancel := context.WithCancelCause(l.ctx)
	l.cancelInbound[kind] = cancel
	return ctx
}

func writeKeepalives(ctx context.Context, connection *tls.Conn) {
	for ticker := time.NewTicker(keepaliveInterval); ; {
		if _, err := connection.Write([]byte{0}); err != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// progressReader calls onProgress while the body of one envelope takes longer than receivingInterval.
type progressReader struct {
	source     *bufio.Reader
	onProgress func()
	reportedAt time.Time
}

// ReadByte reads the length that precedes an envelope.
func (r *progressReader) ReadByte() (byte, error) {
	value, err := r.source.ReadByte()
	r.reportedAt = time.Now()
	return value, err
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	if count > 0 && time.Since(r.reportedAt) >= receivingInterval {
		r.reportedAt = time.Now()
		r.onProgress()
	}
	return count, err
}

func (l *link) receiveEnvelopes(source *bufio.Reader) error {
	reader := &progressReader{source: source, onProgress: func() { l.transport.config.OnReceiving(l.member.ID) }}
	for {
		envelope := new(replicapb.Envelope)
		if err := (protodelim.UnmarshalOptions{MaxSize: consensus.MaxEnvelopeBytes}).UnmarshalFrom(reader, envelope); err != nil {
			return err
		}
		if err := l.checkAddresses(envelope); err != nil {
			return err
		}
		l.transport.config.OnEnvelope(envelope)
	}
}

func (l *link) checkAddresses(envelope *replicapb.Envelope) error {
	if id := l.transport.config.ID; envelope.From != uint64(l.member.ID) || envelope.To != uint64(id) {
		return fmt.Errorf("envelope is from %d to %d, expected from %d to %d", envelope.From, envelope.To, l.member.ID, id)
	}
	return nil
}

func (l *link) receiveSnapshot(offer *replicapb.Envelope, connection *tls.Conn, reader *bufio.Reader) error {
	if err := l.checkAddresses(offer); err != nil {
		return err
	}
	buffered, _ := reader.Peek(reader.Buffered())
	stream := idleTimeoutConn{connection, snapshotIdleTimeout}
	duplex := struct {
		io.Reader
		io.Writer
	}{io.MultiReader(bytes.NewReader(buffered), stream), stream}
	if err := l.transport.config.OnSnapshot(offer, duplex); err != nil {
		return err
	}
	_, err := stream.Write([]byte{0})
	return err
}
