package verifier

import (
	"bytes"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/machine"
)

// keyChain decides whether the active beacon key provably belongs to the network. One member can choose a key of rules 1,
// and the admin can replace its holders, so trust starts only at a proven key that known members approved. Under rules 2
// each handover passes it on.
type keyChain struct {
	// trustedMemberSets holds the members of the genesis, and those at Options.KnownCheckpoint.
	trustedMemberSets [][]*apiv1.LedgerMember
	active            *apiv1.KeySharing
	isTrusted         bool
	lastRules1Round   uint64
}

// track runs after each record.
func (c *keyChain) track(ledger *machine.Machine) {
	isRules1 := ledger.GetState().GetRulesVersion() < machine.ProvenRulesVersion
	if isRules1 {
		c.lastRules1Round = uint64(ledger.GetState().GetSealedRound())
	}
	active := ledger.GetBeaconState().Active
	if active == c.active {
		return
	}
	if active == nil || isRules1 && !slices.EqualFunc(active.Holders, c.active.GetHolders(), (*apiv1.LedgerMember).EqualVT) {
		c.isTrusted = false
	}
	c.active = active
	for _, members := range c.trustedMemberSets {
		c.isTrusted = c.isTrusted || active.GetIsProven() && isApprovedByMajority(active, members)
	}
}

// trustCurrentState runs at a record that the caller knows to be genuine.
func (c *keyChain) trustCurrentState(ledger *machine.Machine) {
	c.active = ledger.GetBeaconState().Active
	c.isTrusted = c.active.GetIsProven()
	c.trustedMemberSets = append(c.trustedMemberSets, ledger.GetState().GetLedgerMembers(), c.active.GetHolders())
}

func isApprovedByMajority(sharing *apiv1.KeySharing, members []*apiv1.LedgerMember) bool {
	approvalCount := 0
	for _, holder := range sharing.Holders {
		isMember := slices.ContainsFunc(members, func(member *apiv1.LedgerMember) bool { return bytes.Equal(member.NodeKey, holder.NodeKey) })
		if isMember && slices.Contains(sharing.ApproverIds, holder.Id) {
			approvalCount++
		}
	}
	return approvalCount >= beacon.GetThreshold(len(members))
}
