// Package daemoncalls holds the ledger calls that only the daemons make. client.Client embeds them, so they are absent
// from its documentation and still compile in programs that use them.
package daemoncalls

import (
	"context"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
)

// RetryLimits lowers a client's own limits. A field of 0 changes nothing.
type RetryLimits struct {
	AttemptTimeout, Backoff time.Duration
	// FailoverTime is shared by the attempts on a silent minority of the nodes, and one more.
	FailoverTime time.Duration
}

// Failover runs attempt on one ledger node after another until it succeeds, its error is final, or ctx ends.
type Failover func(ctx context.Context, limits RetryLimits, attempt func(context.Context, apiv1connect.LedgerServiceClient) error) error

// Calls is safe for concurrent use.
type Calls struct {
	failover                        Failover
	presenceInterval, presenceGrace time.Duration
}

// New returns the calls for a network with parameters.
func New(parameters *apiv1.Parameters, failover Failover) Calls {
	return Calls{failover: failover, presenceInterval: genesis.GetPresenceInterval(parameters), presenceGrace: genesis.GetPresenceGrace(parameters)}
}

// KeepAlive tells one ledger node that the relay whose node key is the client's key is present.
func (c Calls) KeepAlive(ctx context.Context) error {
	// A relay is unpaid after the grace, and its last recorded keepalive can be two intervals old. It must pass every
	// silent node in the rest. The backoff keeps the failures of a ledger outage from using up that time.
	limits := RetryLimits{AttemptTimeout: c.presenceInterval * 3 / 2, Backoff: c.presenceInterval / 4, FailoverTime: c.presenceGrace - 2*c.presenceInterval}
	return c.failover(ctx, limits, func(ctx context.Context, node apiv1connect.LedgerServiceClient) error {
		_, err := node.KeepAlive(ctx, &apiv1.KeepAliveRequest{})
		return err
	})
}

// GetAuditTarget returns the streams and traffic that a relay owes.
func (c Calls) GetAuditTarget(ctx context.Context, id protocol.RelayID) (target *apiv1.AuditTarget, err error) {
	err = c.failover(ctx, RetryLimits{}, func(ctx context.Context, node apiv1connect.LedgerServiceClient) error {
		target, err = node.GetAuditTarget(ctx, &apiv1.GetAuditTargetRequest{RelayId: uint32(id)})
		return err
	})
	return target, err
}
