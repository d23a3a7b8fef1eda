package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
)

// taskState tracks the Tasks that the driver has not confirmed.
type taskState struct{ pending []pendingTask }

type pendingTask struct {
	after     SnapshotMetadata
	isRestore bool
	responses []*raftpb.Message
}

// Fail reports err to the proposers of a Task that will not run.
func (t Task) Fail(err error) {
	for _, batch := range t.Batches {
		failProposals(batch.Proposals, err)
	}
}

// ReportApplied confirms the oldest unconfirmed Task. requirements are those of the state after it.
func (c *Core) ReportApplied(requirements Requirements) {
	task := c.tasks.pending[0]
	c.tasks.pending = c.tasks.pending[1:]
	c.log.applied = task.after
	if !task.isRestore && requirements.MachineVersion > max(c.membership.requirements.MachineVersion, 1) {
		c.snapshots.isRequired = true
	}
	c.membership.requirements = requirements
	if task.isRestore {
		c.snapshots.isInstalling = false
		c.snapshots.isRequired = c.snapshots.isRequired || requirements.PreventsRollback()
	}
	c.startTransfers()
	for _, response := range task.responses {
		c.stepLocal(response)
	}
	c.queueRequiredSnapshot()
}

// queueApply handles a MsgStorageApply. Its entries are committed, and synced on this replica.
func (c *Core) queueApply(message *raftpb.Message) {
	var task Task
	for _, entry := range message.Entries {
		c.snapshots.bytesSinceLast += len(entry.Data) + entryWeightBytes
		c.requeueBatchesBefore(entry.GetTerm(), 0)
		if entry.GetType() != raftpb.EntryNormal {
			c.applyMembershipChange(entry)
		} else if len(entry.Data) > 0 {
			proposals := c.takeCommittedProposals(entry)
			if commands, _ := DecodeCommands(entry.Data); len(commands) > 0 {
				task.Batches = append(task.Batches, CommittedBatch{
					Index: entry.GetIndex(), Data: entry.Data, Proposals: proposals,
					scope: c.getBatchScope(entry.GetTerm(), c.membership.committed), liableLeaderID: c.getLiableLeader(entry.GetTerm()),
				})
			}
		}
		task.After = SnapshotMetadata{Position: getEntryPosition(entry), Membership: c.membership.committed, Lineage: c.lineage}
	}
	task.TakeSnapshot = c.startLocalSnapshot()
	c.queueTask(task, message.Responses)
}

func (c *Core) queueTask(task Task, responses []*raftpb.Message) {
	c.output.Tasks = append(c.output.Tasks, task)
	c.tasks.pending = append(c.tasks.pending, pendingTask{after: task.After, isRestore: task.Restore, responses: responses})
}
