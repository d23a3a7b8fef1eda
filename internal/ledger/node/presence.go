package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/evidence"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// An early or repeated report waits a tenth of the interval within these limits, which gathers the relays that return
	// together. The upper one is well below a keepalive's timeout.
	minReportDelay = 100 * time.Millisecond
	maxReportDelay = time.Second
	// maxPendingSlots is three epochs of the default length. The publishers report the service in a longer outage.
	maxPendingSlots = 180
)

// slotReport holds the relays that sent this node a keepalive in one slot, and that it has not reported yet.
type slotReport struct {
	startMs, endMs int64
	relayIDs       map[protocol.RelayID]struct{}
	// waiters each receive the result of the next attempt.
	waiters []chan<- error
}

// slotFinder returns the bounds of the slot that contains at, a reading of the monotonic clock. isKnown is false while the node
// cannot date that reading yet.
type slotFinder func(at time.Time) (startMs, endMs int64, isKnown bool)

// presenceCollector turns keepalives into one report for each slot, and repeats that until the ledger has taken it.
type presenceCollector struct {
	interval, grace time.Duration
	findSlot        slotFinder
	// submit returns an error if the report should be repeated.
	submit func(context.Context, *slotReport) error

	mutex sync.Mutex
	// pending has the reports by their startMs.
	pending map[int64]*slotReport
	delayed map[protocol.RelayID]delayedSeries
	// undated has the arrival times of the keepalives whose slots are not known yet, in ascending order.
	undated map[protocol.RelayID][]time.Time
}

// delayedSeries holds the arrival times of a relay's delayed keepalives, which are at most a grace apart.
type delayedSeries struct{ firstAt, lastAt time.Time }

func newPresenceCollector(parameters *apiv1.Parameters, findSlot slotFinder, submit func(context.Context, *slotReport) error) *presenceCollector {
	return &presenceCollector{
		interval: genesis.GetPresenceInterval(parameters), grace: genesis.GetPresenceGrace(parameters), findSlot: findSlot, submit: submit,
		pending: map[int64]*slotReport{}, delayed: map[protocol.RelayID]delayedSeries{}, undated: map[protocol.RelayID][]time.Time{},
	}
}

// acceptDelayed reports whether a keepalive that is over an interval old counts. A socket's backlog arrives at once, and may have
// outlived its relay. A slow path keeps delivering them.
func (p *presenceCollector) acceptDelayed(id protocol.RelayID) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	series, now := p.delayed[id], time.Now()
	if now.Sub(series.lastAt) > p.grace {
		series.firstAt = now
	}
	series.lastAt = now
	p.delayed[id] = series
	return now.Sub(series.firstAt) >= p.interval/2
}

