package node_test

import (
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
	lockFile, err := os.Open(filepath.Join(directory, "lock"))
	require.NoError(t, err)
	defer lockFile.Close()
	probe := &lockProbe{file: lockFile}
	_, err = node.SalvageDirectory(l.Genesis, directory, "", scratchDirectory, slog.New(slog.DiscardHandler), probe)
	require.NoError(t, err)
	require.True(t, probe.wasLocked, "a node could start on the directory during the salvage")
}

// lockProbe records whether a node's lock of file would have been refused at the last Write.
type lockProbe struct {
	file      *os.File
	wasLocked bool
}

func (p *lockProbe) Write(data []byte) (int, error) {
	// Unlike F_GETLK, F_OFD_GETLK also reports the locks of this process.
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	err := unix.FcntlFlock(p.file.Fd(), unix.F_OFD_GETLK, &lock)
	p.wasLocked = lock.Type != unix.F_UNLCK
	return len(data), err
}
