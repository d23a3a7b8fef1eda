package historystore_test

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
)

const badBlockStart, badBlockEnd = historystore.DiskBlockBytes, 2 * historystore.DiskBlockBytes

// badBlockFS makes the second block of every file unreadable, until one write replaces all of it.
type badBlockFS struct{ vfs.FS }

type badBlockFile struct {
	vfs.File
	isReplaced bool
}

func (f badBlockFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return &badBlockFile{File: file}, err
}

func (f *badBlockFile) touchesBadBlock(size int, offset int64) bool {
	return !f.isReplaced && offset < badBlockEnd && offset+int64(size) > badBlockStart
}

func (f *badBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.touchesBadBlock(len(buffer), offset) {
		return f.File.ReadAt(buffer, offset)
	}
	count, _ := f.File.ReadAt(buffer[:max(0, badBlockStart-offset)], offset)
	return count, syscall.EIO
}

func (f *badBlockFile) WriteAt(data []byte, offset int64) (int, error) {
	f.isReplaced = f.isReplaced || offset <= badBlockStart && offset+int64(len(data)) >= badBlockEnd
	if f.touchesBadBlock(len(data), offset) {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func TestUnreadableBlockIsRepaired(t *testing.T) {
	const recordCount = 1500
	for _, isOffline := range []bool{false, true} {
		fileSystem := vfs.NewMem()
		createStore(t, fileSystem, recordCount)
		frames, store := readStoreFile(t, fileSystem, "records"), openStore(t, badBlockFS{fileSystem})
		if isOffline {
			_, err := store.RepairFromCopy(buildTree(recordCount), bytes.NewReader(frames))
			require.NoError(t, err)
		} else {
			require.NoError(t, store.Rewind(buildTree(recordCount)))
			require.NoError(t, scrubWithPeer(store, createStore(t, vfs.NewMem(), recordCount)))
		}
		requireRecords(t, store, recordCount)
	}
}
