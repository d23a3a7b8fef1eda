package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

func TestWatchStartsOnALinkWhereItsViewDelaysTheProbe(t *testing.T) {
	t.Parallel()
	newSlowNode := func() fakeNode {
		var watchCount atomic.Int32
		return fakeNode{
			watch: func(ctx context.Context, _ *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
				watchCount.Add(1)
				defer watchCount.Add(-1)
				return errors.Join(retry.Sleep(ctx, time.Second), stream.Send(&apiv1.WatchUpdate{Version: 1}))
			},
			getNetwork: func(ctx context.Context) error {
				if watchCount.Load() > 0 {
					<-ctx.Done()
				}
				return ctx.Err()
			},
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	errDone := errors.New("done")
	err := newClient(t, newSlowNode(), newSlowNode(), newSlowNode()).Watch(ctx, &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error { return errDone })
	require.ErrorIs(t, err, errDone)
}
