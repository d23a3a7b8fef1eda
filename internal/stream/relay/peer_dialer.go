package relay

import (
	"context"
	"crypto/tls"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// peerDialer opens the relay's connections to its stream peers.
type peerDialer struct {
	dial        transport.DialFunc
	certificate tls.Certificate
}

func newPeerDialer(config Config) (peerDialer, error) {
	certificate, err := transport.NewCertificate(config.Key)
	return peerDialer{config.Dial, certificate}, err
}

func (d peerDialer) exchangeFrames(ctx context.Context, peer *apiv1.RelayEndpoint, request []byte, handleFrame func(wire.Frame) error) error {
	return relayclient.ExchangeFrames(ctx, d.dial, d.certificate, peer, request, handleFrame)
}
