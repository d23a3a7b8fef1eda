package historystore

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadOnlyFS lets OpenStore read a directory that must not or cannot change. The store then supports Rewind and every read.
type ReadOnlyFS struct{ vfs.FS }

// OpenReadWrite implements vfs.FS. A write to the result fails.
func (f ReadOnlyFS) OpenReadWrite(name string, _ vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.Open(name, options...)
}

// MkdirAll implements vfs.FS, and creates nothing.
func (ReadOnlyFS) MkdirAll(string, os.FileMode) error { return nil }

// Remove implements vfs.FS. It keeps the file, which OpenStore has found to be superseded.
func (ReadOnlyFS) Remove(string) error { return nil }

// Create implements vfs.FS.
func (ReadOnlyFS) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, &os.PathError{Op: "create", Path: name, Err: errors.ErrUnsupported}
}

// GetFrames returns the frames of every stored record, whatever the store's length. It verifies nothing.
func (s *Store) GetFrames() io.ReaderAt { return s.records.file }
