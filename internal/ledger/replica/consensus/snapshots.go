package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// recordTransferVersion is the machine version of the first release that reads Envelope.sends_records.
const recordTransferVersion = 4

type snapshotState struct {
	// storedIndexes lists the indexes of recent snapshots; the last one is on the disk.
	storedIndexes  []uint64
	bytesSinceLast int
	lastSizeBytes  int
	isSaving       bool
	// isRequired is true from a rise of Requirements.MachineVersion until a snapshot starts. Only a snapshot carries that
	// version, and without one an older release would replay the log by its own rules instead of refusing the directory.
	// It is also true after loading a snapshot that prevents a rollback, which the next one replaces.
	isRequired bool
	// postponedTransfers holds the MsgSnap of each peer that waits for a state which it can restore.
	postponedTransfers []postponedTransfer
	// offered is the peer's snapshot that the Raft node is considering.
	offered *StagedSnapshot
	// isInstalling is true from the acceptance of a peer's snapshot until the state machine has loaded it.
	isInstalling bool
}

type postponedTransfer struct {
	message *raftpb.Message
	// deadlineTick ends the wait for a state that permits the peer's rollback. The next entry may depend on that peer.
	deadlineTick uint64
}

// startLocalSnapshot reports whether a snapshot is due. The interval is at least the size of the last snapshot,
// so that snapshots never cost more writing than the log does.
func (c *Core) startLocalSnapshot() bool {
	state := &c.snapshots
	if state.isSaving || !state.isRequired && state.bytesSinceLast < max(c.config.SnapshotIntervalBytes, state.lastSizeBytes) {
		return false
	}
	state.isSaving, state.isRequired, state.bytesSinceLast = true, false, 0
	return true
}

// queueRequiredSnapshot does not wait for another entry, because a leader may commit none.
func (c *Core) queueRequiredSnapshot() {
	if c.snapshots.isRequired && len(c.tasks.pending) == 0 && c.startLocalSnapshot() {
		c.queueTask(Task{After: c.log.applied, TakeSnapshot: true}, nil)
	}
}

// RequestSnapshot makes a snapshot due unless the applied state has one, and returns the index of that state.
func (c *Core) RequestSnapshot() uint64 {
	state, index := &c.snapshots, c.log.applied.Position.Index
	state.isRequired = state.isRequired || index > state.storedIndexes[len(state.storedIndexes)-1]
	c.queueRequiredSnapshot()
	return index
}

// ReportLocalSnapshot delivers the snapshot that a Task asked for. If it returns false the snapshot is
// obsolete, and the driver removes its file.
func (c *Core) ReportLocalSnapshot(snapshot StagedSnapshot) bool {
	c.drainRaft()
	state := &c.snapshots
	state.isSaving, state.lastSizeBytes = false, snapshot.SizeBytes
	previousIndex := state.storedIndexes[len(state.storedIndexes)-1]
	if snapshot.Position.Index <= previousIndex {
		return false
	}
	c.startWrite(Write{Snapshot: &snapshot, Entries: c.log.getEntriesAfter(snapshot.Position.Index)})
	state.storedIndexes = append(state.storedIndexes, snapshot.Position.Index)
	state.storedIndexes = state.storedIndexes[max(0, len(state.storedIndexes)-maxRetainedIntervals-1):]
	// One interval stays in memory, and more while a live follower needs it, so that lag rarely costs a transfer.
	c.log.compact(max(state.storedIndexes[0], min(previousIndex, c.getSlowestFollowerIndex(), c.log.applied.Position.Index)))
	return true
}

