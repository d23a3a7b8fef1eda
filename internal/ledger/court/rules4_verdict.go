package court

import (
	"cmp"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maxPanelsPerCase bounds the size of a case whose confirmations keep missing each other's windows.
const maxPanelsPerCase = 12

// ExceedsExcusedOutages reports whether no schedule of excused outages overlaps period and each of confirmations.
func ExceedsExcusedOutages(confirmations []*apiv1.DowntimePeriod, period *apiv1.DowntimePeriod, epochLength time.Duration) bool {
	_, isExcused := rules.FindFollowUpWindow(append(slices.Clip(confirmations), period), epochLength)
	return !isExcused
}

// assessVote decides for each seat whether the excused outages can explain its misses.
func (c *rules4) assessVote(openCase *apiv1.Case, vote *apiv1.Vote) error {
	ballot, panel := vote.Ballot, GetCurrentPanel(openCase)
	findsDowntime := ballot.Finding == apiv1.Finding_FINDING_UNAVAILABLE
	switch {
	case ballot.Finding == apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE:
		return transaction.Reject(transaction.Malformed, "finding %v belongs to rules 1, expected FINDING_UNAVAILABLE with samples.downtime", ballot.Finding)
	case ballot.IsUnreachable:
		return transaction.Reject(transaction.Malformed, "is_unreachable belongs to rules 2 and 3")
	case ballot.UnreachableControlCount > ballot.ControlCount:
		return transaction.Reject(transaction.Malformed, "unreachable_control_count %d exceeds control_count %d", ballot.UnreachableControlCount, ballot.ControlCount)
	}
	if err := c.checkDowntime(findsDowntime, findsDowntime && isJury(panel), ballot.Samples.GetDowntime()); err != nil {
		return err
	}
	if findsDowntime && isJury(panel) {
		vote.ExceedsExcusedDowntime = c.repeatsConfirmation(openCase, getVotedDowntime(panel, vote)) && !c.isExcused(openCase, panel, vote)
	}
	return nil
}

// repeatsConfirmation applies ExceedsExcusedOutages to period and the confirmations with a route, if period has one too.
func (c *rules4) repeatsConfirmation(openCase *apiv1.Case, period *apiv1.DowntimePeriod) bool {
	routed := slices.DeleteFunc(c.listDowntime(protocol.RelayID(openCase.AccusedId)), (*apiv1.DowntimePeriod).GetLacksRoute)
	return !period.LacksRoute && ExceedsExcusedOutages(routed, period, c.epochLength)
}

// getFollowUpWindow leaves out the confirmations without a route once no outages explain them too. It returns the zero window if
// the accused has no confirmation, or more than outages explain.
func (c *rules4) getFollowUpWindow(openCase *apiv1.Case) rules.FollowUpWindow {
	all := c.listDowntime(protocol.RelayID(openCase.AccusedId))
	for _, confirmations := range [][]*apiv1.DowntimePeriod{all, slices.DeleteFunc(slices.Clone(all), (*apiv1.DowntimePeriod).GetLacksRoute)} {
		if window, isExcused := rules.FindFollowUpWindow(confirmations, c.epochLength); isExcused {
			return window
		}
	}
	return rules.FollowUpWindow{}
}

// isExcused reports whether a vote's downtime was shared with other relays, may be that of a former endpoint, or lies in a long absence.
func (c *rules4) isExcused(openCase *apiv1.Case, panel *apiv1.Panel, vote *apiv1.Vote) bool {
	period := getVotedDowntime(panel, vote)
	return witnessesSharedOutage(vote.Ballot) || mayCountFormerEndpoint(panel, vote.Ballot) ||
		slices.ContainsFunc(c.ledger.ListExemptPeriods(protocol.RelayID(openCase.AccusedId)), func(exempt *apiv1.DowntimePeriod) bool {
			return period.EndedAtMs >= exempt.StartedAtMs && period.StartedAtMs <= exempt.EndedAtMs
		})
}

// excuseExemptVotes revises the votes whose downtime has become exempt since they were cast, and returns tally with that change.
func (c *rules4) excuseExemptVotes(openCase *apiv1.Case, panel *apiv1.Panel, tally Tally) Tally {
	for _, vote := range panel.Votes {
		if vote.ExceedsExcusedDowntime && c.isExcused(openCase, panel, vote) {
			vote.ExceedsExcusedDowntime = false
			tally.ChronicallyUnavailable, tally.Unavailable = tally.ChronicallyUnavailable-int(vote.SeatCount), tally.Unavailable+int(vote.SeatCount)
			c.markChanged(openCase)
		}
	}
	return tally
}

// awaitsKeepalive reports whether too few seats eject without those whose misses no keepalive has followed yet. Only that tells a
// further outage from a lost machine. The wait ends within an epoch, when those misses become exempt.
func (c *rules4) awaitsKeepalive(openCase *apiv1.Case, panel *apiv1.Panel, tally Tally) bool {
	accused, _ := c.ledger.GetRelayStanding(protocol.RelayID(openCase.AccusedId))
	for _, vote := range panel.Votes {
		if vote.ExceedsExcusedDowntime && accused.ExemptibleSinceMs != 0 && getVotedDowntime(panel, vote).EndedAtMs >= accused.ExemptibleSinceMs {
			tally.ChronicallyUnavailable -= int(vote.SeatCount)
		}
	}
	return tally.Guilty+tally.ChronicallyUnavailable < rules.ConfirmingSeats
}

// evaluateJury ejects as soon as it can. A confirmation waits for the remaining seats, whose votes outweigh colluders that
// lengthen its interval. So do guilty seats, or colluders could end a jury that is about to slash by voting downtime.
func (c *rules4) evaluateJury(openCase *apiv1.Case, panel *apiv1.Panel, tally Tally) {
	openCase.SharedOutage = openCase.SharedOutage || c.overlapsSharedOutage(openCase)
	if c.rulesVersion >= 5 {
		tally = c.excuseExemptVotes(openCase, panel, tally)
	}
	majority, guiltySeats := c.getMajority(), int(c.parameters.SupermajoritySeats)
	if panel.Kind == secondJury {
		guiltySeats = majority
	}
	isRepeated := !openCase.SharedOutage && tally.ChronicallyUnavailable > 0 && tally.Guilty+tally.ChronicallyUnavailable >= rules.ConfirmingSeats &&
		len(c.listDowntime(protocol.RelayID(openCase.AccusedId))) > 0
	slashingSeats := c.getSlashingSeats(openCase, panel)
	isSlashUndecided := tally.ObservedLoss < slashingSeats && tally.ObservedLoss+tally.Pending >= slashingSeats
	switch {
	case isRepeated && tally.Guilty < guiltySeats && !isSlashUndecided && c.awaitsKeepalive(openCase, panel, tally):
		if panel.DeadlineRound > uint64(c.sealedRound) { // An overdue panel is evaluated in each round.
			panel.DeadlineRound = uint64(c.sealedRound)
			c.markChanged(openCase)
		}
	case (tally.Guilty >= guiltySeats || isRepeated) && !isSlashUndecided:
		c.closeCase(openCase, selectEjection(tally, slashingSeats))
	case tally.Innocent >= majority && panel.Kind != followUpJury:
		c.concludeCase(openCase, apiv1.Verdict_VERDICT_ACQUITTED)
	case tally.Innocent >= majority:
		c.endFollowUp(openCase, panel)
	case tally.Guilty >= majority && tally.Guilty+tally.Pending < guiltySeats:
		c.enqueueCase(openCase, secondJury)
	case tally.Pending > 0 && (panel.Task == taskSample || tally.countDowntime() < rules.ConfirmingSeats):
		if tally.Pending <= lateSeatCount || tally.Guilty >= majority || tally.countAdverse() >= rules.ConfirmingSeats {
			c.shortenDeadline(openCase, panel)
		}
		// Unless the other seats may eject, they would only delay the next jury.
		if c.rulesVersion >= 5 && openCase.SamplingHint != nil && tally.Guilty+tally.ChronicallyUnavailable == 0 && c.selectConfirmation(openCase, panel) != nil {
			panel.DeadlineRound = min(panel.DeadlineRound, uint64(c.sealedRound)+c.countRounds(c.epochLength/20+minVotingPeriod))
		}
	case tally.countAdverse() >= rules.ConfirmingSeats:
		c.confirmLoss(openCase, panel)
	case panel.Kind == followUpJury:
		c.endFollowUp(openCase, panel)
	default:
		c.redrawPanel(openCase)
	}
}

// endFollowUp takes a follow-up jury without a confirmation. One that sampled the window is drawn again only if a majority
// found a fault, which is too rare for an honest relay to add to the probability of an error. The least jury
// during an absence does not count.
func (c *rules4) endFollowUp(openCase *apiv1.Case, panel *apiv1.Panel) {
	window := c.getFollowUpWindow(openCase)
	isNarrow := CountVotes(panel).countAdverse() >= c.getMajority() && int64(c.now) < window.UntilMs
	isDuringAbsence := panel.IsInterrupted && panel.SeatMessageBudget == rules.LeastCountingSeatMessages
	if (panel.CountsFromMs < window.FromMs || isNarrow || isDuringAbsence) && len(openCase.Panels) < maxPanelsPerCase {
		openCase.FollowUpAtMs = window.FromMs
		c.enqueueCase(openCase, followUpJury)
		return
	}
	c.concludeCase(openCase, apiv1.Verdict_VERDICT_UNPAID)
}

// scheduleFollowUp returns the time from which the jury after the one that confirmed counts misses. That is the start of the
// window, unless an earlier jury should lengthen it: the window is too short for a jury like this one, or a total loss may recur after it.
func (c *rules4) scheduleFollowUp(openCase *apiv1.Case, panel *apiv1.Panel, confirmed *apiv1.DowntimePeriod) int64 {
	window := c.getFollowUpWindow(openCase)
	isTooShort := window.IsTooShortFor(confirmed.EndedAtMs-panel.CountsFromMs, c.epochLength)
	if c.rulesVersion >= 5 && panel == getLastConfirmingJury(openCase) && !openCase.SamplingHint.GetIsMostlyDown() {
		isTooShort = c.needsLongerWindow(openCase, panel) || window.IsTooShortFor(0, c.epochLength)
	}
	switch {
	case panel.Task == taskConfirmRecord: // A record does not postpone a follow-up that is due.
		return cmp.Or(openCase.FollowUpAtMs, window.FromMs)
	case isTooShort, panel.Kind != followUpJury && openCase.SamplingHint.GetIsMostlyDown():
		return min(window.FromMs, confirmed.StartedAtMs+c.epochLength.Milliseconds()/2)
	}
	return window.FromMs
}

// confirmLoss takes the pay for the panel's downtime, and schedules the follow-up jury.
func (c *rules4) confirmLoss(openCase *apiv1.Case, panel *apiv1.Panel) {
	proof := newCaseEffect(DowntimeProved, openCase)
	panel.Downtime = getProvedDowntime(panel, rules.ConfirmingSeats)
	proof.Downtime = panel.Downtime.CloneVT()
	c.addEffect(proof)

	confirmed := c.selectConfirmation(openCase, panel)
	if confirmed == nil {
		c.endExcusedJury(openCase, panel)
		return
	}
	lacksRouteTwice := confirmed.LacksRoute && ExceedsExcusedOutages(c.listDowntime(proof.RelayID), confirmed, c.epochLength)
	if panel.Task == taskSample { // Colluders must not postpone the follow-up with misses in the future.
		confirmed.EndedAtMs = max(confirmed.StartedAtMs, min(confirmed.EndedAtMs, int64(c.now)))
	}
	record := c.ensureRecord(proof.RelayID)
	record.Downtime = append(record.Downtime[max(0, len(record.Downtime)+1-maxDowntimePeriods):], confirmed)
	switch {
	case lacksRouteTwice:
		record.Downtime = nil
		c.concludeCase(openCase, apiv1.Verdict_VERDICT_SUSPENDED)
	case len(openCase.Panels) >= maxPanelsPerCase:
		c.concludeCase(openCase, apiv1.Verdict_VERDICT_UNPAID)
	default:
		openCase.FollowUpAtMs = max(1, c.scheduleFollowUp(openCase, panel, confirmed))
		if openCase.IsConfirmed, openCase.RedrawCount = true, 0; panel.Task == taskConfirmRecord {
			openCase.SamplingHint = panel.Record.Record.Samples.Hint.CloneVT()
		}
		c.enqueueCase(openCase, followUpJury)
	}
}

// endExcusedJury replaces a follow-up jury that has met a shared outage, once in a case and T/5 later, from rules 5 on. Each further jury would be
// one more chance to overlook that outage.
func (c *rules4) endExcusedJury(openCase *apiv1.Case, panel *apiv1.Panel) {
	isRepeat := slices.ContainsFunc(openCase.Panels[:len(openCase.Panels)-1], func(earlier *apiv1.Panel) bool {
		return earlier.Downtime != nil && c.selectConfirmation(openCase, earlier) == nil
	})
	if c.rulesVersion < 5 || isRepeat || panel.Kind != followUpJury || len(openCase.Panels) >= maxPanelsPerCase {
		c.concludeCase(openCase, apiv1.Verdict_VERDICT_UNPAID)
		return
	}
	openCase.FollowUpAtMs = max(c.getFollowUpWindow(openCase).FromMs, int64(c.now.Add(c.epochLength/5)))
	c.enqueueCase(openCase, followUpJury)
}

// selectConfirmation returns the interval that the votes without an excuse confirm, or nil. It lacks a route unless the
// votes with one suffice.
func (c *rules4) selectConfirmation(openCase *apiv1.Case, panel *apiv1.Panel) *apiv1.DowntimePeriod {
	if openCase.SharedOutage {
		return nil
	}
	counted := &apiv1.Panel{DrawnAtMs: panel.DrawnAtMs, Record: panel.Record}
	counted.Votes = slices.DeleteFunc(slices.Clone(panel.Votes), func(vote *apiv1.Vote) bool { return c.isExcused(openCase, panel, vote) })
	confirmed := getProvedDowntime(counted, rules.ConfirmingSeats)
	if confirmed == nil {
		return nil
	}
	counted.Votes = slices.DeleteFunc(counted.Votes, func(vote *apiv1.Vote) bool { return getVotedDowntime(panel, vote).LacksRoute })
	if routed := getProvedDowntime(counted, rules.ConfirmingSeats); routed != nil {
		return routed
	}
	confirmed.LacksRoute = true
	return confirmed
}
