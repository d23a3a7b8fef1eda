package replica

import (
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Applier performs the core's Tasks on a StateMachine. It starts no goroutine, so the deterministic simulation
// runs it as Replica does. It is not safe for concurrent use.
type Applier struct {
	// OnFault, unless nil, receives the first fault of each batch with a result that has a GetFault method which returns
	// one. proposerID is 0 if it is not known.
	OnFault func(proposerID protocol.ReplicaID, reason error)

	machine StateMachine
	store   *storage.Store
	applied consensus.SnapshotMetadata
	// isSnapshotDue is true from a task with TakeSnapshot until StartLocalSnapshot returns true.
	isSnapshotDue bool
}

// LoadState brings machine to the newest intact snapshot in store, and returns the state to start the core from.
func LoadState(machine StateMachine, store *storage.Store, logger *slog.Logger) (*Applier, consensus.StoredState, error) {
	stored, err := store.Load(logger)
	if err != nil {
		return nil, stored, err
	}
	applier := &Applier{machine: machine, store: store}
	if stored.Snapshot.Position.Index > 0 {
		if err = applier.restore(stored.Snapshot); !errors.Is(err, ErrCorruptState) {
			stored.Requirements = machine.GetRequirements()
			return applier, stored, err
		}
		logger.Warn("state machine is damaged; the state comes from the other replicas", "error", err)
		if stored, err = (consensus.StoredState{}), store.Quarantine(); err != nil {
			return nil, stored, err
		}
	}
	if err := machine.Reset(); err != nil {
		return nil, stored, fmt.Errorf("reset state machine: %w", err)
	}
	return applier, stored, nil
}

// RunTask performs task and finishes each of its proposals, also when it fails. Every Capture must be closed
// before a task with Restore runs.
func (a *Applier) RunTask(task consensus.Task) error {
	if task.Restore {
		return a.restore(task.After)
	}
	for i, batch := range task.Batches {
		results, err := a.applyBatch(batch)
		if err != nil {
			consensus.Task{Batches: task.Batches[i:]}.Fail(ErrStopped)
			return fmt.Errorf("apply entry %d: %w", batch.Index, err)
		}
		a.reportFault(batch, results)
		for j, proposal := range batch.Proposals {
			proposal.Finish(results[j], nil)
		}
	}
	a.applied, a.isSnapshotDue = task.After, a.isSnapshotDue || task.TakeSnapshot
	return a.machine.Verify()
}

// StartLocalSnapshot follows each task, and reports whether the caller must now take the local snapshot that a task asked
// for. That snapshot waits for a state which every release that may open the directory can restore.
func (a *Applier) StartLocalSnapshot() bool {
	if !a.isSnapshotDue {
		return false
	}
	a.isSnapshotDue = a.machine.GetRequirements().PreventsRollback()
	return !a.isSnapshotDue
}

func (a *Applier) applyBatch(batch consensus.CommittedBatch) ([]any, error) {
	commands, err := consensus.DecodeCommands(batch.Data)
	if err != nil {
		return nil, err
	}
	previousVersion := a.machine.GetRequirements().MachineVersion
	results, err := a.machine.Apply(batch.Index, commands)
	// The snapshot that carries a new version follows later, and the proposers and peers must not wait for it.
	if version := a.machine.GetRequirements().MachineVersion; err == nil && version > previousVersion {
		err = a.store.RecordMachineVersion(version, batch.Index)
	}
	if err == nil && len(results) != len(commands) {
		err = fmt.Errorf("state machine returned %d results for %d commands", len(results), len(commands))
	}
	return results, err
}

func (a *Applier) reportFault(batch consensus.CommittedBatch, results []any) {
	for _, result := range results {
		if judged, ok := result.(interface{ GetFault() error }); ok && a.OnFault != nil && judged.GetFault() != nil {
			a.OnFault(batch.FindProposer(), judged.GetFault())
			return
		}
	}
}

func (a *Applier) restore(metadata consensus.SnapshotMetadata) error {
	err := a.store.ReadSnapshot(metadata.Position.Index, func(reader *storage.SnapshotReader) error { return a.machine.Restore(reader) })
	if err != nil {
		return err
	}
	a.applied = metadata
	return a.machine.Verify()
}

// Capture is a Snapshot with its position in the log.
type Capture struct {
	Snapshot
	Metadata consensus.SnapshotMetadata
}

// CaptureSnapshot captures the state after the last task.
func (a *Applier) CaptureSnapshot(scope SnapshotScope) (Capture, error) {
	snapshot, err := a.machine.Snapshot(scope)
	if err != nil {
		return Capture{}, fmt.Errorf("capture snapshot at index %d: %w", a.applied.Position.Index, err)
	}
	return Capture{Snapshot: snapshot, Metadata: a.applied}, nil
}

// Encode writes the capture in the format of a transfer or a backup.
func (c Capture) Encode(writer io.Writer, network protocol.NetworkID) error {
	return storage.EncodeSnapshot(writer, network, c.Metadata, c.Save)
}
