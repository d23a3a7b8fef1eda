package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
)

// backupDirectoryName is not historyDirectoryName, so that no command mistakes a data directory for a backup.
const backupDirectoryName = "backup"

func getBackupConfig(initial *apiv1.Genesis, directory string) machinestore.Config {
	return machinestore.Config{Genesis: initial, Directory: filepath.Join(directory, backupDirectoryName)}
}

// UpdateBackupDirectory brings the incremental backup in directory, which may be missing, up to date. export writes the answer
// to its request, and confirm is as in machinestore.BackupSource.
func UpdateBackupDirectory(
	initial *apiv1.Genesis, directory string, export func(*apiv1.ExportRequest, io.Writer) error, confirm func(*replica.Head) error,
) (machinestore.HistorySummary, error) {
	lock, err := lockDirectory(vfs.Default, directory)
	if err != nil {
		return machinestore.HistorySummary{}, err
	}
	defer lock.Close()
	download := new(pipedReader)
	defer download.Close()
	return machinestore.UpdateBackup(getBackupConfig(initial, directory), machinestore.BackupSource{Confirm: confirm, OpenExport: func(held *replica.Head) io.Reader {
		download.write = func(writer io.Writer) error {
			return export(&apiv1.ExportRequest{FirstRecordIndex: held.RecordCount, PrefixRootHash: held.RootHash}, writer)
		}
		return download
	}})
}

// readBackupDirectory calls read with the configuration that opens the incremental backup in directory without any write.
func readBackupDirectory(initial *apiv1.Genesis, directory string, read func(machinestore.Config) error) error {
	config := getBackupConfig(initial, directory)
	if _, err := os.Stat(config.Directory); err != nil {
		return fmt.Errorf("%s is not the directory of a backup: %w", directory, err)
	}
	lock, err := lockForReading(vfs.Default, directory)
	if err != nil {
		return err
	} else if lock != nil {
		defer lock.Close()
	}
	config.FS = historystore.ReadOnlyFS{FS: vfs.Default}
	return read(config)
}

// OpenBackupDirectory returns the incremental backup in directory as a backup file, which can seek only to its start.
func OpenBackupDirectory(initial *apiv1.Genesis, directory string) (io.ReadSeekCloser, error) {
	if err := readBackupDirectory(initial, directory, func(machinestore.Config) error { return nil }); err != nil {
		return nil, err
	}
	return &pipedReader{write: func(writer io.Writer) error {
		return readBackupDirectory(initial, directory, func(config machinestore.Config) error { return machinestore.WriteBackupFile(config, writer) })
	}}, nil
}

// RepairFromBackupDirectory is RepairDirectory for an incremental backup, which may itself be damaged elsewhere.
func RepairFromBackupDirectory(initial *apiv1.Genesis, dataDirectory, coldVolume string, logger *slog.Logger, backupDirectory string) (repairCount uint64, _ error) {
	err := readBackupDirectory(initial, backupDirectory, func(config machinestore.Config) error {
		backup, err := historystore.OpenStore(config.FS, config.Directory)
		if err != nil {
			return err
		}
		repairCount, err = repairFromFrames(initial, dataDirectory, coldVolume, logger, func(*historystore.Store) io.ReaderAt { return backup.GetFrames() })
		return errors.Join(err, backup.Close())
	})
	return repairCount, err
}

// pipedReader returns the output of write, which it starts at the first Read, and again after a Seek.
type pipedReader struct {
	write  func(io.Writer) error
	source *io.PipeReader
	writer sync.WaitGroup
}

func (r *pipedReader) Read(buffer []byte) (int, error) {
	if r.source == nil {
		var sink *io.PipeWriter
		r.source, sink = io.Pipe()
		r.writer.Go(func() { _ = sink.CloseWithError(r.write(sink)) })
	}
	return r.source.Read(buffer)
}

func (r *pipedReader) Seek(offset int64, whence int) (int64, error) {
	if offset != 0 || whence != io.SeekStart {
		return 0, errors.ErrUnsupported
	}
	return 0, r.Close()
}

func (r *pipedReader) Close() error {
	if r.source != nil {
		_ = r.source.Close()
		r.writer.Wait()
		r.source = nil
	}
	return nil
}
