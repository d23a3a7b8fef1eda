package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// electionState replaces the library's election timer, which draws from a global random source and cannot be
// shortened when the leader is known to be gone. Only a leader's Raft node is ticked.
type electionState struct {
	// lastLeader is the most recent leader, even if it has been forgotten.
	lastLeader   uint64
	leaseEndTick uint64
	campaignTick uint64
	// termStartTick dates the current term, which this replica does not end before backoffEndTick. backoffTicks is the
	// least distance between the two, and 0 once the term's leader has committed an entry.
	termStartTick, backoffEndTick, backoffTicks uint64
}

// ReportDisconnect tells the core that the connection from a peer has closed. A killed leader's connections close
// at once, so its followers need not wait for the timeout. If it is alive, the others refuse the pre-vote.
func (c *Core) ReportDisconnect(id protocol.ReplicaID) {
	c.drainRaft()
	c.node.ReportUnreachable(uint64(id))
	c.suspectLeader(uint64(id))
}

// ReportReceiving tells the core that part of a long envelope has arrived from a peer. Heartbeats and their responses
// wait behind that envelope, so its bytes replace them; otherwise every large entry would depose a leader on a slow link.
func (c *Core) ReportReceiving(from protocol.ReplicaID) {
	c.drainRaft()
	if id := uint64(from); c.isLeading() {
		c.markFollowerActive(id)
	} else if id == c.leader {
		c.observeLeader(id)
		c.trustLeader(id)
		envelope := c.newEnvelope(id)
		envelope.Body = &replicapb.Envelope_ReceivingTerm{ReceivingTerm: c.hardState.Term}
		c.send(envelope)
	}
}

// markFollowerActive makes id count in the leader's next quorum check. The library has no call for that, and a heartbeat
// response would make it resend the entry. A rejection of an index that is not in flight has no other effect.
func (c *Core) markFollowerActive(id uint64) {
	progress, isMember := c.node.Status().Progress[id]
	if !isMember {
		return
	}
	index := progress.Next
	if progress.State == tracker.StateReplicate {
		index = progress.Match
	}
	c.stepLocal(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, Term: new(c.hardState.Term), Reject: new(true), Index: &index})
}

func (c *Core) suspectLeader(id uint64) {
	if id == c.trust.leaderID {
		c.trust.endTick = 0
	}
	if id == c.leader && id != c.id {
		_ = c.node.ForgetLeader()
		c.scheduleCampaign(0)
	}
}

func (c *Core) observeLeader(id uint64) {
	c.election.lastLeader = id
	c.resetElectionTimer()
}

func (c *Core) observeRole(state *raft.SoftState) {
	wasLeading := c.isLeading()
	c.leader, c.role = state.Lead, state.RaftState
	if wasLeading && !c.isLeading() {
		c.observeLeader(c.id)
		c.trust.higherTerms = nil
	}
	if !wasLeading && c.isLeading() {
		c.trust = trustState{leaderID: c.id}
		c.proposals.lastForwarded = map[proposer]uint64{}
	}
}

func (c *Core) resetElectionTimer() {
	c.election.leaseEndTick = c.tickCount + electionTicks
	c.scheduleCampaign(electionTicks)
}

// scheduleCampaign lets the voters campaign one after another, starting with the last leader's successor in ID
// order, which avoids split votes. The first waits two ticks for the others to give up on the leader too.
func (c *Core) scheduleCampaign(delayTicks uint64) {
	rank := uint64(0)
	for _, member := range c.membership.committed.Members {
		// The subtraction wraps around, which puts the last leader at the end.
		if !member.IsLearner && member.Id-c.election.lastLeader-1 < c.id-c.election.lastLeader-1 {
			rank++
		}
	}
	c.election.campaignTick = c.tickCount + delayTicks + 2 + rank*campaignStaggerTicks
}

// startTerm doubles the time that an election may take. It needs a sync on the candidate and then one on each voter, and a
// new campaign discards it, so any fixed timeout is too short for some disks. A term that another replica ended early
// counts with its real length, which keeps the replicas' timeouts together and bounds them by the length of the outage.
func (c *Core) startTerm() {
	state := &c.election
	state.backoffTicks = max(electionTicks/2, 2*min(state.backoffTicks, c.tickCount-state.termStartTick))
	state.termStartTick = c.tickCount
	state.backoffEndTick = c.tickCount + state.backoffTicks + c.config.Random.Uint64N(state.backoffTicks)
}

func (c *Core) observeHardState(state HardState) {
	if state.Term > c.hardState.Term {
		c.startTerm()
	}
	c.hardState = state
	if c.log.getPosition(state.Commit).Term == state.Term {
		c.election.backoffTicks, c.election.backoffEndTick = 0, 0
	}
}

func (c *Core) tickElection() {
	if c.leader != 0 && c.tickCount >= c.election.leaseEndTick {
		_ = c.node.ForgetLeader()
	}
	if c.tickCount >= max(c.election.campaignTick, c.election.backoffEndTick) && c.mayCampaign() {
		c.election.campaignTick = c.tickCount + electionTicks/2 + c.config.Random.Uint64N(electionTicks)
		_ = c.node.Campaign()
	}
}

func (c *Core) tickLeader() {
	c.drainRaft()
	if !c.isLeading() {
		return
	}
	if c.tickWriteLag() > writeStallTicks {
		c.transferLeadership()
	} else if c.GetStatus().IsLeader {
		c.reconcileMembership()
	}
	c.tickReelection()
}

// transferLeadership passes leadership to the most up-to-date reachable voter, if there is one.
func (c *Core) transferLeadership() {
	var successor, successorMatch uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != c.id && !progress.IsLearner && c.isReachable(id) && progress.Match > successorMatch {
			successor, successorMatch = id, progress.Match
		}
	})
	c.transferLeadershipTo(successor)
}

// transferLeadershipTo does nothing for successor 0.
func (c *Core) transferLeadershipTo(successor uint64) {
	if successor != 0 {
		c.announceSuccessor(successor)
		c.node.TransferLeader(successor)
	}
}

func (c *Core) isReachable(id uint64) bool {
	peer := c.peers[id]
	return id == c.id || peer != nil && peer.incarnation != 0 && c.tickCount-peer.lastHeardTick < electionTicks
}
