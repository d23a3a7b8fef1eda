// Package storage keeps a replica's Raft log and snapshot in one directory:
//
//	log           the hard state and the entries after the snapshot that its header names
//	snapshot-N    the state machine at index N
//	staged-N      a snapshot or log that is being written; removed on the next start
//	introductions what the other replicas have issued to this one
//	started       present once the log has held an entry after the first snapshot of its lineage
//	forked        present once the log is known to be a fork
//	quarantine/   the files that the last failed start set aside
//
// Storing a snapshot rewrites the log, and renaming the new log is the only commit point. Damage never needs
// repair: whatever is intact up to the first bad checksum is an older valid state, and package consensus is safe
// on an old disk.
package storage

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	logName        = "log"
	lockName       = "lock"
	quarantineName = "quarantine"
	snapshotPrefix = "snapshot-"
	stagedPrefix   = "staged-"

	// maxRetainedBufferBytes limits the write buffer that is kept between writes.
	maxRetainedBufferBytes = 4 << 20
)

// Store is an open directory. One goroutine calls Write; the snapshot methods may run concurrently with it.
// After any error of Write the content of the disk is unknown, and the Store must be closed.
type Store struct {
	fs          vfs.FS
	directory   string
	network     protocol.NetworkID
	lock        io.Closer
	stagedCount atomic.Uint64

	// MaxMachineVersion, unless 0, makes Load and Read refuse a log that requires a later one.
	MaxMachineVersion uint32

	// logMutex guards the fields below between Write and RecordMachineVersion.
	logMutex sync.Mutex
	required requiredVersion
	// versionErr fails each Write after a record that may be torn.
	versionErr error
	lineage    *replicapb.Lineage
	logFile    vfs.File
	encoder    recordEncoder
	buffer     []byte
	// isStartedMarkerDue is true while the log follows the first snapshot of its lineage and has no entries.
	isStartedMarkerDue bool
}

// Write performs writes in order, and returns once all of them are synced.
func (s *Store) Write(writes []consensus.Write) error {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	if s.versionErr != nil {
		return s.versionErr
	}
	buffer, hasEntries := s.buffer[:0], false
	for _, write := range writes {
		var err error
		if write.Snapshot != nil {
			buffer, hasEntries = buffer[:0], false // The new log includes the earlier writes.
			err = s.storeSnapshot(write)
		} else if write.Lineage.GetId() != s.lineage.GetId() {
			err = s.replaceLog(logContent{lineage: write.Lineage, hardState: write.HardState, entries: write.Entries})
		} else {
			buffer, err = s.encoder.appendLogRecords(buffer, write.HardState, write.Entries)
			hasEntries = hasEntries || len(write.Entries) > 0
		}
		if err != nil {
			return err
		}
	}
	if cap(buffer) <= maxRetainedBufferBytes {
		s.buffer = buffer
	}
	if len(buffer) == 0 {
		return nil
	}
	if err := writeAndSync(s.logFile, s.getPath(logName), buffer); err != nil || !hasEntries {
		return err
	}
	return s.markStarted()
}

func (s *Store) storeSnapshot(write consensus.Write) error {
	position := write.Snapshot.Position
	if err := s.renameAndSync(write.Snapshot.Name, getSnapshotName(position.Index)); err != nil {
		return err
	}
	return s.replaceLog(logContent{base: position, lineage: write.Lineage, hardState: write.HardState, entries: write.Entries})
}

// replaceLog atomically replaces the log, and then removes the snapshots that it does not refer to.
func (s *Store) replaceLog(content logContent) error {
	if s.required.index <= content.base.Index || content.lineage.GetId() != s.lineage.GetId() {
		s.required = content.required
	}
	s.encoder, s.lineage = recordEncoder{checksum: logChecksumSeed}, content.lineage
	buffer, err := s.encoder.appendMessage(nil, newFileHeader(s.network, consensus.SnapshotMetadata{Position: content.base, Lineage: content.lineage}))
	if err != nil {
		return err
	}
	if s.required.machineVersion > 0 {
		if buffer, err = s.encoder.appendVersionRecord(buffer, s.required); err != nil {
			return err
		}
	}
	if buffer, err = s.encoder.appendLogRecords(buffer, content.hardState, content.entries); err != nil {
		return err
	}
	if err := s.closeLog(); err != nil {
		return err
	}
	var name string
	if s.logFile, name, err = s.createStagedFile(); err != nil {
		return err
	}
	if err := writeAndSync(s.logFile, s.getPath(name), buffer); err != nil {
		return err
	}
	if err := s.renameAndSync(name, logName); err != nil {
		return err
	}
	s.isStartedMarkerDue = consensus.SnapshotMetadata{Position: content.base, Lineage: content.lineage}.IsLineageStart()
	if len(content.entries) > 0 {
		if err := s.markStarted(); err != nil {
			return err
		}
	}
	return s.removeFiles(func(name string) bool {
		return strings.HasPrefix(name, snapshotPrefix) && name != getSnapshotName(content.base.Index)
	})
}

// Close releases the directory.
func (s *Store) Close() error { return errors.Join(s.closeLog(), s.lock.Close()) }

func (s *Store) closeLog() error {
	file := s.logFile
	if file == nil {
		return nil
	}
	s.logFile = nil
	return file.Close()
}

func (s *Store) getPath(name string) string { return s.fs.PathJoin(s.directory, name) }

// getSnapshotName pads the index, so that names sort in index order.
func getSnapshotName(index uint64) string { return fmt.Sprintf("%s%020d", snapshotPrefix, index) }

func (s *Store) createStagedFile() (vfs.File, string, error) {
	name := fmt.Sprint(stagedPrefix, s.stagedCount.Add(1))
	file, err := s.fs.Create(s.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, "", fmt.Errorf("create %s: %w", s.getPath(name), err)
	}
	return file, name, nil
}

func (s *Store) replaceFile(name string, content []byte) error {
	file, stagedName, err := s.createStagedFile()
	if err != nil {
		return err
	}
	if err := errors.Join(writeAndSync(file, s.getPath(stagedName), content), file.Close()); err != nil {
		return err
	}
	return s.renameAndSync(stagedName, name)
}

func (s *Store) removeFiles(shouldRemove func(name string) bool) error {
	names, err := s.listFiles()
	for _, name := range names {
		if shouldRemove(name) {
			err = errors.Join(err, s.fs.Remove(s.getPath(name)))
		}
	}
	return err
}

func (s *Store) renameAndSync(oldName, newName string) error {
	if err := s.fs.Rename(s.getPath(oldName), s.getPath(newName)); err != nil {
		return fmt.Errorf("rename %s to %s: %w", s.getPath(oldName), newName, err)
	}
	return syncDirectory(s.fs, s.directory)
}

func writeAndSync(file vfs.File, path string, data []byte) error {
	if _, err := file.Write(data); err != nil {
		return fmt.Errorf("write %d bytes to %s: %w", len(data), path, err)
	}
	if err := file.SyncData(); err != nil {
		return fmt.Errorf("sync %s: %w", path, err)
	}
	return nil
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory %s: %w", path, err)
	}
	return nil
}
