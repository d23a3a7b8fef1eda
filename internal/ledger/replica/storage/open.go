package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Open creates or locks a directory. Load must precede the first Write.
func Open(filesystem vfs.FS, directory string, network protocol.NetworkID) (*Store, error) {
	if err := filesystem.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("create directory %s: %w", directory, err)
	}
	if err := syncAncestors(filesystem, directory); err != nil {
		return nil, err
	}
	s := &Store{fs: filesystem, directory: directory, network: network}
	var err error
	if s.lock, err = filesystem.Lock(s.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("lock directory %s, which another process may be using: %w", directory, err)
	}
	if err := s.removeFiles(func(name string) bool { return strings.HasPrefix(name, stagedPrefix) }); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// syncAncestors makes the directories that MkdirAll created durable. It stops at one that this user cannot read,
// and so did not create.
func syncAncestors(filesystem vfs.FS, path string) error {
	for parent := filesystem.PathDir(path); parent != path; path, parent = parent, filesystem.PathDir(parent) {
		if err := syncDirectory(filesystem, parent); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EINVAL) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Load returns the newest intact state, and quarantines files that give none. It rewrites the log, which drops a torn
// tail and makes durable whatever was read from the page cache after a crash or a failed sync.
func (s *Store) Load(logger *slog.Logger) (consensus.StoredState, error) {
	stored, required, err := s.readState(logger)
	if errors.Is(err, ErrCorrupt) {
		logger.Warn("snapshot or log is damaged; the state comes from the other replicas", "error", err)
		return consensus.StoredState{}, s.Quarantine()
	} else if err != nil {
		return consensus.StoredState{}, err
	}
	return stored, s.replaceLog(logContent{base: stored.Snapshot.Position, lineage: stored.Lineage, hardState: stored.HardState, entries: stored.Entries, required: required})
}

// Read is Load without any change to the files. Its error wraps ErrCorrupt if they give no state.
func (s *Store) Read(logger *slog.Logger) (consensus.StoredState, error) {
	stored, _, err := s.readState(logger)
	return stored, err
}

func (s *Store) readState(logger *slog.Logger) (consensus.StoredState, requiredVersion, error) {
	log, err := s.readLog()
	if log != nil && s.MaxMachineVersion > 0 {
		if err := log.required.checkSupport(s.MaxMachineVersion); err != nil {
			return consensus.StoredState{}, requiredVersion{}, err
		}
	}
	if errors.Is(err, ErrCorrupt) {
		logger.Warn("log is damaged; the rest comes from the other replicas", "error", err)
	} else if err != nil {
		return consensus.StoredState{}, requiredVersion{}, err
	}
	var snapshot consensus.SnapshotMetadata
	if log == nil || log.base.Index > 0 {
		if snapshot, err = s.verifySnapshot(log); err != nil {
			return consensus.StoredState{}, requiredVersion{}, err
		}
	}
	if err := s.checkLineageStart(snapshot, log); err != nil {
		return consensus.StoredState{}, requiredVersion{}, err
	}
	if log == nil {
		log = &logContent{base: snapshot.Position, lineage: snapshot.Lineage}
	}
	log.hardState.Commit = min(max(log.hardState.Commit, log.base.Index), log.base.Index+uint64(len(log.entries)))
	log.hardState.Term = max(log.hardState.Term, log.base.Term)
	if log.hardState.Term == 0 {
		log.lineage = nil
	}
	return consensus.StoredState{Lineage: log.lineage, Snapshot: snapshot, HardState: log.hardState, Entries: log.entries}, log.required, nil
}

// readLog returns nil if there is no log, or its header is corrupt.
func (s *Store) readLog() (*logContent, error) {
	file, err := s.fs.Open(s.getPath(logName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	log, err := decodeLog(bufio.NewReader(file), s.network)
	if err != nil {
		err = fmt.Errorf("log %s: %w", s.getPath(logName), err)
	}
	return log, err
}

// verifySnapshot reads the snapshot that log follows. Without a log it reads the newest one, if there is any.
func (s *Store) verifySnapshot(log *logContent) (metadata consensus.SnapshotMetadata, err error) {
	names, err := s.listFiles()
	if err != nil {
		return metadata, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !strings.HasPrefix(name, snapshotPrefix) || log != nil && name != getSnapshotName(log.base.Index)
	})
	if len(names) == 0 {
		if log != nil {
			err = fmt.Errorf("%w: %s is missing", ErrCorrupt, s.getPath(getSnapshotName(log.base.Index)))
		}
		return metadata, err
	}
	name := names[len(names)-1]
	err = s.readSnapshotFile(name, func(reader *SnapshotReader) error {
		if metadata = reader.Metadata; name != getSnapshotName(metadata.Position.Index) {
			return fmt.Errorf("%w: it has index %d", ErrCorrupt, metadata.Position.Index)
		}
		if log != nil && !metadata.Lineage.EqualVT(log.lineage) {
			return fmt.Errorf("%w: it has lineage %x, and the log %x", ErrCorrupt, metadata.Lineage.GetId(), log.lineage.GetId())
		}
		return reader.copyTo(io.Discard)
	})
	return metadata, err
}

// Quarantine moves the log and the snapshots into the quarantine directory, and starts an empty log.
func (s *Store) Quarantine() error {
	quarantine := s.getPath(quarantineName)
	names, err := s.listFiles()
	if err = errors.Join(err, s.closeLog(), s.fs.RemoveAll(quarantine), s.fs.MkdirAll(quarantine, 0o700)); err != nil {
		return fmt.Errorf("prepare %s: %w", quarantine, err)
	}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !holdsState(name) }) {
		if err := s.fs.Rename(s.getPath(name), s.fs.PathJoin(quarantine, name)); err != nil {
			return fmt.Errorf("move %s to %s: %w", name, quarantine, err)
		}
	}
	return s.replaceLog(logContent{})
}

// Initialize fills an empty directory with the snapshot that save writes.
func (s *Store) Initialize(metadata consensus.SnapshotMetadata, save func(io.Writer) error) error {
	names, err := s.listFiles()
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(names, holdsState); index >= 0 {
		return fmt.Errorf("directory %s already holds the file %q", s.directory, names[index])
	}
	staged, err := s.StageSnapshot(metadata, save)
	if err != nil {
		return err
	}
	return s.storeSnapshot(consensus.Write{Lineage: metadata.Lineage, Snapshot: &staged})
}

func holdsState(name string) bool {
	return name == logName || name == startedMarkerName || strings.HasPrefix(name, snapshotPrefix)
}

func (s *Store) listFiles() ([]string, error) {
	names, err := s.fs.List(s.directory)
	if err != nil {
		return nil, fmt.Errorf("list directory %s: %w", s.directory, err)
	}
	slices.Sort(names)
	return names, nil
}
