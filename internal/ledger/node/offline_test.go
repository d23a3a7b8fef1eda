package node_test

import (
	"bytes"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/ledger/node"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// readDirectory returns the content of every file below directory.
func readDirectory(t *testing.T, directory string) map[string]string {
	contents := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

// unreadableSource fails at every offset.
type unreadableSource struct{}

func (unreadableSource) Size() int64 { return 1 << 20 }

func (unreadableSource) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func TestOfflineCommandsKeepTheLogOfADamagedDirectory(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{EpochLength: time.Minute})
	backup, directory, logger := l.takeBackup(), l.GetDirectory(1), slog.New(slog.DiscardHandler)
	l.Fund(l.account, 70)
	l.StopNode(1)
	require.NoError(t, os.Truncate(filepath.Join(directory, "history", "records"), 0))
	damaged, scratchDirectory := readDirectory(t, directory), t.TempDir()

	_, err := node.SalvageDirectory(l.Genesis, directory, "", scratchDirectory, logger, io.Discard)
	require.ErrorContains(t, err, "run 'ledger repair' first")
	_, err = node.RepairDirectory(l.Genesis, directory, "", logger, bytes.NewReader(nil))
	require.ErrorContains(t, err, "no intact copy of record 0")
	_, err = node.RepairDirectory(l.Genesis, directory, "", logger, unreadableSource{})
	require.ErrorContains(t, err, "no intact copy of record 0")
	require.Equal(t, damaged, readDirectory(t, directory))
	require.Empty(t, readDirectory(t, scratchDirectory))

	repairCount, err := node.RepairDirectory(l.Genesis, directory, "", logger, bytes.NewReader(backup))
	require.NoError(t, err)
	require.EqualValues(t, 1, repairCount)
	l.StartNode(1)
	l.requireBalance(70, 1)
}

func TestSalvageNeedsNoIndexOfTheHistoryToReachTheLog(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{EpochLength: time.Minute})
	l.Fund(l.account, 70)
	l.StopNode(1)
	historyDirectory := filepath.Join(l.GetDirectory(1), "history")
	l.damageRecord(1, 1) // Only the log now holds the records after the snapshot's one.
	require.NoError(t, os.Remove(filepath.Join(historyDirectory, "hashes")))
	l.restoreBackup(l.salvageNode(1), nil, 1)
	l.requireBalance(70, 1)
}

func TestOfflineCommandsRefuseAFork(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{EpochLength: time.Minute})
	backup, directory, logger := l.takeBackup(), l.GetDirectory(1), slog.New(slog.DiscardHandler)
	l.StopNode(1)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "replica", "forked"), nil, 0o600))
	_, err := node.SalvageDirectory(l.Genesis, directory, "", t.TempDir(), logger, io.Discard)
	require.ErrorContains(t, err, "holds a fork")
	_, err = node.RepairDirectory(l.Genesis, directory, "", logger, bytes.NewReader(backup))
	require.ErrorContains(t, err, "holds a fork")
}

func TestSoleSurvivorWithoutItsLogEntriesWaitsForARestore(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Minute})
	l.Fund(l.account, 70)
	l.requireBalance(70, 1)
	requireValidExport(t, l.Cluster, 1)
	l.StopNode(1)
	forEachNode(l.WipeNode, 2, 3)
	require.NoError(t, os.Truncate(filepath.Join(l.GetDirectory(1), "replica", "log"), 20))
	forEachNode(l.StartNode, 1, 2, 3)
	l.waitForObstacle(1, "no voter holds a history")
	l.restoreBackup(l.salvageNode(1), nil, 1, 2, 3)
	l.requireBalance(70, 1, 2, 3)
}

// storeFullSnapshot leaves the directory of node id as an older release does after a transfer, which stored a backup's bytes.
func (l *administeredLedger) storeFullSnapshot(id protocol.ReplicaID) {
	backup, network := l.takeBackup(), genesis.GetNetworkID(l.Genesis)
	l.WipeNode(id)
	reader, err := storage.NewSnapshotReader(bytes.NewReader(backup), network)
	require.NoError(l.t, err)
	store, err := storage.Open(vfs.Default, filepath.Join(l.GetDirectory(id), "replica"), network)
	require.NoError(l.t, err)
	require.NoError(l.t, store.Initialize(reader.Metadata, func(writer io.Writer) error {
		_, err := io.Copy(writer, reader)
		return err
	}))
	require.NoError(l.t, store.Close())
}

