package report

import (
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

func (s selection) getAuditShare() float64 {
	return divide(s.sumSeries(record.SeriesAuditMessages), s.sumSeries(record.SeriesDeliveries), 0)
}

// getFundedAuditShare takes a window of three epochs. As P4 allows after a fall in load, it divides by the deliveries of
// the window that starts an epoch earlier, or at the start of the run, if those are more.
func (s selection) getFundedAuditShare() float64 {
	if len(s.indexes) == 0 {
		return 0
	}
	start := max(0, s.run.plan.Buckets.List[s.indexes[0]].Start-s.run.plan.GetEpochLength())
	funding := s.run.selectOverlapping(workload.Interval{Start: start, End: start + s.run.getPromiseWindow()})
	return divide(s.sumSeries(record.SeriesAuditMessages), max(s.sumSeries(record.SeriesDeliveries), funding.sumSeries(record.SeriesDeliveries)), 0)
}

// measureAudit divides by the deliveries of the time that was really run, also when that is under three epochs.
func (r *run) measureAudit(report *Report) {
	promised := r.selectBuckets(r.isPromised)
	report.AuditMessageShare = promised.getAuditShare()
	report.AuditShareWithoutFlood = report.AuditMessageShare - divide(promised.sumSeries(record.SeriesFloodAuditMessages), promised.sumSeries(record.SeriesDeliveries), 0)
	report.AuditByteShare = divide(promised.sumSeries(record.SeriesAuditBytes), promised.sumSeries(record.SeriesDeliveredBytes), 0)
	report.AuditMessagesByKind = map[record.AuditKind]int64{}
	for _, kind := range record.ListAuditKinds() {
		report.AuditMessagesByKind[kind] = promised.sumSeries(record.GetAuditSeries(kind))
	}
	for _, window := range r.listWindows(workload.Interval{End: r.plan.GetDuration()}) {
		report.AuditWindowShareMax = max(report.AuditWindowShareMax, window.getAuditShare())
	}
}

// checkAuditTraffic judges P4. Less than three epochs of promised time break it only when the audit messages would
// reach the limit even if the deliveries went on without another one.
func (r *run) checkAuditTraffic(violations, unjudged findings) {
	var worstShare float64
	hasWholeWindow := false
	for _, window := range r.listWindows(workload.Interval{End: r.plan.GetDuration()}) {
		coverage := min(1, window.sumDuration().Seconds()/r.getPromiseWindow().Seconds())
		hasWholeWindow = hasWholeWindow || coverage == 1
		worstShare = max(worstShare, coverage*window.getFundedAuditShare())
	}
	if worstShare >= maxAuditShare {
		violations.addFinding("P4: audit messages reached %.3f%% of the deliveries of three epochs", 100*worstShare)
	} else if promised := r.selectBuckets(r.isPromised); !hasWholeWindow {
		unjudged.addFinding("P4: the run has no three whole epochs; audit messages were %.3f%% of the deliveries of %s", 100*promised.getAuditShare(), promised.sumDuration())
	}
}
