package auditnode

import (
	"context"
	"math/rand/v2"

	"github.com/streamjury/streamjury/internal/retry"
	"github.com/streamjury/streamjury/internal/traffic"
)

// recordLocalDialError takes a dial that failed on this host or at its proxy.
func (a *auditor) recordLocalDialError(err error) {
	if !a.hasLocalDialError.Swap(true) {
		a.Logger.Warn("cannot open audit connections; check audit_proxy, audit_source_ip and the descriptor limit", "error", err)
	}
}

func (a *auditor) canDial() bool { return !a.hasLocalDialError.Load() }

// retryLocalDials dials one of listAddresses in each tick while canDial is false, until ctx ends. A sentinel that has
// left its relays to others takes no sample that would show its recovery.
func (a *auditor) retryLocalDials(ctx context.Context, listAddresses func() []string) {
	for retry.Sleep(ctx, traffic.GetTickInterval(a.epochLength)) == nil {
		if a.canDial() {
			continue
		}
		addresses := listAddresses()
		if len(addresses) == 0 {
			continue
		}
		dialContext, cancel := context.WithTimeout(ctx, requestTimeout)
		socket, err := a.AuditDial(dialContext, "tcp", addresses[rand.IntN(len(addresses))])
		if cancel(); err == nil {
			_ = socket.Close()
		}
		if !isLocalDialError(err) || isMissingRoute(err) {
			a.hasLocalDialError.Store(false)
			a.Logger.Info("audit connections open again")
		}
	}
}
