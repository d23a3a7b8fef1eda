package court

import apiv1 "github.com/streamjury/streamjury/api/v1"

// Tally counts a panel's seats, never its votes.
type Tally struct {
	Innocent, Guilty, Abstaining int
	// Unavailable seats found downtime that is excused, and ChronicallyUnavailable ones found more.
	Unavailable, ChronicallyUnavailable int
	// ObservedLoss counts the Guilty seats that saw loss first-hand.
	ObservedLoss int
	// Pending counts the seats without a vote.
	Pending int
}

// CountVotes tallies the panel's recorded votes.
func CountVotes(panel *apiv1.Panel) Tally {
	tally := Tally{Pending: len(panel.GetSeats())}
	for _, vote := range panel.GetVotes() {
		seatCount := int(vote.SeatCount)
		tally.Pending -= seatCount
		switch vote.Ballot.GetFinding() {
		case apiv1.Finding_FINDING_INNOCENT:
			tally.Innocent += seatCount
		case apiv1.Finding_FINDING_GUILTY:
			tally.Guilty += seatCount
			if vote.Ballot.ObservedLoss {
				tally.ObservedLoss += seatCount
			}
		case apiv1.Finding_FINDING_UNAVAILABLE:
			if vote.ExceedsExcusedDowntime {
				tally.ChronicallyUnavailable += seatCount
			} else {
				tally.Unavailable += seatCount
			}
		case apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE:
			tally.ChronicallyUnavailable += seatCount
		default:
			tally.Abstaining += seatCount
		}
	}
	return tally
}

// CountEjecting returns the seats that voted for an ejection. During a shared outage unavailability does not eject.
func (t Tally) CountEjecting(isSharedOutage bool) int {
	if isSharedOutage {
		return t.Guilty
	}
	return t.Guilty + t.ChronicallyUnavailable
}

func (t Tally) countDowntime() int { return t.Unavailable + t.ChronicallyUnavailable }

// countAdverse returns the seats that found any fault.
func (t Tally) countAdverse() int { return t.Guilty + t.countDowntime() }

// countSeats returns the seats of the panel whose ballots satisfy predicate.
func countSeats(panel *apiv1.Panel, predicate func(*apiv1.CastVote) bool) (seatCount int) {
	for _, vote := range panel.GetVotes() {
		if predicate(vote.Ballot) {
			seatCount += int(vote.SeatCount)
		}
	}
	return seatCount
}
