package storage

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	testDirectory    = "/data/replica"
	fixtureDirectory = "testdata/version1"
)

var (
	updateFlag  = flag.Bool("update", false, "rewrite "+lineageFixtureDirectory)
	testNetwork = protocol.NetworkID{1}
)

// summary is a comparable form of a stored state.
type summary struct {
	snapshot  string
	hardState consensus.HardState
	entries   string
}

// history is the state after each step of writeHistory.
var history = []summary{
	{},
	{"", consensus.HardState{Term: 1, Vote: 2}, "a b c"},
	{"", consensus.HardState{Term: 2, Commit: 2}, "a b C D"},
	{"state ab", consensus.HardState{Term: 2, Commit: 3}, "C D"},
	{"state ab", consensus.HardState{Term: 3, Vote: 1, Commit: 4}, "C D E"},
}

func newEntries(term, firstIndex uint64, data ...string) (entries []*raftpb.Entry) {
	for i, text := range data {
		entries = append(entries, &raftpb.Entry{Term: &term, Index: new(firstIndex + uint64(i)), Data: []byte(text)})
	}
	return entries
}

func writeText(text string) func(io.Writer) error {
	return func(writer io.Writer) error {
		_, err := io.WriteString(writer, text)
		return err
	}
}

var testMetadata = consensus.SnapshotMetadata{
	Position:   consensus.Position{Term: 1, Index: 2},
	Membership: &replicapb.Membership{Members: []*replicapb.Member{{Id: 1, Key: make([]byte, 32), Address: "ledger1.invalid:7400"}}},
}

// writeHistory returns the number of steps that succeeded.
func writeHistory(fs vfs.FS, directory string) (stepCount int, err error) {
	store, err := Open(fs, directory, testNetwork)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	if _, err := store.Load(slog.New(slog.DiscardHandler)); err != nil {
		return 0, err
	}
	for step, entries := range [][]*raftpb.Entry{
		newEntries(1, 1, "a", "b", "c"), newEntries(2, 3, "C", "D"), newEntries(2, 3, "C", "D"), newEntries(3, 5, "E"),
	} {
		write := consensus.Write{HardState: history[step+1].hardState, Entries: entries}
		if history[step+1].snapshot != history[step].snapshot {
			staged, err := store.StageSnapshot(testMetadata, writeText(history[step+1].snapshot))
			if err != nil {
				return step, err
			}
			write.Snapshot = &staged
		}
		if err := store.Write([]consensus.Write{write}); err != nil {
			return step, err
		}
	}
	return len(history) - 1, nil
}

func loadSummary(fs vfs.FS, directory string, network protocol.NetworkID) (loaded summary, err error) {
	store, err := Open(fs, directory, network)
	if err != nil {
		return loaded, err
	}
	defer store.Close()
	stored, err := store.Load(slog.New(slog.DiscardHandler))
	var texts []string
	for _, entry := range stored.Entries {
		texts = append(texts, string(entry.Data))
	}
	loaded = summary{hardState: stored.HardState, entries: strings.Join(texts, " ")}
	if index := stored.Snapshot.Position.Index; index > 0 && err == nil {
		err = store.ReadSnapshot(index, func(reader *SnapshotReader) error {
			content, err := io.ReadAll(reader)
			loaded.snapshot = string(content)
			return err
		})
	}
	return loaded, err
}

func mustLoadSummary(t *testing.T, fs vfs.FS) summary {
	loaded, err := loadSummary(fs, testDirectory, testNetwork)
	require.NoError(t, err)
	return loaded
}

func TestFailureAtEveryOperationKeepsEveryConfirmedWrite(t *testing.T) {
	for failingOperation := 0; ; failingOperation++ {
		disk, operationCount := vfs.NewCrashableMem(), 0
		stepCount, err := writeHistory(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileClose {
				return nil
			}
			if operationCount++; operationCount > failingOperation {
				return errorfs.ErrInjected
			}
			return nil
		})), testDirectory)
		allowed := history[stepCount:min(stepCount+2, len(history))]
		require.Contains(t, allowed, mustLoadSummary(t, disk.CrashClone(vfs.CrashCloneCfg{})), "power loss at operation %d", failingOperation)
		afterKill := mustLoadSummary(t, disk)
		require.Contains(t, allowed, afterKill, "kill at operation %d", failingOperation)
		require.Equal(t, afterKill, mustLoadSummary(t, disk.CrashClone(vfs.CrashCloneCfg{})), "what Load returned must be durable")
		if err == nil {
			return
		}
		require.ErrorIs(t, err, errorfs.ErrInjected)
	}
}

