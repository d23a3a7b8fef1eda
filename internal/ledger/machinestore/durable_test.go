package machinestore_test

import (
	"bytes"
	"io"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func runLedger(t *testing.T, fileSystem vfs.FS) *machinetest.Ledger {
	ledger := machinetest.NewLedger(t, time.Minute, fileSystem, "/history")
	for range 3 {
		ledger.RunRound()
	}
	return ledger
}

func openMachine(t *testing.T, initial *apiv1.Genesis, fileSystem vfs.FS) *machinestore.Machine {
	opened, err := machinestore.Open(machinestore.Config{Genesis: initial, FS: fileSystem, Directory: "/history"})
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

func exportHistory(t *testing.T, source *machinestore.Machine) []byte {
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

// A leader that could hide an invalid reveal behind a valid one would choose that round's randomness.
func TestInvalidRevealIsFoundBeforeAValidOneOfTheSameBatch(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	applyEntry := func(entry *apiv1.Entry) {
		encoded, err := entry.MarshalVT()
		require.NoError(t, err)
		ledger.ApplyEntry(encoded)
	}
	for round := range uint64(2) {
		timeMs := int64(ledger.GetMachine().GetView().Time) + ledger.Genesis.Parameters.RoundMs
		applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_SealRound{SealRound: &apiv1.SealRound{Round: 4 + round, TimeMs: timeMs}}})
	}
	require.NoError(t, ledger.Verify())
	scheme, view := ledger.GetMachine().GetScheme(), ledger.GetMachine().GetView()
	signature, err := beacon.NewMember(scheme, 1, machinetest.DeriveKey("member", 1), nil).
		SignShare(view.BeaconState.Active, scheme.EncodeCheckpointMessage(view.UnsignedCheckpoints[1]))
	require.NoError(t, err)
	for round := range uint64(2) {
		applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: &apiv1.RevealRound{Round: 4 + round, Signature: signature}}})
	}
	require.ErrorContains(t, ledger.Verify(), "signature of round 4")
}

func TestSnapshotFixtureRestores(t *testing.T) {
	encoded, err := os.ReadFile("testdata/genesis.json")
	require.NoError(t, err)
	initial, err := genesis.Decode(encoded)
	require.NoError(t, err)
	snapshot, err := os.ReadFile("testdata/full-v1.snapshot")
	require.NoError(t, err)
	restored := openMachine(t, initial, vfs.NewMem())
	require.NoError(t, restored.Restore(bytes.NewReader(snapshot)))
	require.NoError(t, restored.Verify())
	require.EqualValues(t, 3, restored.GetMachine().GetCheckpoint().Round)
	require.EqualValues(t, 8, restored.GetHistory().GetRecordCount())
}

func TestLargeBatchIgnoresExactlyItsForgedTransactions(t *testing.T) {
	ledger, admin := runLedger(t, vfs.NewMem()), machinetest.DeriveKey("admin", 0)
	state := ledger.GetMachine().GetState()
	var commands [][]byte
	for index := range 101 {
		body := transaction.NewBody(&apiv1.Transfer{RecipientKey: admin.Public().Bytes(), Amount: 1})
		body.RequestId, body.ExpiresAtMs = transaction.NewRequestID(), int64(state.GetTime().Add(time.Minute))
		signed := transaction.Sign(admin, state.GetNetworkID(), body)
		signed.Signature[0] ^= byte(index % 3 / 2)
		commands = append(commands, machine.EncodeTransaction(signed))
	}
	results, err := ledger.Apply(0, commands)
	require.NoError(t, err)
	for index, result := range results {
		applied := result.(machine.Applied)
		require.Equal(t, index%3 == 2, applied.GetFault() != nil, index)
		require.Equal(t, index%3 != 2, bytes.Contains(applied.Record, commands[index]), index)
	}
}

func TestLocalSnapshotWithAnUnreadableHistoryIsNotCorrupt(t *testing.T) {
	fileSystem := vfs.NewMem()
	ledger := runLedger(t, fileSystem)
	saved := saveSnapshot(t, ledger, replica.ScopeLocal).Bytes()
	isFailing := true
	restarted := openMachine(t, ledger.Genesis, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})))
	err := restarted.Restore(bytes.NewReader(saved))
	require.ErrorIs(t, err, syscall.EIO)
	require.NotErrorIs(t, err, replica.ErrCorruptState)
	isFailing = false
	require.NoError(t, restarted.Restore(bytes.NewReader(saved)))
	isFailing = true
	require.ErrorIs(t, restarted.WriteRecords(io.Discard, 0, 1), replica.ErrMissingRecords)
}
