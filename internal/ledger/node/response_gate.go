package node

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// responseGate withholds every response until a majority has computed the records that it may depend on. A node that
// computes anything else therefore never shows it to a client.
type responseGate struct{ service *service }

var _ connect.Interceptor = responseGate{}

// WrapUnary implements connect.Interceptor.
func (g responseGate) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		waitForMajority := g.beginCall(ctx)
		response, err := next(ctx, request)
		if dependsOnState(request, err) {
			if err := waitForMajority(); err != nil {
				return nil, err
			}
		}
		return response, err
	}
}

// dependsOnState is false for a response that states nothing about the ledger. A node's status describes that node.
func dependsOnState(request connect.AnyRequest, err error) bool {
	switch request.Any().(type) {
	case *apiv1.GetNodeStatusRequest, *apiv1.GetGenesisRequest:
		return false
	case *apiv1.KeepAliveRequest:
		if err == nil {
			return false
		}
	}
	return !isRetryable(err)
}

func isRetryable(err error) bool {
	return err != nil && (connect.CodeOf(err) == connect.CodeUnavailable || connect.CodeOf(err) == connect.CodeResourceExhausted)
}

// WrapStreamingHandler implements connect.Interceptor.
func (g responseGate) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, connection connect.StreamingHandlerConn) error {
		stream := &gatedStream{StreamingHandlerConn: connection, waitForMajority: g.beginCall(ctx)}
		err := next(ctx, stream)
		if err != nil && !isRetryable(err) {
			if err := stream.waitForMajority(); err != nil {
				return err
			}
		}
		return err
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (responseGate) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (g responseGate) beginCall(ctx context.Context) (waitForMajority func() error) {
	s := g.service
	waitForConfirmation := s.ledger.confirmer.beginCall()
	return func() error {
		if err := waitForConfirmation(ctx, s.quorum.getLostSignal()); err != nil {
			return newError(connect.CodeUnavailable, "node %d: %w", s.id, err)
		}
		return nil
	}
}

type gatedStream struct {
	connect.StreamingHandlerConn
	waitForMajority func() error
	// isFileConfirmed is true after the first chunk of a file, whose whole content is fixed by then.
	isFileConfirmed bool
}

// confirmedMessage wraps a message whose content was read before an earlier message of its stream passed the gate.
type confirmedMessage struct{ message any }

// Send implements connect.StreamingHandlerConn.
func (s *gatedStream) Send(message any) error {
	if confirmed, isConfirmed := message.(confirmedMessage); isConfirmed {
		return s.StreamingHandlerConn.Send(confirmed.message)
	}
	if !s.isFileConfirmed {
		if err := s.waitForMajority(); err != nil {
			return err
		}
		_, s.isFileConfirmed = message.(*apiv1.FileChunk)
	}
	return s.StreamingHandlerConn.Send(message)
}
