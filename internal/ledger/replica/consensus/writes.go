package consensus

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// writeState tracks the Writes that the driver has not confirmed.
type writeState struct {
	// hardState is that of the last Write.
	hardState HardState
	pending   []*pendingWrite
}

// pendingWrite holds what must wait until a Write is synced.
type pendingWrite struct {
	// lagTicks counts the ticks for which this was a leader's oldest Write while a majority had synced more than that leader.
	lagTicks uint64
	// installed is the snapshot to restore, if the Write stores one that a peer sent.
	installed *SnapshotMetadata
	envelopes []*replicapb.Envelope
	responses []*raftpb.Message
}

// ReportWritten confirms that the oldest count unconfirmed Writes are synced.
func (c *Core) ReportWritten(count int) {
	for _, write := range c.writes.pending[:count] {
		if write.installed != nil {
			c.queueTask(Task{Restore: true, After: *write.installed}, nil)
		}
		c.deliver(write)
	}
	c.writes.pending = c.writes.pending[count:]
}

// queueWrite handles a MsgStorageAppend. A new commit index alone is not written: a leader supplies it again.
func (c *Core) queueWrite(message *raftpb.Message) {
	var installed *StagedSnapshot
	if message.Snapshot != nil {
		installed = c.beginInstall()
	}
	lastMembership := c.log.getMembershipAt(math.MaxUint64)
	c.log.append(message.Entries)
	if c.log.getMembershipAt(math.MaxUint64) != lastMembership {
		c.membership.isPeerSetStale = true
	}
	written := c.writes.hardState
	if installed != nil || len(message.Entries) > 0 || written.Term != c.hardState.Term || written.Vote != c.hardState.Vote {
		pending := c.startWrite(Write{Snapshot: installed, Entries: message.Entries})
		if installed != nil {
			pending.installed = &installed.SnapshotMetadata
		}
	}
	c.deliverAfterWrites(message.Responses)
}

func (c *Core) startWrite(write Write) *pendingWrite {
	write.Lineage, write.HardState, c.writes.hardState = c.lineage, c.hardState, c.hardState
	c.output.Writes = append(c.output.Writes, write)
	pending := new(pendingWrite)
	c.writes.pending = append(c.writes.pending, pending)
	return pending
}

// deliverAfterWrites withholds messages until every Write so far is synced.
func (c *Core) deliverAfterWrites(messages []*raftpb.Message) {
	if len(messages) == 0 {
		return
	}
	holder := new(pendingWrite)
	if count := len(c.writes.pending); count > 0 {
		holder = c.writes.pending[count-1]
	} else {
		defer c.deliver(holder)
	}
	for _, message := range messages {
		if message.GetTo() == c.id {
			holder.responses = append(holder.responses, message)
			continue
		}
		if message.GetType() == raftpb.MsgVoteResp && !message.GetReject() {
			c.resetElectionTimer()
		}
		holder.envelopes = append(holder.envelopes, c.wrapRaftMessage(message))
	}
}

func (c *Core) deliver(write *pendingWrite) {
	c.output.Envelopes = append(c.output.Envelopes, write.envelopes...)
	for _, response := range write.responses {
		c.stepLocal(response)
	}
}

// tickWriteLag returns the lagTicks of a leader's oldest Write. A slow disk alone is no reason to transfer leadership,
// because every successor's may be as slow.
func (c *Core) tickWriteLag() uint64 {
	if len(c.writes.pending) == 0 {
		return 0
	}
	oldest := c.writes.pending[0]
	if c.node.Status().Progress[c.id].Match < c.hardState.Commit {
		oldest.lagTicks++
	}
	return oldest.lagTicks
}
