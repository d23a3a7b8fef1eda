package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	replicastorage "github.com/streamjury/streamjury/internal/ledger/replica/storage"
)

// The entries of a data directory.
const (
	lockFileName         = "lock"
	replicaDirectoryName = "replica"
	historyDirectoryName = "history"
	archiveDirectoryName = "archive"
)

// storage is the open data directory, apart from the replica's own files.
type storage struct {
	lock    io.Closer
	machine *machinestore.Machine
	archive *archive.Archive
}

func openStorage(config *Config) (_ *storage, err error) {
	opened := &storage{}
	defer func() {
		if err != nil {
			err = errors.Join(err, opened.close())
		}
	}()
	if opened.lock, err = lockDirectory(config.FS, config.DataDirectory); err != nil {
		return nil, err
	}
	historyDirectory := config.FS.PathJoin(config.DataDirectory, historyDirectoryName)
	opened.machine, err = machinestore.Open(machinestore.Config{
		Members: config.Members,
		Genesis: config.Genesis, FS: &coldVolumeFS{FS: config.FS, localDirectory: historyDirectory}, Directory: historyDirectory, Retention: config.Retention,
	})
	if errors.Is(err, historystore.ErrUnreadable) { // Open reads only the layout file, which holds no more than the node's settings.
		return nil, fmt.Errorf("%w: %w; start the node once that file is readable, or move it away", replicastorage.ErrUnreadable, err)
	} else if err != nil {
		return nil, err
	}
	opened.machine.GetHistory().RepairTimeout = repairTimeout
	opened.archive, err = archive.Open(archive.Config{
		FS:        config.FS,
		Directory: config.FS.PathJoin(config.DataDirectory, archiveDirectoryName),
		Network:   genesis.GetNetworkID(config.Genesis),
		History:   opened.machine.GetHistory(),
		Logger:    config.Logger,

		RetainedEpochCount: config.countRetainedEpochs(),
	})
	return opened, err
}

func (s *storage) close() (err error) {
	if s.archive != nil {
		err = s.archive.Close()
	}
	if s.machine != nil {
		err = errors.Join(err, s.machine.Close())
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}

// lockDirectory creates directory durably and keeps every other process out of it.
func lockDirectory(fileSystem vfs.FS, directory string) (io.Closer, error) {
	if err := createDirectory(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another node may be using: %w", directory, err)
	}
	return lock, nil
}

// createDirectory syncs the parent of each directory that it creates; a power loss could otherwise unlink the log.
func createDirectory(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parentPath := fileSystem.PathDir(directory)
	if parentPath != directory {
		if err := createDirectory(fileSystem, parentPath); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	parent, err := fileSystem.OpenDir(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
