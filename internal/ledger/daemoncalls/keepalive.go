package daemoncalls

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

// KeepAlive tells the ledger that the relay whose node key is the client's key is present. It returns when one node has
// answered. Presence needs the reports of two, whichever others fail, so every node gets it.
func (c Calls) KeepAlive(ctx context.Context) error {
	c.sendCopies(ctx)
	pending, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // A silent node can delay the call beyond the time of the next keepalive.
		for retry.Sleep(pending, c.DrawKeepAliveDelay()) == nil {
			c.sendCopies(ctx)
		}
	}()
	// A relay is unpaid after the grace, and its last recorded keepalive can be two intervals old. It must pass every
	// silent node in the rest. The backoff keeps the failures of a ledger outage from using up that time.
	limits := RetryLimits{AttemptTimeout: c.getAttemptTimeout(), Backoff: c.presenceBackoff, FailoverTime: c.presenceGrace - 2*c.presenceInterval}
	return c.failover(ctx, limits, c.sendKeepAlive)
}

// DrawKeepAliveDelay returns the time from one keepalive to the next, so that each slot gets one. The jitter keeps the
// relays that reconnect together from calling together forever.
func (c Calls) DrawKeepAliveDelay() time.Duration {
	const schedulingMargin = 250 * time.Millisecond
	return c.presenceInterval - schedulingMargin - rand.N(c.presenceInterval/10)
}

func (c Calls) getAttemptTimeout() time.Duration { return c.presenceInterval * 3 / 2 }

// sendCopies does not wait for the responses. A copy outlives ctx, which the caller of KeepAlive may cancel on its return.
// A node that restarts loses the keepalives of its current slot, so a failed copy is repeated until ctx ends or the next keepalive is near.
func (c Calls) sendCopies(ctx context.Context) {
	for _, node := range c.listStandbyNodes() {
		go func() {
			copyCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.getAttemptTimeout())
			defer cancel()
			repeatUntil := time.Now().Add(c.presenceInterval - 2*c.presenceBackoff)
			for c.sendKeepAlive(copyCtx, node) != nil && time.Now().Before(repeatUntil) { // The call with failover reports errors.
				if retry.Sleep(ctx, retry.AddJitter(c.presenceBackoff)) != nil {
					return
				}
			}
		}()
	}
}

// sendKeepAlive dates the request by the node's own monotonic clock, so it depends on no wall clock.
func (c Calls) sendKeepAlive(ctx context.Context, node apiv1connect.LedgerServiceClient) error {
	request, sentAt := new(apiv1.KeepAliveRequest), time.Now()
	if startTime, isKnown := c.nodeStartTimes.Load(node); isKnown {
		request.SentAtUptimeMs = sentAt.Sub(startTime.(time.Time)).Milliseconds()
	}
	response, err := node.KeepAlive(ctx, request)
	if err != nil {
		return err
	}
	c.nodeStartTimes.Store(node, sentAt.Add(-time.Duration(response.UptimeMs)*time.Millisecond))
	if response.IsStale {
		return connect.NewError(connect.CodeUnavailable, errors.New("the keepalive reached the node over one presence interval after it was sent"))
	}
	return nil
}
