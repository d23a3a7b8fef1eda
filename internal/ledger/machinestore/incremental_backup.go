package machinestore

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
)

// An incremental backup is the history directory of a machine that stays at the genesis, and for ever catches up.

// BackupSource is the ledger as an incremental backup sees it.
type BackupSource struct {
	// OpenExport may omit the records of held.
	OpenExport func(held *replica.Head) io.Reader
	// Confirm returns an error unless two members have the records of head. Replay alone accepts one member's fork or lineage.
	Confirm func(head *replica.Head) error
}

// UpdateBackup adds the records of an export to the backup in config.Directory. A failure keeps the confirmed ones.
func UpdateBackup(config Config, source BackupSource) (_ HistorySummary, err error) {
	config.Retention = historystore.Retention{SegmentBytes: config.Retention.GetSegmentBytes()}
	backup, err := Open(config)
	if err != nil {
		return HistorySummary{}, err
	}
	defer func() { err = errors.Join(err, backup.Close()) }()
	if err := backup.store.Clear(); err != nil {
		return HistorySummary{}, err
	}
	update := backup.startCatchUp()
	// No release without segments reads a backup directory.
	update.confirm, update.finalRulesVersion = source.Confirm, SegmentRulesVersion
	held, err := update.Open()
	if err != nil {
		return HistorySummary{}, err
	}
	if held.RecordCount == 0 && backup.store.HasProgress() {
		return HistorySummary{}, errors.New("the directory holds a damaged backup, or one of another network; use a new directory")
	}
	if err := update.store.CheckSample(); err != nil {
		return HistorySummary{}, fmt.Errorf("the backup is damaged, so use a new directory: %w", err)
	}
	err = update.readExport(bufio.NewReaderSize(source.OpenExport(held), history.IOBufferSize))
	if err = errors.Join(err, update.Close()); err != nil {
		return HistorySummary{}, err
	}
	return SummarizeHistory(update.ledger), update.store.Compact(context.Background(), config.Retention, 0)
}

func (c *catchUp) readExport(export io.Reader) error {
	header, err := history.ReadExportHeader(export)
	if err != nil {
		return err
	}
	if network := genesis.GetNetworkID(header.Genesis); network != c.config.getNetworkID() {
		return fmt.Errorf("the export belongs to network %s, expected %s", network, c.config.getNetworkID())
	}
	if header.FirstRecordIndex == 0 { // A node of an older release omits nothing.
		if isHeld, err := c.skipHeldRecords(export); err != nil {
			return err
		} else if !isHeld {
			return fmt.Errorf("the ledger's history does not begin with the backup's %d records; use a new directory", c.ledger.GetRecordCount())
		}
	}
	return c.ReadRecords(export, &replica.Head{RecordCount: header.Checkpoint.RecordCount, RootHash: header.Checkpoint.RootHash})
}

// WriteBackupFile writes the backup in config.Directory in the format of Replica.Backup.
func WriteBackupFile(config Config, writer io.Writer) (err error) {
	backup, err := Open(config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, backup.Close()) }()
	ledger, _, err := readProgress(backup.config, backup.store)
	if err != nil {
		return err
	}
	if err := backup.store.Rewind(ledger.GetTree()); err != nil {
		return err
	}
	content := snapshot{state: ledger.CaptureSnapshot(), store: backup.store, scope: replica.ScopeFull}
	return storage.EncodeSnapshot(writer, config.getNetworkID(), consensus.SnapshotMetadata{Lineage: convertLineage(ledger.GetLineage())}, content.Save)
}
