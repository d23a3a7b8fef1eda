package storage

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
)

// snapshotSyncBytes spreads a large snapshot's writeback, so that it does not delay the log's syncs.
const snapshotSyncBytes = 2 << 20

// StageSnapshot writes and syncs a snapshot file, for a later Write or RemoveStaged.
func (s *Store) StageSnapshot(metadata consensus.SnapshotMetadata, save func(io.Writer) error) (consensus.StagedSnapshot, error) {
	file, name, err := s.createStagedFile()
	if err != nil {
		return consensus.StagedSnapshot{}, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: snapshotSyncBytes, NoSyncOnClose: true})
	staged := consensus.StagedSnapshot{SnapshotMetadata: metadata, Name: name}
	if err = EncodeSnapshot(file, s.network, metadata, save); err == nil {
		err = file.Sync()
	}
	info, statErr := file.Stat()
	if statErr == nil {
		staged.SizeBytes = int(info.Size())
	}
	if err = errors.Join(err, statErr, file.Close()); err != nil {
		return consensus.StagedSnapshot{}, errors.Join(fmt.Errorf("write snapshot %s: %w", s.getPath(name), err), s.RemoveStaged(staged))
	}
	return staged, nil
}

// RemoveStaged removes a staged snapshot that is not needed.
func (s *Store) RemoveStaged(staged consensus.StagedSnapshot) error {
	return s.fs.Remove(s.getPath(staged.Name))
}

// ReadSnapshot passes the stored snapshot at index to read.
func (s *Store) ReadSnapshot(index uint64, read func(*SnapshotReader) error) error {
	return s.readSnapshotFile(getSnapshotName(index), read)
}

func (s *Store) readSnapshotFile(name string, read func(*SnapshotReader) error) error {
	file, err := s.fs.Open(s.getPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := NewSnapshotReader(file, s.network)
	if err == nil {
		err = read(reader)
	}
	if err != nil {
		return fmt.Errorf("snapshot %s: %w", s.getPath(name), err)
	}
	return nil
}
