package consensus

import (
	"cmp"
	"maps"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// After the ledger has grown, its first members may be a minority, and so may all lose data. Their disks then list only
// one another. Each replica therefore gives the others an Introduction, with which they can later prove to it that a
// newer membership exists.

const introductionDomain identity.Domain = "introduction"

func encodeUnsigned(introduction *replicapb.Introduction) []byte {
	unsigned := introduction.CloneVT()
	unsigned.Signature = nil
	encoded, _ := unsigned.MarshalVT() // The generated encoder has no failure path.
	return encoded
}

// SignIntroduction sets the signature of introduction.
func SignIntroduction(introduction *replicapb.Introduction, issuerKey identity.PrivateKey, network protocol.NetworkID) {
	introduction.Signature = issuerKey.Sign(introductionDomain, network, encodeUnsigned(introduction))
}

// IsIntroductionSigned reports whether issuerKey has signed introduction.
func IsIntroductionSigned(introduction *replicapb.Introduction, issuerKey identity.PublicKey, network protocol.NetworkID) bool {
	return issuerKey.Verify(introductionDomain, network, encodeUnsigned(introduction), introduction.Signature)
}

// issueIntroduction leaves the signature, and held_introductions, to the driver.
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
// has checked the signature. held has those that other members have issued to the holder.
func (c *Core) Introduce(introduction *replicapb.Introduction, held ...*replicapb.Introduction) {
	if c.canPropose() {
		// The leader supplies that membership, or this log is a fork, whose Raft messages must not reach the holder.
		c.checkForFork(forkEvidence{introduction, held})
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
