package history

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// openBugs lists the open bugs that can cause a violation. adjust changes a shallow copy of the history by the most that the bug explains.
var openBugs = []struct {
	name   string
	checks []string
	adjust func(*History)
}{
	{"late-round-lengthens-paid-stop", []string{"stopped_time"}, (*History).removeInterruptedStops},
	{"late-round-lengthens-paid-stop", []string{"served_time"}, (*History).removeUndatedShares},
	{"missed-takeover-gives-late-gap", []string{"gaps"}, (*History).removeTakeoverGaps},
}

// FindOpenBug returns the name in journal/bugs of the open bug that explains every violation of check, or "".
func (h *History) FindOpenBug(check string) string {
	for _, bug := range openBugs {
		if !slices.Contains(bug.checks, check) {
			continue
		}
		adjusted := *h
		bug.adjust(&adjusted)
		if !slices.ContainsFunc(Check(&adjusted), func(violation Violation) bool { return violation.Check == check }) {
			return bug.name
		}
	}
	return ""
}

func (h *History) cloneExport() {
	h.Export = slices.Clone(h.Export)
	for index, record := range h.Export {
		h.Export[index].Events = (&apiv1.Outcome{Events: record.Events}).CloneVT().GetEvents()
	}
}

func (h *History) removeInterruptedStops() {
	h.cloneExport()
	h.RelayOutages = slices.Clone(h.RelayOutages)
	for index := range h.RelayOutages {
		h.markUndatedShareUnpaid(h.RelayOutages[index])
		h.removeInterruptedStop(&h.RelayOutages[index])
	}
}

// removeInterruptedStop removes a stop that stopped_time judges only because of the delay of late rounds in it, if the
// relay cannot report its start, or only after a settlement.
func (h *History) removeInterruptedStop(outage *RelayOutage) {
	stopped := Interval{outage.Start, outage.StoppedUntil}
	for _, settlement := range h.ListSettlements() {
		if !outage.HasOldDisk && h.getEpochInterval(settlement).Contains(Interval{stopped.Start, stopped.End + h.getGrace()}) {
			return
		}
	}
	var previousMs int64
	var delay time.Duration
	for _, record := range h.Export {
		overdue := Interval{h.convertLedgerTime(previousMs) + h.getRoundLength(), h.convertLedgerTime(record.SealTimeMs)}
		if previousMs > 0 && overdue.End-overdue.Start > h.getRoundLength() {
			delay += stopped.getOverlap(overdue)
		}
		previousMs = max(previousMs, record.SealTimeMs)
	}
	if delay > 0 && stopped.End-stopped.Start-delay <= h.getGrace()+2*h.getPresenceInterval() {
		outage.StoppedUntil = outage.Start
	}
}

// removeUndatedShares removes, for each stream, the first carried share of a relay whose stop began with a ledger fault, if it
// is within what a settlement before the return pays.
func (h *History) removeUndatedShares() {
	h.cloneExport()
	for _, outage := range slices.Concat(h.RelayOutages, h.listOutages(h.DeadRelayID)) {
		for _, charge := range h.listUndatedCharges(outage, outage.Start+h.getGrace()) {
			index := slices.Index(charge.GetRelayIds(), outage.RelayID)
			if int64(charge.RelayAmounts[index]) <= h.computeMaxShare(&apiv1.StreamCharge{StreamId: charge.GetStreamId()}, h.getMaxUndatedMs(charge)) {
				charge.RelayAmounts[index] = 0
			}
		}
	}
}

// markUndatedShareUnpaid adds the time of the relay's undated share to the unpaid time of the epoch in which its stop began.
func (h *History) markUndatedShareUnpaid(outage RelayOutage) {
	var undatedMs int64
	for _, charge := range h.listUndatedCharges(outage, outage.Start) {
		undatedMs = max(undatedMs, h.getMaxUndatedMs(charge))
	}
	for _, settlement := range h.ListSettlements() {
		if epoch, payment := h.getEpochInterval(settlement), findPayment(settlement, outage.RelayID); payment != nil && epoch.Start <= outage.Start && outage.Start < epoch.End {
			payment.UnpaidMs += undatedMs
		}
	}
}

// listUndatedCharges returns each stream's first charge with carried service for the relay, of the epochs from minEpochStart
// that end in its stop. It returns none unless the stop began with a ledger fault.
func (h *History) listUndatedCharges(outage RelayOutage, minEpochStart time.Duration) map[uint32]*apiv1.StreamCharge {
	if h.computeMaxExcusedTime(RelayOutage{Interval: outage.Interval, HasOldDisk: true}) == 0 {
		return nil
	}
	charges := map[uint32]*apiv1.StreamCharge{}
	for _, settlement := range h.ListSettlements() {
		if epoch := h.getEpochInterval(settlement); epoch.Start < minEpochStart || epoch.End > outage.StoppedUntil {
			continue
		}
		for _, charge := range settlement.GetCharges() {
			if charges[charge.GetStreamId()] == nil && charge.GetCarriedServiceMs() != 0 && slices.Contains(charge.GetRelayIds(), outage.RelayID) {
				charges[charge.GetStreamId()] = charge
			}
		}
	}
	return charges
}

func (h *History) getMaxUndatedMs(charge *apiv1.StreamCharge) int64 {
	return min(charge.GetCarriedServiceMs(), (h.getGrace() - h.getPresenceInterval()).Milliseconds())
}

// removeTakeoverGaps removes possible gaps from 0 that end before a subscription's first run: one for each earlier publisher
// whose last batch can be dated after the subscription's start.
func (h *History) removeTakeoverGaps() {
	h.Subscriptions = slices.Clone(h.Subscriptions)
	for index, original := range h.Subscriptions {
		first := original.ResumedAfter
		if first == nil && len(original.Deliveries) > 0 {
			first = &original.Deliveries[0]
		}
		if first == nil {
			continue
		}
		subscription, takeoverCount := *original, h.countTakeoversAtStart(original, first)
		subscription.Gaps = slices.DeleteFunc(slices.Clone(original.Gaps), func(gap Gap) bool {
			isExplained := takeoverCount > 0 && gap.IsUncertain && gap.After == 0 && gap.Through < first.Sequence-uint64(first.Line)
			if isExplained {
				takeoverCount--
			}
			return isExplained
		})
		h.Subscriptions[index] = &subscription
	}
}

// countTakeoversAtStart counts the runs, up to that of first, whose predecessor has no proven end and can have dated a batch
// after the subscription's start.
func (h *History) countTakeoversAtStart(subscription *Subscription, first *Delivery) (count int) {
	const maxClockError = 2 * time.Second // A publisher's clock can lead by a round too.
	startedAt := subscription.SubscribedAt
	for _, run := range h.PublisherRuns {
		if subscription.ResumedAfter != nil && run.Stream == subscription.Stream && run.Run == first.Run && first.Line < len(run.WriteTimes) {
			startedAt = run.WriteTimes[first.Line]
		}
	}
	wasFlushed := true
	for _, run := range h.PublisherRuns {
		if run.Stream != subscription.Stream {
			continue
		}
		isUnproven := run.Run > 0 && (!wasFlushed || !h.canProveEnd(run))
		if isUnproven && run.Run <= first.Run && startedAt < h.getHandoverPeriod(run).End+h.getRoundLength()+maxClockError {
			count++
		}
		wasFlushed = run.Flushed
	}
	return count
}
