package client

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
)

var errStreamSilent = errors.New("stream timed out without a message")

// receiveStream runs one server stream on the attempt's node and passes each message to handle. It returns io.EOF
// at the stream's regular end, and errStreamSilent when the node sends nothing for silenceTimeout.
func receiveStream[Request, Response any](
	ctx context.Context, c *Client, current *attempt, silenceTimeout time.Duration,
	method func(apiv1connect.LedgerServiceClient, context.Context, *Request) (*connect.ServerStreamForClient[Response], error),
	request *Request, handle func(*Response) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })()
	silenceTimer := current.startTimer(max(c.config.AttemptTimeout, silenceTimeout), func() { cancel(errStreamSilent) })
	defer silenceTimer.Stop()

	stream, err := method(current.node.getService(), ctx, request)
	if err != nil {
		return err
	}
	defer func() {
		cancel(nil) // Close would otherwise read the stream to its end.
		_ = stream.Close()
	}()
	for stream.Receive() {
		silenceTimer.Stop() // A slow handler is not the node's silence.
		if err := handle(stream.Msg()); err != nil {
			return finalError{err}
		}
		silenceTimer.Reset(silenceTimeout)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if stream.Err() != nil {
		return stream.Err()
	}
	return io.EOF
}
