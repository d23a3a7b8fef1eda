package machinestore_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

var adminKey, recipientKey = machinetest.DeriveKey("admin", 0), machinetest.DeriveKey("recipient", 0).Public()

func newTransfer(amount uint64) *apiv1.TransactionBody {
	return transaction.NewBody(&apiv1.Transfer{RecipientKey: recipientKey.Bytes(), Amount: amount, RecipientChecked: true})
}

func openEmptyMachine(t *testing.T, initial *apiv1.Genesis, fileSystem vfs.FS) *machinestore.Machine {
	opened := openMachine(t, initial, fileSystem)
	require.NoError(t, opened.Reset())
	return opened
}

// startCatchUp returns the records that source sends for it.
func startCatchUp(t *testing.T, receiver, source *machinestore.Machine) (_ replica.CatchUp, heldCount uint64, frames *bytes.Buffer) {
	catchUp := receiver.StartCatchUp()
	head, err := catchUp.Open()
	require.NoError(t, err)
	frames = new(bytes.Buffer)
	require.NoError(t, source.WriteRecords(frames, head.RecordCount, source.GetHead().RecordCount))
	return catchUp, head.RecordCount, frames
}

func installState(t *testing.T, receiver *machinestore.Machine, catchUp replica.CatchUp) {
	var snapshot bytes.Buffer
	require.NoError(t, catchUp.Save(&snapshot))
	require.NoError(t, catchUp.Close())
	require.NoError(t, receiver.Restore(&snapshot))
	require.NoError(t, receiver.Verify())
}

func runCatchUp(t *testing.T, receiver, source *machinestore.Machine) (heldCount uint64) {
	catchUp, heldCount, frames := startCatchUp(t, receiver, source)
	require.NoError(t, catchUp.ReadRecords(frames, source.GetHead()))
	installState(t, receiver, catchUp)
	require.Equal(t, exportHistory(t, source), exportHistory(t, receiver))
	return heldCount
}

func TestLaggingMachineReceivesOnlyTheMissingRecords(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	receiver := openEmptyMachine(t, ledger.Genesis, vfs.NewMem())
	require.Zero(t, runCatchUp(t, receiver, ledger.Machine))
	earlierCount := ledger.GetHead().RecordCount
	ledger.Submit(adminKey, newTransfer(5))
	ledger.RunRound()
	require.Equal(t, earlierCount, runCatchUp(t, receiver, ledger.Machine))
	require.EqualValues(t, 5, receiver.GetMachine().GetState().GetBalance(recipientKey))
}

func TestCatchUpResumesAfterEachLostConnectionAndPowerLoss(t *testing.T) {
	const bytesPerConnection = 2000
	ledger, disk := runLedger(t, vfs.NewMem()), vfs.NewCrashableMem()
	for range 50 {
		ledger.Submit(adminKey, newTransfer(1))
		ledger.RunRound()
	}
	for previousCount := -1; ; disk = disk.CrashClone(vfs.CrashCloneCfg{}) {
		receiver := openEmptyMachine(t, ledger.Genesis, disk)
		catchUp, heldCount, frames := startCatchUp(t, receiver, ledger.Machine)
		require.Greater(t, int(heldCount), previousCount)
		if previousCount = int(heldCount); frames.Len() <= bytesPerConnection {
			require.Positive(t, runCatchUp(t, receiver, ledger.Machine))
			return
		}
		require.ErrorIs(t, catchUp.ReadRecords(io.LimitReader(frames, bytesPerConnection), ledger.GetHead()), replica.ErrBadTransfer)
		require.NoError(t, catchUp.Close())
	}
}

