package replica

import (
	"errors"
	"io"
)

// ErrCorruptState is wrapped by StateMachine.Restore when the machine's own store lacks data that the snapshot
// needs. The replica then sets its files aside, calls Reset and fetches everything from its peers.
var ErrCorruptState = errors.New("state machine store is incomplete or corrupt")

// ErrMissingRecords is wrapped by an error that keeps this replica, but perhaps no other, from sending its records.
var ErrMissingRecords = errors.New("records are not available on this replica")

// SnapshotScope selects what a snapshot contains.
type SnapshotScope int

const (
	// ScopeLocal may refer to the machine's own store instead of copying it. Only this node restores it.
	ScopeLocal SnapshotScope = iota
	// ScopeFull is self-contained. It is written as a backup, and sent to a lagging peer of an older release.
	ScopeFull
)

// StateMachine is the replicated state. One goroutine calls all of its methods but HasPrefix and WriteRecords.
//
// Every start calls Restore, or Reset if there is no snapshot, and then applies the later entries again.
// A store that the machine keeps on disk therefore needs no sync in Apply, and may be ahead of the snapshot.
type StateMachine interface {
	// Apply applies the commands of the committed entry at index, in order, and returns one result for each.
	// Indexes increase, with gaps. The machine may retain commands but not modify them. A rejected command is a
	// result; an error means a storage failure and stops the replica.
	Apply(index uint64, commands [][]byte) ([]any, error)
	// Snapshot captures the state after the last Apply. It should return quickly.
	Snapshot(scope SnapshotScope) (Snapshot, error)
	// Restore replaces the whole state with a snapshot of either scope. The checksum is already verified.
	Restore(snapshot io.Reader) error
	// Reset replaces the whole state with the genesis state.
	Reset() error
	// Verify returns an error if the state is known to differ from the other replicas'. The replica calls it before it
	// reports entries as applied or takes a snapshot of them, and stops on an error.
	Verify() error
	// GetRequirements is called after each batch of entries, so it must be cheap.
	GetRequirements() Requirements

	// GetHead describes the records, from which the state follows, after the last Apply. It must be cheap.
	GetHead() *Head
	// HasPrefix reports whether the records begin with those of head. It fails if head is longer.
	HasPrefix(head *Head) (bool, error)
	// WriteRecords writes the records from startIndex up to but excluding endIndex, for a peer's CatchUp.
	WriteRecords(writer io.Writer, startIndex, endIndex uint64) error
	// StartCatchUp captures the state after the last Apply. It should return quickly.
	StartCatchUp() CatchUp
}

// CatchUp computes a later state from a peer's records, beside the StateMachine and without changing it. An error that
// wraps ErrBadTransfer ends the transfer, and any other stops the replica.
type CatchUp interface {
	// Open comes first, and returns the records that are held, by the StateMachine or from an earlier CatchUp.
	Open() (*Head, error)
	// SetFinalVersion takes the machine version that the sender's state requires, or 0. No older release can run the result.
	SetFinalVersion(machineVersion uint32)
	// UseSignedState takes the content of a SignedState, and ignores one that is invalid or of no use.
	UseSignedState(encoded []byte)
	// ReadRecords continues with the output of a peer's WriteRecords, up to end.
	ReadRecords(source io.Reader, end *Head) error
	// ReadFullSnapshot continues with the records in a snapshot of ScopeFull.
	ReadFullSnapshot(source io.Reader) error
	// Discard forgets what an earlier CatchUp held, because the peer's history differs, and returns an error.
	Discard() error
	// Snapshot saves the computed state in ScopeLocal. Its Close keeps the progress for the next CatchUp.
	Snapshot
}

// Snapshot is a point-in-time view of a StateMachine.
type Snapshot interface {
	// Save writes the view. It runs concurrently with later calls of Apply and Snapshot, but never with Restore or
	// Reset. For ScopeLocal it must also sync whatever the snapshot refers to, because the log is then compacted.
	Save(writer io.Writer) error
	// Close releases the view. It is called exactly once.
	Close() error
}
