package rpc

import (
	"cmp"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// ListContacts returns the nodes that a client may need, by ascending ID.
func ListContacts(members, leavingMembers []*apiv1.LedgerMember) []*apiv1.LedgerMember {
	if len(leavingMembers) == 0 {
		return members
	}
	return slices.SortedFunc(slices.Values(slices.Concat(members, leavingMembers)), func(a, b *apiv1.LedgerMember) int { return cmp.Compare(a.Id, b.Id) })
}
