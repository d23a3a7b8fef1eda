package machinestore

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"

	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
)

// Salvage writes a backup of the longest history that a stopped node's files give, and modifies those files. The history
// holds every entry too, so it takes over where the snapshot or the log is damaged.
func (m *Machine) Salvage(store *storage.Store, logger *slog.Logger, backup io.Writer) error {
	applier, stored, err := replica.LoadState(m, store, logger)
	if err != nil {
		return err
	}
	// The node has applied the records that it wrote to the history, so they are committed.
	written := m.machine.GetTree().Clone()
	if err := m.store.ScanSurplusRecords(func(record []byte) bool {
		written.Append(record)
		return true
	}); err != nil {
		return fmt.Errorf("%w; if that file is lost for good, delete its .cold file in the history directory to salvage the records before it", err)
	}
	if err := applier.ReplayLog(stored, stored.HardState.Commit); err != nil {
		return err
	}
	committedCount := m.machine.GetRecordCount()
	// The stored commit index lags, so an entry beyond it may have been acknowledged. Applying one that was not only
	// completes a request whose outcome was unknown.
	if err := applier.ReplayLog(stored, math.MaxUint64); err != nil {
		return err
	}
	loggedRecordCount := m.machine.GetRecordCount()
	scanErr := m.store.ScanSurplusRecords(func(record []byte) bool {
		err = m.replayRecord(record)
		return err == nil
	})
	if err = errors.Join(err, scanErr, m.Verify()); err != nil {
		return err
	}
	// It is no error, because one lying member could then keep every directory from being salvaged.
	if reason := m.machine.GetView().IgnoredReveal; reason != nil {
		logger.Warn("the log ends with a reveal that does not sign this history; restore with the other members' salvages too", "error", reason)
	}
	if m.machine.GetRecordCount() == 0 {
		return errors.New("the data directory holds no history")
	}
	if root, err := m.store.GetRootHash(written.GetRecordCount()); err == nil && root == written.GetRootHash() {
		committedCount = max(committedCount, written.GetRecordCount())
	}
	capture, err := applier.CaptureSnapshot(replica.ScopeFull)
	if err != nil {
		return err
	}
	if m.machine.GetRecordCount() > loggedRecordCount {
		capture.Metadata.Position, committedCount = consensus.Position{}, m.machine.GetRecordCount()
	}
	capture.Metadata.Lineage = convertLineage(m.machine.GetLineage())
	capture.Metadata.UnconfirmedRecordCount = m.machine.GetRecordCount() - committedCount
	return errors.Join(capture.Encode(backup, m.machine.GetState().GetNetworkID()), capture.Close())
}

func (m *Machine) replayRecord(encoded []byte) error {
	previousCheckpoint := m.machine.GetCheckpoint()
	applied, err := applyRecord(m.machine, encoded)
	if err != nil {
		return err
	}
	return m.storeApplied(&applied, previousCheckpoint)
}
