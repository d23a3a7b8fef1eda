package history

import (
	"math"
	"slices"
	"strings"
	"time"
)

// closureTimeout is how long a subscriber waits for the end of a closed stream's last run.
const closureTimeout = 10 * time.Second

// issuerFaultKinds restart the sponsor's daemon, which then has a closed stream's last run only from the ledger.
var issuerFaultKinds = []string{"sponsor daemon kill", "service key rotation", "token secret rotation"}

// checkGaps relies on the workload: every relay is honest and every subscriber keeps up. So only uncertain gaps are
// permitted, and only where the ledger could not know how a run ended. No fault of a relay permits one.
func checkGaps(h *History, report reportFunc) {
	for index, subscription := range h.Subscriptions {
		restoreCount := 0
		for gapIndex, gap := range subscription.Gaps {
			switch {
			case slices.ContainsFunc(subscription.Gaps[:gapIndex], func(earlier Gap) bool { earlier.At = gap.At; return earlier == gap }):
				report("subscription %d of %s got the gap %+v twice between two deliveries", index, subscription.Stream, gap)
			case gap.IsUncertain && (h.spansUnknownEnd(subscription, gap) || h.isUnknownClosure(subscription.Stream, gap)):
			case gap.IsUncertain && restoreCount < h.countRestores(gap.At):
				restoreCount++
			default:
				report("subscription %d of %s got the gap %+v after %+v", index, subscription.Stream, gap, subscription.findDeliveryBefore(gap))
			}
		}
	}
}

func (s *Subscription) findDeliveryBefore(gap Gap) *Delivery {
	if gap.DeliveryCount > 0 {
		return &s.Deliveries[gap.DeliveryCount-1]
	}
	return s.ResumedAfter
}

// spansUnknownEnd reports whether gap covers the start of a run that could not know its predecessor's end. The gap at the
// start of a subscription covers all earlier runs, because none of them outlives max_offline.
func (h *History) spansUnknownEnd(subscription *Subscription, gap Gap) bool {
	previous, nextRun := subscription.findDeliveryBefore(gap), math.MaxInt
	// A message that an uncertain gap covers may still arrive, so the gap's range decides which runs it spans.
	if next := slices.IndexFunc(subscription.Deliveries, func(d Delivery) bool { return d.Sequence > gap.Through }); next >= 0 {
		nextRun = subscription.Deliveries[next].Run
	}
	wasFlushed := true
	for _, run := range h.PublisherRuns {
		if run.Stream != subscription.Stream {
			continue
		}
		isCrossed := run.Run <= nextRun && run.Handover.Start < gap.At && (previous == nil || previous.Run < run.Run)
		resumesInRun := gap.DeliveryCount == 0 && previous != nil && previous.Run == run.Run
		if isCrossed && !wasFlushed || (isCrossed || resumesInRun) && h.mayBeProvisional(run) {
			return true
		}
		wasFlushed = run.Flushed
	}
	return false
}

// mayBeProvisional reports whether the ledger may have missed the start of run.
func (h *History) mayBeProvisional(run *PublisherRun) bool {
	return h.hasFault(h.getHandoverPeriod(run), isLedgerFault)
}

// isUnknownClosure reports whether gap is the end of a closed stream whose last run no issuer could state.
func (h *History) isUnknownClosure(stream string, gap Gap) bool {
	return gap.Through == math.MaxInt64 && h.findStream(stream).ClosedAt != 0 && h.hasFault(Interval{gap.At - 2*closureTimeout, gap.At}, func(kind string) bool {
		return isLedgerFault(kind) || slices.Contains(issuerFaultKinds, kind)
	})
}

// countRestores returns the number of restores that began before end. Each interrupts every run once.
func (h *History) countRestores(end time.Duration) (count int) {
	for _, fault := range h.Faults {
		if strings.HasPrefix(fault.Kind, "ledger restore") && fault.Start < end {
			count++
		}
	}
	return count
}

func isLedgerFault(kind string) bool { return strings.HasPrefix(kind, "ledger ") }

func (h *History) hasFault(period Interval, isRelevant func(kind string) bool) bool {
	return slices.ContainsFunc(h.Faults, func(fault Fault) bool { return isRelevant(fault.Kind) && fault.overlaps(period) })
}

// CountGaplessRestarts returns the number of publisher restarts at which checkGaps permits no gap.
func (h *History) CountGaplessRestarts() (count int) {
	wasFlushed := map[string]bool{}
	for _, run := range h.PublisherRuns {
		if wasFlushed[run.Stream] && !h.mayBeProvisional(run) {
			count++
		}
		wasFlushed[run.Stream] = run.Flushed
	}
	return count
}
