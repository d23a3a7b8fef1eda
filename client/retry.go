package client

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/daemoncalls"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

const (
	minBackoff = 20 * time.Millisecond
	// maxBackoff holds 6,000 relays to about 3,000 attempts a second in all while the ledger is down.
	maxBackoff = 2 * time.Second
	// maxTimeoutDoublings lets the attempt timeout grow to 4 times its configured value.
	maxTimeoutDoublings = 2

	// memberRefreshInterval is far below the time that it takes to replace every member that a client knows.
	memberRefreshInterval = 5 * time.Second
)

// attempt is one try of a call on one node.
type attempt struct {
	node    *nodeConnection
	timeout time.Duration
	// failureCount counts the failed attempts since the call last made progress.
	failureCount int
	// hasTriedAllNodes is true once every node has failed. The client's own link may be the cause, so a timeout then
	// applies only once no data arrives.
	hasTriedAllNodes atomic.Bool
}

// recordProgress forgets the failures. A watch calls it once it has an update to resume from.
func (a *attempt) recordProgress() {
	a.failureCount = 0
	a.hasTriedAllNodes.Store(false)
}

// retry runs try on one node after another until it succeeds, its error is final, or ctx ends. A long-running
// try calls recordProgress.
func (c *Client) retry(ctx context.Context, try func(*attempt) error) error {
	return c.retryWithin(ctx, maxBackoff, try)
}

// retryWithin is retry with at most backoffLimit, before jitter, between attempts.
func (c *Client) retryWithin(ctx context.Context, backoffLimit time.Duration, try func(*attempt) error) error {
	var current attempt
	var lastFailure error
	unavailable, earlierReleaseIDs := ErrUnavailable, map[uint64]bool{}
	for {
		if c.lifetime.Err() != nil {
			return ErrClosed
		}
		node, nodeCount := c.nodes.getCurrent()
		current.node = node
		current.hasTriedAllNodes.Store(current.failureCount >= nodeCount)
		current.timeout = c.config.AttemptTimeout << min(current.failureCount/nodeCount, maxTimeoutDoublings)
		previousBytes := node.receivedBytes.total.Load()
		err := try(&current)
		if err == nil {
			c.refreshMembersWhenDue()
			return nil
		}
		if final := getFinalError(err); final != nil {
			return final
		}
		if connect.CodeOf(err) == connect.CodeUnimplemented { // Another node may have been upgraded.
			if earlierReleaseIDs[node.member.Id] = true; len(earlierReleaseIDs) >= nodeCount {
				return fmt.Errorf("%w: no ledger node implements this call; upgrade the ledger nodes first", ErrInvalidRequest)
			}
		}
		if connect.CodeOf(err) == connect.CodeDataLoss {
			unavailable = fmt.Errorf("%w: %w", ErrUnavailable, ErrHistoryChanged)
			c.nodes.history.observeRefusal(err)
		}
		if ctx.Err() == nil || lastFailure == nil {
			lastFailure = fmt.Errorf("node %d at %s: %w", node.member.Id, node.member.ApiAddress, err)
		}
		if ctx.Err() == nil {
			c.nodes.failOver(node)
			c.sleep(ctx, retry.GetDelay(current.failureCount, minBackoff, backoffLimit))
			current.failureCount++
			if node.receivedBytes.total.Load()-previousBytes >= minProgressBytes {
				node.httpClient.CloseIdleConnections() // The rest of an abandoned response would compete with the next attempt.
			}
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w: %w (last failure: %s)", unavailable, ctx.Err(), lastFailure.Error())
		}
	}
}

func (c *Client) sleep(ctx context.Context, duration time.Duration) {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	case <-c.lifetime.Done():
	}
}

// call runs one unary method with failover.
func call[Request, Response any](
	ctx context.Context, c *Client,
	method func(apiv1connect.LedgerServiceClient, context.Context, *Request) (*Response, error), request *Request,
) (response *Response, err error) {
	// A node refuses an oversized query with the code of an overload, which would be retried.
	if sized, isSized := any(request).(interface{ SizeVT() int }); isSized && sized.SizeVT() > rpc.MaxQueryBytes {
		return nil, fmt.Errorf("%w: the query has %d bytes, limit is %d", ErrInvalidRequest, sized.SizeVT(), rpc.MaxQueryBytes)
	}
	err = c.callWithin(ctx, daemoncalls.RetryLimits{}, func(ctx context.Context, node service) error {
		response, err = method(node, ctx, request)
		return err
	})
	return response, err
}

// callWithin is a daemoncalls.Failover.
func (c *Client) callWithin(ctx context.Context, limits daemoncalls.RetryLimits, try func(context.Context, service) error) error {
	return c.retryWithin(ctx, min(cmp.Or(limits.Backoff, maxBackoff), maxBackoff), func(current *attempt) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(c.lifetime, cancel)()
		if current.hasTriedAllNodes.Load() && limits == (daemoncalls.RetryLimits{}) {
			return current.callWithIdleTimeout(ctx, try)
		}
		_, nodeCount := c.nodes.getCurrent()
		failoverShare := limits.FailoverTime / time.Duration(nodeCount/2+1)
		ctx, cancelTimeout := context.WithTimeout(ctx, min(cmp.Or(limits.AttemptTimeout, current.timeout), cmp.Or(failoverShare, current.timeout), current.timeout))
		defer cancelTimeout()
		return try(ctx, current.node.getService())
	})
}

func (c *Client) refreshMembersWhenDue() {
	if !c.nodes.claimRefresh() {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.lifetime, c.config.AttemptTimeout)
		defer cancel()
		_, _ = c.GetNetwork(ctx) // A failure only keeps the known members until the next refresh.
	}()
}
