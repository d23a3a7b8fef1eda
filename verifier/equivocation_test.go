package verifier_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/verifier"
)

var (
	witnessedNetwork = verifier.Hash{1}
	witnessedMembers = machinetest.NewGenesis(5, time.Minute).Members
)

// newStatus returns the status of member id, which has signed round 7 with the root of branch.
func newStatus(id int, lineageID uint64, branch byte) *apiv1.NodeStatus {
	root, scope := protocol.Hash{branch}, attestation.Scope{Network: witnessedNetwork, LineageID: lineageID}
	attested := attestation.SignCheckpoint(machinetest.DeriveKey("member", id), protocol.ReplicaID(id), scope, &apiv1.LedgerCheckpoint{Round: 7, RecordCount: 9, RootHash: root[:]})
	return &apiv1.NodeStatus{Lineage: &apiv1.Lineage{Id: lineageID}, Checkpoints: []*apiv1.Attestation{attested}}
}

func witnessStatuses(statuses ...*apiv1.NodeStatus) *apiv1.Equivocation {
	return verifier.NewWitness(witnessedNetwork).Compare(witnessedMembers, statuses)
}

func encodeForkProof() []byte {
	return verifier.EncodeEquivocation(witnessStatuses(newStatus(1, 1, 'a'), newStatus(2, 1, 'a'), newStatus(1, 1, 'b'), newStatus(4, 1, 'b')))
}

func TestWitnessAccusesNobodyWithoutTwoSignedCheckpointsOfOneLineage(t *testing.T) {
	inOthersName := newStatus(1, 1, 'b')
	inOthersName.Checkpoints[0].MemberId = 3
	padded := newStatus(1, 1, 'a')
	padded.Checkpoints[0] = attestation.Sign(machinetest.DeriveKey("member", 1), 1, attestation.Scope{Network: witnessedNetwork, LineageID: 1},
		attestation.CheckpointKind, append(padded.Checkpoints[0].Body, 0x08, 7))
	for name, status := range map[string]*apiv1.NodeStatus{
		"agreement": newStatus(1, 1, 'a'), "a restore": newStatus(2, 2, 'b'), "no member": newStatus(6, 1, 'b'), "another's name": inOthersName, "another encoding": padded,
	} {
		require.Nil(t, witnessStatuses(newStatus(2, 1, 'a'), status), name)
	}
}

func TestOneMemberAloneProvesNoFork(t *testing.T) {
	report, err := verifier.VerifyEquivocation(witnessedNetwork, verifier.EncodeEquivocation(witnessStatuses(newStatus(2, 1, 'a'), newStatus(3, 1, 'a'), newStatus(1, 1, 'b'))))
	require.NoError(t, err)
	require.False(t, report.IsForkProven)
	require.Equal(t, []uint64{1}, report.Branches[0].SignerIDs)
	require.Empty(t, report.DoubleSignerIDs)
}

func TestProofOfAForkNamesTheDoubleSignerAndToleratesNoChange(t *testing.T) {
	file := encodeForkProof()
	expected, err := verifier.VerifyEquivocation(witnessedNetwork, file)
	require.NoError(t, err)
	require.True(t, expected.IsForkProven)
	require.Equal(t, []uint64{1}, expected.DoubleSignerIDs)
	_, err = verifier.VerifyEquivocation(verifier.Hash{2}, file)
	require.ErrorIs(t, err, verifier.ErrWrongNetwork)
	for index := range file {
		altered := slices.Clone(file)
		altered[index] ^= 1
		if report, err := verifier.VerifyEquivocation(witnessedNetwork, altered); err == nil {
			require.Equal(t, expected, report, "byte %d", index)
		}
	}
}

func TestVersion1EquivocationVerifies(t *testing.T) {
	file, err := os.ReadFile("testdata/fork-v1.proof")
	require.NoError(t, err)
	report, err := verifier.VerifyEquivocation(witnessedNetwork, file)
	require.NoError(t, err)
	require.True(t, report.IsForkProven)
}

func FuzzVerifyEquivocation(f *testing.F) {
	f.Add(encodeForkProof())
	f.Fuzz(func(_ *testing.T, file []byte) { _, _ = verifier.VerifyEquivocation(verifier.Hash{}, file) })
}
