package report

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// selection is a set of buckets.
type selection struct {
	run     *run
	indexes []int
}

func (r *run) selectBuckets(isSelected func(plan.Bucket) bool) selection {
	selected := selection{run: r}
	for index, bucket := range r.plan.Buckets.List {
		if isSelected(bucket) {
			selected.indexes = append(selected.indexes, index)
		}
	}
	return selected
}

// isPromised excludes the phases that overload the network on purpose.
func (r *run) isPromised(bucket plan.Bucket) bool {
	return !r.plan.Buckets.Phases[bucket.PhaseIndex].BestEffort
}

func (s selection) sumSeries(name record.SeriesName) (sum int64) {
	for _, index := range s.indexes {
		sum += s.run.GetValue(name, index)
	}
	return sum
}

func (s selection) sumDuration() (sum time.Duration) {
	for _, index := range s.indexes {
		sum += s.run.plan.Buckets.List[index].End - s.run.plan.Buckets.List[index].Start
	}
	return sum
}

func (s selection) getRate(name record.SeriesName) float64 {
	return divide(s.sumSeries(name), s.sumDuration().Seconds(), 0)
}

func (s selection) getCPUSeconds(role plan.Role) float64 {
	return float64(s.sumSeries(record.GetCPUSeries(role))) / 1e6
}

func (s selection) getDeliveryRatio() float64 {
	return divide(s.sumSeries(record.SeriesReceived), s.sumSeries(record.SeriesOwed), 1)
}

// countFailedDeliveries returns the assigned deliveries that a tracked relay did not send validly and in time. What it
// sent to subscribers that never received it offsets no loss in another bucket.
func (s selection) countFailedDeliveries(relayIndex int) (count int64) {
	assignedName, servedName := record.GetAssignedSeries(relayIndex), record.GetServedSeries(relayIndex)
	for _, index := range s.indexes {
		count += max(0, s.run.GetValue(assignedName, index)-s.run.GetValue(servedName, index))
	}
	return count
}

func (s selection) getAssignedLoss(relayIndex int) float64 {
	return divide(s.countFailedDeliveries(relayIndex), s.sumSeries(record.GetAssignedSeries(relayIndex)), 0)
}

// selectOverlapping returns the promised buckets that overlap period.
func (r *run) selectOverlapping(period workload.Interval) selection {
	return r.selectBuckets(func(bucket plan.Bucket) bool { return bucket.GetOverlap(period) > 0 && r.isPromised(bucket) })
}

func (r *run) getPromiseWindow() time.Duration {
	return adversary.PromiseEpochCount * r.plan.GetEpochLength()
}

// listWindows returns each window of three epochs in period that starts with a bucket, or period itself if none fits.
func (r *run) listWindows(period workload.Interval) (windows []selection) {
	for _, first := range r.plan.Buckets.List {
		if window := (workload.Interval{Start: first.Start, End: first.Start + r.getPromiseWindow()}); first.End > period.Start && window.End <= period.End {
			windows = append(windows, r.selectOverlapping(window))
		}
	}
	if len(windows) == 0 {
		return []selection{r.selectOverlapping(period)}
	}
	return windows
}

// measureTraffic needs a selection of whole phases.
func (s selection) measureTraffic() Traffic {
	latency, cpuSeconds := record.NewHistogram(), 0.0
	for phaseIndex := range s.run.plan.Buckets.Phases {
		if slices.ContainsFunc(s.indexes, func(index int) bool { return s.run.plan.Buckets.List[index].PhaseIndex == phaseIndex }) {
			latency.Merge(s.run.Histograms[record.GetLatencyHistogram(phaseIndex)])
		}
	}
	for _, role := range plan.ListRoles() {
		cpuSeconds += s.getCPUSeconds(role)
	}
	return Traffic{
		ScheduledPerS:               s.getRate(record.SeriesScheduled),
		PublishedPerS:               s.getRate(record.SeriesPublished),
		DeliveriesPerS:              s.getRate(record.SeriesDeliveries),
		DeliveryP50Ms:               latency.GetPercentileMs(50),
		DeliveryP99Ms:               latency.GetPercentileMs(99),
		OwedCount:                   s.sumSeries(record.SeriesOwed),
		ReceivedCount:               s.sumSeries(record.SeriesReceived),
		SkippedCount:                s.sumSeries(record.SeriesSkipped),
		DeliveriesPerCPUSecond:      divide(s.sumSeries(record.SeriesDeliveries), cpuSeconds, 0),
		DeliveriesPerRelayCPUSecond: divide(s.sumSeries(record.SeriesDeliveries), s.getCPUSeconds(plan.RoleRelay), 0),
	}
}
