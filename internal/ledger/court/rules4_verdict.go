package court

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// maxPanelsPerCase bounds the size of a case whose confirmations keep missing each other's windows.
const maxPanelsPerCase = 12

// FollowsConfirmation reports whether period lies inside the follow-up window of confirmed.
func FollowsConfirmation(period, confirmed *apiv1.DowntimePeriod, epochLength time.Duration) bool {
	fromMs, untilMs := rules.GetFollowUpWindow(confirmed.StartedAtMs, confirmed.EndedAtMs, epochLength)
	return period.StartedAtMs >= fromMs && period.EndedAtMs <= untilMs
}

// assessVote decides for each seat whether its misses lie in the follow-up window of a confirmation.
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

// repeatsConfirmation reports whether period lies in the follow-up window of a confirmation, and both have a route.
func (c *rules4) repeatsConfirmation(openCase *apiv1.Case, period *apiv1.DowntimePeriod) bool {
	return !period.LacksRoute && slices.ContainsFunc(c.listDowntime(protocol.RelayID(openCase.AccusedId)), func(confirmed *apiv1.DowntimePeriod) bool {
		return !confirmed.LacksRoute && FollowsConfirmation(period, confirmed, c.epochLength)
	})
}

// isExcused reports whether a vote's downtime was shared with other relays, or lies in a long absence.
func (c *rules4) isExcused(openCase *apiv1.Case, panel *apiv1.Panel, vote *apiv1.Vote) bool {
	period := getVotedDowntime(panel, vote)
	return witnessesSharedOutage(vote.Ballot) ||
		slices.ContainsFunc(c.ledger.ListExemptPeriods(protocol.RelayID(openCase.AccusedId)), func(exempt *apiv1.DowntimePeriod) bool {
			return period.EndedAtMs >= exempt.StartedAtMs && period.StartedAtMs <= exempt.EndedAtMs
		})
}

// evaluateJury ejects as soon as it can. A confirmation waits for the remaining seats, whose votes outweigh colluders that
// lengthen its interval. So do guilty seats, or colluders could end a jury that is about to slash by voting downtime.
func (c *rules4) evaluateJury(openCase *apiv1.Case, panel *apiv1.Panel, tally Tally) {
	openCase.SharedOutage = openCase.SharedOutage || c.overlapsSharedOutage(openCase)
	majority, guiltySeats := c.getMajority(), int(c.parameters.SupermajoritySeats)
	if panel.Kind == secondJury {
		guiltySeats = majority
	}
	isRepeated := !openCase.SharedOutage && tally.ChronicallyUnavailable > 0 && tally.Guilty+tally.ChronicallyUnavailable >= rules.ConfirmingSeats &&
		len(c.listDowntime(protocol.RelayID(openCase.AccusedId))) > 0
	isSlashUndecided := tally.ObservedLoss < majority && tally.ObservedLoss+tally.Pending >= majority
	switch {
	case (tally.Guilty >= guiltySeats || isRepeated) && !isSlashUndecided:
		c.closeCase(openCase, selectEjection(tally, majority))
	case tally.Innocent >= majority:
		c.concludeCase(openCase, apiv1.Verdict_VERDICT_ACQUITTED)
	case tally.Guilty >= majority && tally.Guilty+tally.Pending < guiltySeats:
		c.enqueueCase(openCase, secondJury)
	case tally.Pending > 0 && (panel.Task == taskSample || tally.countDowntime() < rules.ConfirmingSeats):
		if tally.Pending <= lateSeatCount || tally.Guilty >= majority || tally.countAdverse() >= rules.ConfirmingSeats {
			c.shortenDeadline(openCase, panel)
		}
	case tally.countAdverse() >= rules.ConfirmingSeats:
		c.confirmLoss(openCase, panel)
	case panel.Kind == followUpJury: // Its window has closed, and each draw would add to the probability of an error.
		c.concludeCase(openCase, apiv1.Verdict_VERDICT_UNPAID)
	default:
		c.redrawPanel(openCase)
	}
}

// confirmLoss takes the pay for the panel's downtime, and schedules the follow-up jury.
func (c *rules4) confirmLoss(openCase *apiv1.Case, panel *apiv1.Panel) {
	proof := newCaseEffect(DowntimeProved, openCase)
	panel.Downtime = getProvedDowntime(panel, rules.ConfirmingSeats)
	proof.Downtime = panel.Downtime.CloneVT()
	c.addEffect(proof)

	confirmed := c.selectConfirmation(openCase, panel)
	if confirmed == nil {
		c.concludeCase(openCase, apiv1.Verdict_VERDICT_UNPAID)
		return
	}
	lacksRouteTwice := slices.ContainsFunc(c.listDowntime(proof.RelayID), func(earlier *apiv1.DowntimePeriod) bool {
		return confirmed.LacksRoute && FollowsConfirmation(confirmed, earlier, c.epochLength)
	})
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
		if panel.Task == taskSample || panel.Kind != followUpJury { // A record does not postpone a follow-up that is due.
			openCase.FollowUpAtMs, _ = rules.GetFollowUpWindow(confirmed.StartedAtMs, confirmed.EndedAtMs, c.epochLength)
		}
		if openCase.IsConfirmed, openCase.RedrawCount = true, 0; panel.Task == taskConfirmRecord {
			openCase.SamplingHint = panel.Record.Record.Samples.Hint.CloneVT()
		}
		c.enqueueCase(openCase, followUpJury)
	}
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
