package state

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// getPendingReplacement returns nil once the added member has approved a beacon key, which shows that it has started, or
// the replaced one has left the beacon, after which its operator destroys it.
func (s *State) getPendingReplacement() *statepb.PendingReplacement {
	addedID := s.header.PendingReplacement.GetAddedId()
	if s.beaconState != nil && !slices.ContainsFunc(beacon.ListParticipants(s.beaconState), s.header.PendingReplacement.GetReplaced().EqualVT) {
		return nil
	}
	if slices.Contains(s.beaconState.GetActive().GetApproverIds(), addedID) || slices.Contains(s.beaconState.GetPending().GetApproverIds(), addedID) {
		return nil
	}
	return s.header.PendingReplacement
}

// applyReplacement takes the members after change. If change only removes a member that never started, it adds the one
// that this member replaced, which has kept voting. It also returns the replacement that is pending after change.
func (s *State) applyReplacement(members []*apiv1.LedgerMember, change *apiv1.ChangeLedgerMembers) ([]*apiv1.LedgerMember, *statepb.PendingReplacement) {
	if !s.rules.undoesReplacements || change.RemoveId == 0 {
		return members, nil
	}
	replaced := s.header.Members[slices.IndexFunc(s.header.Members, func(member *apiv1.LedgerMember) bool { return member.Id == change.RemoveId })]
	if pending := s.getPendingReplacement(); pending.GetAddedId() == change.RemoveId {
		if replaced = pending.Replaced; change.Add == nil {
			members = append(members, replaced)
			slices.SortFunc(members, func(a, b *apiv1.LedgerMember) int { return cmp.Compare(a.Id, b.Id) })
			return members, nil
		}
	}
	if change.Add == nil {
		return members, nil
	}
	return members, &statepb.PendingReplacement{AddedId: change.Add.Id, Replaced: replaced}
}
