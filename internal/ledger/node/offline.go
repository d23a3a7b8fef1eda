package node

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	replicastorage "github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// FirstLineageName names the lineage that starts at the genesis.
const FirstLineageName = "genesis"

// StartedLineage is the result of InitializeHistory and RestoreBackup.
type StartedLineage struct {
	machinestore.HistorySummary
	// VoterIDs are the members that must all run before the ledger serves.
	VoterIDs []protocol.ReplicaID
}

// InitializeHistory starts a new network's history in the empty or missing dataDirectory of one genesis member. The
// other members start on empty directories.
func InitializeHistory(initial *apiv1.Genesis, dataDirectory string) (StartedLineage, error) {
	return RestoreBackup(initial, dataDirectory, machinestore.LineageOptions{Name: FirstLineageName})
}

// RestoreBackup is InitializeHistory for the lineage of options. It draws options.ID, and raises options.Now to the
// current time.
func RestoreBackup(initial *apiv1.Genesis, dataDirectory string, options machinestore.LineageOptions) (started StartedLineage, _ error) {
	retention, err := resolveRetention(options.Retention, vfs.Default, options.NodeKey)
	if err != nil {
		return started, err
	}
	options.ID, options.Now = rand.Uint64()|1, max(options.Now, protocol.NewTimestamp(time.Now()))
	lock, err := lockDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return started, err
	}
	defer lock.Close()
	names, err := vfs.Default.List(dataDirectory)
	if err != nil {
		return started, err
	}
	for _, name := range names {
		if name != lockFileName && name != "lost+found" {
			return started, fmt.Errorf("data directory %s holds %q, expected it to be empty", dataDirectory, name)
		}
	}
	started.HistorySummary, err = useStoppedNode(initial, dataDirectory, retention, "", func(ledger *machinestore.Machine, log *replicastorage.Store) (err error) {
		started.VoterIDs, err = ledger.StartLineage(log, options)
		return err
	})
	if err != nil {
		for _, name := range []string{replicaDirectoryName, historyDirectoryName} {
			err = errors.Join(err, vfs.Default.RemoveAll(vfs.Default.PathJoin(dataDirectory, name)))
		}
	}
	return started, errors.Join(err, transferToDirectoryOwner(dataDirectory), transferColdFiles(retention.ColdDirectory, dataDirectory))
}

// SalvageDirectory writes a backup of everything that a stopped node's dataDirectory holds. The directory may be the only
// copy, and on a full or read-only disk, so the work is done on a temporary copy in scratchDirectory. coldVolume is the
// setting cold_directory, or empty for the path that the node has last used.
func SalvageDirectory(
	initial *apiv1.Genesis, dataDirectory, coldVolume, scratchDirectory string, logger *slog.Logger, backup io.Writer,
) (summary machinestore.HistorySummary, err error) {
	if err := checkDataDirectory(dataDirectory); err != nil {
		return summary, err
	}
	lock, err := lockForReading(vfs.Default, dataDirectory)
	if err != nil {
		return summary, err
	}
	if lock != nil {
		defer lock.Close()
	}
	copyDirectory, err := os.MkdirTemp(scratchDirectory, ".salvage-")
	if err != nil {
		return summary, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(copyDirectory)) }()
	for _, name := range []string{replicaDirectoryName, historyDirectoryName} {
		if err := copyReadableFiles(filepath.Join(copyDirectory, name), filepath.Join(dataDirectory, name), logger); err != nil {
			return summary, err
		}
	}
	return useStoppedNode(initial, copyDirectory, Retention{}, coldVolume, func(ledger *machinestore.Machine, log *replicastorage.Store) error {
		if expected, holdsRecords, err := readSnapshotTree(initial, log, logger); err != nil {
			logger.Warn("only the history's records can be salvaged, without later entries of the log", "cause", err)
		} else if holdsRecords {
			logger.Info("the records are taken from the snapshot", "record_count", expected.GetRecordCount())
		} else if _, err := ledger.GetHistory().RepairFromCopy(expected, bytes.NewReader(nil)); err != nil {
			return fmt.Errorf("the history is damaged: %w; run 'ledger repair' first, or move %s away to salvage only the records before the damage",
				err, filepath.Join(dataDirectory, replicaDirectoryName))
		}
		return ledger.Salvage(log, logger, &checkedWriter{backup, sync.OnceValue(func() error {
			return checkFreeSpace(vfs.Default, scratchDirectory, ledger.GetHistory().GetFrameBytes())
		})})
	})
}

