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

func (h *History) removeInterruptedStops() {
	h.RelayOutages = slices.Clone(h.RelayOutages)
	for index := range h.RelayOutages {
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
	h.Export = slices.Clone(h.Export)
	for index, record := range h.Export {
		h.Export[index].Events = (&apiv1.Outcome{Events: record.Events}).CloneVT().GetEvents()
	}
	for _, outage := range slices.Concat(h.RelayOutages, h.listOutages(h.DeadRelayID)) {
		if h.computeMaxExcusedTime(RelayOutage{Interval: outage.Interval, HasOldDisk: true}) == 0 {
			continue
		}
		isRemoved := map[uint32]bool{}
		for _, settlement := range h.ListSettlements() {
			if h.getEpochInterval(settlement).End > outage.StoppedUntil {
				break
			}
			for _, charge := range settlement.GetCharges() {
				id, index := charge.GetStreamId(), slices.Index(charge.GetRelayIds(), outage.RelayID)
				if index < 0 || isRemoved[id] || charge.GetCarriedServiceMs() == 0 || h.getEpochInterval(settlement).Start < outage.Start+h.getGrace() {
					continue
				}
				maxMs := min(charge.GetCarriedServiceMs(), (h.getGrace() - h.getPresenceInterval()).Milliseconds())
				if isRemoved[id] = true; int64(charge.RelayAmounts[index]) <= h.computeMaxShare(&apiv1.StreamCharge{StreamId: id}, maxMs) {
					charge.RelayAmounts[index] = 0
				}
			}
		}
	}
}
