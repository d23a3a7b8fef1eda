package court_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const roundsPerEpoch = int(epochLength / roundLength)

// spendSeatBudgets has every running panel vote finding at the cost of its whole seat budget, and returns that cost.
func (f *fixture) spendSeatBudgets(finding apiv1.Finding) (messageCount uint64) {
	for _, record := range f.ListCases() {
		if record.Status != apiv1.CaseStatus_CASE_STATUS_VOTING {
			continue
		}
		panel := court.GetCurrentPanel(record)
		messageCount += uint64(panel.SeatMessageBudget) * uint64(len(panel.Seats))
		ballot := newBallot(record, finding, false)
		ballot.Samples.MessageCount = 1 << 20
		for _, holderID := range panel.Seats {
			if record.Status == apiv1.CaseStatus_CASE_STATUS_VOTING {
				require.NoError(f.t, f.CastVote(protocol.RelayID(holderID), ballot))
			}
		}
	}
	return messageCount
}

func (f *fixture) reportPathFaults(firstID, count protocol.RelayID) {
	for index := range count {
		record := newSentinelRecord(firstID + index)
		record.Charge, record.HasPathFaults = apiv1.Charge_CHARGE_UNAVAILABLE, true
		_, err := f.SubmitSentinelRecord(1, record)
		require.NoError(f.t, err)
	}
}

// countRoundsToPanel returns how long a case waits while every other panel spends its whole seat budget.
func (f *fixture) countRoundsToPanel(caseID protocol.CaseID) (roundCount int) {
	for ; f.GetCase(caseID).GetStatus() != apiv1.CaseStatus_CASE_STATUS_VOTING; roundCount++ {
		require.NotNil(f.t, f.GetCase(caseID))
		f.spendSeatBudgets(innocent)
		f.advanceRounds(1)
	}
	return roundCount
}

func TestPanelsStayWithinTheirShare(t *testing.T) {
	f := newRules2Fixture(t)
	f.deliveries = 10_000_000
	f.reportPathFaults(100, 1000)
	var messageCount uint64
	for range rules.WindowEpochs * roundsPerEpoch {
		f.advanceRounds(1)
		messageCount += f.spendSeatBudgets(guilty)
	}
	limit := rules.WindowEpochs * f.deliveries * rules.PanelBasisPoints / 10_000
	require.LessOrEqual(t, messageCount, limit)
	require.Greater(t, messageCount, limit*3/4)
}

func TestNoSpendingOrFallInLoadStopsARealCase(t *testing.T) {
	for _, laterDeliveries := range []uint64{2_000_000_000, 60_000_000, 6_000_000} {
		f := newRules2Fixture(t)
		f.deliveries = 2_000_000_000
		f.reportPathFaults(1000, 1000)
		for colluderID := protocol.RelayID(100); colluderID < 400; colluderID++ {
			f.flagRelay(colluderID, colluderID+400)
		}
		for range roundsPerEpoch / 2 {
			f.advanceRounds(1)
			f.spendSeatBudgets(innocent)
		}
		f.deliveries = laterDeliveries

		recordedID, err := f.SubmitSentinelRecord(1, newSentinelRecord(3))
		require.NoError(t, err)
		require.Equal(t, 1, f.countRoundsToPanel(recordedID))
		var flaggedID protocol.CaseID
		for peerID := range protocol.RelayID(3) {
			// The price of a panel rises as the network's traffic falls.
			f.relays[10+peerID].Stake = max(4*initialStake, protocol.Amount(60_000_000/laterDeliveries*4*initialStake))
			flaggedID = f.flagRelay(10+peerID, accusedID)
		}
		waitedRounds := f.countRoundsToPanel(flaggedID)
		f.castVotes(flaggedID, 3, guilty, true)
		require.LessOrEqual(t, waitedRounds+f.countRoundsToPanel(flaggedID), roundsPerEpoch/5)
	}
}

func TestStormDelaysNoBackedFlagAndLosesMoney(t *testing.T) {
	f := newRules2Fixture(t)
	f.deliveries = 60_000_000
	for round := range protocol.RelayID(3 * roundsPerEpoch) {
		for index := range protocol.RelayID(28) {
			_, _ = f.FlagRelay(100+(28*round+index)%300, newFlag(400+(28*round+index)%1600))
		}
		f.advanceRounds(1)
		f.spendSeatBudgets(innocent)
		if round%20 == 10 {
			var backedID protocol.CaseID
			for peerID := range protocol.RelayID(3) {
				backedID = f.flagRelay(20+round/20*3+peerID, 2+round/20)
			}
			require.Equal(t, 1, f.countRoundsToPanel(backedID))
		}
	}
	for colluderID := protocol.RelayID(100); colluderID < 400; colluderID++ {
		require.Less(t, f.relays[colluderID].Stake+f.balances[colluderID], protocol.Amount(initialStake))
	}
}

