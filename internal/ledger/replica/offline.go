package replica

import (
	"errors"
	"fmt"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// StartLineage fills an empty store with machine's state as the start of lineage. Exactly one replica does that. The
// lineage runs once all its other members are running without state.
func StartLineage(machine StateMachine, store *storage.Store, lineage *replicapb.Lineage, members []Member) error {
	snapshot, err := machine.Snapshot(ScopeLocal)
	if err != nil {
		return err
	}
	return errors.Join(store.Initialize(consensus.NewLineageStart(lineage, members), snapshot.Save), snapshot.Close())
}

// LoadBackup brings machine to the state in the output of Replica.Backup, and returns its membership, which may be nil.
func LoadBackup(machine StateMachine, network protocol.NetworkID, backup io.Reader) (*replicapb.Membership, error) {
	reader, err := storage.NewSnapshotReader(backup, network)
	if err != nil {
		return nil, err
	}
	if err := machine.Restore(reader); err != nil {
		return nil, err
	}
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return nil, err
	}
	return reader.Metadata.Membership, machine.Verify()
}

// ReplayLog applies the entries of stored that follow the applied ones, up to lastIndex, whether committed or not.
func (a *Applier) ReplayLog(stored consensus.StoredState, lastIndex uint64) error {
	task := consensus.Task{After: a.applied}
	task.After.Lineage = stored.Lineage
	for _, entry := range stored.Entries {
		if entry.GetIndex() <= a.applied.Position.Index || entry.GetIndex() > lastIndex {
			continue
		}
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			task.Batches = append(task.Batches, consensus.CommittedBatch{Index: entry.GetIndex(), Data: entry.Data})
		} else if entry.GetType() == raftpb.EntryConfChange {
			var err error
			if task.After.Membership, err = consensus.DecodeMembership(entry); err != nil {
				return err
			}
		}
		task.After.Position = consensus.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
	}
	if err := a.RunTask(task); err != nil {
		return fmt.Errorf("replay log: %w", err)
	}
	return nil
}