func TestSalvageTakesDamagedRecordsFromAReceivedSnapshot(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Minute})
	l.Fund(l.account, 70)
	l.storeFullSnapshot(3)
	l.StartNode(3)
	l.Fund(l.account, 7)
	l.requireBalance(77, 3)
	l.StopNode(3)
	l.damageRecord(3, 0)
	damagedBackup := l.salvageNode(3)
	// A crash while the node copies the snapshot's records leaves them incomplete.
	require.NoError(t, os.Truncate(filepath.Join(l.GetDirectory(3), "history", "records"), 10))
	truncatedBackup := l.salvageNode(3)
	_, err := node.RepairDirectory(l.Genesis, l.GetDirectory(3), "", slog.New(slog.DiscardHandler), bytes.NewReader(nil))
	require.ErrorContains(t, err, "needs no repair")

	for _, backup := range [][]byte{damagedBackup, truncatedBackup} {
		l.restoreBackup(backup, nil, 1, 2, 3)
		l.requireBalance(77, 1)
		requireValidExport(t, l.Cluster, 1)
	}
}

// badFirstBlockReader fails every read that touches its first block.
type badFirstBlockReader struct{ content *bytes.Reader }

func (r badFirstBlockReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < historystore.DiskBlockBytes {
		return 0, syscall.EIO
	}
	return r.content.ReadAt(buffer, offset)
}

// damagedSource fails with EIO in one block.
type damagedSource struct {
	*bytes.Reader
	blockIndex int64
}

func (s damagedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < (s.blockIndex+1)*historystore.DiskBlockBytes && offset+int64(len(buffer)) > s.blockIndex*historystore.DiskBlockBytes {
		return 0, syscall.EIO
	}
	return s.Reader.ReadAt(buffer, offset)
}

func TestRepairReadsPastAnyBlockBeforeTheNeededRecords(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{EpochLength: time.Minute})
	for range 60 { // The remembered requests extend the state beyond the first block.
		l.Fund(l.account, 1)
	}
	for range 2 { // Each record spans chunks of a backup.
		_, err := l.Client.Submit(l.NewContext(), l.AdminKey, client.NewBody(&apiv1.Transfer{RecipientKey: bytes.Repeat([]byte{1}, 300<<10)}))
		require.Equal(t, transaction.Malformed, client.GetRejectionCode(err))
	}
	l.restoreBackup(l.takeBackup(), nil, 1) // The snapshot now covers those records.
	l.requireBalance(60, 1)
	var export bytes.Buffer
	require.NoError(t, l.Client.Export(l.NewContext(), &export))
	backup := l.takeBackup()
	l.StopNode(1)
	path := filepath.Join(l.GetDirectory(1), "history", "records")
	for name, content := range map[string][]byte{"backup": backup, "export": export.Bytes()} {
		for _, blockIndex := range []int64{0, 1, 2, 30, 64} {
			require.NoError(t, os.Truncate(path, 400<<10))
			source := damagedSource{bytes.NewReader(content), blockIndex}
			repairCount, err := node.RepairDirectory(l.Genesis, l.GetDirectory(1), "", slog.New(slog.DiscardHandler), source)
			require.NoError(t, err, "block %d of the %s", blockIndex, name)
			require.Positive(t, repairCount)
		}
	}
	l.StartNode(1)
	requireValidExport(t, l.Cluster, 1)
}

func TestRepairReadsPastAnUnreadableBlockOfItsSource(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{EpochLength: time.Minute})
	for range 30 {
		l.Fund(l.account, 1)
	}
	l.restoreBackup(l.takeBackup(), nil, 1) // The snapshot now covers those records.
	l.requireBalance(30, 1)
	l.StopNode(1)
	path := filepath.Join(l.GetDirectory(1), "history", "records")
	records, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, 2*historystore.DiskBlockBytes))
	source := io.NewSectionReader(badFirstBlockReader{bytes.NewReader(records)}, 0, int64(len(records)))
	repairCount, err := node.RepairDirectory(l.Genesis, l.GetDirectory(1), "", slog.New(slog.DiscardHandler), source)
	require.NoError(t, err)
	require.Positive(t, repairCount)
}
