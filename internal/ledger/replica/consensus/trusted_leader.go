package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// Raft believes every peer. Under rules 5 a replica with a live leader believes only that leader about terms and the log, so
// no follower can end a leadership. That only drops messages, which Raft tolerates. journal/lying-follower.md has the argument.

const (
	// trustedLeaderMachineVersion is the first version whose releases all sign their claims and announce their successors.
	trustedLeaderMachineVersion = 5
	// reelectionDelayTicks includes a whole quorum check, so a leader that outlasts it has not been replaced.
	reelectionDelayTicks = 2*electionTicks + 1
	// maxTermStep keeps a follower from exhausting the terms. A correct one is ahead by a few failed elections.
	maxTermStep = 1 << 10
)

type trustState struct {
	// leaderID is trusted until endTick, and so is the successor that it has named. Unlike Core.leader it outlasts its own reelection.
	leaderID, successorID uint64
	endTick               uint64
	// higherTerms has the last term above this leader's that each member has shown, and firstHigherTick dates the first of them.
	higherTerms     map[uint64]uint64
	firstHigherTick uint64
}

// isTrusted reports whether this replica takes the unproven word of member id.
func (c *Core) isTrusted(id uint64) bool {
	hasLiveLeader := c.isLeading() || c.tickCount < c.trust.endTick
	return !hasLiveLeader || id == c.trust.leaderID || id == c.trust.successorID || c.membership.requirements.MachineVersion < trustedLeaderMachineVersion
}

func (c *Core) trustLeader(id uint64) {
	if id != c.trust.leaderID {
		c.trust = trustState{leaderID: id}
	}
	c.trust.endTick = c.tickCount + electionTicks
}

// isRaftMessageTrusted takes a message whose sender is authenticated.
func (c *Core) isRaftMessageTrusted(message *raftpb.Message) bool {
	from := message.GetFrom()
	if c.isTrusted(from) {
		return true
	}
	switch term := c.node.BasicStatus().GetTerm(); message.GetType() {
	case raftpb.MsgPreVote: // It changes no term, and the library grants none while it has a leader.
		return true
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow, raftpb.MsgReadIndexResp:
		if message.GetTerm() == term {
			return false
		}
		fallthrough
	default:
		return message.GetTerm() <= term || c.isLeading() && c.recordHigherTerm(from, message.GetTerm())
	}
}

// recordHigherTerm reports whether so many voters have shown this leader a higher term that the others are no quorum.
func (c *Core) recordHigherTerm(from, term uint64) bool {
	if len(c.trust.higherTerms) == 0 {
		c.trust.higherTerms, c.trust.firstHigherTick = map[uint64]uint64{}, c.tickCount
	}
	c.trust.higherTerms[from] = term
	voterIDs, remainingCount := listVoterIDs(c.membership.committed), 0
	for _, id := range voterIDs {
		if c.trust.higherTerms[id] == 0 {
			remainingCount++
		}
	}
	return remainingCount <= len(voterIDs)/2
}

// tickReelection brings back a follower whose term is ahead, as after a failed campaign: the leader has itself elected in a later term.
func (c *Core) tickReelection() {
	if len(c.trust.higherTerms) == 0 || c.tickCount-c.trust.firstHigherTick < reelectionDelayTicks {
		return
	}
	var term uint64
	for _, shown := range c.trust.higherTerms {
		term = max(term, min(shown, c.hardState.Term+maxTermStep))
	}
	c.config.Logger.Warn("a member's term is ahead of the leader's; campaigning", "term", c.hardState.Term, "member_terms", c.trust.higherTerms)
	c.adoptTerm(term)
	c.trustLeader(c.id)
	c.stepLocal(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &c.id, Term: &term})
}

// announceSuccessor lets the members accept the vote request with which a transfer of the leadership ends.
func (c *Core) announceSuccessor(id uint64) {
	c.trust.successorID = id
	for _, member := range c.membership.committed.Members {
		if member.Id != c.id {
			envelope := c.newEnvelope(member.Id)
			envelope.Body = &replicapb.Envelope_SuccessorId{SuccessorId: id}
			c.send(envelope)
		}
	}
}
