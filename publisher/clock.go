package publisher

import (
	"context"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/view"
	"github.com/streamjury/streamjury/internal/wire"
)

// ledgerTimeout is how long a publisher with cached routes waits for the ledger before it starts without it.
const ledgerTimeout = 2 * time.Second

// maxStatusAge exceeds the age of the ledger's last stated time while the view is connected.
const maxStatusAge = 30 * time.Second

// waitForNetworkTime returns once the ledger has answered, or after ledgerTimeout if there are cached routes.
func (p *Publisher) waitForNetworkTime(ctx context.Context) {
	if _, err := p.view.WaitUntilReady(ctx); err != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	if _, err := p.view.WaitUntil(ctx, func(*view.Snapshot) bool { return p.view.IsConnected() }); err != nil {
		p.config.Logger.Warn("the ledger does not answer; using cached routes, and this host's clock for publish times and payload keys, until it does")
	}
}

// getNetworkTime bounds an unsynchronized clock by what the ledger has said, because subscribers have no payload key
// for a batch of the wrong hour.
func (p *Publisher) getNetworkTime() time.Time {
	now, isSynchronized := p.view.GetNetworkTime()
	if isSynchronized {
		return now
	}
	switch earliest := p.getCachedTime(); {
	case now.Before(earliest):
		return earliest
	case p.view.IsConnected() && now.Sub(earliest) > maxStatusAge:
		return earliest.Add(maxStatusAge)
	default:
		return now
	}
}

// getCachedTime returns a lower bound of network time.
func (p *Publisher) getCachedTime() time.Time {
	return protocol.Timestamp(p.view.GetSnapshot().Status.GetTimeMs()).Time()
}

// getMinGeneration never uses this host's clock, which could put a run above all later ones.
func (p *Publisher) getMinGeneration() wire.Generation {
	now, isSynchronized := p.view.GetNetworkTime()
	if !isSynchronized {
		now = p.getCachedTime()
	}
	if stored := p.state.storedGeneration; stored <= wire.GetMaxGeneration(now) {
		return max(stored, wire.GetMinGeneration(now))
	}
	return wire.GetMinGeneration(now)
}
