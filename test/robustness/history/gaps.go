package history

import (
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// closureTimeout is how long a subscriber waits for the end of a closed stream's last run.
	closureTimeout = 10 * time.Second
	// minLedgerOutage is the 2 s for which a starting publisher waits for the ledger, less the time to connect.
	minLedgerOutage = 1500 * time.Millisecond
	// runLogReadTime is a publisher's interval between reads of its run log, and the timeouts of a read and a registration.
	runLogReadTime = 40 * time.Second
	// maxOverlapTime is the default max_offline, and the margin for the ledger's time.
	maxOverlapTime = time.Hour + 68*time.Second
)

// issuerFaultKinds restart the sponsor's daemon, which then has a closed stream's last run only from the ledger.
var issuerFaultKinds = []string{"sponsor daemon kill", "service key rotation", "token secret rotation"}

// checkGaps relies on the workload: every relay is honest and every subscriber keeps up. So only uncertain gaps are
// permitted, and only where the ledger could not know how a run ended. No fault of a relay permits one.
func checkGaps(h *History, report reportFunc) {
	for index, subscription := range h.Subscriptions {
		restores := slices.DeleteFunc(slices.Clone(h.Faults), func(fault Fault) bool { return !isRestore(fault.Kind) })
		for gapIndex, gap := range subscription.Gaps {
			restoreIndex := slices.IndexFunc(restores, func(restore Fault) bool { return h.spansRestore(subscription, gap, restore.Interval) })
			switch {
			case slices.ContainsFunc(subscription.Gaps[:gapIndex], func(earlier Gap) bool { earlier.At = gap.At; return earlier == gap }):
				report("subscription %d of %s got the gap %+v twice between two deliveries", index, subscription.Stream, gap)
			case gap.IsUncertain && (h.spansUnknownEnd(subscription, gap) || h.isUnknownClosure(subscription.Stream, gap)):
			case gap.IsUncertain && restoreIndex >= 0 && gapIndex == 0 && gap.DeliveryCount == 0 && subscription.ResumedAfter != nil:
				// This one covers the restore's run. The publisher's registration gives another.
			case gap.IsUncertain && restoreIndex >= 0:
				restores = slices.Delete(restores, restoreIndex, restoreIndex+1)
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

// spansUnknownEnd reports whether gap covers the start of a run that could not know its predecessor's end. Before a
// subscription's first delivery, an earlier run counts only if the subscription started while that run might confirm.
func (h *History) spansUnknownEnd(subscription *Subscription, gap Gap) bool {
	previous, nextRun := subscription.findDeliveryBefore(gap), math.MaxInt
	// A message that an uncertain gap covers may still arrive, so the gap's range decides which runs it spans.
	if next := slices.IndexFunc(subscription.Deliveries, func(d Delivery) bool { return d.Sequence > gap.Through }); next >= 0 {
		nextRun = subscription.Deliveries[next].Run
	}
	var predecessor *PublisherRun
	for _, run := range h.PublisherRuns {
		if run.Stream != subscription.Stream {
			continue
		}
		isCrossed := run.Run <= nextRun && run.Handover.Start < gap.At && (previous == nil || previous.Run < run.Run)
		resumesInRun := gap.DeliveryCount == 0 && previous != nil && previous.Run == run.Run
		if isCrossed && predecessor != nil && !predecessor.Flushed && (previous != nil || h.startsInOverlap(subscription, predecessor, run)) {
			return true
		}
		if (isCrossed || resumesInRun) && h.mayBeProvisional(run) && (previous != nil || h.startsWithin(subscription, h.getServingTime(run), runLogReadTime)) {
			return true
		}
		predecessor = run
	}
	return false
}

// startsInOverlap reports whether subscription started before the frames of run had to state that predecessor confirms no more.
func (h *History) startsInOverlap(subscription *Subscription, predecessor, run *PublisherRun) bool {
	servingAt := h.getServingTime(run)
	switch {
	case run.KeepsDirectory: // Its first frame states that, but the subscription's relay may get it only after a redial.
		return h.startsWithin(subscription, servingAt, redialTime)
	case predecessor.ExitedAt != 0 && h.sumLedgerDowntime(Interval{predecessor.ReplacedAt, predecessor.ExitedAt}) == 0:
		return h.startsWithin(subscription, max(servingAt, predecessor.ExitedAt), runLogReadTime)
	default:
		return h.startsWithin(subscription, servingAt, maxOverlapTime+runLogReadTime)
	}
}

func (h *History) startsWithin(subscription *Subscription, since, limit time.Duration) bool {
	return h.getLedgerUptime(Interval{since, max(since, subscription.SubscribedAt)}) <= limit
}

// getServingTime returns the time of the first delivery of run or of a later run, or math.MaxInt64 if there is none.
func (h *History) getServingTime(run *PublisherRun) time.Duration {
	for _, later := range h.PublisherRuns {
		if later.Stream != run.Stream || later.Run < run.Run {
			continue
		}
		if firstAt, found := h.findFirstDelivery(later); found {
			return firstAt
		}
	}
	return math.MaxInt64
}

func (h *History) getLedgerUptime(period Interval) time.Duration {
	return period.End - period.Start - h.sumLedgerDowntime(period)
}

// mayBeProvisional reports whether the ledger was down between the start of run's process and its first delivery.
func (h *History) mayBeProvisional(run *PublisherRun) bool {
	return h.sumLedgerDowntime(Interval{run.Handover.End, h.getHandoverPeriod(run).End}) > 0
}

// sumLedgerDowntime returns the time in period in which no node answered a query for at least minLedgerOutage. Clients query each
// node about 100 times a second, so a fault of a minority counts only while it stops the majority.
func (h *History) sumLedgerDowntime(period Interval) (downtime time.Duration) {
	answerTimes := []time.Duration{period.Start, period.End}
	for _, query := range h.listAnsweredQueries() {
		if period.Start < query.End && query.End < period.End {
			answerTimes = append(answerTimes, query.End)
		}
	}
	slices.Sort(answerTimes)
	for index, at := range answerTimes[1:] {
		if silence := (Interval{answerTimes[index], at}); at-silence.Start >= minLedgerOutage && h.hasFault(h.widenByGrace(silence), isLedgerFault) {
			downtime += at - silence.Start
		}
	}
	return downtime
}

// isUnknownClosure reports whether gap is the end of a closed stream whose last run no issuer could state.
func (h *History) isUnknownClosure(stream string, gap Gap) bool {
	period := Interval{gap.At - 2*closureTimeout, gap.At}
	return gap.Through == math.MaxInt64 && h.findStream(stream).ClosedAt != 0 &&
		(h.sumLedgerDowntime(period) > 0 || h.hasFault(period, func(kind string) bool { return slices.Contains(issuerFaultKinds, kind) }))
}

// spansRestore reports whether gap covers the time at which the publisher must have registered again after restore. The gap at
// the start of a subscription covers the anonymous run of every earlier restore.
func (h *History) spansRestore(subscription *Subscription, gap Gap, restore Interval) bool {
	sinceRestore := Interval{restore.End, restore.End}
	if previous := subscription.findDeliveryBefore(gap); previous != nil {
		sinceRestore.End = max(restore.End, h.getWriteTime(subscription.Stream, previous))
	}
	return restore.Start < gap.At && h.getLedgerUptime(sinceRestore) <= runLogReadTime
}

// getWriteTime returns when the delivered line was written to its publisher, or the time of its delivery if it never was.
func (h *History) getWriteTime(stream string, delivery *Delivery) time.Duration {
	for _, run := range h.PublisherRuns {
		if run.Stream == stream && run.Run == delivery.Run && delivery.Line < len(run.WriteTimes) {
			return run.WriteTimes[delivery.Line]
		}
	}
	return delivery.At
}

func isRestore(kind string) bool { return strings.HasPrefix(kind, "ledger restore") }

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
