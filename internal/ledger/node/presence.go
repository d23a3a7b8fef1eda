package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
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
	heardAt   map[protocol.RelayID]time.Time
	downtimes map[protocol.RelayID]*apiv1.ReportedDowntime
	// done is closed once the report is applied, or has failed with err.
	done chan struct{}
	err  error
}

func newPresenceReport() *presenceReport {
	return &presenceReport{heardAt: map[protocol.RelayID]time.Time{}, downtimes: map[protocol.RelayID]*apiv1.ReportedDowntime{}, done: make(chan struct{})}
}

func (r *presenceReport) listDowntimes() []*apiv1.ReportedDowntime {
	return slices.Collect(maps.Values(r.downtimes))
}

func (r *presenceReport) finish(err error) {
	r.err = err
	close(r.done)
}

var errStaleKeepalive = errors.New("the keepalive is too old to be reported")

// presenceCollector turns keepalives into reports.
type presenceCollector struct {
	mutex   sync.Mutex
	next    *presenceReport
	urgent  chan struct{}
	delayed map[protocol.RelayID]delayedSeries
}

// delayedSeries holds the arrival times of a relay's delayed keepalives, which are at most a grace apart.
type delayedSeries struct{ firstAt, lastAt time.Time }

func newPresenceCollector() *presenceCollector {
	return &presenceCollector{next: newPresenceReport(), urgent: make(chan struct{}, 1), delayed: map[protocol.RelayID]delayedSeries{}}
}

// acceptDelayed reports whether a keepalive that is over an interval old counts. A socket's backlog arrives at once, and may have
// outlived its relay. A slow path keeps delivering them.
func (p *presenceCollector) acceptDelayed(id protocol.RelayID, interval, grace time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	series, now := p.delayed[id], time.Now()
	if now.Sub(series.lastAt) > grace {
		series.firstAt = now
	}
	series.lastAt = now
	p.delayed[id] = series
	return now.Sub(series.firstAt) >= interval/2
}

// record notes a keepalive, which a restart or an election can still lose. An overdue relay cannot afford that, so it
// is reported early, and record returns the outcome of that report: after an error the relay tries another node.
// downtime may be nil.
func (p *presenceCollector) record(ctx context.Context, id protocol.RelayID, isOverdue bool, downtime *apiv1.ReportedDowntime) error {
	p.mutex.Lock()
	report := p.next
	report.heardAt[id] = time.Now()
	if downtime != nil {
		report.downtimes[id] = downtime
	}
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

type submitPresenceFunc func(relayIDs []protocol.RelayID, downtimes []*apiv1.ReportedDowntime, onDone func(error))

// run calls submit at least once per interval in which a keepalive arrived. submit must not block.
func (p *presenceCollector) run(ctx context.Context, interval time.Duration, submit submitPresenceFunc) {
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
		report := p.takeReport()
		// The ledger dates a keepalive by its report, so one that waited through a pause of this node would pay a dead relay.
		maps.DeleteFunc(report.heardAt, func(_ protocol.RelayID, heardAt time.Time) bool { return time.Since(heardAt) > 2*interval })
		if len(report.heardAt) == 0 {
			report.finish(errStaleKeepalive)
			continue
		}
		submit(slices.Collect(maps.Keys(report.heardAt)), report.listDowntimes(), report.finish)
	}
}

func (p *presenceCollector) takeReport() *presenceReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report := p.next
	p.next = newPresenceReport()
	return report
}
