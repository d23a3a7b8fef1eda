package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewFileNeedsNoHardLinkAndReplacesNothing(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	createFile := func(content string) error {
		return installFile(path, 0o600, newContentWriter([]byte(content)), func(temporaryPath, path string) error {
			return installExclusively(temporaryPath, path, func(string, string) error { return syscall.EPERM })
		})
	}
	require.NoError(t, createFile("first"))
	require.ErrorIs(t, createFile("second"), fs.ErrExist)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "first", string(content))
}
