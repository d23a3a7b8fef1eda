package relayclient

import (
	"context"
	"crypto/tls"
	"errors"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// ExchangeFrames sends request on a new connection, and passes each answering frame to handleFrame. It returns the error that
// ended the exchange, which is never nil.
func ExchangeFrames(ctx context.Context, dial transport.DialFunc, certificate tls.Certificate, relay *apiv1.RelayEndpoint, request []byte, handleFrame func(wire.Frame) error) error {
	connection, err := Dial(ctx, dial, relay, certificate)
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
