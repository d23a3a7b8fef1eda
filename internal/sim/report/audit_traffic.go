package report

import (
	"maps"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// The meter may lack this fraction of what the simulator observed, and meterSlackCount more: a killed process
	// loses its last second of counts, and an audit that ends does not read the messages in flight.
	maxMeterShortfall = 0.05
	meterSlackCount   = 100
	// meterSlackBytes is the size of meterSlackCount handshakes.
	meterSlackBytes = 1500 * meterSlackCount
	// holdSlack is the time after a partition or a pause in which held messages and closes still arrive.
	holdSlack = 2 * time.Second
	// socketBytesKey is the key of the byte counts in Report.AuditMeter.
	socketBytesKey = "socket_bytes"
)

// MeterComparison holds two counts of the same audit traffic.
type MeterComparison struct {
	Metered  int64 `json:"metered"`
	Observed int64 `json:"observed"`
}

func (c MeterComparison) getShortfall() int64 { return max(0, c.Observed-c.Metered) }

// listHoldIntervals returns the periods in which a relay can write messages that never leave it or are never read.
func (r *run) listHoldIntervals() []workload.Interval {
	var intervals []workload.Interval
	for _, partition := range r.plan.ListPartitions() {
		intervals = append(intervals, partition.Widen(0, holdSlack))
	}
	for _, downtimes := range r.plan.GetDowntimes(plan.RoleRelay) {
		for _, downtime := range downtimes {
			if downtime.IsPause {
				intervals = append(intervals, downtime.Widen(0, holdSlack))
			}
		}
	}
	return workload.MergeIntervals(intervals)
}

// compareMeter returns the counts by kind. The deliveries leave out the buckets in which messages were held.
func (s selection) compareMeter(holdIntervals []workload.Interval) map[string]MeterComparison {
	flowing := selection{run: s.run, indexes: slices.DeleteFunc(slices.Clone(s.indexes), func(index int) bool {
		return slices.ContainsFunc(holdIntervals, func(hold workload.Interval) bool { return hold.GetOverlap(s.run.plan.Buckets.List[index].Interval) > 0 })
	})}
	comparisons := map[string]MeterComparison{
		socketBytesKey: {Metered: s.sumSeries(record.SeriesMeteredSocketBytes), Observed: s.sumSeries(record.SeriesObservedAuditBytes)},
	}
	for _, kind := range record.ListObservedKinds() {
		selected := s
		if kind == audit.KindDelivery {
			selected = flowing
		}
		comparisons[string(kind)] = MeterComparison{
			Metered: selected.sumSeries(record.GetMeteredSeries(kind)), Observed: selected.sumSeries(record.GetObservedSeries(kind)),
		}
	}
	return comparisons
}

// countAuditMessages takes, for each kind, the larger of the meter's count and the simulator's.
func (s selection) countAuditMessages(holdIntervals []workload.Interval) int64 {
	messageCount, comparisons := s.sumSeries(record.SeriesAuditMessages), s.compareMeter(holdIntervals)
	for _, kind := range record.ListObservedKinds() {
		messageCount += comparisons[string(kind)].getShortfall()
	}
	return messageCount
}

// measureAudit slides a window of three epochs over the run. A shorter run is judged against the deliveries
// that its rate gives in three epochs, because the budget permits a burst.
func (r *run) measureAudit(report *Report) {
	promised, holdIntervals := r.selectBuckets(r.isPromised), r.listHoldIntervals()
	report.AuditMeter = promised.compareMeter(holdIntervals)
	report.AuditMessageShare = divide(promised.countAuditMessages(holdIntervals), promised.sumSeries(record.SeriesDeliveries), 0)
	byteCount := promised.sumSeries(record.SeriesAuditBytes) + report.AuditMeter[socketBytesKey].getShortfall()
	report.AuditByteShare = divide(byteCount, promised.sumSeries(record.SeriesDeliveredBytes), 0)
	windowLength := promiseEpochs * r.plan.GetEpochLength()
	for index, first := range r.plan.Buckets.List {
		if index > 0 && first.Start+windowLength > r.plan.GetDuration() {
			break
		}
		window := r.selectBuckets(func(bucket plan.Bucket) bool {
			return bucket.Start >= first.Start && bucket.Start < first.Start+windowLength && r.isPromised(bucket)
		})
		deliveries := window.getRate(record.SeriesDeliveries) * max(windowLength, window.sumDuration()).Seconds()
		report.AuditWindowShareMax = max(report.AuditWindowShareMax, divide(window.countAuditMessages(holdIntervals), deliveries, 0))
	}
}

// checkMeter reports a meter that undercounts, because the auditors' budgets rest on it, and warns when the
// simulator's own count is the lower one. Loss reports are exempt: the meter counts those that a relay accepts, and
// the simulator those that subscribers send, without their copies.
func checkMeter(report *Report, violations, warnings findings) {
	for _, key := range slices.Sorted(maps.Keys(report.AuditMeter)) {
		counts, slack := report.AuditMeter[key], float64(meterSlackCount)
		if key == socketBytesKey {
			slack = meterSlackBytes
		}
		switch observed := float64(counts.Observed); {
		case key == string(audit.KindLossReport):
		case float64(counts.getShortfall()) > maxMeterShortfall*observed+slack:
			violations.addFinding("P4: the daemons metered %d of %s, but the simulator observed %d", counts.Metered, key, counts.Observed)
		case float64(counts.Metered) > 2*observed+slack:
			warnings.addFinding("the simulator observed only %d of the %d of %s that the daemons metered", counts.Observed, counts.Metered, key)
		}
	}
}
