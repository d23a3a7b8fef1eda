package daemoncalls

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
)

type fakeNode struct {
	apiv1connect.LedgerServiceClient
	delay    time.Duration
	response *apiv1.KeepAliveResponse
	// sentAtUptimesMs has an element for each request.
	sentAtUptimesMs chan int64
}

func (n *fakeNode) KeepAlive(_ context.Context, request *apiv1.KeepAliveRequest) (*apiv1.KeepAliveResponse, error) {
	n.sentAtUptimesMs <- request.SentAtUptimeMs
	time.Sleep(n.delay)
	return n.response, nil
}

func TestStandbyNodeGetsDatedCopiesWhileTheNodeInUseIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paused := &fakeNode{delay: 2 * time.Second, response: &apiv1.KeepAliveResponse{UptimeMs: 1, IsStale: true}, sentAtUptimesMs: make(chan int64, 8)}
		standby := &fakeNode{response: &apiv1.KeepAliveResponse{UptimeMs: 5000}, sentAtUptimesMs: make(chan int64, 8)}
		calls := New(genesis.NewParameters(time.Minute),
			func(ctx context.Context, _ RetryLimits, attempt func(context.Context, apiv1connect.LedgerServiceClient) error) error {
				return attempt(ctx, paused)
			},
			func() []apiv1connect.LedgerServiceClient { return []apiv1connect.LedgerServiceClient{standby} })
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(calls.KeepAlive(t.Context())))
		time.Sleep(time.Minute)
		require.GreaterOrEqual(t, len(standby.sentAtUptimesMs), 3)
		require.Zero(t, <-standby.sentAtUptimesMs)
		require.InDelta(t, 5700, <-standby.sentAtUptimesMs, 50)
	})
}

// failingNode fails the first failureCount requests.
type failingNode struct {
	apiv1connect.LedgerServiceClient
	failureCount int64
	requestCount atomic.Int64
}

func (n *failingNode) KeepAlive(context.Context, *apiv1.KeepAliveRequest) (*apiv1.KeepAliveResponse, error) {
	if n.requestCount.Add(1) <= n.failureCount {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the node restarts"))
	}
	return new(apiv1.KeepAliveResponse), nil
}

func TestFailedCopyIsRepeatedWithinItsInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running, restarting, stopped := new(failingNode), &failingNode{failureCount: 1}, &failingNode{failureCount: 1000}
		calls := New(genesis.NewParameters(10*time.Minute),
			func(context.Context, RetryLimits, func(context.Context, apiv1connect.LedgerServiceClient) error) error {
				return nil
			},
			func() []apiv1connect.LedgerServiceClient {
				return []apiv1connect.LedgerServiceClient{running, restarting, stopped}
			})
		require.NoError(t, calls.KeepAlive(t.Context()))
		time.Sleep(calls.presenceInterval)
		stoppedCount := stopped.requestCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, []int64{1, 2, stoppedCount}, []int64{running.requestCount.Load(), restarting.requestCount.Load(), stopped.requestCount.Load()})
	})
}
