package historystore_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/protocol"
)

const segmentBytes, datedRecordCount = 4096, 1000

// testRetention keeps 200 records.
var testRetention = historystore.Retention{ColdDirectory: "/cold", Period: 200 * time.Millisecond, SegmentBytes: segmentBytes}

// createDatedRecord makes every tenth record a seal, whose time is its index.
func createDatedRecord(index uint64) []byte {
	record := &apiv1.HistoryRecord{Outcome: createRecord(index)}
	if index%10 == 0 {
		record.Entry, _ = (&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: &apiv1.SealRound{TimeMs: int64(index)}}}).MarshalVT()
	}
	encoded, _ := record.MarshalVT()
	return encoded
}

func buildDatedTree(recordCount uint64) *history.Tree {
	tree := new(history.Tree)
	for index := range recordCount {
		tree.Append(createDatedRecord(index))
	}
	return tree
}

func appendDatedRecords(store *historystore.Store, endIndex uint64) error {
	for index := store.GetRecordCount(); index < endIndex; index++ {
		if err := store.Append(createDatedRecord(index)); err != nil {
			return err
		}
	}
	return store.Sync()
}

// createDatedStore has half of its records in the first files, as after an upgrade.
func createDatedStore(t *testing.T, fileSystem vfs.FS) *historystore.Store {
	require.NoError(t, fileSystem.MkdirAll("/cold", 0o700))
	store := createStore(t, fileSystem, 0)
	require.NoError(t, appendDatedRecords(store, datedRecordCount/2))
	require.NoError(t, store.Compact(t.Context(), historystore.Retention{SegmentBytes: segmentBytes}, 0))
	require.NoError(t, appendDatedRecords(store, datedRecordCount))
	return store
}

func compactStore(t *testing.T, store *historystore.Store) error {
	return store.Compact(t.Context(), testRetention, protocol.Timestamp(store.GetRecordCount()))
}

// requireDatedRecords proves each record from startIndex on, which reads all three files.
func requireDatedRecords(t *testing.T, store *historystore.Store, startIndex uint64) {
	t.Helper()
	rootHash := buildDatedTree(store.GetRecordCount()).GetRootHash()
	for index := startIndex; index < store.GetRecordCount(); index += 7 {
		proof, err := store.ProveInclusion(index, &apiv1.LedgerCheckpoint{RecordCount: store.GetRecordCount(), RootHash: rootHash[:]})
		require.NoError(t, err)
		require.Equal(t, createDatedRecord(index), proof.Record)
	}
}

func listFiles(t *testing.T, fileSystem vfs.FS, directory, prefix, suffix string) []string {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) || !strings.HasSuffix(name, suffix) })
}

func TestLocalFilesStayBoundedWhileTheHistoryGrows(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := createDatedStore(t, fileSystem)
	for endIndex := uint64(datedRecordCount); endIndex <= 5*datedRecordCount; endIndex += 250 {
		require.NoError(t, appendDatedRecords(store, endIndex))
		require.NoError(t, compactStore(t, store))
		require.LessOrEqual(t, len(listFiles(t, fileSystem, "/history", "records", ".zst")), 4)
	}
	require.Less(t, len(listFiles(t, fileSystem, "/history", "hashes", ".zst")), len(listFiles(t, fileSystem, "/cold", "hashes", ""))/5)
	requireDatedRecords(t, store, 0)
}

func TestRecentRecordsNeedNoColdDirectory(t *testing.T) {
	fileSystem := vfs.NewMem()
	require.NoError(t, compactStore(t, createDatedStore(t, fileSystem)))
	require.NoError(t, fileSystem.Rename("/cold", "/unmounted"))
	store := openStore(t, fileSystem)
	require.NoError(t, store.Rewind(buildDatedTree(datedRecordCount)))
	require.NoError(t, appendDatedRecords(store, 2*datedRecordCount))
	require.ErrorContains(t, compactStore(t, store), "cold directory is unavailable")
	requireDatedRecords(t, store, datedRecordCount-200)
	_, err := store.ReadRecord(0)
	require.ErrorIs(t, err, historystore.ErrAwaitsRepair)

	require.NoError(t, fileSystem.MkdirAll("/empty", 0o700))
	require.ErrorContains(t, store.UseColdDirectory("/missing"), "create the directory /missing")
	require.ErrorContains(t, store.UseColdDirectory("/empty"), "copy the files of /cold to /empty first")
	require.NoError(t, store.UseColdDirectory("/unmounted"))
	requireDatedRecords(t, store, 0)
}

