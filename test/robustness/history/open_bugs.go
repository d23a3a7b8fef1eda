package history

import (
	"slices"
	"strings"
)

// openBugs lists the open bugs that can cause a violation. adjust changes an outage by the most that the bug explains.
var openBugs = []struct {
	name   string
	checks []string
	adjust func(*History, *RelayOutage)
}{
	{"return-in-late-round-is-backdated", []string{"served_time", "stopped_time"}, (*History).backdateReturn},
	{"lost-keepalives-lengthen-unpaid-time", []string{"unpaid_time", "epoch_unpaid_time"}, (*History).backdateStop},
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

// backdateReturn ends a stop at the start of the round in which it ended, if that round was late by at most the grace.
func (h *History) backdateReturn(outage *RelayOutage) {
	var previousMs int64
	for _, record := range h.Export {
		start, end := h.convertLedgerTime(previousMs), h.convertLedgerTime(record.SealTimeMs)
		if delay := end - start - h.getRoundLength(); start < outage.StoppedUntil && outage.StoppedUntil < end && h.getRoundLength() < delay && delay <= h.getGrace() {
			outage.StoppedUntil = max(start, outage.Start)
		}
		previousMs = max(previousMs, record.SealTimeMs)
	}
}

// backdateStop starts a stop at the last keepalive before a ledger fault, but at most a grace earlier.
func (h *History) backdateStop(outage *RelayOutage) {
	preceding := Interval{outage.Start - h.getGrace(), outage.Start}
	for _, fault := range h.Faults {
		if !outage.IsRunning && strings.HasPrefix(fault.Kind, "ledger ") && fault.overlaps(preceding) {
			outage.Start = min(outage.Start, max(preceding.Start, fault.Start-h.getPresenceInterval()))
		}
	}
}
