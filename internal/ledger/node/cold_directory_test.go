package node_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/protocol"
)

// coldLedger is three nodes whose first records have moved to their cold directories.
type coldLedger struct {
	*administeredLedger
	t      *testing.T
	volume string
	// isHanging makes each call of a node to the volume block until the test ends.
	isHanging [4]atomic.Bool
}

func startColdLedger(t *testing.T) *coldLedger {
	l := &coldLedger{t: t, volume: t.TempDir()}
	release := make(chan struct{})
	created := map[protocol.ReplicaID]bool{}
	l.administeredLedger = startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Second, AdjustNode: func(id protocol.ReplicaID, config *node.Config) {
		config.Retention = node.Retention{ColdDirectory: l.volume, Period: 3 * time.Second, SegmentBytes: 4096}
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if l.isHanging[id].Load() && strings.HasPrefix(operation.Path, l.volume) {
				<-release
				return syscall.EIO
			}
			return nil
		}))
		if !created[id] {
			created[id] = true
			require.NoError(t, os.Mkdir(filepath.Join(l.volume, config.Key.Public().FormatWithChecksum()), 0o700))
		}
	}})
	t.Cleanup(func() { close(release) })
	l.Fund(l.account, 70)
	l.Launch()
	forEachNode(func(id protocol.ReplicaID) {
		l.WaitUntil("the first records have left the data directory", func() bool {
			paths, err := filepath.Glob(filepath.Join(l.GetDirectory(id), "history", "records.00000[01].*.cold"))
			return err == nil && len(paths) == 2
		})
	}, 1, 2, 3)
	return l
}

// restartWithoutColdDirectory also empties the node's cache of blocks.
func (l *coldLedger) restartWithoutColdDirectory(id protocol.ReplicaID) {
	l.StopNode(id)
	path := filepath.Join(l.volume, l.GetNodeKey(id).Public().FormatWithChecksum())
	require.NoError(l.t, os.Rename(path, path+".unmounted"))
	l.StartNode(id)
	l.WaitUntilServing(id)
}

func TestNodesStartWithoutTheirColdDirectories(t *testing.T) {
	l := startColdLedger(t)
	forEachNode(l.restartWithoutColdDirectory, 1, 2, 3)
	l.Fund(l.account, 7)
	l.requireBalance(77, 1, 2, 3)
	forEachNode(func(id protocol.ReplicaID) {
		require.NoDirExists(t, filepath.Join(l.GetDirectory(id), "replica", "quarantine"))
		require.FileExists(t, filepath.Join(l.GetDirectory(id), "key-chain"))
	}, 1, 2, 3)
}

func TestNodeWithAHungColdVolumeCatchesUpAndStops(t *testing.T) {
	l := startColdLedger(t)
	l.isHanging[3].Store(true)
	stopped := make(chan error, 1)
	go func() { stopped <- l.TryStopNode(3) }()
	l.WaitUntil("node 3 has stopped", func() bool { return len(stopped) > 0 })
	require.NoError(t, <-stopped)
	require.NoError(t, os.RemoveAll(filepath.Join(l.GetDirectory(3), "replica")))
	l.Fund(l.account, 7)
	l.StartNode(3)
	l.requireBalance(77, 3)
}

func TestNodeWithoutItsColdDirectoryRefusesABackupBeforeItReadsARecord(t *testing.T) {
	l := startColdLedger(t)
	forEachNode(l.restartWithoutColdDirectory, 1, 2, 3)
	admin := l.NewClient(l.AdminKey)
	l.WaitUntil("the refusal names the cold directory", func() bool {
		ctx, cancel := context.WithTimeout(l.NewContext(), time.Second)
		defer cancel()
		var backup bytes.Buffer
		err := admin.Backup(ctx, &backup)
		require.Zero(t, backup.Len())
		return strings.Contains(err.Error(), "cold directory is unavailable")
	})
}

func TestSalvageReadsTheColdDirectoryAtItsNewPath(t *testing.T) {
	l := startColdLedger(t)
	forEachNode(l.StopNode, 1, 2, 3)
	movedVolume := filepath.Join(t.TempDir(), "rescued")
	require.NoError(t, os.Rename(l.volume, movedVolume))
	_, err := node.SalvageDirectory(l.Genesis, l.GetDirectory(1), movedVolume, t.TempDir(), slog.New(slog.DiscardHandler), io.Discard)
	require.NoError(t, err)
}

func TestSalvageTakesTheSubdirectoryThatADamagedLayoutDoesNotName(t *testing.T) {
	l := startColdLedger(t)
	forEachNode(l.StopNode, 1, 2, 3)
	salvageFrom := func(coldVolume string) error {
		_, err := node.SalvageDirectory(l.Genesis, l.GetDirectory(1), coldVolume, t.TempDir(), slog.New(slog.DiscardHandler), io.Discard)
		return err
	}
	for _, content := range [][]byte{make([]byte, 100), nil} {
		require.NoError(t, os.WriteFile(filepath.Join(l.GetDirectory(1), "history", "layout-4096.v1"), content, 0o600))
		require.ErrorContains(t, salvageFrom(l.volume), "set cold_directory to the node's own subdirectory")
		require.NoError(t, salvageFrom(filepath.Join(l.volume, l.GetNodeKey(1).Public().FormatWithChecksum())))
	}
}

// A bad sector stays with its file, so it ends when the operator moves that away.
func TestDocumentedRecoveryFromEachUnreadableFile(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"replica/log", "replica/snapshot-", "history/records", "history/offsets", "history/hashes", "history/layout-"} {
		t.Run(name, func(t *testing.T) {
			var unreadablePath string
			volume := t.TempDir()
			l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, AdjustNode: func(_ protocol.ReplicaID, config *node.Config) {
				config.Retention = node.Retention{ColdDirectory: volume, Period: time.Hour}
				require.NoError(t, os.MkdirAll(filepath.Join(volume, config.Key.Public().FormatWithChecksum()), 0o700))
				path := unreadablePath
				config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Path == path && (operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt) {
						return &os.PathError{Op: "read", Path: path, Err: syscall.EIO}
					}
					return nil
				}))
			}})
			l.Fund(l.account, 70)
			l.requireBalance(70, 3)
			l.WaitUntil("node 3 has written its layout file", func() bool {
				paths, _ := filepath.Glob(filepath.Join(l.GetDirectory(3), "history", "layout-*.v1"))
				return len(paths) > 0
			})
			l.StopNode(3)
			paths, err := filepath.Glob(filepath.Join(l.GetDirectory(3), name+"*"))
			require.NoError(t, err)
			require.NotEmpty(t, paths)

			unreadablePath = paths[0]
			l.StartNode(3)
			l.WaitUntil("node 3 has failed", func() bool { return l.HasFailed(3) })
			err = l.TryStopNode(3)
			require.ErrorContains(t, err, "read failed")
			require.ErrorContains(t, err, unreadablePath)

			require.NoError(t, os.Remove(unreadablePath))
			require.NoError(t, os.RemoveAll(filepath.Join(l.GetDirectory(3), "replica")))
			unreadablePath = ""
			l.StartNode(3)
			l.requireBalance(70, 3)
		})
	}
}
