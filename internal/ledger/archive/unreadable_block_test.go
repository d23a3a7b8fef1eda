package archive_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Each iteration fails another read, and every later one of the same run.
func TestPassingReadErrorKeepsTheArchive(t *testing.T) {
	for readIndex := int64(1); ; readIndex++ {
		directory := copyFixture(t)
		markerPath := filepath.Join(directory, "original")
		require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
		var readCount atomic.Int64
		fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
			if isRead && readCount.Add(1) >= readIndex {
				return syscall.EIO
			}
			return nil
		}))
		opened, err := archive.Open(archive.Config{FS: fileSystem, Directory: directory, History: newHistory(), Logger: slog.New(slog.DiscardHandler)})
		if err == nil {
			_ = runUntilCurrent(t, opened, func() error { return checkContent(t, opened) })
		}
		opened = openDirectory(t, directory)
		require.NoError(t, errors.Join(checkContent(t, opened), opened.Close()), "after read %d", readIndex)
		require.FileExists(t, markerPath, "after read %d", readIndex)
		if readCount.Load() < readIndex {
			require.Greater(t, readIndex, int64(1))
			return
		}
	}
}

// Each iteration fails one other system call of Open.
func TestFailedSystemCallKeepsTheArchive(t *testing.T) {
	for callIndex := int64(1); ; callIndex++ {
		directory := copyFixture(t)
		markerPath := filepath.Join(directory, "original")
		require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
		var callCount atomic.Int64
		fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			kinds := []errorfs.OpKind{errorfs.OpOpenDir, errorfs.OpList, errorfs.OpStat, errorfs.OpFileStat, errorfs.OpLock}
			if slices.Contains(kinds, operation.Kind) && callCount.Add(1) == callIndex {
				return syscall.ESTALE
			}
			return nil
		}))
		if opened, err := archive.Open(archive.Config{FS: fileSystem, Directory: directory, History: newHistory(), Logger: slog.New(slog.DiscardHandler)}); err == nil {
			_ = opened.Close() // It may be the call that fails.
		}
		require.FileExists(t, markerPath, "after call %d", callIndex)
		if callCount.Load() < callIndex {
			require.Greater(t, callIndex, int64(1))
			return
		}
	}
}

// flakyHistory fails its first calls of GetRootHash, and counts its scans.
type flakyHistory struct {
	archive.History
	failureCount, scanCount int
}

func (h *flakyHistory) GetRootHash(recordCount uint64) (protocol.Hash, error) {
	if h.failureCount--; h.failureCount >= 0 {
		return protocol.Hash{}, historystore.ErrAwaitsRepair
	}
	return h.History.GetRootHash(recordCount)
}

func (h *flakyHistory) ScanRecords(startIndex, endIndex uint64, visit func(uint64, []byte) error) error {
	h.scanCount++
	return h.History.ScanRecords(startIndex, endIndex, visit)
}

func TestUnreadableHashKeepsTheArchive(t *testing.T) {
	source := &flakyHistory{History: newHistory(), failureCount: 2}
	opened, err := archive.Open(archive.Config{FS: vfs.Default, Directory: copyFixture(t), History: source, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	require.NoError(t, runUntilCurrent(t, opened, func() error { return nil }))
	require.Zero(t, source.scanCount, "the archive was rebuilt")
}

// Each iteration makes the block of another read unreadable, until the archive is removed.
func TestArchiveWithAnUnreadableBlockIsRebuilt(t *testing.T) {
	for readIndex := int64(1); ; readIndex++ {
		directory := copyFixture(t)
		markerPath := filepath.Join(directory, "original")
		require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
		var readCount atomic.Int64
		var unreadable atomic.Pointer[errorfs.Op]
		fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if _, err := os.Stat(markerPath); err != nil || operation.Kind != errorfs.OpFileReadAt && operation.Kind != errorfs.OpFileRead {
				return nil //nolint:nilerr // A missing marker means that the archive was removed.
			}
			if readCount.Add(1) == readIndex {
				unreadable.Store(&operation)
			}
			if block := unreadable.Load(); block != nil && *block == operation {
				return syscall.EIO
			}
			return nil
		}))
		startAndCheck := func() error {
			opened, err := archive.Open(archive.Config{FS: fileSystem, Directory: directory, History: newHistory(), Logger: slog.New(slog.DiscardHandler)})
			if err != nil {
				return err
			}
			return runUntilCurrent(t, opened, func() error { return checkContent(t, opened) })
		}
		if startAndCheck() != nil {
			require.NoError(t, startAndCheck(), "second start after read %d", readIndex)
		}
		if unreadable.Load() == nil {
			require.Greater(t, readIndex, int64(1))
			return
		}
	}
}
