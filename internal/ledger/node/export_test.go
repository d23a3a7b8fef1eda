package node

import (
	"context"

	"github.com/streamjury/streamjury/internal/ledger/replica"
)

// RunWithReplica is Run, and passes the node's replica to onStart, so that a test can propose any entry as that member.
func RunWithReplica(ctx context.Context, config Config, onStart func(*replica.Replica)) error {
	return runService(config, func(api *service) error {
		onStart(api.replica)
		return serve(ctx, api)
	})
}