func TestLockedDepositsDoNotReduceASlash(t *testing.T) {
	f := newRules2Fixture(t)
	f.parameters.Court.SlashBasisPoints = 9000
	for index := range protocol.RelayID(4) {
		f.flagRelay(accusedID, 100+index)
	}
	caseID, err := f.SubmitSentinelRecord(1, newSentinelRecord(accusedID))
	require.NoError(t, err)
	f.advanceRounds(1)
	f.castVotes(caseID, 14, guilty, true)
	require.EqualValues(t, 900, f.findCase(caseID).SlashedAmount)
	f.advanceRounds(5 * roundsPerEpoch)
	require.Zero(t, f.relays[accusedID].LockedDeposits)
	require.EqualValues(t, relayCount*initialStake, f.sumMoney())
}

func (f *fixture) getBudgetedDeliveries() uint64 {
	unbudgeted, _ := f.GetAuditorBudget()
	return f.deliveries - unbudgeted
}

// changeLoad reports the mean of the last epoch for roundCount rounds after a step from the current load to next.
func (f *fixture) changeLoad(next uint64, roundCount int) {
	previous := f.deliveries
	for round := range uint64(roundCount) {
		f.deliveries = (previous*(uint64(roundsPerEpoch)-round-1) + next*(round+1)) / uint64(roundsPerEpoch)
		f.advanceRounds(1)
	}
}

func TestBudgetFollowsASurgeAtOnceAndItsEndWithinHalfAnEpoch(t *testing.T) {
	const usual = 2_000_000
	f := newRules2Fixture(t)
	f.deliveries = usual
	f.advanceRounds(roundsPerEpoch)
	f.changeLoad(30*usual, roundsPerEpoch)
	require.Greater(t, f.getBudgetedDeliveries(), uint64(25*usual))
	f.changeLoad(usual, roundsPerEpoch/2)
	require.Less(t, f.getBudgetedDeliveries(), f.deliveries/2)
	require.Greater(t, f.getBudgetedDeliveries(), uint64(usual/2))
}

func TestPanelsAndWhatTheyLeaveUnusedStayWithinTheirShare(t *testing.T) {
	f := newRules2Fixture(t)
	f.deliveries = 60_000_000
	_, initialCount := f.GetAuditorBudget()
	var messageCount uint64
	for round := range rules.WindowEpochs * roundsPerEpoch {
		if round == 2*roundsPerEpoch {
			f.reportPathFaults(100, 1000)
		}
		f.advanceRounds(1)
		messageCount += f.spendSeatBudgets(guilty)
	}
	_, unusedCount := f.GetAuditorBudget()
	limit := rules.WindowEpochs * f.deliveries * rules.PanelBasisPoints / 10_000
	require.LessOrEqual(t, messageCount+unusedCount-initialCount, limit)
	require.Greater(t, unusedCount-initialCount, limit/4)
}

func TestUnbackedFlagNeedsTwoScreenings(t *testing.T) {
	f := newRules2Fixture(t)
	f.deliveries = 6_000_000
	caseID := f.flagRelay(10, accusedID)
	var kinds []apiv1.PanelKind
	for range 3 {
		f.countRoundsToPanel(caseID)
		kinds = append(kinds, court.GetCurrentPanel(f.GetCase(caseID)).Kind)
		f.castVotes(caseID, 3, guilty, true)
	}
	require.Equal(t, []apiv1.PanelKind{apiv1.PanelKind_PANEL_KIND_SCREENING, apiv1.PanelKind_PANEL_KIND_SCREENING, apiv1.PanelKind_PANEL_KIND_FIRST_JURY}, kinds)
}

func TestJuriesOnPathFaultsUseMostOfTheBucketOldestFirst(t *testing.T) {
	f := newRules2Fixture(t)
	f.deliveries, f.sentinelDeliveries = 60_000_000, 60_000_000
	var caseIDs []protocol.CaseID
	for index := range protocol.RelayID(20) {
		record := newSentinelRecord(100 + index)
		record.Charge, record.HasPathFaults = apiv1.Charge_CHARGE_UNAVAILABLE, true
		record.Samples.Hint = &apiv1.SamplingHint{IsTotal: true, IsLate: index == 0}
		caseID, err := f.SubmitSentinelRecord(1, record)
		require.NoError(t, err)
		caseIDs = append(caseIDs, caseID)
	}
	f.advanceRounds(roundsPerEpoch/2 + 2)
	require.Equal(t, apiv1.CaseStatus_CASE_STATUS_VOTING, f.GetCase(caseIDs[0]).Status)
	committed, capacity := f.GetAuditBudget()
	require.Greater(t, committed, capacity*11/16)
}

func TestSurgeEnlargesNoScreeningOfAnUnbackedFlag(t *testing.T) {
	const usual = 250_000
	f := newRules2Fixture(t)
	f.deliveries, f.sentinelDeliveries = usual, 30*usual
	f.advanceRounds(roundsPerEpoch)
	f.changeLoad(30*usual, roundsPerEpoch)
	caseID := f.flagRelay(10, accusedID)
	f.countRoundsToPanel(caseID)
	require.Less(t, court.GetCurrentPanel(f.GetCase(caseID)).SeatMessageBudget, uint32(rules.ScreeningSeatMessages/2))
}
