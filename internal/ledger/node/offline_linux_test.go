package node_test

import (
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
)

func TestSalvageNeedsNoWritePermission(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{EpochLength: time.Minute})
	l.StopNode(1)
	directory, scratchDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(l.GetDirectory(1))))
	setModes := func(root string, mode fs.FileMode) {
		require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, _ error) error { return os.Chmod(path, mode) }))
	}
	setModes(filepath.Dir(directory), 0o777)
	setModes(directory, 0o555)
	defer setModes(directory, 0o700)
	if os.Geteuid() == 0 { // Root ignores modes, so this thread accesses files as another user.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		require.NoError(t, syscall.Setfsuid(12345))
		defer func() { require.NoError(t, syscall.Setfsuid(0)) }()
	}
	_, err := node.SalvageDirectory(l.Genesis, directory, scratchDirectory, slog.New(slog.DiscardHandler), io.Discard)
	require.NoError(t, err)
}
