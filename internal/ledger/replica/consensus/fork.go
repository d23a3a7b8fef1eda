package consensus

import (
	"fmt"
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// Replicas whose old disks list only one another, and that no newer member reaches, admit one another and continue a
// fork. An Introduction names a committed membership, and a linearizable read includes everything that is committed. A
// replica whose read lacks that membership therefore has a quorum of its own, and no delay or clone can look like that.

type forkState struct {
	// evidence has no missing membership until a read has lacked one.
	evidence  forkEvidence
	isStopped bool
}

// forkEvidence names a committed membership. held has the other members' own Introductions of it, which prove it to them.
type forkEvidence struct {
	missing *replicapb.Introduction
	held    []*replicapb.Introduction
}

// selectEvidence replaces the word of a sender that is not trusted with what this replica itself has signed, if anything.
func (c *Core) selectEvidence(envelope *replicapb.Envelope, stated *replicapb.Introduction) forkEvidence {
	held := envelope.HeldIntroductions
	if c.isTrusted(envelope.From) {
		return forkEvidence{stated, held}
	}
	index := slices.IndexFunc(held, func(introduction *replicapb.Introduction) bool { return introduction.IssuerId == c.id })
	if index >= 0 && c.isNewerThan(held[index], c.membership.committed) && IsIntroductionSigned(held[index], c.config.Key.Public(), c.config.Network) {
		return forkEvidence{held[index], held}
	}
	return forkEvidence{}
}

func (c *Core) lacksMembership(evidence forkEvidence) bool {
	return evidence.missing != nil && c.isNewerThan(evidence.missing, c.membership.committed)
}

// checkForFork needs no retry, because peers repeat their evidence.
func (c *Core) checkForFork(evidence forkEvidence) {
	if !c.recovery.isRecovered || !c.lacksMembership(evidence) {
		return
	}
	c.Read(func(err error) {
		if err == nil && c.lacksMembership(evidence) {
			c.fork.evidence = evidence
		}
	})
}

// receiveForkEvidence needs no read, for which the fork may have no quorum left: every voter of the fork's membership
// took part in its admission, so one that has recovered with that membership holds the same log.
func (c *Core) receiveForkEvidence(evidence forkEvidence, forkMembershipIndex uint64) {
	if c.recovery.isRecovered && forkMembershipIndex == c.membership.committed.Index && c.lacksMembership(evidence) {
		c.fork.evidence = evidence
	}
}

// flushFork makes a forked replica ignore every peer for the rest of its run.
func (c *Core) flushFork() {
	evidence := c.fork.evidence.missing
	if evidence == nil || c.fork.isStopped {
		return
	}
	c.fork.isStopped = true
	c.broadcastForkEvidence()
	c.replaceIncarnation(c.generation + 1)
	c.recovery.resumeTick = math.MaxUint64
	c.recovery.obstacle = fmt.Sprintf(
		"this node has continued an old data directory, and lacks the membership at index %d of %s: the ledger is forked; move the directory away",
		evidence.MembershipIndex, describeLineage(evidence.Lineage))
	c.output.ForkReason = c.recovery.obstacle
}

// broadcastForkEvidence stops the replicas of the fork that no newer member reaches.
func (c *Core) broadcastForkEvidence() {
	for _, member := range c.membership.committed.Members {
		if member.Id != c.id {
			envelope := c.newEnvelope(member.Id)
			envelope.Body = &replicapb.Envelope_ForkEvidence{ForkEvidence: &replicapb.ForkEvidence{
				Missing: c.fork.evidence.missing, MembershipIndex: c.membership.committed.Index,
			}}
			envelope.HeldIntroductions = c.fork.evidence.held
			c.send(envelope)
		}
	}
}
