package node

import (
	"context"
	"net/http"

	"github.com/streamjury/streamjury/internal/ledger/replica"
)

// RunModified is Run, after modify has received the node's replica and has wrapped the handler of its API. A test can then
// propose any entry, and give any answer, as that member.
func RunModified(ctx context.Context, config Config, modify func(*replica.Replica, http.Handler) http.Handler) error {
	return runService(config, func(api *service, listening *server) error {
		listening.http.Handler = modify(api.replica, listening.http.Handler)
		return serve(ctx, api, listening)
	})
}