// record notes a keepalive. An overdue relay should be present soon, so it is reported before the slot ends, and record
// returns the result of the first attempt.
func (p *presenceCollector) record(ctx context.Context, id protocol.RelayID, isOverdue bool) error {
	startMs, endMs, isKnown := p.findSlot(time.Now())
	if !isKnown {
		if p.recordUndated(id); isOverdue {
			return errors.New("the node has neither the agreeing clocks of a majority nor a new seal yet")
		}
		return nil
	}
	p.mutex.Lock()
	report := p.ensureReportLocked(startMs, endMs)
	if report.relayIDs[id] = struct{}{}; !isOverdue {
		p.mutex.Unlock()
		return nil
	}
	result := make(chan error, 1)
	report.waiters = append(report.waiters, result)
	p.mutex.Unlock()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recordUndated keeps at most two arrival times for an interval. A slot is no shorter, so an arrival between two that are at
// most an interval apart shares its slot with one of them.
func (p *presenceCollector) recordUndated(id protocol.RelayID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	times, now := p.undated[id], time.Now()
	if count := len(times); count >= 2 && now.Sub(times[count-2]) <= p.interval {
		times = times[:count-1]
	} else if count == 2*maxPendingSlots {
		times = times[1:]
	}
	p.undated[id] = append(times, now)
}

// assignSlotsLocked moves the undated keepalives whose slots are known into reports.
func (p *presenceCollector) assignSlotsLocked() {
	oldest := time.Now().Add(-maxPendingSlots * p.interval) // Each earlier slot would cost an eviction for every relay.
	for id, times := range p.undated {
		// An arrival can be dated no sooner than a later one.
		for len(times) > 0 {
			at := times[len(times)-1]
			startMs, endMs, isKnown := p.findSlot(at)
			if !isKnown {
				break
			}
			if times = times[:len(times)-1]; !at.Before(oldest) {
				p.ensureReportLocked(startMs, endMs).relayIDs[id] = struct{}{}
			}
		}
		if p.undated[id] = times; len(times) == 0 {
			delete(p.undated, id)
		}
	}
}

func (p *presenceCollector) ensureReportLocked(startMs, endMs int64) *slotReport {
	report := p.pending[startMs]
	if report == nil {
		report = &slotReport{startMs: startMs, endMs: endMs, relayIDs: map[protocol.RelayID]struct{}{}}
		if p.pending[startMs] = report; len(p.pending) > maxPendingSlots {
			oldestMs := slices.Min(slices.Collect(maps.Keys(p.pending)))
			p.pending[oldestMs].notifyWaiters(errors.New("too many slots wait for their report"))
			delete(p.pending, oldestMs)
		}
	}
	return report
}

func (r *slotReport) notifyWaiters(err error) {
	for _, waiter := range r.waiters {
		waiter <- err
	}
	r.waiters = nil
}

// run submits reports until ctx ends.
func (p *presenceCollector) run(ctx context.Context) {
	ticker := time.NewTicker(min(max(p.interval/10, minReportDelay), maxReportDelay))
	defer ticker.Stop()
	var currentMs int64
	var earlyCount int
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if startMs, _, isKnown := p.findSlot(time.Now()); !isKnown {
			continue
		} else if startMs != currentMs {
			currentMs, earlyCount = startMs, 0
		}
		// The ledger takes a limited number for each slot. The last one, and one with a straggler, must fit.
		reports := p.takeDueReports(currentMs, earlyCount < evidence.MaxReportsPerSlot-2)
		for index, err := range p.submitReports(ctx, reports) {
			if err != nil {
				p.restoreReport(reports[index])
			} else if reports[index].startMs == currentMs {
				earlyCount++
			}
		}
	}
}

// submitReports returns the result of each. They are concurrent, or after an outage the current slot, which alone ends an
// absence, would wait for a commit of each earlier one.
func (p *presenceCollector) submitReports(ctx context.Context, reports []*slotReport) []error {
	results := make([]error, len(reports))
	var group sync.WaitGroup
	for index, report := range reports {
		group.Go(func() {
			results[index] = p.submit(ctx, report)
			report.notifyWaiters(results[index])
		})
	}
	group.Wait()
	return results
}

// takeDueReports returns those of every slot but the one that starts at currentMs, and that one if it has waiters and
// allowsEarly. They are oldest first.
func (p *presenceCollector) takeDueReports(currentMs int64, allowsEarly bool) (due []*slotReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.assignSlotsLocked()
	maps.DeleteFunc(p.delayed, func(_ protocol.RelayID, series delayedSeries) bool { return time.Since(series.lastAt) > p.grace })
	for _, startMs := range slices.Sorted(maps.Keys(p.pending)) {
		if report := p.pending[startMs]; startMs != currentMs || allowsEarly && len(report.waiters) > 0 {
			due = append(due, report)
			delete(p.pending, startMs)
		}
	}
	return due
}

func (p *presenceCollector) restoreReport(failed *slotReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	report := p.ensureReportLocked(failed.startMs, failed.endMs)
	maps.Copy(failed.relayIDs, report.relayIDs)
	report.relayIDs = failed.relayIDs
}
