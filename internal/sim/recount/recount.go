// Package recount decides from the recorded ballots whether juries have voted to eject a relay, as docs/court.md specifies. The
// fault tests use it, so it shares only the API's schemas with the court.
package recount

import (
	"math"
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

// findConfirmation returns the narrowest interval that the panel's ballots can confirm. An excused ballot only widens it.
func findConfirmation(panel *apiv1.Panel) (confirmed loss, isConfirmed bool) {
	var startsMs, endsMs []int64
	for _, found := range listLosses(panel) {
		startsMs, endsMs = append(startsMs, found.startMs), append(endsMs, found.endMs)
	}
	if len(startsMs) < confirmingSeats {
		return loss{}, false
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
	return loss{startMs: startMs, endMs: endMs}, true
}

// isExcused reports whether outages that start from minStartMs on, each three epochs after the last, can overlap all losses.
func isExcused(losses []loss, minStartMs int64, epoch time.Duration) bool {
	if len(losses) == 0 {
		return true
	}
	length, interval := epoch+reconnectionMargin, 3*epoch
	if epoch < reconnectionMargin {
		interval = 2*length + epoch/2
	}
	return slices.ContainsFunc(losses, func(reached loss) bool {
		startMs := max(minStartMs, reached.startMs-length.Milliseconds())
		remaining := slices.DeleteFunc(slices.Clone(losses), func(found loss) bool { return found.startMs <= startMs+length.Milliseconds() && startMs <= found.endMs })
		return len(remaining) < len(losses) && isExcused(remaining, startMs+interval.Milliseconds(), epoch)
	})
}

// hasRepeatedConfirmation requires 13 seats of the last jury that are guilty, or whose loss no outages excuse together with the
// confirmations of the last four epochs, and one of the latter.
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
	var confirmations []loss
	last := panels[len(panels)-1]
	for _, earlier := range panels[:len(panels)-1] {
		if confirmed, isConfirmed := findConfirmation(earlier); isConfirmed && last.DrawnAtMs-confirmed.startMs <= 4*epoch.Milliseconds() {
			confirmations = append(confirmations, confirmed)
		}
	}
	guiltyCount, repeatedCount := 0, 0
	for _, found := range listLosses(last) {
		if found.isGuilty {
			guiltyCount++
		} else if !isExcused(append(slices.Clip(confirmations), found), math.MinInt64, epoch) {
			repeatedCount++
		}
	}
	return repeatedCount > 0 && guiltyCount+repeatedCount >= confirmingSeats
}
