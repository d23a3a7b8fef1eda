package historystore_test

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
)

// failReads returns EIO from each read of a path for which isFailing returns true.
func failReads(fileSystem vfs.FS, isFailing func(path string) bool) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && operation.Kind != errorfs.OpFileClose && operation.Kind != errorfs.OpOpenDir && isFailing(operation.Path) {
			return syscall.EIO
		}
		return nil
	}))
}

func requireIntactStore(t *testing.T, fileSystem vfs.FS) {
	t.Helper()
	store := openStore(t, fileSystem)
	require.NoError(t, store.Rewind(buildDatedTree(datedRecordCount)))
	require.NoError(t, scrubWithPeer(store, nil))
	require.NoError(t, compactStore(t, store))
	require.Empty(t, listFiles(t, fileSystem, "/history", "", ".prefix"))
	requireDatedRecords(t, store, 0)
}

// The peer has only the first records, as one that answers from its cache.
func TestPartialRepairOfAnUnreadableSegmentLosesNothing(t *testing.T) {
	fileSystem, peer := vfs.NewMem(), createStore(t, vfs.NewMem(), 0)
	require.NoError(t, appendDatedRecords(peer, 20))
	require.NoError(t, compactStore(t, createDatedStore(t, fileSystem)))
	isFailing := true
	store := openStore(t, failReads(fileSystem, func(path string) bool { return isFailing && strings.HasPrefix(path, "/cold/") }))
	require.NoError(t, store.Rewind(buildDatedTree(datedRecordCount)))
	require.ErrorIs(t, scrubWithPeer(store, peer), errNoCopy)
	require.ErrorIs(t, compactStore(t, store), historystore.ErrUnreadable)
	require.Len(t, listFiles(t, fileSystem, "/history", "", ".prefix"), 3)

	isFailing = false
	requireDatedRecords(t, store, 0)
	requireIntactStore(t, fileSystem)
}

func TestRandomReadErrorsLoseNothing(t *testing.T) {
	intact, peer := vfs.NewCrashableMem(), createDatedStore(t, vfs.NewMem())
	require.NoError(t, compactStore(t, createDatedStore(t, intact)))
	for seed := range uint64(40) {
		fileSystem, random := intact.CrashClone(vfs.CrashCloneCfg{}), rand.New(rand.NewPCG(seed, 0))
		failureRate := random.Float64() / 2
		for range 10 {
			store, err := historystore.OpenStore(failReads(fileSystem, func(string) bool { return random.Float64() < failureRate }), "/history")
			if err != nil {
				continue
			}
			err = store.Rewind(buildDatedTree(1 + random.Uint64N(datedRecordCount)))
			require.NotErrorIs(t, err, historystore.ErrCorrupt, "seed %d", seed)
			if err == nil && appendDatedRecords(store, datedRecordCount) == nil {
				scrubRandomly(t, store, peer, random)
				_ = compactStore(t, store)
			}
			_ = store.Close()
		}
		requireIntactStore(t, fileSystem)
	}
}

// scrubRandomly repairs a few records, and skips others.
func scrubRandomly(t *testing.T, store, peer *historystore.Store, random *rand.Rand) {
	scrubber := historystore.NewScrubber(store)
	for range random.IntN(60) {
		_, err := scrubber.Step(700)
		if request := scrubber.GetRepairRequest(); request != nil && random.IntN(8) == 0 {
			scrubber.SkipRecord()
		} else if request != nil && err == nil {
			answer := peer.AnswerRepairRequest(request)
			answer.Data = answer.Data[:min(len(answer.Data), 1000)]
			_, err = scrubber.ReceiveRepair(answer)
		}
		require.NotErrorIs(t, err, historystore.ErrCorrupt)
	}
}

func TestRecreatedColdDirectoryIsRefilled(t *testing.T) {
	fileSystem, peer := vfs.NewMem(), createDatedStore(t, vfs.NewMem())
	require.NoError(t, compactStore(t, createDatedStore(t, fileSystem)))
	coldNames := listFiles(t, fileSystem, "/cold", "", "")
	require.NoError(t, errors.Join(fileSystem.RemoveAll("/cold"), fileSystem.MkdirAll("/cold", 0o700)))
	store := openStore(t, fileSystem)
	require.NoError(t, store.Rewind(buildDatedTree(datedRecordCount)))
	require.NoError(t, errors.Join(scrubWithPeer(store, peer), compactStore(t, store)))
	require.Equal(t, coldNames, listFiles(t, fileSystem, "/cold", "", ""))
	requireIntactStore(t, fileSystem)
}

func TestUnreadableRecordIsNotTheEndOfTheSurplus(t *testing.T) {
	fileSystem := vfs.NewMem()
	require.NoError(t, compactStore(t, createDatedStore(t, fileSystem)))
	store := openStore(t, failReads(fileSystem, func(path string) bool { return strings.HasPrefix(path, "/cold/records.000001") }))
	require.NoError(t, store.Clear())
	require.ErrorIs(t, store.ScanSurplusRecords(func([]byte) bool { return true }), historystore.ErrUnreadable)
}

func TestAppendKeepsTheEarlierRecordsOfAnUnreadableBlock(t *testing.T) {
	const recordCount = 150 // The records end in the bad block.
	fileSystem := vfs.NewMem()
	createStore(t, fileSystem, recordCount)
	expected, badBlocks := readStoreFile(t, fileSystem, "records"), &lateBadBlockFS{FS: fileSystem}
	store := openStore(t, badBlocks)
	require.NoError(t, store.Rewind(buildTree(recordCount)))
	badBlocks.files[0].isReplaced = false
	require.NoError(t, store.Append(createRecord(recordCount)))
	require.ErrorIs(t, store.Sync(), historystore.ErrUnreadable)
	require.Equal(t, expected, readStoreFile(t, fileSystem, "records"))
}

// lateBadBlockFS is a badBlockFS whose blocks are readable at first.
type lateBadBlockFS struct {
	vfs.FS
	files []*badBlockFile
}

func (f *lateBadBlockFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	f.files = append(f.files, &badBlockFile{File: file, isReplaced: true})
	return f.files[len(f.files)-1], err
}
