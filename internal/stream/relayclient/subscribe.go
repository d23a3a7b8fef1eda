package relayclient

import (
	"context"
	"crypto/tls"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Subscribe dials relay over TLS, adds the possession proof to request, sends it and waits for the acknowledgement.
// ctx bounds only this exchange. A refusal is a *CloseError.
func Subscribe(ctx context.Context, dial transport.DialFunc, relay *apiv1.RelayEndpoint, network protocol.NetworkID,
	subscriberKey identity.PrivateKey, request *apiv1.Subscribe,
) (*Connection, *apiv1.SubscribeAck, error) {
	connection, err := Dial(ctx, wrapCoalescing(dial), relay)
	if err != nil {
		return nil, nil, err
	}
	ack, err := connection.openSubscription(ctx, relay, network, subscriberKey, request)
	if err != nil {
		return nil, nil, err
	}
	connection.socket.(*coalescingConn).isHolding = false
	return connection, ack, nil
}

// SubscribeWebSocket is Subscribe at the relay's websocket_url.
func SubscribeWebSocket(ctx context.Context, dial transport.DialFunc, relay *apiv1.RelayEndpoint, network protocol.NetworkID,
	subscriberKey identity.PrivateKey, request *apiv1.Subscribe,
) (*Connection, *apiv1.SubscribeAck, error) {
	connection, err := DialWebSocket(ctx, dial, relay)
	if err != nil {
		return nil, nil, err
	}
	ack, err := connection.openSubscription(ctx, relay, network, subscriberKey, request)
	if err != nil {
		return nil, nil, err
	}
	return connection, ack, nil
}

// openSubscription closes the connection when it fails.
func (c *Connection) openSubscription(ctx context.Context, relay *apiv1.RelayEndpoint, network protocol.NetworkID,
	subscriberKey identity.PrivateKey, request *apiv1.Subscribe,
) (*apiv1.SubscribeAck, error) {
	stop := context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	ack := new(apiv1.SubscribeAck)
	err := c.sendSubscribe(relay, network, subscriberKey, request)
	if err == nil {
		err = c.readControl(wire.TypeSubscribeAck, ack)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("subscribe at relay %d: %w", relay.GetRelayId(), err)
	}
	return ack, nil
}

func (c *Connection) sendSubscribe(relay *apiv1.RelayEndpoint, network protocol.NetworkID, subscriberKey identity.PrivateKey, request *apiv1.Subscribe) error {
	relayKey, err := decodeNodeKey(relay)
	if err != nil {
		return err
	}
	binding, err := c.readBinding()
	if err != nil {
		return err
	}
	request.Proof = ticket.SignProof(subscriberKey, network, relayKey, binding)
	return c.WriteWithoutTimeout(wire.EncodeControl(wire.TypeSubscribe, request))
}

func (c *Connection) readBinding() ([]byte, error) {
	if secured, isTLS := c.plaintext.(*tls.Conn); isTLS {
		return transport.GetBinding(secured.ConnectionState())
	}
	var challenge apiv1.Challenge
	if err := c.readControl(wire.TypeChallenge, &challenge); err != nil {
		return nil, err
	}
	if size := len(challenge.GetBinding()); size != transport.BindingSize {
		return nil, fmt.Errorf("%w: challenge has %d bytes, expected %d", wire.ErrMalformedFrame, size, transport.BindingSize)
	}
	return challenge.GetBinding(), nil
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

// DecodeRepairData returns the request ID and the unverified Batch frame in a RepairData frame.
func DecodeRepairData(frame wire.Frame) (requestID uint64, batch wire.Frame, err error) {
	var data apiv1.RepairData
	if err := frame.DecodeControl(&data); err != nil {
		return 0, nil, err
	}
	if batch, _ = wire.SplitFrame(data.GetFrame()); batch == nil || len(batch) != len(data.GetFrame()) || batch.Type() != wire.TypeBatch {
		return 0, nil, fmt.Errorf("%w: the %d bytes of RepairData are not one Batch frame", wire.ErrMalformedFrame, len(data.GetFrame()))
	}
	return data.GetRequestId(), batch, nil
}
