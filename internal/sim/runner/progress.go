package runner

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
)

// progressInterval is the period of progress lines and of writing the partial result.
const progressInterval = 10 * time.Second

// printProgress prefixes a line with the time since traffic start, or during set-up with the time since the runner's.
func (r *runner) printProgress(format string, arguments ...any) {
	prefix := fmt.Sprintf("set-up %3.0f s", time.Since(r.startedAt).Seconds())
	if elapsed := r.timeline.GetElapsed(); elapsed >= 0 {
		prefix = fmt.Sprintf("%10.1f s", elapsed.Seconds())
	}
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	fmt.Fprintf(r.Progress, "%s  %s\n", prefix, fmt.Sprintf(format, arguments...))
}

// progressCounts are the totals from which a progress line derives its rates.
type progressCounts struct{ published, deliveries, auditMessages, cpuMicroseconds int64 }

func (r *runner) reportProgress(ctx context.Context) {
	var previous progressCounts
	var previousAt time.Duration
	for retry.Sleep(ctx, progressInterval) == nil {
		partial, err := r.writePartial()
		if err != nil {
			r.printProgress("warning: %v", err)
		}
		r.warnOfOverload()
		measurements, elapsed := partial.Measurements, r.timeline.GetElapsed()
		if total := measurements.Counters[record.CounterSubscriptions]; elapsed < 0 && total > 0 {
			r.printProgress("%d of %d subscriptions connected", measurements.Counters[record.CounterConnected], total)
		}
		if elapsed < progressInterval/2 || elapsed > r.plan.GetDuration() {
			continue
		}
		current := progressCounts{
			published: measurements.SumSeries(record.SeriesPublished), deliveries: measurements.SumSeries(record.SeriesDeliveries),
			auditMessages: measurements.SumSeries(record.SeriesAuditMessages),
		}
		for _, processRole := range plan.ListRoles() {
			current.cpuMicroseconds += measurements.SumSeries(record.GetCPUSeries(processRole))
		}
		getRate := func(total, earlier int64) float64 { return float64(total-earlier) / (elapsed - previousAt).Seconds() }
		line := fmt.Sprintf("%.0f audit messages/s, %.2f cores",
			getRate(current.auditMessages, previous.auditMessages), getRate(current.cpuMicroseconds, previous.cpuMicroseconds)/1e6)
		if len(r.children[plan.RolePublisher])+len(r.children[plan.RoleSubscriber]) > 0 {
			line = fmt.Sprintf("%.0f published/s, %.0f deliveries/s, %s",
				getRate(current.published, previous.published), getRate(current.deliveries, previous.deliveries), line)
		}
		if r.coordinator != nil && r.isDistributed() {
			status := r.coordinator.sponsorView.GetSnapshot().Status
			line += fmt.Sprintf(" here; the ledger has %d active relays, %d absent, %d open cases, %.0f deliveries/s reported",
				status.ActiveRelayCount, status.AbsentRelayCount, status.OpenCaseCount, float64(status.DeliveriesPerEpoch)/r.plan.GetEpochLength().Seconds())
		}
		r.printProgress("%s", line)
		previous, previousAt = current, elapsed
	}
}

// writePartial writes and returns a copy of the result so far.
func (r *runner) writePartial() (*record.Partial, error) {
	r.partialFileMutex.Lock()
	defer r.partialFileMutex.Unlock()
	r.mutex.Lock()
	r.partial.Measurements.Merge(r.recorder.TakeMeasurements())
	partial := new(*r.partial)
	partial.Measurements, partial.LedgerDowntimes = record.NewMeasurements(), slices.Clone(r.partial.LedgerDowntimes)
	partial.Measurements.Merge(r.partial.Measurements)
	if r.launch != nil {
		partial.LaunchTime = r.launch.Time
	}
	r.mutex.Unlock()

	partial.Timing, partial.ProcessCounts = r.timing.GetRecord(), map[plan.Role]int{}
	for processRole, children := range r.children {
		for _, child := range children {
			if child.wasStarted() {
				partial.ProcessCounts[processRole]++
			}
		}
	}
	if r.coordinator != nil {
		partial.Coordinator = r.coordinator.getRecord()
	}
	if !partial.IsFinished {
		// Subscribers count what they are owed in advance, so only the buckets that have drained can be judged.
		drainedCount, _ := r.plan.Buckets.FindIndex(min(r.timeline.GetElapsed()-r.plan.GetDrainTimeout(), r.plan.GetDuration()-time.Second))
		for _, name := range []record.SeriesName{record.SeriesOwed, record.SeriesReceived} {
			series := partial.Measurements.Series[name]
			partial.Measurements.Series[name] = series[:min(len(series), drainedCount)]
		}
	}
	return partial, record.WritePartial(r.OutputDirectory, partial)
}
