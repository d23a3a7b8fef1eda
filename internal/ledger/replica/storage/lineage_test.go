package storage

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

const lineageFixtureDirectory = "testdata/version2"

var (
	testLineage      = &replicapb.Lineage{Id: 7, Name: "restored", StartedAtMs: 1000}
	testIntroduction = &replicapb.Introduction{IssuerId: 2, Member: testMetadata.Membership.Members[0], Lineage: testLineage, MembershipIndex: 1, Signature: []byte{1}}
)

func loadDirectory(t *testing.T, directory string) (*Store, consensus.StoredState) {
	store, err := Open(vfs.Default, directory, testNetwork)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	stored, err := store.Load(slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return store, stored
}

func copyLineageFixture(t *testing.T) (directory string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(lineageFixtureDirectory)))
	return directory
}

func TestVersion2FixtureLoads(t *testing.T) {
	if *updateFlag {
		require.NoError(t, os.RemoveAll(lineageFixtureDirectory))
		store, err := Open(vfs.Default, lineageFixtureDirectory, testNetwork)
		require.NoError(t, err)
		metadata := testMetadata
		metadata.Lineage = testLineage
		require.NoError(t, errors.Join(
			store.Initialize(metadata, writeText("state ab")),
			store.Write([]consensus.Write{{Lineage: testLineage, HardState: consensus.HardState{Term: 2}, Entries: newEntries(2, 3, "C")}}),
			store.WriteIntroductions([]*replicapb.Introduction{testIntroduction}),
			store.Close(), os.Remove(filepath.Join(lineageFixtureDirectory, lockName))))
	}
	store, stored := loadDirectory(t, copyLineageFixture(t))
	require.True(t, testLineage.EqualVT(stored.Lineage) && testLineage.EqualVT(stored.Snapshot.Lineage))
	require.Len(t, stored.Entries, 1)
	introductions, err := store.ReadIntroductions()
	require.NoError(t, err)
	require.True(t, testIntroduction.EqualVT(introductions[0]))
}

func TestSnapshotOfAnotherLineageLeavesAnEmptyReplica(t *testing.T) {
	directory, name := copyLineageFixture(t), getSnapshotName(testMetadata.Position.Index)
	require.NoError(t, os.WriteFile(filepath.Join(directory, name), readFixture(t, name), 0o600))
	_, stored := loadDirectory(t, directory)
	require.Zero(t, stored)
}

func TestLogThatLostEveryEntryIsNotTakenForANewLineage(t *testing.T) {
	start := consensus.NewLineageStart(testLineage, nil)
	directory := t.TempDir()
	store, err := Open(vfs.Default, directory, testNetwork)
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Initialize(start, writeText("state")), store.Close()))
	store, stored := loadDirectory(t, directory)
	require.True(t, stored.Snapshot.IsLineageStart())
	require.NoError(t, store.Write([]consensus.Write{{Lineage: testLineage, HardState: consensus.HardState{Term: 2}, Entries: newEntries(2, 2, "B")}}))

	log, err := os.ReadFile(filepath.Join(directory, logName))
	require.NoError(t, err)
	for size := range log {
		require.NoError(t, os.WriteFile(filepath.Join(directory, logName), log[:size], 0o600))
		_, err := store.Read(slog.New(slog.DiscardHandler))
		require.ErrorIs(t, err, ErrCorrupt, "log of %d bytes", size)
	}
}

func TestUnreadableFileFailsTheStartAndLosesNothing(t *testing.T) {
	_, expected := loadDirectory(t, copyLineageFixture(t))
	for _, name := range []string{logName, snapshotPrefix, introductionsName} {
		fileSystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead && strings.HasPrefix(filepath.Base(operation.Path), name) {
				return syscall.EIO
			}
			return nil
		}))
		directory := copyLineageFixture(t)
		store, err := Open(fileSystem, directory, testNetwork)
		require.NoError(t, err)
		_, introductionsErr := store.ReadIntroductions()
		_, err = store.Load(slog.New(slog.DiscardHandler))
		require.ErrorIs(t, errors.Join(err, introductionsErr), ErrUnreadable, name)
		require.NoError(t, store.Close())

		_, stored := loadDirectory(t, directory)
		require.Equal(t, expected.Snapshot.Position, stored.Snapshot.Position, name)
		require.Equal(t, expected.HardState, stored.HardState, name)
		require.Len(t, stored.Entries, len(expected.Entries), name)
	}
}