func TestStateInAPeersFullSnapshotIsNeverInstalled(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	// The history stays the true one, so every root and signature holds.
	state := ledger.GetMachine().GetState()
	body := newTransfer(1000)
	body.RequestId, body.ExpiresAtMs = make([]byte, transaction.RequestIDSize), int64(state.GetTime().Add(time.Minute))
	unrecorded, err := transaction.Decode(transaction.Sign(adminKey, state.GetNetworkID(), body))
	require.NoError(t, err)
	state.ApplyChecked(unrecorded)
	require.EqualValues(t, 1000, state.GetBalance(recipientKey))

	receiver := openEmptyMachine(t, ledger.Genesis, vfs.NewMem())
	catchUp, _, _ := startCatchUp(t, receiver, ledger.Machine)
	expectedHead := ledger.GetHead()
	require.NoError(t, catchUp.ReadFullSnapshot(saveSnapshot(t, ledger, replica.ScopeFull)))
	installState(t, receiver, catchUp)
	require.True(t, expectedHead.EqualVT(receiver.GetHead()))
	require.Zero(t, receiver.GetMachine().GetState().GetBalance(recipientKey))
}

func TestCatchUpStoresNoForgedRecord(t *testing.T) {
	for expectedText, forge := range map[string]func(*machinetest.Ledger){
		"signature": func(ledger *machinetest.Ledger) {
			body, state := newTransfer(1), ledger.GetMachine().GetState()
			body.RequestId, body.ExpiresAtMs = make([]byte, transaction.RequestIDSize), int64(state.GetTime().Add(time.Minute))
			signed := transaction.Sign(adminKey, state.GetNetworkID(), body)
			clear(signed.Signature)
			ledger.ApplyEntry(machine.EncodeTransaction(signed))
		},
		"round 4": func(ledger *machinetest.Ledger) {
			honest := runLedger(t, vfs.NewMem())
			honest.RunRound()
			encodedSeal, err := honest.GetHistory().ReadRecord(ledger.GetHead().RecordCount)
			require.NoError(t, err)
			seal := new(apiv1.HistoryRecord)
			require.NoError(t, seal.UnmarshalVT(encodedSeal))
			ledger.ApplyEntry(seal.Entry)
			reveal := &apiv1.RevealRound{Round: 4, Signature: ledger.GetMachine().GetCheckpoint().Signature}
			encoded, _ := (&apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: reveal}}).MarshalVT()
			ledger.ApplyEntry(encoded)
		},
		"starts a lineage": func(ledger *machinetest.Ledger) {
			ledger.ApplyEntry(machine.EncodeLineage(&apiv1.Lineage{Id: 1, Name: "forged", StartedAtMs: 1, FirstRecordIndex: ledger.GetHead().RecordCount}))
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			ledger := runLedger(t, vfs.NewMem())
			receiver := openEmptyMachine(t, ledger.Genesis, vfs.NewMem())
			runCatchUp(t, receiver, ledger.Machine)
			forge(ledger)
			catchUp, _, frames := startCatchUp(t, receiver, ledger.Machine)
			err := catchUp.ReadRecords(frames, ledger.GetHead())
			require.ErrorIs(t, err, replica.ErrBadTransfer)
			require.ErrorContains(t, err, expectedText)
			require.NoError(t, catchUp.Close())
			_ = receiver.GetHistory().ScanSurplusRecords(func([]byte) bool {
				t.Error("a record of the refused transfer is stored")
				return false
			})
		})
	}
}

func TestCatchUpRefusesAnAlteredOutcome(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	ledger.Submit(adminKey, newTransfer(5))
	var frames []byte
	var tree history.Tree
	require.NoError(t, ledger.GetHistory().ScanRecords(0, ledger.GetHead().RecordCount, func(index uint64, record []byte) error {
		if index+1 == ledger.GetHead().RecordCount {
			record[len(record)-1] ^= 1
		}
		frames = history.AppendFrame(frames, index, record)
		tree.Append(record)
		return nil
	}))
	catchUp, _, _ := startCatchUp(t, openEmptyMachine(t, ledger.Genesis, vfs.NewMem()), ledger.Machine)
	rootHash := tree.GetRootHash()
	require.ErrorContains(t, catchUp.ReadRecords(bytes.NewReader(frames), &replica.Head{RecordCount: tree.GetRecordCount(), RootHash: rootHash[:]}), "another outcome")
}