// getSlowestFollowerIndex returns the lowest index from which a reachable follower will continue.
func (c *Core) getSlowestFollowerIndex() uint64 {
	slowest := c.hardState.Commit
	if c.isLeading() {
		c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if id != c.id && c.isReachable(id) {
				slowest = min(slowest, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	return slowest
}

func (c *Core) offerSnapshot(message *raftpb.Message) {
	if peer := c.ensurePeer(message.GetTo()); !peer.isReceivingSnapshot {
		peer.isReceivingSnapshot = true
		c.snapshots.postponedTransfers = append(c.snapshots.postponedTransfers, postponedTransfer{message, c.tickCount + requestTimeoutTicks})
		c.startTransfers()
	}
}

func (c *Core) startTransfers() {
	c.snapshots.postponedTransfers = slices.DeleteFunc(c.snapshots.postponedTransfers, func(transfer postponedTransfer) bool {
		message := transfer.message
		machineVersion := c.ensurePeer(message.GetTo()).machineVersion
		if c.tickCount < transfer.deadlineTick {
			machineVersion = min(machineVersion, max(c.membership.requirements.MachineVersion, 1))
		}
		if !c.canRestoreState(machineVersion) {
			return false
		}
		offer := c.newEnvelope(message.GetTo())
		offer.Body = &replicapb.Envelope_SnapshotTerm{SnapshotTerm: message.GetTerm()}
		offer.SendsRecords = c.ensurePeer(message.GetTo()).machineVersion >= recordTransferVersion
		c.output.SnapshotOffers = append(c.output.SnapshotOffers, offer)
		return true
	})
}

// canRestoreState is false for an older release while a task is pending, because the requirements after it are unknown.
func (c *Core) canRestoreState(machineVersion uint32) bool {
	return machineVersion >= c.config.MachineVersion ||
		len(c.tasks.pending) == 0 && machineVersion >= c.membership.requirements.SnapshotVersion
}

// ReportTransfer ends the transfer that a snapshot offer started.
func (c *Core) ReportTransfer(to protocol.ReplicaID, isDelivered bool) {
	if isDelivered {
		c.endTransfer(uint64(to), raft.SnapshotFinish)
	} else {
		c.ensurePeer(uint64(to)).transferRetryTick = c.tickCount + transferRetryTicks
	}
}

// ReportMissingRecords follows a transfer that failed because this replica cannot read its own records. Only a leader sends
// records, so it passes the leadership to the next voter that follows its log. In the order of IDs every voter gets a turn.
func (c *Core) ReportMissingRecords() {
	if c.drainRaft(); !c.isLeading() {
		return
	}
	var successor uint64
	c.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isEligible := id != c.id && !progress.IsLearner && c.isReachable(id) && progress.State == tracker.StateReplicate
		// The subtraction wraps around, which puts the lower IDs last.
		if isEligible && (successor == 0 || id-c.id < successor-c.id) {
			successor = id
		}
	})
	c.transferLeadershipTo(successor)
}

func (c *Core) tickTransfers() {
	c.startTransfers() // A peer may have been upgraded.
	for _, id := range slices.Sorted(maps.Keys(c.peers)) {
		if c.peers[id].transferRetryTick == c.tickCount {
			c.endTransfer(id, raft.SnapshotFailure)
		}
	}
}

func (c *Core) endTransfer(id uint64, status raft.SnapshotStatus) {
	c.ensurePeer(id).isReceivingSnapshot = false
	c.node.ReportSnapshot(id, status)
}

// AcceptsOffer reports whether the transfer that follows offer can be of use now.
func (c *Core) AcceptsOffer(offer *replicapb.Envelope) bool {
	isAccepted, _ := c.acceptSender(offer)
	c.drainRaft()
	return isAccepted && c.isTrusted(offer.From) && offer.GetSnapshotTerm() >= max(c.hardState.Term, 1) && offer.GetSnapshotTerm() <= maxTerm &&
		offer.ToIncarnation == c.incarnation && c.recovery.isAdmitted && !c.snapshots.isInstalling
}

// StepSnapshot handles the snapshot that the transfer after offer has given. If it returns false the snapshot is not needed
// or not acceptable now, and the driver removes its file.
func (c *Core) StepSnapshot(offer *replicapb.Envelope, snapshot StagedSnapshot) bool {
	if !c.AcceptsOffer(offer) || !snapshot.Lineage.EqualVT(c.lineage) || validateMembership(snapshot.Membership) != nil {
		return false
	}
	c.snapshots.offered = &snapshot
	c.stepLocal(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &offer.From, To: &offer.To, Term: new(offer.GetSnapshotTerm()),
		Snapshot: newRaftSnapshot(snapshot.SnapshotMetadata),
	})
	c.drainRaft()
	c.snapshots.offered = nil
	return c.snapshots.isInstalling
}

// beginInstall replaces the log with the offered snapshot, which the Raft node has accepted.
func (c *Core) beginInstall() *StagedSnapshot {
	snapshot := c.snapshots.offered
	c.snapshots.isInstalling, c.snapshots.bytesSinceLast = true, 0
	c.snapshots.storedIndexes = []uint64{snapshot.Position.Index}
	c.log.restart(snapshot.SnapshotMetadata)
	c.membership.committed, c.membership.isPeerSetStale = snapshot.Membership, true
	// The snapshot may or may not include these, so they are neither acknowledged nor proposed again.
	c.failInflightBatches(ErrUnavailable)
	return snapshot
}
