package relay

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

const probeNonceSize = 16

var (
	// ErrNoSubscriber reports a peer that claims to have no subscriber on the probed stream.
	ErrNoSubscriber = errors.New("peer has no subscriber to probe")
	// ErrNoReceipt reports a peer that was reached and returned no receipt.
	ErrNoReceipt = errors.New("peer returned no receipt")
	// ErrInvalidReceipt reports a receipt that is forged, or that answers another probe.
	ErrInvalidReceipt = errors.New("peer returned an invalid receipt")

	errProbeAnswered = errors.New("probe answered")
)

// SendProbe sends a fresh nonce through peer to its subscriber nearest to slot, and returns the verified receipt.
func (s *Server) SendProbe(ctx context.Context, stream protocol.StreamID, peer protocol.RelayID, slot protocol.Slot) (*apiv1.Receipt, error) {
	st, err := s.getStream(stream)
	if err != nil {
		return nil, err
	}
	streamRoute := st.route.Load()
	position := slices.IndexFunc(streamRoute.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return protocol.RelayID(relay.GetRelayId()) == peer })
	if position < 0 {
		return nil, fmt.Errorf("relay %d does not carry stream %d", peer, stream)
	}
	probe := &apiv1.Probe{StreamId: uint32(stream), Slot: uint64(slot), Nonce: make([]byte, probeNonceSize)}
	_, _ = rand.Read(probe.Nonce) // crypto/rand.Read never returns an error.

	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout+probeTimeout)
	defer cancel()
	receipt := new(apiv1.Receipt)
	err = s.exchangeFrames(ctx, streamRoute.GetRelays()[position], wire.EncodeControl(wire.TypeProbe, probe), func(frame wire.Frame) error {
		if frame.Type() != wire.TypeReceipt || frame.DecodeControl(receipt) != nil {
			return fmt.Errorf("%w: frame of type %d", ErrInvalidReceipt, frame.Type())
		}
		return errProbeAnswered
	})
	if closed, isClosed := errors.AsType[*relayclient.CloseError](err); isClosed {
		if closed.Code == apiv1.CloseCode_CLOSE_CODE_COMPLETE {
			return nil, ErrNoSubscriber
		}
		return nil, fmt.Errorf("%w: %w", ErrNoReceipt, closed)
	}
	if !errors.Is(err, errProbeAnswered) {
		return nil, fmt.Errorf("probe stream %d through relay %d: %w", stream, peer, err)
	}
	if _, err := streamRoute.verifyReceipt(receipt, s.config.Now()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidReceipt, err)
	}
	if !bytes.Equal(receipt.GetNonce(), probe.Nonce) || receipt.GetTicket().GetStreamId() != probe.StreamId || protocol.RelayID(receipt.GetRelayId()) != peer {
		return nil, fmt.Errorf("%w: it has nonce %x, stream %d and relay %d, expected %x, %d and %d", ErrInvalidReceipt,
			receipt.GetNonce(), receipt.GetTicket().GetStreamId(), receipt.GetRelayId(), probe.Nonce, stream, peer)
	}
	return receipt, nil
}
