package verifier_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/verifier"
)

func TestLastDealerCannotChooseTheKey(t *testing.T) {
	rotating, upgrading := startHistory(t, 2), startHistory(t, 1)
	rotating.changeMembers(4, 2, 1, 3)
	require.NoError(t, upgrading.applyEntry(upgrading.signAsAdmin(&apiv1.ActivateRules{Version: 2})))
	for _, builder := range []*historyBuilder{newHistoryBuilder(t, 2), rotating, upgrading} {
		_, err := builder.chooseKeyAsLastDealer()
		require.ErrorContains(t, err, "deal of member 3: proof of possession")
	}
}

func TestKeyChosenUnderRules1SignsNoRoundOfRules2(t *testing.T) {
	builder := newHistoryBuilder(t, 1)
	signAlone, err := builder.chooseKeyAsLastDealer()
	require.NoError(t, err)
	require.NoError(t, builder.applyEntry(builder.signAsAdmin(&apiv1.ActivateRules{Version: 2})))
	builder.generateKey(3)
	for range 3 {
		builder.runRoundWithSigner(roundMs, signAlone)
	}
	report, err := builder.verifyExport(nil)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.RulesVersion)
	require.False(t, report.IsAuthenticated)
	require.Contains(t, report.Caveats[0], "could have forged this history")

	builder.generateKey(1, 2)
	builder.runRoundWithSigner(roundMs, signAlone)
	forged := builder.forkHistory()
	forged.runRoundWithSigner(roundMs, signAlone)
	forged.requireRefused(nil, beacon.ErrInvalidSignature)

	builder.runRound(1, 2)
	report = builder.requireAuthenticated(nil)
	require.EqualValues(t, 2, report.RulesVersion)
	require.Len(t, report.Caveats, 1)
	require.Contains(t, report.Caveats[0], "Rounds 1 to 4 ran under rules 1")
}

func TestChangeOfMembersNeedsAMajorityOfTheKeyHolders(t *testing.T) {
	builder := startHistory(t, 2)
	builder.changeMembers(4, 0, 1, 2)
	otherRemoval, otherKeygenKey := builder.newChange(9, 1, 1, 2), builder.newChange(9, 0, 1, 2)
	otherRemoval.RemoveId, otherKeygenKey.Add.KeygenKey = 2, machinetest.NewMember(8).KeygenKey
	for name, change := range map[string]*apiv1.ChangeLedgerMembers{
		"addition by the admin":      builder.newChange(9, 0),
		"removal by the admin":       builder.newChange(0, 1),
		"one holder, twice":          builder.newChange(0, 1, 3, 3),
		"member that holds no share": builder.newChange(9, 0, 3, 4, 9),
		"another remove_id":          otherRemoval,
		"another keygen_key":         otherKeygenKey,
	} {
		require.ErrorContains(t, builder.applyEntry(builder.signAsAdmin(change)), "expected 2 of members [1 2 3]", name)
	}
	oversized := builder.newChange(9, 0, slices.Repeat([]int{1, 2}, 9)...)
	require.ErrorContains(t, builder.applyEntry(builder.signAsAdmin(oversized)), "approvals has 18 elements")
}

// Member 3 is never a majority of a genuine member set, and the forged histories use no other private key.
func TestReplayedChangesOfMembersForgeNoHistory(t *testing.T) {
	genuine := startHistory(t, 2)
	atGenesis, afterRound1 := newHistoryBuilder(t, 2), genuine.forkHistory()
	for removedID := 1; removedID <= 2; removedID++ {
		remainingIDs := []int{removedID + 1, removedID + 2}
		genuine.changeMembers(removedID+3, 0, 1, 2, 3)
		removal := genuine.changeMembers(0, removedID, 1, 2, 3)
		genuine.generateKey(remainingIDs...)
		genuine.runRound(remainingIDs...)
		require.NoError(t, atGenesis.applyEntry(removal))
		require.NoError(t, afterRound1.applyEntry(removal))
	}
	genuine.runRound(4, 5)
	report := genuine.requireAuthenticated(nil)
	require.Equal(t, []uint64{3, 4, 5}, report.KeyHolderIDs)
	require.Empty(t, report.Caveats)

	atGenesis.generateKey(3)
	require.ErrorContains(t, atGenesis.sealRound(roundMs), "precedes key generation")

	afterRound1.generateKey(3)
	signAlone := afterRound1.newThresholdSigner(afterRound1.GetBeaconState().Pending, 3)
	for range 2 {
		afterRound1.runRoundWithSigner(roundMs, signAlone)
		afterRound1.requireRefused(nil, beacon.ErrInvalidSignature)
	}
}

func TestHandoverSignatureActivatesOnlyTheKeyThatItCovers(t *testing.T) {
	builder := startHistory(t, 2)
	builder.changeMembers(0, 1, 2, 3)
	builder.generateKey(2, 3)
	require.NoError(t, builder.sealRound(roundMs))
	active, handover := builder.GetBeaconState().Active, builder.GetView().UnsignedCheckpoints[0]
	signature := builder.newThresholdSigner(active, 1, 2)(builder.GetScheme().EncodeCheckpointMessage(handover))

	builder.changeMembers(0, 2, 2, 3)
	builder.generateKey(3)
	require.NoError(t, builder.applyEntry(&apiv1.Entry{Kind: &apiv1.Entry_RevealRound{RevealRound: &apiv1.RevealRound{Round: handover.Round, Signature: signature}}}))
	require.Equal(t, active.SessionId, builder.GetBeaconState().Active.SessionId)
}