func TestCatchUpOverwritesNoRecordThatTheLogHasApplied(t *testing.T) {
	ledger, fork := runLedger(t, vfs.NewMem()), runLedger(t, vfs.NewMem())
	fork.Submit(adminKey, newTransfer(1))
	catchUp, _, frames := startCatchUp(t, ledger.Machine, fork.Machine)
	applied := ledger.Submit(adminKey, newTransfer(2))
	require.NoError(t, ledger.GetHistory().Sync())
	require.NoError(t, catchUp.ReadRecords(frames, fork.GetHead()))
	require.ErrorIs(t, catchUp.Save(io.Discard), replica.ErrBadTransfer)
	require.NoError(t, catchUp.Close())
	stored, err := ledger.GetHistory().ReadRecord(applied.RecordIndex)
	require.NoError(t, err)
	require.Equal(t, applied.Record, stored)
}

func TestProgressOnAForkIsDiscarded(t *testing.T) {
	ledger, fork := runLedger(t, vfs.NewMem()), runLedger(t, vfs.NewMem())
	receiver := openEmptyMachine(t, ledger.Genesis, vfs.NewMem())
	runCatchUp(t, receiver, ledger.Machine)
	commonCount := ledger.GetHead().RecordCount
	for index, source := range []*machinetest.Ledger{fork, ledger} {
		source.Submit(adminKey, newTransfer(uint64(1+index)))
		source.RunRound()
	}
	catchUp, _, frames := startCatchUp(t, receiver, fork.Machine)
	require.NoError(t, catchUp.ReadRecords(frames, fork.GetHead()))
	require.NoError(t, catchUp.Close())

	catchUp = receiver.StartCatchUp()
	head, err := catchUp.Open()
	require.NoError(t, err)
	var stream bytes.Buffer
	require.ErrorContains(t, replica.SendRecords(&stream, ledger, head, nil, nil), "another root")
	_, err = replica.ReceiveTransfer(&replicapb.Envelope{SendsRecords: true}, &stream, protocol.NetworkID{}, catchUp, nil)
	require.ErrorIs(t, err, replica.ErrBadTransfer)
	require.NoError(t, catchUp.Close())
	require.Equal(t, commonCount, runCatchUp(t, receiver, ledger.Machine))
}

func TestTransferContinuesWhileItGainsOnTheLedger(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	roundCounts, callCount := []int{16, 8, 4, 4, 1}, 0
	require.NoError(t, replica.SendRecords(io.Discard, ledger, openEmptyMachine(t, ledger.Genesis, vfs.NewMem()).GetHead(), nil, func() (replica.TransferEnd, error) {
		for range roundCounts[callCount] {
			ledger.RunRound()
		}
		callCount++
		return replica.TransferEnd{Head: ledger.GetHead()}, nil
	}))
	require.Equal(t, 4, callCount)
}

// signState runs a round, and returns the state after its seal with the attestation of signer.
func signState(t *testing.T, ledger *machinetest.Ledger, signer identity.PrivateKey) []byte {
	ledger.RunRound()
	atSeal := openEmptyMachine(t, ledger.Genesis, vfs.NewMem()).GetMachine()
	var records [][]byte
	require.NoError(t, ledger.GetHistory().ScanRecords(0, ledger.GetHead().RecordCount-1, func(_ uint64, record []byte) error {
		records = append(records, bytes.Clone(record))
		return nil
	}))
	_, err := atSeal.ReplayChecked(records, true)
	require.NoError(t, err)
	signed, summary, err := proof.CompressState(atSeal.CaptureSnapshot())
	require.NoError(t, err)
	body, _ := summary.MarshalVT()
	signed.Attestations = append(signed.Attestations, attestation.Sign(signer, 1, atSeal.GetAttestationScope(), proof.StateKind, body))
	builder := proof.NewBuilder(ledger.Genesis, ledger.GetHistory(), [][]uint64{{0}}, proof.KeyCache{})
	_, err = builder.ProveRound(summary.Round, summary.RecordCount-1)
	require.NoError(t, err)
	signed.KeyChain = builder.GetKeyChain()
	encoded, _ := signed.MarshalVT()
	return encoded
}