// alteringFS flips a bit of each write to the cold directory.
type alteringFS struct{ vfs.FS }

type alteringFile struct{ vfs.File }

func (f alteringFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if strings.HasPrefix(name, "/cold") {
		file = alteringFile{file}
	}
	return file, err
}

func (f alteringFile) Write(data []byte) (int, error) {
	altered := bytes.Clone(data)
	altered[len(altered)/2] ^= 1
	return f.File.Write(altered)
}

func TestNothingIsDeletedWithoutAVerifiedCopy(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := createDatedStore(t, alteringFS{fileSystem})
	require.ErrorContains(t, compactStore(t, store), "move segment 0 of records")
	require.Empty(t, listFiles(t, fileSystem, "/history", "", ".cold"))
	requireDatedRecords(t, store, 0)
}

func TestPowerLossAtAnyStepOfACompactionLosesNothing(t *testing.T) {
	const recordCount = 300
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	require.NoError(t, fileSystem.MkdirAll("/cold", 0o700))
	var images []vfs.FS
	isRecording := false
	store := createStore(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRecording && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
		}
		return nil
	})), 0)
	require.NoError(t, appendDatedRecords(store, recordCount))
	isRecording = true
	require.NoError(t, compactStore(t, store))
	require.NoError(t, appendDatedRecords(store, 2*recordCount))
	require.NoError(t, compactStore(t, store))
	isRecording = false
	require.NotEmpty(t, listFiles(t, fileSystem, "/history", "", ".cold"))
	for _, image := range images {
		recovered := openStore(t, image)
		require.NoError(t, recovered.Rewind(buildDatedTree(recordCount)))
		require.NoError(t, appendDatedRecords(recovered, 2*recordCount))
		require.NoError(t, compactStore(t, recovered))
		require.NoError(t, scrubWithPeer(recovered, nil))
	}
}

func TestDamagedOrMissingSegmentIsRepairedFromAPeer(t *testing.T) {
	intact, peer := vfs.NewCrashableMem(), createDatedStore(t, vfs.NewMem())
	require.NoError(t, compactStore(t, createDatedStore(t, intact)))
	for _, kind := range []string{"records", "offsets", "hashes"} {
		for _, directory := range []string{"/history", "/cold"} {
			for _, name := range listFiles(t, intact, directory, kind, ".zst") {
				fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
				if name[len(name)-5]%2 == 0 {
					require.NoError(t, fileSystem.Remove(directory+"/"+name))
				} else {
					file, err := fileSystem.OpenReadWrite(directory+"/"+name, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					_, err = file.WriteAt([]byte("damage"), 100)
					require.NoError(t, errors.Join(err, file.Close()))
				}
				store := openStore(t, fileSystem)
				require.NoError(t, store.Rewind(buildDatedTree(datedRecordCount)))
				require.NoError(t, scrubWithPeer(store, peer))
				require.NoError(t, compactStore(t, store))
				require.Contains(t, listFiles(t, fileSystem, directory, kind, ".zst"), name)
				requireDatedRecords(t, store, 0)
			}
		}
	}
}

func TestAnotherHistoryOverwritesSegmentsAndKeepsTheirColdFiles(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := createDatedStore(t, fileSystem)
	require.NoError(t, compactStore(t, store))
	coldNames := listFiles(t, fileSystem, "/cold", "", "")
	require.NoError(t, store.Clear())
	appendRecords(t, store, 500)
	requireRecords(t, store, 500)
	require.Equal(t, coldNames, listFiles(t, fileSystem, "/cold", "", ""))
}

func TestConversionShrinksTheFirstFileBesideAppendsAndReads(t *testing.T) {
	directory := t.TempDir()
	store, err := historystore.OpenStore(vfs.Default, directory)
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, store.Clear())
	require.NoError(t, appendDatedRecords(store, datedRecordCount))
	original, err := os.ReadFile(filepath.Join(directory, "records"))
	require.NoError(t, err)

	retention := historystore.Retention{SegmentBytes: segmentBytes}
	var tasks errgroup.Group
	tasks.Go(func() error { return store.Compact(t.Context(), retention, 0) })
	tasks.Go(func() error { return appendDatedRecords(store, 2*datedRecordCount) })
	tasks.Go(func() error { return store.WriteRecords(io.Discard, 0, datedRecordCount) })
	require.NoError(t, tasks.Wait())
	require.NoError(t, appendDatedRecords(store, 3*datedRecordCount))
	require.NoError(t, store.Compact(t.Context(), retention, 0))
	requireDatedRecords(t, store, 0)
	info, err := os.Stat(filepath.Join(directory, "records"))
	require.NoError(t, err)
	require.Zero(t, info.Size())

	file, err := os.Open(filepath.Join(directory, listFiles(t, vfs.Default, directory, "records.000000", ".zst")[0]))
	require.NoError(t, err)
	defer file.Close()
	decoder, err := zstd.NewReader(file)
	require.NoError(t, err)
	defer decoder.Close()
	expanded, err := io.ReadAll(decoder)
	require.NoError(t, err)
	require.Equal(t, original[:segmentBytes], expanded, "any zstd tool expands a segment")
}

