package verifier_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/ledger/machinestore"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Replaced founders attest an edited state of their own time. The true history then replays on it.
func TestReplacedFoundersCannotStartANodeFromAnEditedOldState(t *testing.T) {
	b := startHistory(t, 4)
	require.NoError(t, b.sealRound(roundMs))
	edited, thief := b.forkHistory(), machinetest.DeriveKey("thief", 0).Public()
	unrecorded, err := transaction.Decode(b.signAsAdmin(&apiv1.Transfer{RecipientKey: thief.Bytes(), Amount: 1000, RecipientChecked: true}).GetTransaction())
	require.NoError(t, err)
	edited.GetState().ApplyChecked(unrecorded)
	b.runRound(1, 2)
	signed, summary, err := proof.CompressState(edited.CaptureSnapshot())
	require.NoError(t, err)
	signed.KeyChain, err = b.proveLastRound()
	require.NoError(t, err)
	for id := 1; id <= 2; id++ {
		signed.Attestations = append(signed.Attestations,
			attestation.Sign(machinetest.DeriveKey("member", id), protocol.ReplicaID(id), b.GetAttestationScope(), proof.StateKind, marshalMessage(t, summary)))
	}
	for id := 4; id <= 6; id++ {
		b.changeMembers(id, id-3, id-2, id-1)
		b.generateKey(id-1, id)
		b.runRound(id-2, id-1)
		b.runRound(id-1, id)
	}
	receiver, err := machinestore.Open(machinestore.Config{
		Genesis: b.GetState().GetGenesis(), Members: b.GetState().GetLedgerMembers(), FS: vfs.NewMem(), Directory: "/history",
	})
	require.NoError(t, err)
	require.NoError(t, receiver.Reset())
	catchUp, root := receiver.StartCatchUp(), b.GetRootHash()
	_, err = catchUp.Open()
	require.NoError(t, err)
	catchUp.UseSignedState(marshalMessage(t, signed))
	var frames, snapshot bytes.Buffer
	require.NoError(t, b.storeHistory().store.WriteRecords(&frames, 0, b.GetRecordCount()))
	require.NoError(t, catchUp.ReadRecords(&frames, &replica.Head{RecordCount: b.GetRecordCount(), RootHash: root[:]}))
	require.NoError(t, catchUp.Save(&snapshot))
	require.NoError(t, receiver.Restore(&snapshot))
	require.NoError(t, receiver.Verify())
	require.Zero(t, receiver.GetMachine().GetState().GetBalance(thief))
}