// A replay would refuse the altered first record at once. Only a copy reaches the signed state's root.
func TestEmptyMachineCopiesTheRecordsBeforeAStateOnlyIfAMajoritySignedIt(t *testing.T) {
	for expectedText, signer := range map[string]identity.PrivateKey{"does not begin with": machinetest.DeriveKey("member", 1), "record 0": adminKey} {
		ledger := runLedger(t, vfs.NewMem())
		signedState := signState(t, ledger, signer)
		receiver := openEmptyMachine(t, ledger.Genesis, vfs.NewMem())
		catchUp, _, _ := startCatchUp(t, receiver, ledger.Machine)
		frames := bytes.NewBuffer(history.AppendFrame(nil, 0, nil))
		require.NoError(t, ledger.WriteRecords(frames, 1, ledger.GetHead().RecordCount))
		catchUp.UseSignedState(signedState)
		require.ErrorContains(t, catchUp.ReadRecords(frames, ledger.GetHead()), expectedText)
		require.NoError(t, catchUp.Close())
		require.Zero(t, runCatchUp(t, receiver, ledger.Machine))
	}
}

func TestCopyBeforeASignedStateResumesWithoutThatState(t *testing.T) {
	ledger, disk := runLedger(t, vfs.NewMem()), vfs.NewCrashableMem()
	signedState := signState(t, ledger, machinetest.DeriveKey("member", 1))
	ledger.Submit(adminKey, newTransfer(5))
	ledger.RunRound()
	catchUp, _, frames := startCatchUp(t, openEmptyMachine(t, ledger.Genesis, disk), ledger.Machine)
	catchUp.UseSignedState(signedState)
	require.ErrorIs(t, catchUp.ReadRecords(io.LimitReader(frames, int64(frames.Len()/2)), ledger.GetHead()), replica.ErrBadTransfer)
	require.NoError(t, catchUp.Close())

	receiver := openEmptyMachine(t, ledger.Genesis, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.Positive(t, runCatchUp(t, receiver, ledger.Machine))
	require.EqualValues(t, 5, receiver.GetMachine().GetState().GetBalance(recipientKey))
}

func TestSignedStateIsNotInstalledWithoutALaterReveal(t *testing.T) {
	ledger := runLedger(t, vfs.NewMem())
	signedState := signState(t, ledger, machinetest.DeriveKey("member", 1))
	receiver, sealed := openEmptyMachine(t, ledger.Genesis, vfs.NewMem()), ledger.GetMachine().GetCheckpoint()
	catchUp, _, frames := startCatchUp(t, receiver, ledger.Machine)
	catchUp.UseSignedState(signedState)
	require.NoError(t, catchUp.ReadRecords(frames, &replica.Head{RecordCount: sealed.RecordCount, RootHash: sealed.RootHash}))
	require.ErrorContains(t, catchUp.Save(io.Discard), "reveals no round")
	require.NoError(t, catchUp.Close())
	require.Zero(t, runCatchUp(t, receiver, ledger.Machine))
}

func TestCatchUpCreatesSegmentsOnlyForAHistoryThatEndsUnderRules4(t *testing.T) {
	ledger := machinetest.NewLedgerWithRules(t, time.Minute, 3, vfs.NewMem(), "/history")
	for range 100 {
		ledger.RunRound()
	}
	for finalVersion, expectsSegments := range map[uint32]bool{0: false, 3: false, 4: true} {
		fileSystem := vfs.NewMem()
		receiver, err := machinestore.Open(machinestore.Config{
			Genesis: ledger.Genesis, FS: fileSystem, Directory: "/history", Retention: historystore.Retention{SegmentBytes: 4096},
		})
		require.NoError(t, err)
		require.NoError(t, receiver.Reset())
		catchUp, _, frames := startCatchUp(t, receiver, ledger.Machine)
		catchUp.SetFinalVersion(finalVersion)
		require.NoError(t, catchUp.ReadRecords(frames, ledger.GetHead()))
		_, err = fileSystem.Stat("/history/layout-4096.v1")
		require.Equal(t, expectsSegments, err == nil, "final version %d", finalVersion)
		require.NoError(t, receiver.Close())
	}
}