func TestDamagedLayoutFileLosesNoRecord(t *testing.T) {
	for _, content := range []string{"", "/co", "\xff\x00{"} {
		fileSystem := vfs.NewMem()
		require.NoError(t, compactStore(t, createDatedStore(t, fileSystem)))
		require.NoError(t, historystore.WriteFile(fileSystem, "/history/"+listFiles(t, fileSystem, "/history", "layout", "")[0], []byte(content)))
		store := openStore(t, fileSystem)
		require.NoError(t, store.UseColdDirectory(testRetention.ColdDirectory))
		require.NoError(t, store.Rewind(buildDatedTree(datedRecordCount)))
		requireDatedRecords(t, store, 0)
	}
}

func TestWrongSegmentSizeIsDamage(t *testing.T) {
	fileSystem := vfs.NewMem()
	require.NoError(t, compactStore(t, createDatedStore(t, fileSystem)))
	require.NoError(t, fileSystem.Remove("/history/"+listFiles(t, fileSystem, "/history", "layout", "")[0]))
	require.ErrorIs(t, openStore(t, fileSystem).Rewind(buildDatedTree(datedRecordCount)), historystore.ErrCorrupt)
}

func TestMissingColdDirectoryMattersOnlyWithAColdSegment(t *testing.T) {
	fileSystem := vfs.NewMem()
	require.NoError(t, createDatedStore(t, fileSystem).Compact(t.Context(), historystore.Retention{SegmentBytes: testRetention.SegmentBytes}, 0))
	require.NoError(t, historystore.WriteFile(fileSystem, "/history/"+listFiles(t, fileSystem, "/history", "layout", "")[0], []byte("/damaged")))
	require.NoError(t, openStore(t, fileSystem).CheckColdDirectory(), "the scrubber would pause for good")
}

func TestReadOnlyStoreWritesNothing(t *testing.T) {
	fileSystem := vfs.NewMem()
	require.NoError(t, compactStore(t, createDatedStore(t, fileSystem)))
	// A crash has left a second form of a segment, which a writable store removes.
	name := listFiles(t, fileSystem, "/history", "records", ".zst")[0]
	require.NoError(t, historystore.WriteFile(fileSystem, "/history/"+strings.TrimSuffix(name, ".zst")+".cold", nil))
	store := openStore(t, historystore.ReadOnlyFS{FS: errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	}))})
	require.NoError(t, store.Rewind(buildDatedTree(datedRecordCount)))
	requireDatedRecords(t, store, 0)
}
