package machinestore_test

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/verifier"
)

// repeatTransfer returns a ledger of rules 2 whose last two records are repeats that paid a fee.
func repeatTransfer(t *testing.T, fileSystem vfs.FS) *machinetest.Ledger {
	ledger := machinetest.NewLedgerWithRules(t, time.Minute, 2, fileSystem, "/history")
	admin, payer := machinetest.DeriveKey("admin", 0), machinetest.DeriveKey("payer", 0)
	ledger.Submit(admin, transaction.NewBody(&apiv1.Transfer{RecipientKey: payer.Public().Bytes(), RecipientChecked: true, Amount: 1000}))
	body := transaction.NewBody(&apiv1.Transfer{RecipientKey: admin.Public().Bytes(), Amount: 100})
	ledger.Submit(payer, body)
	ledger.RunRound()
	for range 2 {
		body.ExpiresAtMs += 1000
		ledger.ApplyEntry(machine.EncodeTransaction(transaction.Sign(payer, ledger.GetMachine().GetState().GetNetworkID(), body)))
	}
	require.Len(t, ledger.GetMachine().GetState().GetDeferredFees(), 2)
	return ledger
}

func captureSnapshot(t *testing.T, source *machinestore.Machine, scope replica.SnapshotScope) []byte {
	snapshot, err := source.Snapshot(scope)
	require.NoError(t, err)
	var saved bytes.Buffer
	require.NoError(t, snapshot.Save(&saved))
	return saved.Bytes()
}

// removeDeferredFees returns the snapshot as the second release wrote it.
func removeDeferredFees(t *testing.T, snapshot []byte) []byte {
	reader := bufio.NewReader(bytes.NewReader(snapshot))
	require.NoError(t, protodelim.UnmarshalFrom(reader, new(apiv1.MachineSnapshot)))
	state, err := io.ReadAll(reader)
	require.NoError(t, err)
	preambleEnd, record := 4+binary.BigEndian.Uint32(state), new(statepb.SnapshotRecord)
	require.NoError(t, record.UnmarshalVT(state[4:preambleEnd]))
	record.GetPreamble().DeferredFees = nil
	preamble, _ := record.MarshalVT()
	return slices.Concat(snapshot[:len(snapshot)-len(state)], binary.BigEndian.AppendUint32(nil, uint32(len(preamble))), preamble, state[preambleEnd:])
}

// runRounds returns the entries of two rounds, as the Raft log holds them.
func runRounds(t *testing.T, ledger *machinetest.Ledger) (entries [][]byte) {
	firstIndex := ledger.GetMachine().GetRecordCount()
	ledger.RunRound()
	ledger.RunRound()
	require.NoError(t, ledger.GetHistory().ScanRecords(firstIndex, ledger.GetMachine().GetRecordCount(), func(_ uint64, encoded []byte) error {
		record := new(apiv1.HistoryRecord)
		err := record.UnmarshalVT(encoded)
		entries = append(entries, record.Entry)
		return err
	}))
	return entries
}

// replayLog applies entries, leaves their records on the disk, and checks the signatures among them.
func replayLog(t *testing.T, node *machinestore.Machine, entries [][]byte) error {
	_, err := node.Apply(0, entries)
	require.NoError(t, err)
	require.NoError(t, node.GetHistory().Sync())
	return node.Verify()
}

func restoreMachine(t *testing.T, initial *apiv1.Genesis, fileSystem vfs.FS, snapshot []byte) *machinestore.Machine {
	restored := openMachine(t, initial, fileSystem)
	require.NoError(t, restored.Restore(bytes.NewReader(snapshot)))
	return restored
}

func TestSnapshotAfterARepeatContinuesTheHistory(t *testing.T) {
	ledger := repeatTransfer(t, vfs.NewMem())
	backup := captureSnapshot(t, ledger.Machine, replica.ScopeFull)
	entries := runRounds(t, ledger)
	for name, snapshot := range map[string][]byte{"this release": backup, "the second release": removeDeferredFees(t, backup)} {
		restored := restoreMachine(t, ledger.Genesis, vfs.NewMem(), snapshot)
		require.NoError(t, replayLog(t, restored, entries), name)
		require.Equal(t, exportHistory(t, ledger.Machine), exportHistory(t, restored), name)
	}
}

func TestDirectoryOfAFailedStartOpens(t *testing.T) {
	fileSystem := vfs.NewMem()
	ledger := repeatTransfer(t, fileSystem)
	snapshot := removeDeferredFees(t, captureSnapshot(t, ledger.Machine, replica.ScopeLocal))
	entries := runRounds(t, ledger)
	expected := exportHistory(t, ledger.Machine)

	secondRelease := restoreMachine(t, ledger.Genesis, fileSystem, snapshot)
	secondRelease.GetMachine().GetState().SetDeferredFees(nil)
	require.ErrorIs(t, replayLog(t, secondRelease, entries), history.ErrDiverged)

	restarted := restoreMachine(t, ledger.Genesis, fileSystem, snapshot)
	require.NoError(t, replayLog(t, restarted, entries))
	require.Equal(t, expected, exportHistory(t, restarted))
}

