package daemoncalls

import (
	"context"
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