// lockForReading is lockDirectory, or acquireReadLock if dataDirectory cannot be written. It returns nil if there is no lock
// file, because the node's user might be unable to open a new one.
func lockForReading(fileSystem vfs.FS, dataDirectory string) (io.Closer, error) {
	if _, err := fileSystem.Stat(filepath.Join(dataDirectory, lockFileName)); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	lock, err := lockDirectory(fileSystem, dataDirectory)
	if errors.Is(err, syscall.EROFS) || errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return acquireReadLock(filepath.Join(dataDirectory, lockFileName))
	}
	return lock, err
}

// checkDataDirectory returns an error unless dataDirectory holds a node's files, and they are not known to be a fork.
func checkDataDirectory(dataDirectory string) error {
	replicaDirectory := filepath.Join(dataDirectory, replicaDirectoryName)
	if _, err := os.Stat(replicaDirectory); err != nil {
		if _, err := os.Stat(filepath.Join(dataDirectory, historyDirectoryName)); err != nil {
			return fmt.Errorf("%s is not the data directory of a ledger node: %w", dataDirectory, err)
		}
	}
	return replicastorage.CheckNotForked(vfs.Default, replicaDirectory)
}

type offlineAction func(*machinestore.Machine, *replicastorage.Store) error

// selectColdDirectory makes the cold segments of store readable. The recorded path ends with the node's public key, so this
// needs no key file. If that path is lost, coldVolume must be the node's subdirectory itself.
func selectColdDirectory(store *historystore.Store, coldVolume string) error {
	switch recorded := store.GetColdDirectory(); {
	case endsWithPublicKey(recorded) && coldVolume != "":
		coldVolume = filepath.Join(coldVolume, filepath.Base(recorded))
	case endsWithPublicKey(recorded) || store.CheckColdDirectory() == nil:
		coldVolume = ""
	case !endsWithPublicKey(coldVolume):
		return fmt.Errorf("the history's layout file is damaged, and cold_directory is %q; set cold_directory to the node's own subdirectory for this command", coldVolume)
	}
	if err := store.UseColdDirectory(coldVolume); err != nil {
		return err
	}
	return store.CheckColdDirectory()
}

func endsWithPublicKey(path string) bool {
	_, err := identity.ParsePublicKey(filepath.Base(path))
	return err == nil
}

// useStoppedNode runs action on the files of dataDirectory, which the caller has locked.
func useStoppedNode(
	initial *apiv1.Genesis, dataDirectory string, retention Retention, coldVolume string, action offlineAction,
) (_ machinestore.HistorySummary, err error) {
	ledger, err := machinestore.Open(machinestore.Config{Genesis: initial, Directory: vfs.Default.PathJoin(dataDirectory, historyDirectoryName), Retention: retention})
	if err != nil {
		return machinestore.HistorySummary{}, err
	}
	defer func() { err = errors.Join(err, ledger.Close()) }()
	if err := selectColdDirectory(ledger.GetHistory(), coldVolume); err != nil {
		return machinestore.HistorySummary{}, err
	}
	log, err := replicastorage.Open(vfs.Default, vfs.Default.PathJoin(dataDirectory, replicaDirectoryName), genesis.GetNetworkID(initial))
	if err != nil {
		return machinestore.HistorySummary{}, err
	}
	err = errors.Join(action(ledger, log), log.Close())
	return machinestore.SummarizeHistory(ledger.GetMachine()), err
}

// RepairSource is a file of known size, such as an *io.SectionReader.
type RepairSource interface {
	io.ReaderAt
	Size() int64
}

