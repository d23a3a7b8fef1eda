package historystore_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
)

func createRecord(index uint64) []byte {
	return fmt.Appendf(nil, "record %d %s", index, bytes.Repeat([]byte{'x'}, int(index%50)))
}

func buildTree(recordCount uint64) *history.Tree {
	tree := &history.Tree{}
	for index := range recordCount {
		tree.Append(createRecord(index))
	}
	return tree
}

func buildCheckpoint(recordCount uint64) *apiv1.LedgerCheckpoint {
	root := buildTree(recordCount).GetRootHash()
	return &apiv1.LedgerCheckpoint{RecordCount: recordCount, RootHash: root[:]}
}

func openStore(t testing.TB, fileSystem vfs.FS) *historystore.Store {
	store, err := historystore.OpenStore(fileSystem, "/history")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func appendRecords(t testing.TB, store *historystore.Store, endIndex uint64) {
	for index := store.GetRecordCount(); index < endIndex; index++ {
		require.NoError(t, store.Append(createRecord(index)))
	}
}

func createStore(t testing.TB, fileSystem vfs.FS, recordCount uint64) *historystore.Store {
	store := openStore(t, fileSystem)
	require.NoError(t, store.Clear())
	appendRecords(t, store, recordCount)
	require.NoError(t, store.Sync())
	return store
}

func requireRecords(t *testing.T, store *historystore.Store, recordCount uint64) {
	require.Equal(t, recordCount, store.GetRecordCount())
	require.NoError(t, store.ScanRecords(0, recordCount, func(index uint64, record []byte) error {
		require.True(t, bytes.Equal(createRecord(index), record), "record %d", index)
		return nil
	}))
	checkpoint := buildCheckpoint(recordCount)
	for _, index := range []uint64{0, recordCount / 2, recordCount - 1} {
		_, err := store.ProveInclusion(index, checkpoint)
		require.NoError(t, err)
	}
}

func overwriteByte(t *testing.T, fileSystem vfs.FS, name string, offset int64) {
	file, err := fileSystem.OpenReadWrite("/history/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{0xa5}, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestInclusionProofs(t *testing.T) {
	store := createStore(t, vfs.NewMem(), 40)
	for recordCount := uint64(1); recordCount <= 40; recordCount += 3 {
		checkpoint := buildCheckpoint(recordCount)
		for index := range recordCount {
			proof, err := store.ProveInclusion(index, checkpoint)
			require.NoError(t, err)
			require.NoError(t, history.CheckInclusion(proof))
			proof.Record = createRecord(index + 1)
			require.Error(t, history.CheckInclusion(proof))
		}
		_, err := store.ProveInclusion(recordCount, checkpoint)
		require.ErrorIs(t, err, historystore.ErrOutOfRange)
	}
	_, err := store.ReadRecord(40)
	require.ErrorIs(t, err, historystore.ErrOutOfRange)
}

func TestRewindAfterPowerLoss(t *testing.T) {
	for _, syncedCount := range []uint64{1, 1000, 100_123} {
		fileSystem := vfs.NewCrashableMem()
		store := createStore(t, fileSystem, syncedCount)
		appendRecords(t, store, syncedCount+20_000)

		store = openStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
		require.NoError(t, store.Rewind(buildTree(syncedCount)))
		appendRecords(t, store, syncedCount+10)
		requireRecords(t, store, syncedCount+10)
		require.ErrorIs(t, store.Rewind(buildTree(syncedCount+20_000)), historystore.ErrCorrupt)
	}
}

func TestRewindDiscardsLaterRecordsAndAScrubRebuildsIndexes(t *testing.T) {
	fileSystem := vfs.NewMem()
	createStore(t, fileSystem, 500)
	overwriteByte(t, fileSystem, "hashes", 40)
	overwriteByte(t, fileSystem, "offsets", 149*8+7)
	store := openStore(t, fileSystem)
	require.NoError(t, store.Rewind(buildTree(300)))
	require.NoError(t, scrubWithPeer(store, nil))
	requireRecords(t, store, 300)
}

func TestRewindRejectsAnotherHistory(t *testing.T) {
	other := buildTree(9)
	other.Append([]byte("different"))
	require.ErrorIs(t, createStore(t, vfs.NewMem(), 10).Rewind(other), historystore.ErrCorrupt)
}

func TestFailedWriteIsNeverFollowedByASuccessfulSync(t *testing.T) {
	fault := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	store := createStore(t, errorfs.Wrap(vfs.NewMem(), fault), 10)
	appendRecords(t, store, 20)
	fault.On()
	require.ErrorIs(t, store.Sync(), errorfs.ErrInjected)
	fault.Off()
	require.ErrorIs(t, store.Sync(), errorfs.ErrInjected)
}

func TestReadsRunConcurrentlyWithAppends(t *testing.T) {
	store := createStore(t, vfs.NewMem(), 1)
	var readers errgroup.Group
	for range 3 {
		readers.Go(func() error {
			for store.GetRecordCount() < 5000 {
				if _, err := store.ReadRecord(store.GetRecordCount() - 1); err != nil {
					return err
				}
			}
			return store.Sync()
		})
	}
	appendRecords(t, store, 5000)
	require.NoError(t, readers.Wait())
}

func TestStoreFixtureOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/store-v1")))
	store, err := historystore.OpenStore(vfs.Default, directory)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Rewind(buildTree(11)))
	requireRecords(t, store, 11)
}

func FuzzCheckInclusion(f *testing.F) {
	proof, err := createStore(f, vfs.NewMem(), 9).ProveInclusion(4, buildCheckpoint(9))
	require.NoError(f, err)
	encoded, err := proof.MarshalVT()
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(_ *testing.T, input []byte) {
		if proof := (&apiv1.InclusionProof{}); proof.UnmarshalVT(input) == nil {
			_ = history.CheckInclusion(proof)
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	store, err := historystore.OpenStore(vfs.Default, b.TempDir())
	require.NoError(b, err)
	defer store.Close()
	record := make([]byte, 256)
	for b.Loop() {
		if err := store.Append(record); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, store.Sync())
}
