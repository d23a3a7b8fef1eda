// Package consensus is the deterministic core of a ledger replica: Raft, recovery after a restart, proposal
// batching and membership changes. It takes messages and ticks, returns the writes, sends and applications to
// perform, and imports no network, disk or clock. docs/replication.md describes the recovery rule.
package consensus

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var (
	// ErrUnavailable reports that no leader with a quorum was reached in time. A command may still be applied.
	ErrUnavailable = errors.New("ledger quorum is unavailable")
	// ErrOverloaded reports a request that was refused because a queue is full. The command is never applied.
	ErrOverloaded = errors.New("replica is overloaded")
	// ErrDiverged reports a leader that contradicts an entry which is committed here. Only data loss beyond the
	// fault bound can cause it. The replica must stop, and rejoins after its directory is emptied.
	ErrDiverged = errors.New("the leader's log contradicts this replica's committed log")
	// ErrCommandTooLarge reports a command above MaxCommandBytes.
	ErrCommandTooLarge = errors.New("command is too large")
)

// Member is one replica's identity and peer address.
type Member struct {
	ID      protocol.ReplicaID
	Key     identity.PublicKey
	Address string
}

// Requirements is what the state machine asks of consensus.
type Requirements struct {
	// Members should take part. The leader adds a new one as a learner, promotes it once it has caught up, and then
	// removes the members that are no longer listed.
	Members []Member
	// MachineVersion is needed to apply the log. Replicas that lack it are ignored.
	MachineVersion uint32
	// SnapshotVersion is the machine version that is needed to restore a snapshot of this state. It may exceed MachineVersion
	// only until a later entry, for which the transfers to replicas that lack it wait, as do local snapshots.
	SnapshotVersion uint32
}

// PreventsRollback reports whether a release that may run this state cannot restore its snapshot.
func (r Requirements) PreventsRollback() bool { return r.SnapshotVersion > r.MachineVersion }

// Status is a replica's view of its own role.
type Status struct {
	// Leader is 0 while no leader is known.
	Leader    protocol.ReplicaID
	Term      uint64
	LineageID uint64
	// Obstacle says what keeps this replica from being admitted without a leader. It is empty after the admission.
	Obstacle string
	// IsLeader is true once this replica leads and has applied every entry of earlier terms.
	IsLeader bool
	// IsRecovered is true once this replica has applied everything that was committed before it started.
	// Until then it must not sign or answer. It becomes false again only after a fork, or when another process has used its key.
	IsRecovered bool
	// IsVoter is false while this replica is joining and after its removal.
	IsVoter bool
}

// Position identifies a log entry.
type Position struct{ Term, Index uint64 }

// NewPosition converts an encoded position. nil is the position before the first entry.
func NewPosition(encoded *replicapb.Position) Position {
	return Position{Term: encoded.GetTerm(), Index: encoded.GetIndex()}
}

// Encode is the inverse of NewPosition.
func (p Position) Encode() *replicapb.Position {
	return &replicapb.Position{Term: p.Term, Index: p.Index}
}

// IsBefore reports whether a log that ends at p is less up to date than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// SnapshotMetadata describes a snapshot. The zero value stands for the genesis state.
type SnapshotMetadata struct {
	Position   Position
	Membership *replicapb.Membership
	Lineage    *replicapb.Lineage
	// UnconfirmedRecordCount is 0 except in a salvaged backup, whose last records may never have been committed.
	UnconfirmedRecordCount uint64
}

// StagedSnapshot is a complete, synced snapshot file that the log does not refer to yet.
type StagedSnapshot struct {
	SnapshotMetadata
	Name      string
	SizeBytes int
}

// HardState is the part of a replica's Raft state that is stored beside the entries.
type HardState struct{ Term, Vote, Commit uint64 }

// StoredState is what a replica finds on its disk. The core assumes that it may be arbitrarily old.
type StoredState struct {
	// Requirements are those of the state machine at Snapshot.
	Requirements Requirements
	Lineage      *replicapb.Lineage
	Snapshot     SnapshotMetadata
	HardState    HardState
	// Entries follow Snapshot.Position without a gap.
	Entries []*raftpb.Entry
}

// Write is one change to the stored state.
type Write struct {
	// Lineage differs from the stored one only in the first Write of an empty replica.
	Lineage *replicapb.Lineage
	// Snapshot, if set, replaces the stored snapshot, and Entries is then the whole log after it.
	Snapshot  *StagedSnapshot
	HardState HardState
	// Entries replace every stored entry from the index of the first one on.
	Entries []*raftpb.Entry
}

// Callback receives the outcome of a proposal.
type Callback func(result any, err error)

// Task is work for the state machine: either a snapshot to restore, or committed entries to apply.
type Task struct {
	// Restore asks for the stored snapshot at After.Position to be loaded.
	Restore bool
	Batches []CommittedBatch
	// After describes the state once the task is done.
	After SnapshotMetadata
	// TakeSnapshot asks for a local snapshot after this task or a later one, to be passed to Core.ReportLocalSnapshot.
	TakeSnapshot bool
}

// CommittedBatch is one committed entry that holds commands.
type CommittedBatch struct {
	Index uint64
	// Data is the input of DecodeCommands.
	Data []byte
	// Proposals has one element per command if this incarnation proposed the batch, and is nil otherwise.
	Proposals []Proposal

	scope          batchScope
	liableLeaderID protocol.ReplicaID
}

// Output is the work that the driver must perform. Each list is in order; the lists are independent of one
// another, because the core withholds whatever must wait for a write.
type Output struct {
	// Envelopes may be lost, delayed, duplicated or reordered.
	Envelopes []*replicapb.Envelope
	// Writes are each confirmed with Core.ReportWritten once they are synced.
	Writes []Write
	// Tasks are each confirmed with Core.ReportApplied.
	Tasks []Task
	// SnapshotOffers each start a transfer, which is confirmed with Core.ReportTransfer. The driver captures a full
	// snapshot before it runs the Tasks of the same Output.
	SnapshotOffers []*replicapb.Envelope
	// Peers, if not nil, replaces the set of replicas to exchange messages with.
	Peers []Member
	// VoterIDs accompanies Peers, and lists the voters of the applied membership.
	VoterIDs []protocol.ReplicaID
	// RecordedMembership, if not nil, is to be stored apart from the log, for Config.RecordedMembership.
	RecordedMembership *replicapb.Introduction
	// ForkReason is set once, when the log turns out to be a fork. No replica may start from this stored state again.
	ForkReason string
}
