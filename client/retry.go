package client

import (
	"cmp"
	"context"
	"errors"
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
	// answered is the last node that gave an answer which needs a second member's; nil before that.
	answered *nodeConnection
	// refusal is that answer if it was an error.
	refusal error
}

// followsAnswer reports whether the previous answer of the call was a response, and came from another member.
func (a *attempt) followsAnswer() bool { return a.answered != nil && a.refusal == nil }

// recordProgress forgets the failures. A watch calls it once it has an update to resume from.
func (a *attempt) recordProgress() {
	a.failureCount, a.answered, a.refusal = 0, nil, nil
	a.hasTriedAllNodes.Store(false)
}

// retry runs try on one node after another until it succeeds, two members return the same final error, or ctx ends. A
// long-running try calls recordProgress.
func (c *Client) retry(ctx context.Context, try func(*attempt) error) error {
	return c.retryOn(ctx, maxBackoff, c.selectNextNode, try)
}

func (c *Client) selectNextNode(current *attempt) *nodeConnection {
	return c.nodes.selectNode(current.answered)
}

// retryOn is retry with at most backoffLimit, before jitter, between attempts. It waits while selectNode returns nil.
func (c *Client) retryOn(ctx context.Context, backoffLimit time.Duration, selectNode func(*attempt) *nodeConnection, try func(*attempt) error) error {
	var current attempt
	unavailable, lastFailure := ErrUnavailable, errors.New("no node was tried")
	for isFirst := true; isFirst || ctx.Err() == nil; isFirst = false {
		if c.lifetime.Err() != nil {
			return ErrClosed
		}
		if current.node = selectNode(&current); current.node == nil {
			current.answered = nil // The ledger has shrunk.
			c.sleep(ctx, backoffLimit)
			continue
		}
		node, nodeCount := current.node, c.nodes.countNodes()
		current.hasTriedAllNodes.Store(current.failureCount >= nodeCount)
		current.timeout = c.config.AttemptTimeout << min(current.failureCount/nodeCount, maxTimeoutDoublings)
		previousBytes := node.receivedBytes.total.Load()
		err := try(&current)
		if err == nil {
			node.hasFailed.Store(false)
			c.refreshMembersWhenDue()
			return nil
		}
		final := getFinalError(err)
		if final != nil && (errors.As(err, new(finalError)) || c.nodes.isTrusted(node) || current.isRefusalConfirmed(err)) {
			return final
		}
		if connect.CodeOf(err) == connect.CodeDataLoss {
			unavailable = fmt.Errorf("%w: %w", ErrUnavailable, ErrHistoryChanged)
			c.nodes.history.observeRefusal(err)
		}
		if ctx.Err() == nil || isFirst {
			lastFailure = fmt.Errorf("node %d at %s: %w", node.member.Id, node.member.ApiAddress, err)
		}
		failed := node
		if final == nil && !errors.Is(err, errUnconfirmed) {
			c.learnAddedMembers(current.answered)
		} else {
			// Of two answers that differ, the earlier one is dropped.
			node.hasFailed.Store(false)
			failed, current.answered, current.refusal = current.answered, node, nil
			if final != nil {
				current.refusal = err
			}
		}
		if failed != nil && ctx.Err() == nil {
			if failed == node || current.hasTriedAllNodes.Load() {
				c.nodes.failOver(failed)
			} else {
				c.nodes.demote(failed)
			}
			c.sleep(ctx, retry.GetDelay(current.failureCount, minBackoff, backoffLimit))
			current.failureCount++
			if failed == node && node.receivedBytes.total.Load()-previousBytes >= minProgressBytes {
				node.httpClient.CloseIdleConnections() // The rest of an abandoned response would compete with the next attempt.
			}
		}
	}
	if current.answered != nil {
		return fmt.Errorf("%w: %w (node %d answered, but no second member agreed; last failure: %s)", unavailable, ctx.Err(), current.answered.member.Id, lastFailure.Error())
	}
	return fmt.Errorf("%w: %w (last failure: %s)", unavailable, ctx.Err(), lastFailure.Error())
}

func (a *attempt) isRefusalConfirmed(err error) bool {
	return a.refusal != nil && a.answered != a.node && connect.CodeOf(a.refusal) == connect.CodeOf(err)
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
	if err := checkQuerySize(request); err != nil {
		return nil, err
	}
	err = c.callWithin(ctx, daemoncalls.RetryLimits{}, func(ctx context.Context, node service) error {
		response, err = method(node, ctx, request)
		return err
	})
	return response, err
}

// checkQuerySize is needed because a node refuses an oversized query with the code of an overload, which would be retried.
func checkQuerySize(request any) error {
	if sized, isSized := request.(interface{ SizeVT() int }); isSized && sized.SizeVT() > rpc.MaxQueryBytes {
		return fmt.Errorf("%w: the query has %d bytes, limit is %d", ErrInvalidRequest, sized.SizeVT(), rpc.MaxQueryBytes)
	}
	return nil
}

// callWithin is a daemoncalls.Failover.
func (c *Client) callWithin(ctx context.Context, limits daemoncalls.RetryLimits, try func(context.Context, service) error) error {
	return c.retryOn(ctx, min(cmp.Or(limits.Backoff, maxBackoff), maxBackoff), c.selectNextNode, func(current *attempt) error {
		return c.runAttempt(ctx, current, limits, try)
	})
}

// runAttempt runs one unary call on the attempt's node.
func (c *Client) runAttempt(ctx context.Context, current *attempt, limits daemoncalls.RetryLimits, try func(context.Context, service) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	if current.hasTriedAllNodes.Load() && limits == (daemoncalls.RetryLimits{}) {
		return current.callWithIdleTimeout(ctx, try)
	}
	failoverShare := limits.FailoverTime / time.Duration(c.nodes.countNodes()/2+1)
	ctx, cancelTimeout := context.WithTimeout(ctx, min(cmp.Or(limits.AttemptTimeout, current.timeout), cmp.Or(failoverShare, current.timeout), current.timeout))
	defer cancelTimeout()
	return try(ctx, current.node.getService())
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
