package history

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// checkRestores requires each restore to be visible, and a directory from before it to answer nothing.
func checkRestores(h *History, report reportFunc) {
	for _, run := range h.PublisherRuns { // Only a provisional run fails so, and the nodes start just after the restore.
		if period := (Interval{run.Handover.End - h.getGrace(), run.FailedForRestoreAt}); period.End != 0 && (!h.mayBeProvisional(run) || !h.hasFault(period, isRestore)) {
			report("run %d of %s failed for a restore at %v, but did not start in an outage that ended with one", run.Run, run.Stream, period.End)
		}
	}
	answers := h.listAnsweredQueries()
	for _, transaction := range h.Transactions {
		for _, attempt := range transaction.Attempts {
			if attempt.Answered {
				answers = append(answers, attempt.Call)
			}
		}
	}
	for _, restore := range h.Restores {
		if slices.ContainsFunc(restore.NodeLineages, func(name string) bool { return name != restore.Lineage }) {
			report("nodes report the lineages %q, expected %q", restore.NodeLineages, restore.Lineage)
		}
		if !restore.IsForkShown {
			report("`ledger status` showed no forked node during %+v", restore.Return)
		}
		if restore.IsExtension == restore.LosesRecords {
			report("restore %s loses records: %t; `verify --extends` accepts it: %t", restore.Lineage, restore.LosesRecords, restore.IsExtension)
		}
		if index := slices.IndexFunc(answers, restore.Return.Covers); index >= 0 {
			report("call %+v was answered from a directory that precedes restore %s", answers[index], restore.Lineage)
		}
	}
}

func checkRepairs(h *History, report reportFunc) {
	for _, damage := range h.Damages {
		if damage.Final != damage.Original {
			report("%d bytes at offset %d of %s have CRC-32 %#x after a scrub, expected %#x",
				damage.Length, damage.Offset, damage.Path, damage.Final, damage.Original)
		}
	}
}

// checkLedgerTime lets the ledger's time lead the true time only by a tenth of the time for which a majority's clocks
// were ahead. A minority's clocks add at most the leader's lead of docs/beacon.md, and unless they restarted, at that
// same rate.
func checkLedgerTime(h *History, report reportFunc) {
	// clockTolerance covers rounding, and the slew of the machine's wall clock against its monotonic clock.
	const clockTolerance = 50 * time.Millisecond
	maxLeaderLead := 2*h.getRoundLength() + 2*time.Second
	for _, read := range slices.Concat(h.NetworkReads, h.LocalReads) {
		maxLead, minorityLead, leaderLead := clockTolerance, time.Duration(0), time.Duration(0)
		for _, step := range h.ClockSteps {
			if step.Offset <= 0 || step.Start >= read.End {
				continue
			}
			switch slew := (min(step.End, read.End) - step.Start) / 10; {
			case step.IsMajority:
				maxLead += slew
			case step.HasRestart:
				minorityLead = maxLeaderLead
			default:
				minorityLead = min(slew, maxLeaderLead)
			}
			// A node that is stepped forward again returns at once to the lead that it had accepted.
			leaderLead = max(leaderLead, minorityLead-max(0, read.End-step.End))
		}
		if lead := h.convertLedgerTime(read.TimeMs) - read.End; lead > maxLead+leaderLead {
			report("time_ms of read %+v leads the true time by %v, expected at most %v", read, lead, maxLead+leaderLead)
		}
	}
}

func (h *History) convertLedgerTime(timeMs int64) time.Duration {
	return time.UnixMilli(timeMs).Sub(h.StartTime)
}

// checkActivation requires an upgraded network to change to rules 3 once, in the record that settles an epoch.
func checkActivation(h *History, report reportFunc) {
	activationCount := 0
	for index, record := range h.Export {
		if !slices.ContainsFunc(record.Events, func(event *apiv1.Event) bool { return event.GetRulesActivated() != nil }) {
			continue
		}
		activationCount++
		if !slices.ContainsFunc(record.Events, func(event *apiv1.Event) bool { return event.GetEpochSettled() != nil }) {
			report("record %d activates rules, but ends no epoch", index)
		}
	}
	if version := h.Final.Status.GetRulesVersion(); version != 5 || activationCount > 1 || (activationCount == 1) != h.IsUpgraded {
		report("rules_version is %d after %d activations; the network began under rules 1: %t", version, activationCount, h.IsUpgraded)
	}
}
