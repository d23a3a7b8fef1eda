package historystore_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
)

var errNoCopy = errors.New("the peer has no copy of the record")

// scrubWithPeer runs passes until no damage is known. peer may be nil.
func scrubWithPeer(store, peer *historystore.Store) error {
	for scrubber := historystore.NewScrubber(store); ; {
		if isComplete, err := scrubber.Step(700); err != nil || isComplete && !store.IsDamaged() {
			return err
		}
		request := scrubber.GetRepairRequest()
		if request == nil {
			continue
		}
		if peer == nil || peer.AnswerRepairRequest(request) == nil {
			return errNoCopy
		}
		if _, err := scrubber.ReceiveRepair(peer.AnswerRepairRequest(request)); err != nil {
			return err
		}
	}
}

func readStoreFile(t *testing.T, fileSystem vfs.FS, name string) []byte {
	file, err := fileSystem.Open("/history/" + name)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return content
}

func TestDamageToAnyByteIsRepairedOrRefusedAtTheStart(t *testing.T) {
	const recordCount = 21
	intactFileSystem := vfs.NewCrashableMem()
	peer, refusedCount := createStore(t, intactFileSystem, recordCount), 0
	for _, name := range []string{"records", "offsets", "hashes"} {
		expected := readStoreFile(t, intactFileSystem, name)
		for offset := range expected {
			fileSystem := intactFileSystem.CrashClone(vfs.CrashCloneCfg{})
			overwriteByte(t, fileSystem, name, int64(offset))
			store := openStore(t, fileSystem)
			if errors.Is(store.Rewind(buildTree(recordCount)), historystore.ErrCorrupt) {
				refusedCount++
				continue
			}
			require.NoError(t, scrubWithPeer(store, peer))
			require.Equal(t, expected, readStoreFile(t, fileSystem, name), "%s after damage at offset %d", name, offset)
		}
	}
	require.LessOrEqual(t, refusedCount, 4+2*8+32, "only the last length, the last two offsets and one hash are needed to start")
}

func TestDamagedStoreKeepsAppendingAndServesNoWrongValue(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := createStore(t, fileSystem, 100)
	overwriteByte(t, fileSystem, "records", 6)
	overwriteByte(t, fileSystem, "hashes", 2*32)
	_, err := store.ReadRecord(0)
	require.ErrorIs(t, err, historystore.ErrAwaitsRepair)
	_, err = store.GetRootHash(2)
	require.ErrorIs(t, err, historystore.ErrAwaitsRepair)
	appendRecords(t, store, 120)
	require.ErrorIs(t, scrubWithPeer(store, store), errNoCopy)
	require.True(t, store.IsDamaged())

	require.NoError(t, scrubWithPeer(store, createStore(t, vfs.NewMem(), 1)))
	requireRecords(t, store, 120)
	for recordCount := range uint64(121) {
		root, err := store.GetRootHash(recordCount)
		require.NoError(t, err)
		require.Equal(t, buildTree(recordCount).GetRootHash(), root)
	}
}

func TestRecordLargerThanOneMessageIsRepaired(t *testing.T) {
	fileSystem, record := vfs.NewMem(), bytes.Repeat([]byte("settlement"), 300_000)
	store, peer := createStore(t, fileSystem, 3), createStore(t, vfs.NewMem(), 3)
	require.NoError(t, errors.Join(store.Append(record), peer.Append(record), store.Sync()))
	overwriteByte(t, fileSystem, "records", 2_000_000)
	require.NoError(t, scrubWithPeer(store, peer))
	repaired, err := store.ReadRecord(3)
	require.NoError(t, err)
	require.True(t, bytes.Equal(record, repaired))
}