// RepairDirectory rewrites the damaged records of a stopped node from source, a backup, an export or the history/records
// file of another node. It returns the number of damaged parts. coldVolume is as in SalvageDirectory.
func RepairDirectory(initial *apiv1.Genesis, dataDirectory, coldVolume string, logger *slog.Logger, source RepairSource) (repairCount uint64, _ error) {
	return repairFromFrames(initial, dataDirectory, coldVolume, logger, func(store *historystore.Store) io.ReaderAt {
		return openFrames(initial, io.NewSectionReader(zeroingReader{source, logger}, 0, source.Size()), store)
	})
}

// repairFromFrames passes the damaged store to getFrames.
func repairFromFrames(
	initial *apiv1.Genesis, dataDirectory, coldVolume string, logger *slog.Logger, getFrames func(*historystore.Store) io.ReaderAt,
) (repairCount uint64, err error) {
	if err := checkDataDirectory(dataDirectory); err != nil {
		return 0, err
	}
	lock, err := lockDirectory(vfs.Default, dataDirectory)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	_, err = useStoppedNode(initial, dataDirectory, Retention{}, coldVolume, func(ledger *machinestore.Machine, log *replicastorage.Store) error {
		expected, holdsRecords, err := readSnapshotTree(initial, log, logger)
		if err != nil {
			return fmt.Errorf("the records cannot be checked: %w; start the node if its peers hold the history, or else use 'ledger salvage'", err)
		}
		repairCount, err = ledger.GetHistory().RepairFromCopy(expected, getFrames(ledger.GetHistory()))
		if err != nil && holdsRecords {
			return fmt.Errorf("%w; the directory needs no repair, because a start and 'ledger salvage' take these records from its snapshot", err)
		}
		return err
	})
	return repairCount, errors.Join(err, transferToDirectoryOwner(dataDirectory))
}

// readSnapshotTree returns the tree of the records that the node does not recompute from its log at each start. A snapshot
// that came from a peer holds those records too, and restoring it rewrites them.
func readSnapshotTree(initial *apiv1.Genesis, log *replicastorage.Store, logger *slog.Logger) (tree *history.Tree, holdsRecords bool, _ error) {
	stored, err := log.Read(logger)
	if err != nil {
		return nil, false, err
	}
	tree = new(history.Tree)
	if stored.Snapshot.Position.Index > 0 {
		err = log.ReadSnapshot(stored.Snapshot.Position.Index, func(reader *replicastorage.SnapshotReader) error {
			content := bufio.NewReader(reader)
			ledger, err := machine.ReadSnapshot(initial, nil, content)
			if err == nil {
				_, peekErr := content.Peek(1)
				tree, holdsRecords = ledger.GetTree(), peekErr == nil
			}
			return err
		})
	} else if len(stored.Entries) == 0 {
		err = errors.New("the data directory holds no snapshot and no log; if they are in replica/quarantine, move them back to replica")
	}
	return tree, holdsRecords, err
}

// openFrames returns the part of source that starts at its first record. It does not verify that part.
func openFrames(initial *apiv1.Genesis, source *io.SectionReader, store *historystore.Store) *io.SectionReader {
	content := cmp.Or(replicastorage.OpenUnverifiedContent(source, genesis.GetNetworkID(initial)), source)
	offset, err := readFramesOffset(initial, source)
	if err != nil { // A records file has no header, and starts at 0 even if the store has no record to search for.
		offset, _ = store.FindFirstFrame(io.NewSectionReader(content, 0, content.Size()))
	}
	return io.NewSectionReader(content, offset, content.Size()-offset)
}

// readFramesOffset returns the size of what precedes the first record in a backup's content or in an export.
func readFramesOffset(initial *apiv1.Genesis, source *io.SectionReader) (int64, error) {
	if backup, err := replicastorage.NewSnapshotReader(io.NewSectionReader(source, 0, source.Size()), genesis.GetNetworkID(initial)); err == nil {
		unread := &io.LimitedReader{R: backup, N: source.Size()}
		buffered := bufio.NewReader(unread)
		_, err := machine.ReadSnapshot(initial, nil, buffered)
		return source.Size() - unread.N - int64(buffered.Buffered()), err
	}
	export := io.NewSectionReader(source, 0, source.Size())
	if _, err := history.ReadExportHeader(export); err != nil {
		return 0, err
	}
	return export.Seek(0, io.SeekCurrent)
}
