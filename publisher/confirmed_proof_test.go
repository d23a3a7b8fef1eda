package publisher_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

func TestSupersededPublisherShowsAConfirmedBatchThatEveryRelayHasLost(t *testing.T) {
	n := startNetwork(t)
	beforePartition, startPartition := context.WithCancel(n.ctx)
	defer startPartition()
	var isHealed atomic.Bool
	n.config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil && !isHealed.Load() {
			context.AfterFunc(beforePartition, func() { _ = socket.Close() })
			err = beforePartition.Err()
		}
		return socket, err
	}
	first := n.openPublisher()
	confirmed, err := first.Publish(n.ctx, n.stream, []byte("hidden"))
	require.NoError(t, err)
	require.NoError(t, first.Flush(n.ctx))
	startPartition()
	otherScope := n.route.CloneVT()
	otherScope.Name = "other"
	for _, server := range n.relays { // Each discards its log.
		server.SetRoutes([]*apiv1.StreamRoute{otherScope})
	}
	n.distributeRoute()
	n.config.Dial = nil
	require.NoError(t, n.publishConfirmed(n.openPublisher(), "standby"))
	feed := n.openFeed()
	isHealed.Store(true)

	var status apiv1.Status
	for len(status.GetBranchProof()) == 0 {
		frame, err := feed.connection.ReadFrame()
		require.NoError(t, err)
		if frame.Type() == wire.TypeStatus {
			require.NoError(t, frame.DecodeControl(&status))
		}
	}
	branch, err := wire.HeadProof(status.GetBranchProof()).DecodeHeader()
	require.NoError(t, err)
	require.Equal(t, confirmed, branch.GetHead().Sequence)
}
