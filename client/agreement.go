package client

import (
	"context"
	"errors"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/daemoncalls"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
)

// minDistrustedMembers is the smallest ledger in which two members still answer when one has failed.
const minDistrustedMembers = 3

// errUnconfirmed makes retry ask another node than the one that has just answered.
var errUnconfirmed = errors.New("no second member has given the same answer")

// alignedReadContextKey marks a call that sends rpc.AlignedReadHeader.
type alignedReadContextKey struct{}

// listTrustedMembers returns the members of Config.Members if they are too few to check one another.
func listTrustedMembers(configured []*apiv1.LedgerMember) []*apiv1.LedgerMember {
	if len(configured) >= minDistrustedMembers {
		return nil
	}
	return configured
}

// isTrusted reports whether the word of node suffices without a second member's.
func (p *nodePool) isTrusted(node *nodeConnection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.nodes) < minDistrustedMembers || slices.ContainsFunc(p.trustedMembers, node.isMember)
}

// callTwoMembers is call for an answer that one member must not decide. It returns the first two answers of
// different members that match, or a trusted member's answer twice. It asks two members at once, and all that have not
// failed once two have differed. If a record changes so often that those differ, every member then reads it just after the next seal.
func callTwoMembers[Request, Response any](
	ctx context.Context, c *Client, method func(service, context.Context, *Request) (*Response, error), request *Request, isMatch func(a, b *Response) bool,
) (first, second *Response, err error) {
	if err := checkQuerySize(request); err != nil {
		return nil, nil, err
	}
	type answer struct {
		node     *nodeConnection
		response *Response
		err      error
	}
	responses := map[*nodeConnection]*Response{} // The last of each node.
	var haveAllDiffered bool
	err = c.retry(ctx, func(current *attempt) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		nodes, timeout := c.selectAskedNodes(current, len(responses), haveAllDiffered), current.timeout
		if haveAllDiffered {
			ctx, timeout = context.WithValue(ctx, alignedReadContextKey{}, true), timeout+rpc.GetMaxAlignmentDelay(c.config.Genesis.Parameters)
		}
		wasDisputed := len(responses) > 1
		answers := make(chan answer, len(nodes))
		for _, node := range nodes {
			single := &attempt{node: node, timeout: timeout}
			single.hasTriedAllNodes.Store(current.hasTriedAllNodes.Load())
			go func() {
				received := answer{node: node}
				received.err = c.runAttempt(ctx, single, daemoncalls.RetryLimits{}, func(ctx context.Context, node service) (err error) {
					received.response, err = method(node, ctx, request)
					return err
				})
				answers <- received
			}()
		}
		for range nodes {
			received := <-answers
			if received.err != nil && received.node == current.node {
				return received.err
			} else if received.err != nil {
				if getFinalError(received.err) == nil {
					c.nodes.failOver(received.node)
				}
				continue
			}
			received.node.hasFailed.Store(false)
			if first, second = received.response, received.response; c.nodes.isTrusted(received.node) {
				return nil
			}
			delete(responses, received.node)
			for node, earlier := range responses {
				if first = earlier; !node.isMember(received.node.member) && isMatch(first, second) {
					delete(responses, node)
					return nil
				}
			}
			responses[received.node] = received.response
		}
		haveAllDiffered = wasDisputed
		return errUnconfirmed
	})
	if err != nil {
		return nil, nil, err
	}
	for outvoted := range responses {
		c.nodes.demote(outvoted)
	}
	return first, second, nil
}

// selectAskedNodes returns the attempt's node, and those to ask with it after answerCount members have answered.
func (c *Client) selectAskedNodes(current *attempt, answerCount int, includesFailed bool) []*nodeConnection {
	switch {
	case c.nodes.isTrusted(current.node) || answerCount == 1 || answerCount == 0 && current.refusal != nil:
		return []*nodeConnection{current.node}
	case answerCount == 0:
		return slices.DeleteFunc([]*nodeConnection{current.node, c.nodes.selectNode(current.node)}, func(node *nodeConnection) bool { return node == nil })
	}
	return append(slices.DeleteFunc(c.nodes.listNodes(), func(node *nodeConnection) bool {
		return node.isMember(current.node.member) || node.hasFailed.Load() && !includesFailed
	}), current.node)
}

// callAgreed is callTwoMembers for answers that must be equal.
func callAgreed[Request, Response any, Pointer interface {
	*Response
	EqualVT(*Response) bool
}](ctx context.Context, c *Client, method func(service, context.Context, *Request) (*Response, error), request *Request) (*Response, error) {
	response, _, err := callTwoMembers(ctx, c, method, request, func(a, b *Response) bool { return Pointer(a).EqualVT(b) })
	return response, err
}

func (c *Client) getAuditTarget(ctx context.Context, request *apiv1.GetAuditTargetRequest) (*apiv1.AuditTarget, error) {
	return callAgreed(ctx, c, service.GetAuditTarget, request)
}

// areTimesClose reports whether two members' answers to one call can have these times of the ledger. If the second came late, the call is repeated.
func (c *Client) areTimesClose(firstMs, secondMs int64) bool {
	return protocol.Timestamp(firstMs).Sub(protocol.Timestamp(secondMs)).Abs() <= c.getWatchTimeout()
}
