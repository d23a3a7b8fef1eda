package node

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// An urgent report waits a tenth of the interval within these limits, which gathers the relays that return together.
// The upper one is well below a keepalive's timeout.
const (
	minUrgentPresenceDelay = 100 * time.Millisecond
	maxUrgentPresenceDelay = time.Second
)

// presenceReport holds the relays that sent this node a keepalive since its last report.
type presenceReport struct {
	relayIDs map[protocol.RelayID]struct{}
	// done is closed once the report is applied, or has failed with err.
	done chan struct{}
	err  error
}

func newPresenceReport() *presenceReport {
	return &presenceReport{relayIDs: map[protocol.RelayID]struct{}{}, done: make(chan struct{})}
}

// presenceCollector turns keepalives into reports.
type presenceCollector struct {
	mutex  sync.Mutex
	next   *presenceReport
	urgent chan struct{}
}

func newPresenceCollector() *presenceCollector {
	return &presenceCollector{next: newPresenceReport(), urgent: make(chan struct{}, 1)}
}

// record notes a keepalive, which a restart or an election can still lose. An overdue relay cannot afford that, so it
// is reported early, and record returns the outcome of that report: after an error the relay tries another node.
func (p *presenceCollector) record(ctx context.Context, id protocol.RelayID, isOverdue bool) error {
	p.mutex.Lock()
	report := p.next
	report.relayIDs[id] = struct{}{}
	p.mutex.Unlock()
	if !isOverdue {
		return nil
	}
	select {
	case p.urgent <- struct{}{}:
	default:
	}
	select {
	case <-report.done:
		return report.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// run calls submit at least once per interval in which a keepalive arrived. submit must not block.
func (p *presenceCollector) run(ctx context.Context, interval time.Duration, submit func(relayIDs []protocol.RelayID, onDone func(error))) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var urgentTimer <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.urgent:
			if urgentTimer == nil {
				urgentTimer = time.After(min(max(interval/10, minUrgentPresenceDelay), maxUrgentPresenceDelay))
			}
			continue
		case <-urgentTimer:
		case <-ticker.C:
		}
		urgentTimer = nil
		if report := p.takeReport(); len(report.relayIDs) > 0 {
			submit(slices.Collect(maps.Keys(report.relayIDs)), func(err error) {
				report.err = err
				close(report.done)
			})
		}
	}
}

func (p *presenceCollector) takeReport() *presenceReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report := p.next
	p.next = newPresenceReport()
	return report
}
