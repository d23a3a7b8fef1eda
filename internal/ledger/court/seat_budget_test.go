package court_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

func newWatchedFixture(t *testing.T, rulesVersion uint32, deliveries uint64) *fixture {
	f := newRules2Fixture(t)
	f.rulesVersion, f.deliveries, f.sentinelDeliveries = rulesVersion, deliveries, deliveries
	return f
}

func TestSmallNetworkHearsSeveralSilentRelaysAtOnce(t *testing.T) {
	const silentCount = 4
	for rulesVersion, expectedCount := range map[uint32]int{2: 1, 3: silentCount} {
		f := newWatchedFixture(t, rulesVersion, 1_600_000)
		for index := range protocol.RelayID(silentCount) {
			record := newSentinelRecord(100 + index)
			record.Charge, record.HasPathFaults = apiv1.Charge_CHARGE_UNAVAILABLE, true
			record.Samples.Hint = &apiv1.SamplingHint{IsTotal: true, IsMostlyDown: true, SparesBackups: true}
			_, err := f.SubmitSentinelRecord(1, record)
			require.NoError(t, err)
		}
		f.advanceRounds(3)
		var heard []*apiv1.Case
		for _, record := range f.ListCases() {
			if court.WatchesSilence(record) {
				heard = append(heard, record)
			}
		}
		if require.Len(t, heard, expectedCount, "rules %d", rulesVersion); rulesVersion == 2 {
			continue
		}
		f.spendSeatBudgets(abstain)
		f.countRoundsToPanel(protocol.CaseID(heard[0].Id))
		require.False(t, court.WatchesSilence(f.GetCase(protocol.CaseID(heard[0].Id))), "the next jury samples as usual")
	}
}

func TestSilenceWatchMayUseTheReserves(t *testing.T) {
	// The bucket holds eight watches, and only seven above the reserve.
	const silentCount = 8
	f := newWatchedFixture(t, 3, 1_600_000)
	for index := range protocol.RelayID(silentCount) {
		record := newSentinelRecord(100 + index)
		record.Charge, record.HasPathFaults = apiv1.Charge_CHARGE_UNAVAILABLE, true
		record.Samples.Hint = &apiv1.SamplingHint{IsTotal: true, IsMostlyDown: true, SparesBackups: true}
		_, err := f.SubmitSentinelRecord(1, record)
		require.NoError(t, err)
	}
	f.advanceRounds(3)
	for _, record := range f.ListCases() {
		require.True(t, court.WatchesSilence(record), "case %d", record.Id)
	}
}

func TestSeatsCanAffordSamplesOfTheAccused(t *testing.T) {
	const fastSampleMessages = 143
	getSeatBudget := func(f *fixture, messagesPerS uint64, isRecord bool) uint32 {
		f.fastestRate = messagesPerS * uint64(epochLength.Seconds())
		record := newSentinelRecord(100)
		if !isRecord {
			record.Charge, record.HasPathFaults = apiv1.Charge_CHARGE_UNAVAILABLE, true
		}
		caseID, err := f.SubmitSentinelRecord(1, record)
		require.NoError(t, err)
		f.countRoundsToPanel(caseID)
		return court.GetCurrentPanel(f.GetCase(caseID)).SeatMessageBudget
	}
	require.EqualValues(t, rules.JurySeatMessages, getSeatBudget(newWatchedFixture(t, 2, 1e8), 1000, false))
	require.EqualValues(t, rules.JurySeatMessages, getSeatBudget(newWatchedFixture(t, 3, 1e8), 10, false))
	require.EqualValues(t, 7*rules.JurySeatMessages, getSeatBudget(newWatchedFixture(t, 3, 1e8), 1000, false))
	require.EqualValues(t, 2, getSeatBudget(newWatchedFixture(t, 2, 200_000), 1000, true))
	require.Greater(t, getSeatBudget(newWatchedFixture(t, 3, 200_000), 1000, true), uint32(fastSampleMessages+2))
}

func TestScreeningOutlastsASampleWhoseDialTimesOut(t *testing.T) {
	getVotingPeriod := func(hasRules3 bool, deadline time.Duration) time.Duration {
		f := newRules2Fixture(t)
		if f.longestDeadline = deadline; hasRules3 {
			f.ActivateRules3()
		}
		caseID := f.flagRelay(1, 100)
		f.advanceRounds(3)
		panel := court.GetCurrentPanel(f.GetCase(caseID))
		return time.Duration(panel.DeadlineRound-panel.BeaconRound) * roundLength
	}
	require.Equal(t, epochLength/2, getVotingPeriod(false, epochLength))
	require.Equal(t, epochLength/2, getVotingPeriod(true, time.Second))
	require.Greater(t, getVotingPeriod(true, epochLength), epochLength+subscribercore.DefaultConnectTimeout)
	require.Equal(t, 2*epochLength, getVotingPeriod(true, time.Hour))
}

func TestWatchThatAThirdOfItsSeatsBlocksIsDrawnAgain(t *testing.T) {
	for abstainingCount, expectedPanelCount := range map[uint32]int{7: 1, 8: 2, 11: 1} {
		f := newWatchedFixture(t, 3, 1_600_000)
		f.ActivateRules3()
		record := newSentinelRecord(100)
		record.Charge, record.HasPathFaults, record.Samples.Hint = apiv1.Charge_CHARGE_UNAVAILABLE, true, court.NewSilenceHint()
		caseID, err := f.SubmitSentinelRecord(1, record)
		require.NoError(t, err)
		f.advanceRounds(3)
		f.castVotes(caseID, abstainingCount, abstain, false)
		f.advanceRounds(int(epochLength / 4 / roundLength))
		require.Len(t, f.GetCase(caseID).Panels, expectedPanelCount, "%d abstaining seats", abstainingCount)
		require.True(t, court.WatchesSilence(f.GetCase(caseID)))
	}
}

func TestSharedOutageExcusesNoFailedWatch(t *testing.T) {
	// A juror that fails to connect gives no hint.
	for hint, expectedVerdict := range map[*apiv1.SamplingHint]apiv1.Verdict{nil: apiv1.Verdict_VERDICT_UNPAID, court.NewSilenceHint(): apiv1.Verdict_VERDICT_EJECTED} {
		f := newWatchedFixture(t, 3, 1e8)
		f.ActivateRules3()
		f.outageAt = f.now
		record := newSentinelRecord(100)
		record.Charge, record.HasPathFaults, record.Samples.Hint = apiv1.Charge_CHARGE_UNAVAILABLE, true, court.NewSilenceHint()
		caseID, err := f.SubmitSentinelRecord(1, record)
		require.NoError(t, err)
		f.advanceRounds(110)
		f.castDowntime(caseID, court.JurySize, f.getRecentOutage(100*time.Second), func(ballot *apiv1.CastVote) { ballot.Samples.Hint = hint })
		require.Equal(t, expectedVerdict, f.findCase(caseID).Verdict)
	}
}
