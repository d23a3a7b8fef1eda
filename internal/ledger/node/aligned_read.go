package node

import (
	"context"
	"net/http"
	"sync"

	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// alignedReadContextKey holds the function that replaces each barrier of a call with rpc.AlignedReadHeader.
type alignedReadContextKey struct{}

// alignReads lets such a call read just after the next seal. Members at different distances from the caller then read at
// nearly one point of the log, and none of that work runs on the goroutine that applies entries.
func (s *service) alignReads(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if ctx := request.Context(); request.Header.Get(rpc.AlignedReadHeader) != "" {
			request = request.WithContext(context.WithValue(ctx, alignedReadContextKey{}, sync.OnceValue(func() error { return s.waitForNextSeal(ctx) })))
		}
		next.ServeHTTP(writer, request)
	})
}

// waitForNextSeal is passBarrier, and then gives up on a seal that is late.
func (s *service) waitForNextSeal(ctx context.Context) error {
	if err := s.passBarrier(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rpc.GetMaxAlignmentDelay(s.config.Genesis.Parameters))
	defer cancel()
	_ = s.waitForLedgerTime(ctx, s.ledger.summary.Load().status.GetTimeMs()+1) // The state is current in any case.
	return nil
}
