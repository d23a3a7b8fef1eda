// Package daemoncalls holds the ledger calls that only the daemons make. client.Client embeds them, so they are absent
// from its documentation and still compile in programs that use them.
package daemoncalls

import (
	"context"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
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
	failover                                         Failover
	presenceInterval, presenceGrace, presenceBackoff time.Duration
	listStandbyNodes                                 func() []apiv1connect.LedgerServiceClient
	// nodeStartTimes maps a node's stub to a lower bound of the local time.Time at which its uptime was 0.
	nodeStartTimes *sync.Map
}

// New returns the calls for a network with parameters. listStandbyNodes returns every node but the one in use.
func New(parameters *apiv1.Parameters, failover Failover, listStandbyNodes func() []apiv1connect.LedgerServiceClient) Calls {
	return Calls{
		failover: failover, listStandbyNodes: listStandbyNodes, nodeStartTimes: new(sync.Map),
		presenceInterval: genesis.GetPresenceInterval(parameters), presenceGrace: genesis.GetPresenceGrace(parameters), presenceBackoff: genesis.GetPresenceBackoff(parameters),
	}
}
