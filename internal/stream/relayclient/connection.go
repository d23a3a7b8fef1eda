// Package relayclient is the dialing side of a connection to a relay. Subscribers and auditors share it, so that a
// covert subscription looks like any other on the wire; publishers and stream peers use it too.
package relayclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// WriteTimeout bounds one write to a relay that has stopped reading.
const WriteTimeout = 10 * time.Second

// CloseError is a relay's Close frame.
type CloseError struct {
	Code   apiv1.CloseCode
	Reason string
	// HeadProof is not verified.
	HeadProof  wire.HeadProof
	IsUnproven bool
}

func (e *CloseError) Error() string {
	return fmt.Sprintf("relay closed the connection with %s: %.300q", e.Code, e.Reason)
}

// Connection is a TLS or WebSocket connection to a relay. One goroutine may read while others write or close.
type Connection struct {
	// plaintext carries the frames, and socket is the TCP connection under it.
	plaintext, socket net.Conn
	reader            *wire.Reader
	isAuthenticated   bool
}

// Dial connects to relay over TLS. A publisher or stream peer passes its certificate; a subscriber passes none.
func Dial(ctx context.Context, dial transport.DialFunc, relay *apiv1.RelayEndpoint, certificate ...tls.Certificate) (*Connection, error) {
	relayKey, err := decodeNodeKey(relay)
	if err != nil {
		return nil, err
	}
	config := transport.NewClientConfig(relayKey, certificate...)
	config.NextProtos = wire.ListOfferedProtocols(len(certificate) > 0)
	secured, err := transport.DialTLS(ctx, dial, relay.GetAddress(), config)
	if err != nil {
		return nil, fmt.Errorf("connect to relay %d: %w", relay.GetRelayId(), err)
	}
	return &Connection{plaintext: secured, socket: secured.NetConn(), reader: wire.NewReader(secured), isAuthenticated: true}, nil
}

func decodeNodeKey(relay *apiv1.RelayEndpoint) (identity.PublicKey, error) {
	key, err := identity.NewPublicKey(relay.GetNodeKey())
	if err != nil {
		return key, fmt.Errorf("node_key of relay %d: %w", relay.GetRelayId(), err)
	}
	return key, nil
}

// IsAuthenticated reports whether only the relay's operator can have written the frames that arrive. It is false for
// a ws:// URL on another host, where anyone on the path can alter them.
func (c *Connection) IsAuthenticated() bool { return c.isAuthenticated }

// ReadFrame returns the next frame, valid until the next call. A Close frame is returned as a *CloseError.
func (c *Connection) ReadFrame() (wire.Frame, error) {
	frame, err := c.reader.ReadFrame()
	if err != nil || frame.Type() != wire.TypeClose {
		return frame, err
	}
	var closeFrame apiv1.Close
	if err := frame.DecodeControl(&closeFrame); err != nil {
		return nil, err
	}
	return nil, &CloseError{Code: closeFrame.GetCode(), Reason: closeFrame.GetReason(), HeadProof: closeFrame.GetHeadProof(), IsUnproven: closeFrame.GetIsUnproven()}
}

// readControl decodes the next frame, which must have expectedType, into body.
func (c *Connection) readControl(expectedType wire.FrameType, body wire.Control) error {
	frame, err := c.ReadFrame()
	if err != nil {
		return err
	}
	if frame.Type() != expectedType {
		return fmt.Errorf("%w: got type %d, expected type %d", wire.ErrMalformedFrame, frame.Type(), expectedType)
	}
	return frame.DecodeControl(body)
}

// HasFrame reports whether ReadFrame will return without blocking.
func (c *Connection) HasFrame() bool { return c.reader.HasFrame() }

// GetUnread is wire.Reader.GetUnread.
func (c *Connection) GetUnread() []byte { return c.reader.GetUnread() }

// IsInterruptible reports whether a read deadline ends a read, and leaves the connection usable. It clears that deadline.
func (c *Connection) IsInterruptible() bool {
	_, isTLS := c.plaintext.(*tls.Conn)
	return isTLS && c.socket.SetReadDeadline(time.Time{}) == nil
}

// ReleaseBuffer frees the read buffer of an idle connection.
func (c *Connection) ReleaseBuffer() { c.reader.ReleaseBuffer() }

// SetReadDeadline bounds current and later reads. The deadline is on the system clock. A TLS connection remains usable
// after os.ErrDeadlineExceeded; a WebSocket connection does not.
func (c *Connection) SetReadDeadline(deadline time.Time) {
	_ = c.socket.SetReadDeadline(deadline) // It fails only on a closed connection, which the next read reports.
}

// WriteFrames writes one or more whole encoded frames.
func (c *Connection) WriteFrames(frames []byte) error {
	if socket, neverBlocks := c.socket.(*transport.BacklogConn); neverBlocks {
		return socket.Gather(func() error { return c.WriteWithoutTimeout(frames) })
	}
	if err := c.socket.SetWriteDeadline(time.Now().Add(WriteTimeout)); err != nil {
		return err
	}
	return c.WriteWithoutTimeout(frames)
}

// WriteWithoutTimeout is for a caller that closes a stalled connection itself. A deadline wakes the process even if it is met.
func (c *Connection) WriteWithoutTimeout(frames []byte) error {
	_, err := c.plaintext.Write(frames)
	return err
}

// WriteControl writes one protobuf frame.
func (c *Connection) WriteControl(frameType wire.FrameType, body wire.Control) error {
	return c.WriteFrames(wire.EncodeControl(frameType, body))
}

// Close closes the socket without a closing handshake, which could block on a frozen relay; frames delimit themselves.
func (c *Connection) Close() {
	_ = c.socket.Close()
	_ = c.plaintext.Close() // It only releases resources, now that it cannot write.
}

// AnswerPing writes the Pong for a Ping frame.
func (c *Connection) AnswerPing(frame wire.Frame) error {
	var ping apiv1.Ping
	if err := frame.DecodeControl(&ping); err != nil {
		return err
	}
	return c.WriteControl(wire.TypePong, &apiv1.Pong{Nonce: ping.GetNonce()})
}
