package history

import (
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// openBugs lists the open bugs that can cause a violation. adjust changes an outage by the most that the bug explains.
var openBugs = []struct {
	name   string
	checks []string
	adjust func(*History, *RelayOutage)
}{
	{"return-in-late-round-is-backdated", []string{"served_time", "stopped_time"}, (*History).backdateReturn},
	{"lost-keepalives-lengthen-unpaid-time", []string{"unpaid_time", "epoch_unpaid_time"}, (*History).backdateStop},
	{"return-before-late-round-is-unpaid", []string{"unpaid_time", "epoch_unpaid_time"}, (*History).postponeReturn},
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

func containsRelay(presence *apiv1.Presence, relayID uint32) bool {
	bitmap := presence.GetRelayBitmap()
	return int(relayID/8) < len(bitmap) && bitmap[relayID/8]&(1<<(relayID%8)) != 0
}

// backdateReturn applies to a stop that ended in a round that was late by at most the grace. It ends the stop one interval
// before the earliest date of the relay's first report in that round, and not before the round.
func (h *History) backdateReturn(outage *RelayOutage) {
	var previousMs int64
	var firstReport *apiv1.Presence
	for _, record := range h.Export {
		if firstReport == nil && containsRelay(record.Presence, outage.RelayID) {
			firstReport = record.Presence
		}
		if record.SealTimeMs <= previousMs {
			continue
		}
		start, end := h.convertLedgerTime(previousMs), h.convertLedgerTime(record.SealTimeMs)
		delay := end - start - h.getRoundLength()
		if firstReport != nil && start < outage.StoppedUntil && outage.StoppedUntil < end && h.getRoundLength() < delay && delay <= h.getGrace() {
			returnedAt := h.convertLedgerTime(max(previousMs, firstReport.GetDate().GetMinTimeMs()-h.getPresenceInterval().Milliseconds()))
			outage.StoppedUntil = min(outage.StoppedUntil, max(returnedAt, outage.Start))
		}
		previousMs, firstReport = record.SealTimeMs, nil
	}
}

// backdateStop applies to a stop that began in or after a late round, and before a keepalive after that round was
// recorded. It excuses the time in between that the ledger can have called unpaid, and at most computeMaxLostTime.
func (h *History) backdateStop(outage *RelayOutage) {
	if outage.IsRunning {
		return
	}
	// lateSealMs is the time of the last late seal, or 0 once a later keepalive is recorded.
	var previousMs, lateSealMs int64
	var excused time.Duration
	for _, record := range h.Export {
		round := Interval{h.convertLedgerTime(previousMs), h.convertLedgerTime(record.SealTimeMs)}
		if round.Start >= outage.Start {
			break
		}
		if date := record.Presence.GetDate(); containsRelay(record.Presence, outage.RelayID) && (date == nil || date.GetMaxTimeMs() >= lateSealMs) {
			lateSealMs, excused = 0, 0
		}
		if record.SealTimeMs <= previousMs {
			continue
		}
		delay := round.End - round.Start - h.getRoundLength()
		if previousMs > 0 && delay > h.getRoundLength() {
			if lateSealMs == 0 { // The last keepalive before the round pays for this part of it.
				round.Start += h.getGrace() - 2*h.getPresenceInterval() - h.getRoundLength()
			}
			lateSealMs = record.SealTimeMs
		}
		if lateSealMs != 0 && delay <= h.getGrace() {
			excused += max(0, min(round.End, outage.Start)-round.Start)
		}
		previousMs = record.SealTimeMs
	}
	outage.excusedUnpaidTime = min(excused, h.computeMaxLostTime(outage.Start))
}

// computeMaxLostTime returns the time from the last keepalive before a ledger fault to stoppedAt, and at most a grace.
// It is 0 if no ledger fault reaches into that grace.
func (h *History) computeMaxLostTime(stoppedAt time.Duration) (lostTime time.Duration) {
	preceding := Interval{stoppedAt - h.getGrace(), stoppedAt}
	for _, fault := range h.Faults {
		if strings.HasPrefix(fault.Kind, "ledger ") && fault.overlaps(preceding) {
			lostTime = max(lostTime, stoppedAt-max(preceding.Start, fault.Start-h.getPresenceInterval()))
		}
	}
	return lostTime
}

// postponeReturn excuses the time from a return to the end of a late round that began within an interval of it, unless the
// relay was reported in between.
func (h *History) postponeReturn(outage *RelayOutage) {
	var previousMs int64
	for _, record := range h.Export {
		start, end := h.convertLedgerTime(previousMs), h.convertLedgerTime(record.SealTimeMs)
		isReported := start+h.getRoundLength() >= outage.StoppedUntil && containsRelay(record.Presence, outage.RelayID)
		if outage.IsRunning || isReported || start > outage.End+h.getPresenceInterval() {
			return
		}
		if previousMs > 0 && end > outage.End && end-start > 2*h.getRoundLength() {
			if end-start-h.getRoundLength() > h.getGrace() { // That round is unobserved, and so nobody's unpaid time.
				end = max(start, outage.End)
			}
			for _, later := range h.Export { // A report may also follow the seal.
				reportedAt := h.convertLedgerTime(later.Presence.GetDate().GetMaxTimeMs())
				if containsRelay(later.Presence, outage.RelayID) && reportedAt >= outage.StoppedUntil {
					end = min(end, max(reportedAt, outage.End))
				}
			}
			outage.excusedUnpaidTime = min(end-outage.End, h.getGrace()+h.getPresenceInterval())
			return
		}
		previousMs = max(previousMs, record.SealTimeMs)
	}
}

// removeInterruptedStop removes a stop that stopped_time judges only because of the delay of late rounds in it.
func (h *History) removeInterruptedStop(outage *RelayOutage) {
	stopped := Interval{outage.Start, outage.StoppedUntil}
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
