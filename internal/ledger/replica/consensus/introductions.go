package consensus

import (
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// After the ledger has grown, its first members may be a minority, and so may all lose data. Their disks then list only
// one another. Each replica therefore gives the others an Introduction, with which they can later prove to it that a
// newer membership exists.

// issueIntroduction leaves the signature to the driver.
func (c *Core) issueIntroduction(id uint64) {
	membership := c.membership.committed
	if member := findMember(membership, id); member != nil && id != c.id && c.recovery.isAdmitted {
		envelope := c.newEnvelope(id)
		envelope.Body = &replicapb.Envelope_Introduction{Introduction: &replicapb.Introduction{
			IssuerId: c.id, Member: member, LineageId: c.lineage.GetId(), MembershipIndex: membership.Index,
		}}
		c.send(envelope)
	}
}

func (c *Core) tickIntroductions() {
	if c.tickCount%introductionIntervalTicks == 0 {
		for _, member := range c.membership.committed.Members {
			c.issueIntroduction(member.Id)
		}
	}
}

// Introduce takes an Introduction that this member issued earlier, and that its holder has now presented. The driver
// has checked the signature.
func (c *Core) Introduce(introduction *replicapb.Introduction) {
	c.membership.introductions[introduction.Member.Id], c.membership.isPeerSetStale = introduction, true
}

// listIntroducedMembers returns the members of memberships that are newer than any that this replica knows. A removed
// member's Introduction is older than its removal, so it has no effect on a replica that knows of the removal.
func (c *Core) listIntroducedMembers() (members []*replicapb.Member) {
	for _, id := range slices.Sorted(maps.Keys(c.membership.introductions)) {
		introduction := c.membership.introductions[id]
		isOwnLineage := introduction.LineageId == c.lineage.GetId() || c.isEmpty() && c.lineage == nil
		if isOwnLineage && introduction.MembershipIndex > c.getNewestMembership().Index {
			members = append(members, introduction.Member)
		}
	}
	return members
}