func readFixture(t testing.TB, name string) []byte {
	content, err := os.ReadFile(filepath.Join(fixtureDirectory, name))
	require.NoError(t, err)
	return content
}

// newFixtureDisk returns the fixture's files, with the one called name replaced by content.
func newFixtureDisk(t *testing.T, name string, content []byte) vfs.FS {
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll(testDirectory, 0o700))
	files := map[string][]byte{logName: readFixture(t, logName), getSnapshotName(2): readFixture(t, getSnapshotName(2))}
	files[name] = content
	for name, content := range files {
		file, err := disk.Create(disk.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writeAndSync(file, name, slices.Clone(content)), file.Close()))
	}
	return disk
}

func TestVersion1FixtureLoads(t *testing.T) {
	require.Equal(t, history[4], mustLoadSummary(t, newFixtureDisk(t, "unrelated", nil)))
}

func TestAnyDamageLeavesAnOlderValidState(t *testing.T) {
	snapshotOnly := summary{snapshot: "state ab", hardState: consensus.HardState{Term: 1, Commit: 2}}
	for name, allowed := range map[string][]summary{logName: {snapshotOnly, history[3]}, getSnapshotName(2): {{}}} {
		intact := readFixture(t, name)
		for offset := range intact {
			flipped := slices.Clone(intact)
			flipped[offset] ^= 1 << (offset % 8)
			for _, damaged := range [][]byte{flipped, intact[:offset]} {
				require.Contains(t, allowed, mustLoadSummary(t, newFixtureDisk(t, name, damaged)), "%s at offset %d", name, offset)
			}
		}
	}
}

func TestDamagedSnapshotIsSetAsideNotDeleted(t *testing.T) {
	disk := newFixtureDisk(t, getSnapshotName(2), []byte("damaged"))
	mustLoadSummary(t, disk)
	names, err := disk.List(disk.PathJoin(testDirectory, quarantineName))
	require.NoError(t, err)
	require.ElementsMatch(t, []string{logName, getSnapshotName(2)}, names)
}

func TestIntactFilesOfAnotherNetworkOrVersionAreRefusedAndKept(t *testing.T) {
	disk := newFixtureDisk(t, "unrelated", nil)
	_, err := loadSummary(disk, testDirectory, protocol.NetworkID{2})
	require.ErrorContains(t, err, "belongs to network")
	require.Equal(t, history[4], mustLoadSummary(t, disk))

	header, err := (&recordEncoder{checksum: logChecksumSeed}).appendMessage(nil, &replicapb.FileHeader{FormatVersion: FormatVersion + 1})
	require.NoError(t, err)
	_, err = loadSummary(newFixtureDisk(t, logName, header), testDirectory, testNetwork)
	require.ErrorContains(t, err, "format version 3")
}

func TestDirectoryIsLocked(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(vfs.Default, directory, testNetwork)
	require.NoError(t, err)
	defer store.Close()
	_, err = Open(vfs.Default, directory, testNetwork)
	require.ErrorContains(t, err, "another process")
}

func TestSnapshotRoundTripsAroundTheChunkSize(t *testing.T) {
	for _, size := range []int{0, 1, snapshotChunkBytes - 1, snapshotChunkBytes, 2*snapshotChunkBytes + 1} {
		var stream bytes.Buffer
		require.NoError(t, EncodeSnapshot(&stream, testNetwork, testMetadata, writeText(strings.Repeat("x", size))))
		stream.WriteString("next")
		reader, err := NewSnapshotReader(&stream, testNetwork)
		require.NoError(t, err)
		content, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Len(t, content, size)
		require.Equal(t, "next", stream.String())
	}
}

func FuzzDecodeFiles(f *testing.F) {
	f.Add(readFixture(f, logName))
	f.Add(readFixture(f, getSnapshotName(2)))
	f.Fuzz(func(_ *testing.T, data []byte) {
		_, _ = decodeLog(bytes.NewReader(data), testNetwork)
		_ = new(logContent).applyRecord(data) // The checksum keeps the fuzzer from reaching this through decodeLog.
		if reader, err := NewSnapshotReader(bytes.NewReader(data), testNetwork); err == nil {
			_ = reader.copyTo(io.Discard)
		}
	})
}
