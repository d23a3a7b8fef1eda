package relay

import (
	"context"
	"crypto/tls"
	"errors"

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

// exchangeFrames sends request and passes each answering frame to handleFrame. It returns the error that ended the
// exchange, which is never nil.
func (d peerDialer) exchangeFrames(ctx context.Context, peer *apiv1.RelayEndpoint, request []byte, handleFrame func(wire.Frame) error) error {
	connection, err := relayclient.Dial(ctx, d.dial, peer, d.certificate)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	for err = connection.WriteFrames(request); err == nil; {
		var frame wire.Frame
		if frame, err = connection.ReadFrame(); err == nil {
			err = handleFrame(frame)
		}
	}
	return errors.Join(err, context.Cause(ctx))
}
