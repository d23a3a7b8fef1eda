// Package recount decides from the recorded ballots whether juries have voted to eject a relay, as docs/court.md specifies. The
// fault tests use it, so it shares only the API's schemas with the court.
package recount

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// JurySize and MajoritySeats are those of the default genesis.
const (
	JurySize      = 21
	MajoritySeats = 11

	confirmingSeats    = 13
	supermajoritySeats = 14
	reconnectionMargin = 10 * time.Second
)

// IsEjectionProved judges the last of cases, which are in the order of their verdicts.
func IsEjectionProved(cases []*apiv1.Case, epoch time.Duration) bool {
	closed := cases[len(cases)-1]
	return hasGuiltyMajority(closed) || closed.GetRulesVersion() >= 4 && hasRepeatedConfirmation(cases, epoch)
}

// ListSeatVotes returns the vote of each seat that has one, or nothing for a panel that is no jury.
func ListSeatVotes(panel *apiv1.Panel) (votes []*apiv1.Vote) {
	if len(panel.GetSeats()) != JurySize {
		return nil
	}
	for _, jurorID := range panel.Seats {
		if index := slices.IndexFunc(panel.Votes, func(vote *apiv1.Vote) bool { return vote.GetJurorId() == jurorID }); index >= 0 {
			votes = append(votes, panel.Votes[index])
		}
	}
	return votes
}

// hasGuiltyMajority requires 14 seats of one jury, or 11 seats of each of two. Before rules 4 repeated downtime counts as guilt.
func hasGuiltyMajority(closed *apiv1.Case) bool {
	majorityCount := 0
	for _, panel := range closed.GetPanels() {
		seatCount := 0
		for _, vote := range ListSeatVotes(panel) {
			finding := vote.GetBallot().GetFinding()
			isRepeated := finding == apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE || finding == apiv1.Finding_FINDING_UNAVAILABLE && vote.GetExceedsExcusedDowntime()
			if finding == apiv1.Finding_FINDING_GUILTY || isRepeated && closed.GetRulesVersion() < 4 {
				seatCount++
			}
		}
		if seatCount >= MajoritySeats {
			majorityCount++
		}
		if majorityCount == 2 || seatCount >= supermajoritySeats {
			return true
		}
	}
	return false
}

// loss is the interval in which one seat found a fault.
type loss struct {
	startMs, endMs int64
	isGuilty       bool
}

// listLosses leaves out the seats that had no route to the accused.
func listLosses(panel *apiv1.Panel) (losses []loss) {
	for _, vote := range ListSeatVotes(panel) {
		period, earliestMs := vote.GetBallot().GetSamples().GetDowntime(), panel.DrawnAtMs
		if record := panel.GetRecord().GetRecord(); record.GetCharge() == apiv1.Charge_CHARGE_UNAVAILABLE {
			period, earliestMs = record.GetSamples().GetDowntime(), 0
		}
		switch finding := vote.GetBallot().GetFinding(); {
		case finding == apiv1.Finding_FINDING_GUILTY:
			losses = append(losses, loss{panel.DrawnAtMs, vote.CastAtMs, true})
		case finding == apiv1.Finding_FINDING_UNAVAILABLE && period != nil && !period.LacksRoute:
			losses = append(losses, loss{max(period.StartedAtMs, earliestMs), max(period.EndedAtMs, earliestMs), false})
		}
	}
	return losses
}

// findFollowUpWindow returns the widest window that the panel's ballots can open. An excused ballot only narrows it.
func findFollowUpWindow(panel *apiv1.Panel, epoch time.Duration) (fromMs, untilMs int64, isConfirmed bool) {
	var startsMs, endsMs []int64
	for _, found := range listLosses(panel) {
		startsMs, endsMs = append(startsMs, found.startMs), append(endsMs, found.endMs)
	}
	if len(startsMs) < confirmingSeats {
		return 0, 0, false
	}
	slices.Sort(startsMs)
	slices.Sort(endsMs)
	startMs, endMs, lastVoteMs := startsMs[len(startsMs)-confirmingSeats], endsMs[confirmingSeats-1], int64(0)
	for _, vote := range panel.Votes {
		lastVoteMs = max(lastVoteMs, vote.CastAtMs)
	}
	if panel.Record == nil { // A confirmation of samples cannot end after its verdict.
		endMs = min(endMs, lastVoteMs)
	}
	return endMs + (epoch + reconnectionMargin).Milliseconds(), startMs + max(2*epoch, epoch*3/2+reconnectionMargin).Milliseconds(), true
}

// hasRepeatedConfirmation requires 13 seats of the last jury that are guilty or lie in an earlier jury's window, and one of the latter.
func hasRepeatedConfirmation(cases []*apiv1.Case, epoch time.Duration) bool {
	closed := cases[len(cases)-1]
	var panels []*apiv1.Panel
	for _, heard := range cases {
		if heard.GetAccusedId() == closed.AccusedId && heard.GetRulesVersion() >= 4 {
			panels = append(panels, heard.Panels...)
		}
	}
	if len(closed.Panels) == 0 {
		return false
	}
	guiltyCount, repeatedCount := 0, 0
	for _, found := range listLosses(panels[len(panels)-1]) {
		if found.isGuilty {
			guiltyCount++
		} else if slices.ContainsFunc(panels[:len(panels)-1], func(earlier *apiv1.Panel) bool {
			fromMs, untilMs, isConfirmed := findFollowUpWindow(earlier, epoch)
			return isConfirmed && fromMs <= found.startMs && found.endMs <= untilMs
		}) {
			repeatedCount++
		}
	}
	return repeatedCount > 0 && guiltyCount+repeatedCount >= confirmingSeats
}
