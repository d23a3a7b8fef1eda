package consensus

import (
	"cmp"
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
			IssuerId: c.id, Member: member, Lineage: c.lineage, MembershipIndex: membership.Index,
		}}
		c.send(envelope)
	}
}

func (c *Core) tickIntroductions() {
	if c.tickCount%introductionIntervalTicks != 0 {
		return
	}
	for _, member := range c.membership.committed.Members {
		c.issueIntroduction(member.Id)
	}
	if c.fork.isStopped {
		c.broadcastForkEvidence()
	}
}

// Introduce takes an Introduction that this member issued earlier, and that its holder has now presented. The driver
// has checked the signature.
func (c *Core) Introduce(introduction *replicapb.Introduction) {
	if c.canPropose() {
		// The leader supplies that membership, or this log is a fork, whose Raft messages must not reach the holder.
		c.checkForFork(introduction)
		return
	}
	c.membership.introductions[introduction.Member.Id], c.membership.isPeerSetStale = introduction, true
}

// listIntroducedMembers returns the members of memberships that are newer than any that this replica knows. A removed
// member's Introduction is older than its removal, so it has no effect on a replica that knows of the removal.
func (c *Core) listIntroducedMembers() (members []*replicapb.Member) {
	for _, id := range slices.Sorted(maps.Keys(c.membership.introductions)) {
		if introduction := c.membership.introductions[id]; c.isNewerThan(introduction, c.getNewestMembership()) {
			members = append(members, introduction.Member)
		}
	}
	return members
}

func (c *Core) isNewerThan(introduction *replicapb.Introduction, membership *replicapb.Membership) bool {
	return cmp.Or(compareLineages(introduction.GetLineage(), c.lineage), cmp.Compare(introduction.GetMembershipIndex(), membership.Index)) > 0
}

// IsIntroductionNewer reports whether a holder should keep received in place of held, which may be nil.
func IsIntroductionNewer(received, held *replicapb.Introduction) bool {
	return held == nil || held.Lineage.GetId() != received.Lineage.GetId() || held.MembershipIndex < received.MembershipIndex
}
