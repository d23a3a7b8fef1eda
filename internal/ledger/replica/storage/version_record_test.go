package storage

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
)

func TestRecordedVersionRefusesOlderReleasesUntilASnapshotCoversIt(t *testing.T) {
	directory := t.TempDir()
	load := func() (*Store, consensus.StoredState) {
		store, err := Open(vfs.Default, directory, testNetwork)
		require.NoError(t, err)
		stored, err := store.Load(slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return store, stored
	}
	loadAs := func(maxMachineVersion uint32) error {
		store, err := Open(vfs.Default, directory, testNetwork)
		require.NoError(t, err)
		store.MaxMachineVersion = maxMachineVersion
		stored, err := store.Load(slog.New(slog.DiscardHandler))
		require.True(t, err != nil || stored.HardState.Term == 1)
		return errors.Join(err, store.Close())
	}
	saveSnapshot := func(index uint64) {
		store, stored := load()
		staged, err := store.StageSnapshot(consensus.SnapshotMetadata{Position: consensus.Position{Term: 1, Index: index}}, writeText("state"))
		require.NoError(t, err)
		require.NoError(t, store.Write([]consensus.Write{{Snapshot: &staged, HardState: stored.HardState, Entries: stored.Entries[1:]}}))
		require.NoError(t, store.Close())
	}
	store, _ := load()
	require.NoError(t, store.Write([]consensus.Write{{HardState: consensus.HardState{Term: 1}, Entries: newEntries(1, 1, "a", "b")}}))
	require.NoError(t, errors.Join(store.RecordMachineVersion(6, 2), store.Close()))
	log, err := os.ReadFile(filepath.Join(directory, logName))
	require.NoError(t, err)

	require.ErrorContains(t, loadAs(5), "requires rules 6")
	kept, err := os.ReadFile(filepath.Join(directory, logName))
	require.NoError(t, err)
	require.Equal(t, log, kept)
	require.NoError(t, loadAs(6))
	saveSnapshot(1)
	require.ErrorContains(t, loadAs(5), "requires rules 6")
	saveSnapshot(2)
	require.NoError(t, loadAs(5))
}