// The second release signed such a history after a restore, or when every node restarted before the next round.
func TestHistoryThatWasSignedWithoutItsDeferredFeesOpensAndVerifies(t *testing.T) {
	for name, startsLineage := range map[string]bool{"restart": false, "restore": true} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			ledger := repeatTransfer(t, fileSystem)
			if startsLineage {
				ledger.ApplyEntry(machine.EncodeLineage(&apiv1.Lineage{Id: 1, Name: "restored", StartedAtMs: 1, FirstRecordIndex: ledger.GetMachine().GetRecordCount()}))
			}
			scope := replica.ScopeLocal
			if startsLineage { // The start of the lineage suffices, so use a node that has no later record.
				scope, fileSystem = replica.ScopeFull, vfs.NewMem()
			}
			snapshot := removeDeferredFees(t, captureSnapshot(t, ledger.Machine, scope))
			ledger.GetMachine().GetState().SetDeferredFees(nil)
			entries := runRounds(t, ledger)
			export := exportHistory(t, ledger.Machine)

			require.NoError(t, replayLog(t, restoreMachine(t, ledger.Genesis, fileSystem, snapshot), entries))
			report, err := verifier.Verify(t.Context(), bytes.NewReader(export), verifier.Options{})
			require.NoError(t, err)
			require.Contains(t, report.Caveats[len(report.Caveats)-1], "does not list the fees of 2 repeated")
		})
	}
}

func TestOnlyDeferredFeesMayBeMissingFromARecord(t *testing.T) {
	ledger := repeatTransfer(t, vfs.NewMem())
	snapshot := captureSnapshot(t, ledger.Machine, replica.ScopeFull)
	payer := machinetest.DeriveKey("payer", 0)
	applied := ledger.Submit(payer, transaction.NewBody(&apiv1.Transfer{RecipientKey: payer.Public().Bytes(), Amount: 1}))
	for omittedCount, isAccepted := range []bool{true, true, true, false} {
		record, outcome := new(apiv1.HistoryRecord), new(apiv1.Outcome)
		require.NoError(t, record.UnmarshalVT(applied.Record))
		require.NoError(t, outcome.UnmarshalVT(record.Outcome))
		moved := outcome.Events[0].GetMoneyMoved()
		moved.Movements = moved.Movements[omittedCount:]
		record.Outcome, _ = outcome.MarshalVT()
		encoded, _ := record.MarshalVT()
		entry, err := machine.DecodeEntry(record.Entry)
		require.NoError(t, err)
		replayed := restoreMachine(t, ledger.Genesis, vfs.NewMem(), snapshot).GetMachine().ApplyRecorded(entry, encoded)
		require.Equal(t, isAccepted, bytes.Equal(encoded, replayed.Record), "%d movements omitted", omittedCount)
	}
}

func TestDamagedRecordBelowASnapshotOfTheSecondRelease(t *testing.T) {
	restoreWithDamage := func(ledger *machinetest.Ledger, fileSystem vfs.FS, recordIndex uint64) error {
		snapshot := removeDeferredFees(t, captureSnapshot(t, ledger.Machine, replica.ScopeLocal))
		var frames bytes.Buffer
		require.NoError(t, ledger.GetHistory().WriteRecords(&frames, 0, recordIndex+1))
		file, err := fileSystem.OpenReadWrite("/history/records", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{^frames.Bytes()[frames.Len()-1]}, int64(frames.Len()-1))
		require.NoError(t, errors.Join(err, file.Close()))
		return openMachine(t, ledger.Genesis, fileSystem).Restore(bytes.NewReader(snapshot))
	}
	t.Run("is left to the scrubber if no request was repeated", func(t *testing.T) {
		fileSystem := vfs.NewMem()
		ledger := machinetest.NewLedgerWithRules(t, time.Minute, 2, fileSystem, "/history")
		require.NoError(t, restoreWithDamage(ledger, fileSystem, ledger.GetMachine().GetRecordCount()-1))
	})
	t.Run("makes the node fetch the state if the deferred fees depend on it", func(t *testing.T) {
		for _, distanceFromEnd := range []uint64{1, 6} {
			fileSystem := vfs.NewMem()
			ledger := repeatTransfer(t, fileSystem)
			require.ErrorIs(t, restoreWithDamage(ledger, fileSystem, ledger.GetMachine().GetRecordCount()-distanceFromEnd), replica.ErrCorruptState)
		}
	})
}
