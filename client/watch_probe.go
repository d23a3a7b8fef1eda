package client

import (
	"context"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

// findResponsiveNode runs while a watch waits for its first message from watched, which a large view can delay for seconds.
// A small query tells that from silence. The result is a node that answers it while watched does not, or nil.
func (c *Client) findResponsiveNode(ctx context.Context, watched *nodeConnection) *nodeConnection {
	// Both delays fit into the presence interval for which the ledger pays a relay before its return.
	delay := rpc.GetHeartbeatInterval(c.config.Genesis.Parameters) / 4
	if retry.Sleep(ctx, delay) != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes, startedAt := c.nodes.listNodes(), time.Now()
	responders := make(chan *nodeConnection, len(nodes))
	for _, node := range nodes {
		go func() {
			if _, err := node.getService().GetNetwork(ctx, &apiv1.GetNetworkRequest{}); node == watched {
				cancel()
			} else if err == nil {
				responders <- node
			}
		}()
	}
	select {
	case responder := <-responders:
		if retry.Sleep(ctx, max(delay, time.Since(startedAt))) == nil {
			return responder
		}
	case <-ctx.Done():
	}
	return nil
}
