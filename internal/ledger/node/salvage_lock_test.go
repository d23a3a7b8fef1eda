package node

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// failingLockFS cannot create a lock file.
type failingLockFS struct {
	vfs.FS
	cause error
}

func (f failingLockFS) Lock(path string) (io.Closer, error) {
	return nil, &fs.PathError{Op: "open", Path: path, Err: f.cause}
}

func TestSalvageNeedsNoSpaceForAMissingLockFile(t *testing.T) {
	for _, cause := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		_, err := lockForReading(failingLockFS{vfs.Default, cause}, t.TempDir())
		require.NoError(t, err)
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, lockFileName), nil, 0o600))
	_, err := lockForReading(failingLockFS{vfs.Default, syscall.EAGAIN}, directory)
	require.ErrorIs(t, err, syscall.EAGAIN)
}

func TestSalvageCreatesNoLockFile(t *testing.T) {
	directory := t.TempDir()
	_, err := lockForReading(vfs.Default, directory)
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(directory, lockFileName))
}
