package client

import (
	"context"
	"errors"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/daemoncalls"
	"github.com/streamjury/streamjury/internal/protocol"
)

// minDistrustedMembers is the smallest ledger in which two members still answer when one has failed.
const minDistrustedMembers = 3

// errUnconfirmed makes retry ask another node than the one that has just answered.
var errUnconfirmed = errors.New("no second member has given the same answer")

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
// different members that match, or a trusted member's answer twice. A record that changes faster than two calls never
// has such answers.
func callTwoMembers[Request, Response any](
	ctx context.Context, c *Client, method func(service, context.Context, *Request) (*Response, error), request *Request, isMatch func(a, b *Response) bool,
) (first, second *Response, err error) {
	if err := checkQuerySize(request); err != nil {
		return nil, nil, err
	}
	responses := map[uint64]*Response{} // The last of each member.
	err = c.retry(ctx, func(current *attempt) error {
		var response *Response
		if err := c.runAttempt(ctx, current, daemoncalls.RetryLimits{}, func(ctx context.Context, node service) (err error) {
			response, err = method(node, ctx, request)
			return err
		}); err != nil {
			return err
		}
		if first, second = response, response; c.nodes.isTrusted(current.node) {
			return nil
		}
		for id, earlier := range responses {
			if first = earlier; id != current.node.member.Id && isMatch(first, second) {
				return nil
			}
		}
		responses[current.node.member.Id] = response
		return errUnconfirmed
	})
	if err != nil {
		return nil, nil, err
	}
	return first, second, nil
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
