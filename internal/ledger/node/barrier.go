package node

import (
	"context"
	"net/http"
	"sync"

	"connectrpc.com/connect"

	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// barrierContextKey holds a call's barrier, which runs once: it takes a round trip, and a call may read in several steps.
type barrierContextKey struct{}

func (s *service) attachBarrier(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx, isAligned := request.Context(), request.Header.Get(rpc.AlignedReadHeader) != ""
		next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, barrierContextKey{}, sync.OnceValue(func() error {
			err := s.passBarrier(ctx)
			if err == nil && isAligned {
				s.waitForNextSeal(ctx)
			}
			return err
		}))))
	})
}

// passBarrier returns once the local state includes everything that any node acknowledged before the call.
func (s *service) passBarrier(ctx context.Context) error {
	if err := s.requireQuorum(); err != nil {
		return err
	}
	if passOnce, isAttached := ctx.Value(barrierContextKey{}).(func() error); isAttached {
		return passOnce()
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if err := s.confirmState(ctx); err != nil {
		return newError(connect.CodeUnavailable, "node %d cannot confirm that it is current: %w", s.id, err)
	}
	return nil
}

// waitForNextSeal lets members at different distances from a caller read at nearly one point of the log.
func (s *service) waitForNextSeal(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, rpc.GetMaxAlignmentDelay(s.config.Genesis.Parameters))
	defer cancel()
	_ = s.waitForLedgerTime(ctx, s.ledger.summary.Load().status.GetTimeMs()+1) // The state is current also if the seal is late.
}