func TestRecordOfAnotherHistoryFailsTheStoreUntilItIsReplaced(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := createStore(t, fileSystem, 100)
	var transfer bytes.Buffer
	require.NoError(t, store.WriteRecords(&transfer, 0, 100))
	file, err := fileSystem.OpenReadWrite("/history/records", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(history.AppendFrame(nil, 0, bytes.ToUpper(createRecord(0))), 0)
	require.NoError(t, errors.Join(err, file.Close()))
	require.ErrorIs(t, scrubWithPeer(store, nil), historystore.ErrCorrupt)
	require.ErrorIs(t, store.Append(createRecord(100)), historystore.ErrCorrupt)

	store = openStore(t, fileSystem)
	require.ErrorIs(t, store.Rewind(buildTree(100)), historystore.ErrCorrupt)
	require.ErrorIs(t, store.ReplaceRecords(bytes.NewReader(transfer.Bytes()[:500]), buildTree(100)), history.ErrTruncated)
	require.NoError(t, store.ReplaceRecords(&transfer, buildTree(100)))
	requireRecords(t, store, 100)
}

func TestRepairFromACopyTakesOnlyTheDamagedRecords(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := createStore(t, fileSystem, 100)
	frames := readStoreFile(t, fileSystem, "records")
	overwriteByte(t, fileSystem, "records", 6)
	overwriteByte(t, fileSystem, "records", 2000)
	frames[1000] ^= 1
	repair := func(frames []byte) error {
		_, err := openStore(t, fileSystem).RepairFromCopy(buildTree(100), bytes.NewReader(frames))
		return err
	}
	damaged := readStoreFile(t, fileSystem, "records")
	otherHistory := bytes.Clone(frames)
	copy(otherHistory, history.AppendFrame(nil, 0, bytes.ToUpper(createRecord(0))))
	require.ErrorContains(t, repair(otherHistory), "another history")
	require.ErrorContains(t, repair(frames[:1500]), "no intact copy of record")
	require.Equal(t, damaged, readStoreFile(t, fileSystem, "records"), "a failed repair writes nothing")
	require.NoError(t, repair(frames))
	requireRecords(t, store, 100)

	require.NoError(t, fileSystem.RemoveAll("/history"))
	frames[1000] ^= 1
	require.NoError(t, repair(frames))
	store = openStore(t, fileSystem)
	require.NoError(t, store.Rewind(buildTree(100)))
	requireRecords(t, store, 100)
}

func TestScrubRepairsDamageBesideARecordThatNoPeerHolds(t *testing.T) {
	const recordCount, lostIndex = 21, 5
	sharedFileSystem := vfs.NewCrashableMem()
	peer := createStore(t, sharedFileSystem, recordCount)
	lostEndOffset := int64(binary.BigEndian.Uint64(readStoreFile(t, sharedFileSystem, "offsets")[8*lostIndex:]))
	overwriteByte(t, sharedFileSystem, "records", lostEndOffset-1)
	require.NoError(t, peer.Sync())
	names, unrepairedCount := []string{"records", "offsets", "hashes"}, 0
	for _, name := range names {
		for offset := range readStoreFile(t, sharedFileSystem, name) {
			fileSystem := sharedFileSystem.CrashClone(vfs.CrashCloneCfg{})
			store := openStore(t, fileSystem)
			require.NoError(t, store.Rewind(buildTree(recordCount)))
			if name != "records" || int64(offset) != lostEndOffset-1 {
				overwriteByte(t, fileSystem, name, int64(offset))
			}
			for scrubber, step := historystore.NewScrubber(store), 0; step < 10; step++ {
				isComplete, err := scrubber.Step(1 << 20)
				require.NoError(t, err)
				require.False(t, isComplete)
				isUsed := false
				if request := scrubber.GetRepairRequest(); request != nil && peer.AnswerRepairRequest(request) != nil {
					isUsed, err = scrubber.ReceiveRepair(peer.AnswerRepairRequest(request))
					require.NoError(t, err)
				}
				if !isUsed {
					scrubber.SkipRecord()
				}
			}
			require.True(t, store.IsDamaged())
			for _, checkedName := range names {
				actual, expected := readStoreFile(t, fileSystem, checkedName), readStoreFile(t, sharedFileSystem, checkedName)
				if checkedName == name && actual[offset] != expected[offset] {
					actual[offset] = expected[offset]
					unrepairedCount++
				}
				require.Equal(t, expected, actual, "%s after damage to %s at offset %d", checkedName, name, offset)
			}
		}
	}
	lostFrameSize := len(createRecord(lostIndex)) + history.FrameOverhead
	require.LessOrEqual(t, unrepairedCount, lostFrameSize+8+8*32, "only the lost frame, its offset and the hashes of its proof stay damaged")
}
