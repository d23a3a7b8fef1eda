package history

import (
	"slices"
	"time"
)

// openBugs lists the open bugs that can cause a violation. adjust changes an outage by the most that the bug explains.
var openBugs = []struct {
	name   string
	checks []string
	adjust func(*History, *RelayOutage)
}{
	{"late-round-lengthens-paid-stop", []string{"stopped_time"}, (*History).removeInterruptedStop},
}

// FindOpenBug returns the name in journal/bugs of the open bug that explains every violation of check, or "".
func (h *History) FindOpenBug(check string) string {
	for _, bug := range openBugs {
		if !slices.Contains(bug.checks, check) {
			continue
		}
		adjusted := *h
		adjusted.RelayOutages = slices.Clone(h.RelayOutages)
		for index := range adjusted.RelayOutages {
			bug.adjust(h, &adjusted.RelayOutages[index])
		}
		if !slices.ContainsFunc(Check(&adjusted), func(violation Violation) bool { return violation.Check == check }) {
			return bug.name
		}
	}
	return ""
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
