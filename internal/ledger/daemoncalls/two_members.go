package daemoncalls

import (
	"context"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// MemberWatch receives the updates of one member.
type MemberWatch interface {
	// HandleUpdate takes a complete update. isTrusted is true if it needs no second member.
	HandleUpdate(update *apiv1.WatchUpdate, isTrusted bool)
	// Close precedes any other watch of the same member.
	Close()
}

// OpenMemberWatch returns the request for the next member, and the receiver of its updates. replace moves on to another member.
type OpenMemberWatch func(replace func()) (*apiv1.WatchRequest, MemberWatch)

// TwoMemberCalls holds the calls whose answers one member must not decide.
type TwoMemberCalls struct {
	watchPair      func(context.Context, OpenMemberWatch) error
	getAuditTarget func(context.Context, *apiv1.GetAuditTargetRequest) (*apiv1.AuditTarget, error)
}

// NewTwoMemberCalls takes the implementations of the methods.
func NewTwoMemberCalls(
	watchPair func(context.Context, OpenMemberWatch) error, getAuditTarget func(context.Context, *apiv1.GetAuditTargetRequest) (*apiv1.AuditTarget, error),
) TwoMemberCalls {
	return TwoMemberCalls{watchPair, getAuditTarget}
}

// GetAuditTarget returns the streams and traffic that a relay owes.
func (c TwoMemberCalls) GetAuditTarget(ctx context.Context, id protocol.RelayID) (*apiv1.AuditTarget, error) {
	return c.getAuditTarget(ctx, &apiv1.GetAuditTargetRequest{RelayId: uint32(id)})
}

// WatchPair watches two different members at a time, or one that is trusted, until ctx ends or the request proves invalid.
// It calls open and the two receivers concurrently, and adopts no list of members.
func (c TwoMemberCalls) WatchPair(ctx context.Context, open OpenMemberWatch) error {
	return c.watchPair(ctx, open)
}
