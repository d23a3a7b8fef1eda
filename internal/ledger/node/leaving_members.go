package node

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
)

// leavingMembersRulesVersion is the first version of the rules under which nodes name the leaving members. A client needs two
// equal answers, so that waits until no node runs an older release.
const leavingMembersRulesVersion = 5

// listLeavingMembers returns the removed members that still vote. A majority may need them, and so may a client's second
// answer or a relay's second sighting. It requires the lock.
func (l *sharedLedger) listLeavingMembers() []*apiv1.LedgerMember {
	if l.getState().GetRulesVersion() < leavingMembersRulesVersion {
		return nil
	}
	members := l.getState().GetLedgerMembers()
	return slices.DeleteFunc(slices.Clone(beacon.ListParticipants(l.GetMachine().GetBeaconState())), func(participant *apiv1.LedgerMember) bool {
		return slices.ContainsFunc(members, func(member *apiv1.LedgerMember) bool { return member.Id == participant.Id })
	})
}
