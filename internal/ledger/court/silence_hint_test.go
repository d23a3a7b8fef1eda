package court_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// startSilenceScreening backs a case with flags that allege a silence, in a small network without a sentinel.
func startSilenceScreening(t *testing.T, rulesVersion uint32) (f *fixture, caseID protocol.CaseID) {
	f = newRules2Fixture(t)
	f.SetMembership(newMembership(2, 40))
	if f.rulesVersion, f.deliveries = rulesVersion, 1_600_000; rulesVersion == 3 {
		f.ActivateRules3()
	}
	for flaggerID := range protocol.RelayID(8) {
		flag := newFlag(40)
		flag.Samples = &apiv1.SampleSummary{Hint: court.NewSilenceHint()}
		var err error
		caseID, err = f.FlagRelay(1+flaggerID, flag)
		require.NoError(t, err)
	}
	f.countRoundsToPanel(caseID)
	return f, caseID
}

func TestFalseFlagsOfSilenceCostLessBudgetAndTheSameDeposits(t *testing.T) {
	f, caseID := startSilenceScreening(t, 3)
	require.Less(t, court.GetCurrentPanel(f.GetCase(caseID)).SeatMessageBudget, uint32(rules.ScreeningSeatMessages/3))
	before, _ := f.GetRelayStanding(1)
	f.spendSeatBudgets(innocent)
	after, _ := f.GetRelayStanding(1)
	require.Positive(t, before.LockedDeposits)
	require.Equal(t, before.Stake-before.LockedDeposits, after.Stake)
}

func TestOnlyTheFirstJuryWatchesASilenceThatFlagsAllege(t *testing.T) {
	for _, rulesVersion := range []uint32{2, 3} {
		f, caseID := startSilenceScreening(t, rulesVersion)
		f.castVotes(caseID, 3, guilty, false)
		f.countRoundsToPanel(caseID)
		require.Equal(t, rulesVersion == 3, court.WatchesSilence(f.GetCase(caseID)))
		f.spendSeatBudgets(abstain)
		require.Nil(t, f.GetCase(caseID).SamplingHint)
	}
}
