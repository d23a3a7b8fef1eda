package archive_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/archive"
)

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
