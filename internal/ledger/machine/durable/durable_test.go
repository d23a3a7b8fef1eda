package durable_test

import (
	"bytes"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine/durable"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/replica"
)

var updateFixtures = flag.Bool("update", false, "rewrite the fixtures in testdata")

func runLedger(t *testing.T, fileSystem vfs.FS) *machinetest.Ledger {
	ledger := machinetest.NewLedger(t, time.Minute, fileSystem, "/history")
	for range 3 {
		ledger.RunRound()
	}
	return ledger
}

func openMachine(t *testing.T, initial *apiv1.Genesis, fileSystem vfs.FS) *durable.Machine {
	opened, err := durable.Open(durable.Config{Genesis: initial, FS: fileSystem, Directory: "/history"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// saveSnapshot runs another round between Snapshot and Save, which the snapshot must not reflect.
func saveSnapshot(t *testing.T, ledger *machinetest.Ledger, scope replica.SnapshotScope) *bytes.Buffer {
	snapshot, err := ledger.Snapshot(scope)
	require.NoError(t, err)
	ledger.RunRound()
	var saved bytes.Buffer
	require.NoError(t, snapshot.Save(&saved))
	require.NoError(t, snapshot.Close())
	return &saved
}

func exportHistory(t *testing.T, source *durable.Machine) []byte {
	var export bytes.Buffer
	current := source.GetMachine()
	require.NoError(t, source.GetHistory().WriteExport(&export, current.GetState().GetGenesis(), current.GetCheckpoint()))
	return export.Bytes()
}

func TestFullSnapshotGivesAWipedNodeTheHistory(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	expected := exportHistory(t, ledger.Machine)
	wiped := openMachine(t, ledger.Genesis, vfs.NewMem())
	require.NoError(t, wiped.Restore(saveSnapshot(t, ledger, replica.ScopeFull)))
	require.Equal(t, expected, exportHistory(t, wiped))
	require.Equal(t, ledger.GetRequirements(), wiped.GetRequirements())
}

func TestLocalSnapshotSurvivesPowerLoss(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	ledger := runLedger(t, fileSystem)
	expected := exportHistory(t, ledger.Machine)
	saved := saveSnapshot(t, ledger, replica.ScopeLocal)
	restarted := openMachine(t, ledger.Genesis, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, restarted.Restore(saved))
	require.Equal(t, expected, exportHistory(t, restarted))
	require.Equal(t, restarted.GetMachine().GetRecordCount(), restarted.GetHistory().GetRecordCount())
}

func TestLocalSnapshotWithoutItsHistoryIsCorrupt(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	wiped := openMachine(t, ledger.Genesis, vfs.NewMem())
	require.ErrorIs(t, wiped.Restore(saveSnapshot(t, ledger, replica.ScopeLocal)), replica.ErrCorruptState)
	require.NoError(t, wiped.Reset())
	require.NoError(t, wiped.Restore(saveSnapshot(t, ledger, replica.ScopeFull)))
}

func TestSnapshotFixtureRestores(t *testing.T) {
	const genesisPath, snapshotPath = "testdata/genesis.json", "testdata/full-v1.snapshot"
	if *updateFixtures {
		ledger := runLedger(t, vfs.NewMem())
		encoded, err := genesis.Encode(ledger.Genesis)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(genesisPath, encoded, 0o644))
		require.NoError(t, os.WriteFile(snapshotPath, saveSnapshot(t, ledger, replica.ScopeFull).Bytes(), 0o644))
	}
	encoded, err := os.ReadFile(genesisPath)
	require.NoError(t, err)
	initial, err := genesis.Decode(encoded)
	require.NoError(t, err)
	snapshot, err := os.ReadFile(snapshotPath)
	require.NoError(t, err)
	restored := openMachine(t, initial, vfs.NewMem())
	require.NoError(t, restored.Restore(bytes.NewReader(snapshot)))
	require.EqualValues(t, 3, restored.GetMachine().GetCheckpoint().Round)
	require.EqualValues(t, 8, restored.GetHistory().GetRecordCount())
}
