// Package relayclient is the dialing side of a connection to a relay. Subscribers and auditors share it, so that a
// covert subscription looks like any other on the wire; publishers and stream peers use it too.
package relayclient

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/transport"
	"github.com/streamjury/streamjury/internal/wire"
)

// writeTimeout bounds one write to a relay that has stopped reading.
const writeTimeout = 10 * time.Second

// CloseError is a relay's Close frame.
type CloseError struct {
	Code   apiv1.CloseCode
	Reason string
}

func (e *CloseError) Error() string {
	return fmt.Sprintf("relay closed the connection with %s: %q", e.Code, e.Reason)
}

// Connection is a TLS connection to a relay. One goroutine may read while others write or close.
type Connection struct {
	tls      *tls.Conn
	reader   *wire.Reader
	relayKey identity.PublicKey
}

// Dial connects to relay. A publisher or stream peer passes its certificate; a subscriber passes none.
func Dial(ctx context.Context, dial transport.DialFunc, relay *apiv1.RelayEndpoint, certificate ...tls.Certificate) (*Connection, error) {
	relayKey, err := identity.NewPublicKey(relay.GetNodeKey())
	if err != nil {
		return nil, fmt.Errorf("node_key of relay %d: %w", relay.GetRelayId(), err)
	}
	config := transport.NewClientConfig(relayKey, certificate...)
	config.NextProtos = wire.ListOfferedProtocols(len(certificate) > 0)
	connection, err := transport.DialTLS(ctx, dial, relay.GetAddress(), config)
	if err != nil {
		return nil, fmt.Errorf("connect to relay %d: %w", relay.GetRelayId(), err)
	}
	return &Connection{tls: connection, reader: wire.NewReader(connection), relayKey: relayKey}, nil
}

// Subscribe dials relay, adds the possession proof to request, sends it and waits for the acknowledgement.
// ctx bounds only this exchange. A refusal is a *CloseError.
func Subscribe(ctx context.Context, dial transport.DialFunc, relay *apiv1.RelayEndpoint, network protocol.NetworkID,
	subscriberKey identity.PrivateKey, request *apiv1.Subscribe,
) (*Connection, *apiv1.SubscribeAck, error) {
	connection, err := Dial(ctx, wrapCoalescing(dial), relay)
	if err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, connection.Close)
	ack, err := connection.requestSubscription(network, subscriberKey, request)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return nil, nil, fmt.Errorf("subscribe at relay %d: %w", relay.GetRelayId(), err)
	}
	connection.tls.NetConn().(*coalescingConn).isHolding = false
	return connection, ack, nil
}

func (c *Connection) requestSubscription(network protocol.NetworkID, subscriberKey identity.PrivateKey, request *apiv1.Subscribe) (*apiv1.SubscribeAck, error) {
	binding, err := transport.GetBinding(c.tls.ConnectionState())
	if err != nil {
		return nil, err
	}
	request.Proof = ticket.SignProof(subscriberKey, network, c.relayKey, binding)
	if err := c.WriteControl(wire.TypeSubscribe, request); err != nil {
		return nil, err
	}
	frame, err := c.ReadFrame()
	if err != nil {
		return nil, err
	}
	if frame.Type() != wire.TypeSubscribeAck {
		return nil, fmt.Errorf("%w: got type %d, expected SubscribeAck", wire.ErrMalformedFrame, frame.Type())
	}
	ack := new(apiv1.SubscribeAck)
	return ack, frame.DecodeControl(ack)
}

// ReadFrame returns the next frame, valid until the next call. A Close frame is returned as a *CloseError.
// After os.ErrDeadlineExceeded the connection remains usable.
func (c *Connection) ReadFrame() (wire.Frame, error) {
	frame, err := c.reader.ReadFrame()
	if err != nil || frame.Type() != wire.TypeClose {
		return frame, err
	}
	var closeFrame apiv1.Close
	if err := frame.DecodeControl(&closeFrame); err != nil {
		return nil, err
	}
	return nil, &CloseError{Code: closeFrame.GetCode(), Reason: closeFrame.GetReason()}
}

// HasFrame reports whether ReadFrame will return without blocking.
func (c *Connection) HasFrame() bool { return c.reader.HasFrame() }

// SetReadDeadline bounds current and later reads. The deadline is on the system clock.
func (c *Connection) SetReadDeadline(deadline time.Time) {
	_ = c.tls.SetReadDeadline(deadline) // It fails only on a closed connection, which the next read reports.
}

// WriteFrames writes one or more whole encoded frames.
func (c *Connection) WriteFrames(frames []byte) error {
	if err := c.tls.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := c.tls.Write(frames)
	return err
}

// WriteControl writes one protobuf frame.
func (c *Connection) WriteControl(frameType wire.FrameType, body wire.Control) error {
	return c.WriteFrames(wire.EncodeControl(frameType, body))
}

// CloseWrite ends the client's side with a TLS close_notify. The relay handles the frames before it and then closes.
func (c *Connection) CloseWrite() error { return c.tls.CloseWrite() }

// Close closes the socket without a TLS close_notify, which could block on a frozen relay; frames delimit themselves.
func (c *Connection) Close() { _ = c.tls.NetConn().Close() }

// AnswerPing writes the Pong for a Ping frame.
func (c *Connection) AnswerPing(frame wire.Frame) error {
	var ping apiv1.Ping
	if err := frame.DecodeControl(&ping); err != nil {
		return err
	}
	return c.WriteControl(wire.TypePong, &apiv1.Pong{Nonce: ping.GetNonce()})
}

// DecodeProbe returns the nonce of a Probe frame. It refuses an empty nonce, because a receipt without a nonce is a
// loss report, which a relay must not be able to request.
func DecodeProbe(frame wire.Frame) (nonce []byte, err error) {
	var probe apiv1.Probe
	if err := frame.DecodeControl(&probe); err != nil {
		return nil, err
	}
	if size := len(probe.GetNonce()); size == 0 || size > ticket.MaxNonceSize {
		return nil, fmt.Errorf("%w: probe nonce has %d bytes, expected 1 to %d", wire.ErrMalformedFrame, size, ticket.MaxNonceSize)
	}
	return probe.GetNonce(), nil
}
