package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// NewRetraction returns the ballot with which a juror states that it has reached the accused since it voted: its recorded
// ballot without is_unreachable. The downtime that it proved stands. The result is nil without such a vote, and before rules 3.
func NewRetraction(record *apiv1.Case, jurorID protocol.RelayID) *apiv1.CastVote {
	votes := GetCurrentPanel(record).GetVotes()
	index := slices.IndexFunc(votes, func(vote *apiv1.Vote) bool {
		return vote.GetJurorId() == uint32(jurorID) && vote.GetBallot().GetIsUnreachable()
	})
	if index < 0 || record.GetRulesVersion() < 3 || record.GetStatus() != apiv1.CaseStatus_CASE_STATUS_VOTING {
		return nil
	}
	retraction := votes[index].Ballot.CloneVT()
	retraction.IsUnreachable = false
	return retraction
}

// IsRetraction reports whether ballot is the juror's NewRetraction.
func IsRetraction(record *apiv1.Case, jurorID protocol.RelayID, ballot *apiv1.CastVote) bool {
	retraction := NewRetraction(record, jurorID)
	return retraction != nil && retraction.EqualVT(ballot)
}
