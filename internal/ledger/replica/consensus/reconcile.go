package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// reconcileMembership proposes the next single change toward the desired membership. A new member becomes a voter
// only after it has caught up, and a voter is removed only when the rest can form a quorum, so no step makes the
// ledger unavailable.
func (c *Core) reconcileMembership() {
	current, desired := c.membership.committed, c.membership.requirements.Members
	if len(desired) == 0 || c.log.getMembershipAt(math.MaxUint64).Index > c.log.applied.Position.Index {
		return
	}
	isJoinPending := false
	for _, member := range desired {
		id := uint64(member.ID)
		switch existing := findMember(current, id); {
		case !isValidID(id):
		case existing == nil:
			c.proposeMembership(raftpb.ConfChangeAddLearnerNode, id, copyWithMember(current, encodeMember(member, true)))
			return
		case decodeMember(existing) != member:
			c.proposeMembership(raftpb.ConfChangeUpdateNode, id, copyWithMember(current, encodeMember(member, existing.IsLearner)))
			return
		case existing.IsLearner && c.isCaughtUp(id):
			c.proposeMembership(raftpb.ConfChangeAddNode, id, copyWithMember(current, encodeMember(member, false)))
			return
		case existing.IsLearner:
			isJoinPending = true
		}
	}
	isSelfObsolete := false
	for _, member := range current.Members {
		if slices.ContainsFunc(desired, func(m Member) bool { return uint64(m.ID) == member.Id }) {
			continue
		}
		remaining := copyWithoutMember(current, member.Id)
		if !member.IsLearner && (isJoinPending || !c.hasReachableQuorum(remaining)) {
			continue
		}
		if member.Id != c.id {
			c.proposeMembership(raftpb.ConfChangeRemoveNode, member.Id, remaining)
			return
		}
		isSelfObsolete = true
	}
	if isSelfObsolete {
		c.transferLeadership() // The successor removes this replica.
	}
}

func (c *Core) proposeMembership(changeType raftpb.ConfChangeType, id uint64, result *replicapb.Membership) {
	// A dropped proposal is repeated on the next tick.
	_ = c.node.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: &id, Context: mustMarshal(result)})
}

// isCaughtUp reports whether id streams the log, holds the current membership and lags by at most its window.
func (c *Core) isCaughtUp(id uint64) (isCaughtUp bool) {
	c.node.WithProgress(func(peerID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if peerID == id {
			isCaughtUp = progress.State == tracker.StateReplicate && progress.Next > c.hardState.Commit &&
				progress.Match >= c.membership.committed.Index
		}
	})
	return isCaughtUp && c.isReachable(id)
}

func (c *Core) hasReachableQuorum(membership *replicapb.Membership) bool {
	voterCount, reachableCount := 0, 0
	for _, member := range membership.Members {
		if !member.IsLearner {
			voterCount++
			if c.isReachable(member.Id) {
				reachableCount++
			}
		}
	}
	return reachableCount > voterCount/2
}
