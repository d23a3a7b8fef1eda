package court_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	flaggerID protocol.RelayID = 1
	accusedID protocol.RelayID = 2
)

func TestJuryVerdicts(t *testing.T) {
	type votes struct {
		seatCount    uint32
		finding      apiv1.Finding
		observedLoss bool
	}
	for _, test := range []struct {
		name           string
		juries         [][]votes
		isSharedOutage bool
		expected       apiv1.Verdict
		accusedStake   protocol.Amount
		flaggerStake   protocol.Amount
	}{
		{"14 guilty", [][]votes{{{14, guilty, true}}}, false, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, 500, 1000},
		{"13 then 11 guilty", [][]votes{{{13, guilty, true}, {8, innocent, false}}, {{11, guilty, true}}},
			false, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, 500, 1000},
		{"13 then 10 guilty", [][]votes{{{13, guilty, true}, {8, innocent, false}}, {{10, guilty, true}, {11, innocent, false}}},
			false, apiv1.Verdict_VERDICT_ACQUITTED, 1000, 950},
		{"10 guilty", [][]votes{{{10, guilty, true}, {11, innocent, false}}}, false, apiv1.Verdict_VERDICT_ACQUITTED, 1000, 950},
		{"10 saw the loss", [][]votes{{{10, guilty, true}, {11, guilty, false}}}, false, apiv1.Verdict_VERDICT_EJECTED, 1000, 1000},
		{"the slash waits for its majority", [][]votes{{{6, guilty, false}, {11, guilty, true}}},
			false, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, 500, 1000},
		{"unavailable", [][]votes{{{11, unavailable, false}}}, false, apiv1.Verdict_VERDICT_SUSPENDED, 1000, 1000},
		{"chronically unavailable", [][]votes{{{14, chronic, false}}}, false, apiv1.Verdict_VERDICT_EJECTED, 1000, 1000},
		{"shared outage", [][]votes{{{21, chronic, false}}}, true, apiv1.Verdict_VERDICT_SUSPENDED, 1000, 1000},
		{"no majority three times", [][]votes{{{10, guilty, true}, {11, abstain, false}}, {{21, abstain, false}}, {{21, abstain, false}}},
			false, apiv1.Verdict_VERDICT_EXPIRED, 1000, 1000},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			caseID := f.startJury(flaggerID, accusedID)
			if test.isSharedOutage {
				f.outageAt = f.now
			}
			for _, jury := range test.juries {
				for _, group := range jury {
					f.castVotes(caseID, group.seatCount, group.finding, group.observedLoss)
				}
				f.advanceRounds(1)
			}
			require.Equal(t, test.expected, f.findCase(caseID).Verdict)
			require.Equal(t, test.accusedStake, f.relays[accusedID].Stake)
			require.Equal(t, test.flaggerStake, f.relays[flaggerID].Stake)
			require.Zero(t, f.relays[flaggerID].LockedDeposits)
			require.EqualValues(t, relayCount*initialStake, f.sumMoney())
		})
	}
}

func TestSeatsWithoutVotesDelayAnEjectionOnlyBriefly(t *testing.T) {
	f := newFixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.advanceRounds(10)
	f.castVotes(caseID, 12, guilty, true)
	f.advanceRounds(10) // 60% of 10 s, and 5 s.
	require.Equal(t, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, court.GetCurrentPanel(f.GetCase(caseID)).Kind)
	f.advanceRounds(1)
	require.Equal(t, apiv1.PanelKind_PANEL_KIND_SECOND_JURY, court.GetCurrentPanel(f.GetCase(caseID)).Kind)
}

func TestSeatsWithoutVotesDelayARedrawOnlyBriefly(t *testing.T) {
	f := newFixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.advanceRounds(10)
	f.castVotes(caseID, 9, guilty, true)
	f.castVotes(caseID, 9, apiv1.Finding_FINDING_ABSTAIN, false)
	f.advanceRounds(10)
	require.Zero(t, f.GetCase(caseID).RedrawCount)
	f.advanceRounds(1)
	require.EqualValues(t, 1, f.GetCase(caseID).RedrawCount)
}

func TestTimeoutCountsSeatsAndNotVotes(t *testing.T) {
	f := newFixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.castVotes(caseID, 10, guilty, true)
	f.advanceRounds(10 * int(epochLength/roundLength))
	require.Equal(t, apiv1.Verdict_VERDICT_EXPIRED, f.findCase(caseID).Verdict)
	require.Len(t, f.findCase(caseID).Panels, 2+int(f.parameters.Court.MaxRedraws))
}

func TestDeadlinesCountRounds(t *testing.T) {
	f := newFixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.now = f.now.Add(10 * epochLength)
	f.advanceRounds(1)
	f.castVotes(caseID, 14, guilty, true)
	require.Len(t, f.findCase(caseID).Panels, 2)
}

func TestConvictionRewardsFlaggerAndPaysBothSides(t *testing.T) {
	f := newFixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.castVotes(caseID, 3, innocent, false)
	f.castVotes(caseID, 14, guilty, true)
	require.EqualValues(t, f.parameters.Court.FlagDeposit, f.balances[flaggerID])
	for _, vote := range court.GetCurrentPanel(f.findCase(caseID)).Votes {
		require.GreaterOrEqual(t, uint64(f.balances[protocol.RelayID(vote.JurorId)]), f.parameters.Court.SeatFee)
	}
}

func TestLeavingRelayIsSlashedOnlyForObservedLoss(t *testing.T) {
	for observedLoss, expected := range map[bool]apiv1.Verdict{true: apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, false: apiv1.Verdict_VERDICT_EJECTED} {
		f := newFixture(t)
		f.relays[accusedID].Status = apiv1.RelayStatus_RELAY_STATUS_UNBONDING
		caseID, err := f.SubmitSentinelRecord(1, newSentinelRecord(accusedID))
		require.NoError(t, err)
		f.advanceRounds(1)
		f.castVotes(caseID, 21, guilty, observedLoss)
		require.Equal(t, expected, f.findCase(caseID).Verdict)
	}
}

func TestSentinelEvidenceReplacesTheRunningPanel(t *testing.T) {
	f := newFixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.castVotes(caseID, 10, innocent, false)
	_, err := f.SubmitSentinelRecord(1, newSentinelRecord(accusedID))
	require.NoError(t, err)
	f.advanceRounds(1)
	require.Empty(t, court.GetCurrentPanel(f.GetCase(caseID)).Votes)
	f.castVotes(caseID, 11, innocent, false)
	require.EqualValues(t, initialStake, f.relays[flaggerID].Stake, "sentinel evidence makes the deposit safe")
}

func TestDrawUsesTheMembershipOfItsAdmission(t *testing.T) {
	f := newFixture(t)
	caseID := f.flagRelay(flaggerID, accusedID)
	f.sealRound()
	f.SetMembership(newMembership(2, 1))
	f.revealRound()
	panel := court.GetCurrentPanel(f.GetCase(caseID))
	require.EqualValues(t, 1, panel.MembershipEpoch)
	require.Zero(t, court.CountSeats(panel, 1))
	require.Len(t, f.Snapshot().Memberships, 1)
}

func TestPanelIgnoresRoundsSealedBeforeItsAdmission(t *testing.T) {
	f := newFixture(t)
	f.sealRound()
	caseID := f.flagRelay(flaggerID, accusedID)
	f.sealRound()
	f.RevealRound(f.round-1, protocol.Hash{})
	require.Equal(t, apiv1.CaseStatus_CASE_STATUS_DRAWING, f.GetCase(caseID).Status)
}
