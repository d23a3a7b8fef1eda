package member_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Leader 2 has shown member 3 another seal than this member, and hides that by agreeing with this one.
func TestMemberKeepsTheEvidenceOfALeaderThatShowedTwoLogs(t *testing.T) {
	f := newLeader(t)
	newCheckpoint := func(historyID byte) *apiv1.LedgerCheckpoint {
		return &apiv1.LedgerCheckpoint{Round: 1, RecordCount: 10, RootHash: newHead(historyID, 10).RootHash}
	}
	report := func(from, signerID int, historyID byte) {
		attested := attestation.SignCheckpoint(machinetest.DeriveKey("member", signerID), protocol.ReplicaID(from), f.input.View.Scope, newCheckpoint(historyID))
		require.NoError(t, f.deliverReport(protocol.ReplicaID(from), &apiv1.MemberReport{Head: newHead(historyID, 10), Checkpoints: []*apiv1.Attestation{attested}}))
	}
	f.input.IsLeader, f.input.View.UnsignedCheckpoints = false, []*apiv1.LedgerCheckpoint{newCheckpoint(ownHistory)}
	report(2, 2, ownHistory)
	report(3, 2, otherHistory)
	require.Nil(t, f.GetStatus().Equivocation, "member 3 has not signed it")
	report(3, 3, otherHistory)
	require.Len(t, f.GetStatus().Equivocation.GetAttestations(), 3)

	own := new(apiv1.MemberReport)
	require.NoError(t, own.UnmarshalVT(f.advanceTime(time.Second).Broadcast))
	require.True(t, own.Checkpoints[0].EqualVT(f.GetStatus().Equivocation.Attestations[0]))
}
