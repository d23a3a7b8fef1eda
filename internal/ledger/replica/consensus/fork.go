package consensus

import (
	"fmt"
	"math"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// Replicas whose old disks list only one another, and that no newer member reaches, admit one another and continue a
// fork. An Introduction names a committed membership, and a linearizable read includes everything that is committed. A
// replica whose read lacks that membership therefore has a quorum of its own, and no delay or clone can look like that.

type forkState struct {
	// evidence names the membership that a read has lacked; nil before that.
	evidence  *replicapb.Introduction
	isStopped bool
}

// checkForFork needs no retry, because peers repeat their evidence.
func (c *Core) checkForFork(evidence *replicapb.Introduction) {
	if !c.recovery.isRecovered || !c.isNewerThan(evidence, c.membership.committed) {
		return
	}
	c.Read(func(err error) {
		if err == nil && c.isNewerThan(evidence, c.membership.committed) {
			c.fork.evidence = evidence
		}
	})
}

// receiveForkEvidence needs no read, for which the fork may have no quorum left: every voter of the fork's membership
// took part in its admission, so one that has recovered with that membership holds the same log.
func (c *Core) receiveForkEvidence(evidence *replicapb.ForkEvidence) {
	own := c.membership.committed
	if c.recovery.isRecovered && evidence.GetMembershipIndex() == own.Index && c.isNewerThan(evidence.GetMissing(), own) {
		c.fork.evidence = evidence.GetMissing()
	}
}

// flushFork makes a forked replica ignore every peer for the rest of its run.
func (c *Core) flushFork() {
	evidence := c.fork.evidence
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
				Missing: c.fork.evidence, MembershipIndex: c.membership.committed.Index,
			}}
			c.send(envelope)
		}
	}
}