func TestChangeOfMembersBeforeTheFirstKeyFollowsThatKey(t *testing.T) {
	builder := newHistoryBuilder(t, 2)
	builder.changeMembers(4, 3, 1, 2)
	builder.generateKey(1, 2)
	builder.generateKey(2, 4)
	builder.runRound(1, 3)
	builder.runRound(1, 4)
	require.Equal(t, []uint64{1, 2, 4}, builder.requireAuthenticated(nil).KeyHolderIDs)
}

func TestAdminCannotCarryAForgeryOfRules1IntoRules2(t *testing.T) {
	forged := startHistory(t, 1)
	known := forged.getKnownCheckpoint()
	forged.changeMembers(9, 1)
	forged.changeMembers(0, 2)
	forged.changeMembers(0, 3)
	forged.generateKey(9)
	forged.runRound(9)
	report, err := forged.verifyExport(known)
	require.NoError(t, err)
	require.False(t, report.IsAuthenticated)
	require.Contains(t, report.Caveats[0], "could have forged any record after the first 5")

	forged.activateRules2(9)
	forged.requireRefused(nil, verifier.ErrUnvouchedMembers)
	forged.requireRefused(known, verifier.ErrUnvouchedMembers)
}

func TestUnapprovedChangeBetweenTheProvenKeyAndRules2IsNotTrusted(t *testing.T) {
	builder := startHistory(t, 1)
	require.NoError(t, builder.applyEntry(builder.signAsAdmin(&apiv1.ActivateRules{Version: 2})))
	builder.generateKey(1, 2)
	builder.runRound(1, 2)
	builder.changeMembers(8, 1)
	builder.changeMembers(9, 2)
	builder.generateKey(8, 9)
	builder.runRound(1, 2)
	builder.runRound(8, 9)
	builder.requireRefused(nil, verifier.ErrUnvouchedMembers)
}

func TestUpgradeAfterChangesOfMembersUnderRules1(t *testing.T) {
	builder := startHistory(t, 1)
	builder.changeMembers(4, 3)
	builder.generateKey(1, 4)

	oneReplaced := builder.forkHistory()
	oneReplaced.activateRules2(1, 4)
	oneReplaced.requireRefused(nil, verifier.ErrUnvouchedMembers)
	oneReplaced.runKeygenSteps(2)
	oneReplaced.runRound(1, 4)
	oneReplaced.requireAuthenticated(nil)

	builder.changeMembers(5, 2)
	builder.generateKey(4, 5)
	builder.runRound(4, 5)
	beforeUpgrade := builder.getKnownCheckpoint()
	builder.activateRules2(1, 4, 5)
	builder.requireRefused(nil, verifier.ErrUnvouchedMembers)
	builder.requireAuthenticated(beforeUpgrade)
	builder.requireAuthenticated(builder.getKnownCheckpoint())
}

func TestRestoreThatKeepsTheKeyIsAuthenticatedAndReported(t *testing.T) {
	builder := startHistory(t, 2)
	builder.startLineage()
	builder.runRound(1, 3)
	require.Equal(t, []string{`Lineage "restored" continues a backup of 6 records, and lacks whatever the ledger had acknowledged after them.`},
		builder.requireAuthenticated(nil).Caveats)
}

func TestRestoreThatDiscardsTheKeyNeedsALaterCheckpoint(t *testing.T) {
	for _, rulesVersion := range []uint32{1, 2} {
		builder := startHistory(t, rulesVersion)
		beforeRestore := builder.getKnownCheckpoint()
		require.NoError(t, builder.sealRound(roundMs))
		builder.startLineage(3)
		builder.generateKey(3)
		builder.runRound(3)
		afterRestore := builder.getKnownCheckpoint()
		builder.activateRules2(3)
		builder.changeMembers(4, 1, 3)
		builder.changeMembers(5, 2, 3)
		builder.generateKey(3, 4)
		builder.runRound(3)
		builder.runRound(4, 5)
		builder.requireRefused(nil, verifier.ErrUnvouchedLineage)
		builder.requireRefused(beforeRestore, verifier.ErrUnvouchedLineage)
		caveats := builder.requireAuthenticated(afterRestore).Caveats
		require.Contains(t, caveats[len(caveats)-1], "gave a new beacon key to members [3]")
	}
}

func TestShortRoundIsIgnoredUnderRules2AndFailsVerificationUnderRules1(t *testing.T) {
	for _, elapsedMs := range []int64{math.MinInt64, -1, 0, roundMs - 1} {
		require.ErrorContains(t, startHistory(t, 2).sealRound(elapsedMs), "expected at least round_ms 2000")

		builder := startHistory(t, 1)
		builder.runRoundWithSigner(elapsedMs, builder.newThresholdSigner(builder.GetBeaconState().Active, 1, 2))
		_, err := builder.verifyExport(nil)
		require.ErrorContains(t, err, "first bad record is record 6: seal of round 2")
	}
}

func TestOnlyTheEndOfAnEpochShortensARound(t *testing.T) {
	builder := startHistory(t, 2)
	require.NoError(t, builder.applyEntry(builder.signAsAdmin(&apiv1.LaunchNetwork{LaunchTimeMs: int64(builder.GetView().Time) + 2})))
	require.Error(t, builder.sealRound(1))
	require.NoError(t, builder.sealRound(2))
	require.Error(t, builder.sealRound(2))
	builder.runRound(1, 2)
	builder.requireAuthenticated(nil)
}
