package court_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const productionEpoch = 600 * time.Second

func TestExcusedDowntime(t *testing.T) {
	for _, test := range []struct {
		name string
		// Start, end and downtime, in seconds.
		periods  [][3]int64
		expected bool
	}{
		{"none", nil, true},
		{"an outage and a restart in one period", [][3]int64{{0, 790, 790}}, true},
		{"a second more", [][3]int64{{0, 791, 791}}, false},
		{"an outage, then a restart", [][3]int64{{0, 300, 300}, {300, 750, 450}, {1200, 1230, 30}}, true},
		{"two outages", [][3]int64{{0, 100, 100}, {900, 1000, 100}}, false},
		{"outages three epochs apart", [][3]int64{{300, 600, 300}, {1800, 2100, 300}}, true},
		{"long periods that each hold little", [][3]int64{{0, 700, 10}, {700, 1400, 10}, {1400, 1800, 10}}, true},
		{"a tenth of every period", [][3]int64{{0, 200, 20}, {200, 400, 20}, {600, 800, 20}, {1000, 1200, 20}, {1200, 1400, 20}}, false},
		{"older than three epochs", [][3]int64{{0, 700, 700}, {2500, 3200, 700}}, true},
	} {
		var periods []*apiv1.DowntimePeriod
		for _, period := range test.periods {
			periods = append(periods, &apiv1.DowntimePeriod{StartedAtMs: 1000 * period[0], EndedAtMs: 1000 * period[1], DownMs: 1000 * period[2]})
		}
		require.Equal(t, test.expected, court.IsExcused(periods, productionEpoch, 3*productionEpoch), test.name)
	}
}

func TestEveryTrueAccountOfHonestDowntimeIsExcused(t *testing.T) {
	epochMs := productionEpoch.Milliseconds()
	rapid.Check(t, func(t *rapid.T) {
		restartMs := rapid.Int64Range(epochMs, 3*epochMs-30_000).Draw(t, "restart")
		nextOutageMs := rapid.Int64Range(3*epochMs, 4*epochMs).Draw(t, "next outage")
		outages := [][2]int64{{0, epochMs}, {restartMs, restartMs + 30_000}, {nextOutageMs, nextOutageMs + epochMs}}
		var periods []*apiv1.DowntimePeriod
		for range 30 {
			startMs := rapid.Int64Range(0, 5000).Draw(t, "start") * epochMs / 1000
			period := &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: startMs + rapid.Int64Range(1, 2000).Draw(t, "length")*epochMs/1000}
			for _, outage := range outages {
				period.DownMs += court.GetOverlapMs(period, outage[0], outage[1])
			}
			if period.DownMs > 0 {
				period.DownMs -= rapid.Int64Range(0, period.DownMs).Draw(t, "understatement")
				periods = append(periods, period)
				require.True(t, court.IsExcused(periods, productionEpoch, 3*productionEpoch))
			}
		}
	})
}

// castDowntime votes seatCount single seats of the current panel.
func (f *fixture) castDowntime(caseID protocol.CaseID, seatCount int, period *apiv1.DowntimePeriod, alter func(*apiv1.CastVote)) {
	record := f.GetCase(caseID)
	panel := court.GetCurrentPanel(record)
	for _, holderID := range panel.Seats {
		if jurorID := protocol.RelayID(holderID); seatCount > 0 && !court.HasVoted(panel, jurorID) && record.Status == apiv1.CaseStatus_CASE_STATUS_VOTING {
			ballot := newBallot(record, unavailable, false)
			if ballot.Samples.Downtime = period; alter != nil {
				alter(ballot)
			}
			require.NoError(f.t, f.CastVote(jurorID, ballot))
			seatCount -= int(court.CountSeats(panel, jurorID))
		}
	}
}

// getRecentOutage returns a total outage that lasts until now.
func (f *fixture) getRecentOutage(length time.Duration) *apiv1.DowntimePeriod {
	return &apiv1.DowntimePeriod{StartedAtMs: int64(f.now.Add(-length)), EndedAtMs: int64(f.now), DownMs: length.Milliseconds()}
}

func TestColludersNeitherEnlargeNorHideDowntime(t *testing.T) {
	for _, claimedLength := range []time.Duration{0, 100 * time.Second} {
		f := newRules2Fixture(t)
		caseID := f.startJury(flaggerID, accusedID)
		f.advanceRounds(100)
		expected := f.getRecentOutage(20 * time.Second)
		f.castDowntime(caseID, 7, f.getRecentOutage(claimedLength), nil)
		f.castDowntime(caseID, 14, expected, nil)
		require.Equal(t, apiv1.Verdict_VERDICT_UNPAID, f.findCase(caseID).Verdict)
		require.True(t, expected.EqualVT(court.GetCurrentPanel(f.findCase(caseID)).Downtime))
		require.True(t, expected.EqualVT(f.GetCase(f.openCaseIDs[accusedID]).PriorDowntime[0]))
	}
}

func TestBareMajorityNeitherEjectsForDowntimeNorPreparesAnEjection(t *testing.T) {
	f := newRules2Fixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.advanceRounds(100)
	f.castDowntime(caseID, 13, f.getRecentOutage(100*time.Second), nil)
	f.castVotes(caseID, 8, innocent, false)
	f.advanceRounds(5)
	require.Equal(t, apiv1.PanelKind_PANEL_KIND_SECOND_JURY, court.GetCurrentPanel(f.GetCase(caseID)).Kind)
	f.castDowntime(caseID, 21, f.getRecentOutage(3*time.Second), nil)
	require.Equal(t, apiv1.Verdict_VERDICT_UNPAID, f.findCase(caseID).Verdict)
}

func TestColludersCannotClaimASharedOutage(t *testing.T) {
	f := newRules2Fixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.advanceRounds(100)
	for _, unreachableCount := range []uint32{rules.ControlRelayCount, 0, 0, 0} {
		f.castDowntime(caseID, 5, f.getRecentOutage(100*time.Second), func(ballot *apiv1.CastVote) {
			ballot.IsUnreachable, ballot.ControlCount, ballot.UnreachableControlCount = true, rules.ControlRelayCount, unreachableCount
		})
		if f.GetCase(caseID) == nil {
			break
		}
	}
	require.Equal(t, apiv1.Verdict_VERDICT_EJECTED, f.findCase(caseID).Verdict)
}

func TestDowntimeVotesDoNotEndAJuryThatCanStillEject(t *testing.T) {
	f := newRules2Fixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.castDowntime(caseID, 5, f.getRecentOutage(0), nil)
	f.castVotes(caseID, 8, guilty, true)
	f.advanceRounds(roundsPerEpoch)
	f.castVotes(caseID, 6, guilty, true)
	require.Equal(t, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED, f.findCase(caseID).Verdict)
}

func TestMalformedDowntimeIsRejected(t *testing.T) {
	f := newRules2Fixture(t)
	record := f.GetCase(f.startJury(flaggerID, accusedID))
	before := f.Snapshot()
	for expectedReason, alter := range map[string]func(*apiv1.CastVote){
		"belongs to rules 1":    func(ballot *apiv1.CastVote) { ballot.Finding = chronic },
		"downtime is missing":   func(ballot *apiv1.CastVote) { ballot.Samples = nil },
		"started_at_ms -1":      func(ballot *apiv1.CastVote) { ballot.Samples.Downtime.StartedAtMs = -1 },
		"the ledger time is":    func(ballot *apiv1.CastVote) { ballot.Samples.Downtime.EndedAtMs = 1 << 62 },
		"down_ms is 1001":       func(ballot *apiv1.CastVote) { ballot.Samples.Downtime.DownMs++ },
		"is_unreachable is set": func(ballot *apiv1.CastVote) { ballot.Finding, ballot.IsUnreachable = guilty, true },
		"exceeds control_count": func(ballot *apiv1.CastVote) { ballot.UnreachableControlCount = 1 },
	} {
		ballot := newBallot(record, unavailable, false)
		ballot.Samples.Downtime = f.getRecentOutage(time.Second)
		alter(ballot)
		require.ErrorContains(t, f.CastVote(protocol.RelayID(court.GetCurrentPanel(record).Seats[0]), ballot), expectedReason)
	}
	require.True(t, before.EqualVT(f.Snapshot()))
}

func TestIntermittentDowntimeEjectsOnceItOutlastsAnOutage(t *testing.T) {
	for _, excessMs := range []int64{0, 1} {
		f := newRules2Fixture(t)
		caseID := f.startJury(flaggerID, accusedID)
		f.advanceRounds(100)
		untilMs := f.GetCase(caseID).OpenedAtMs + rules.GetExcusedOutage(epochLength).Milliseconds() + excessMs
		f.castDowntime(caseID, 21, f.getRecentOutage(30*time.Second), func(ballot *apiv1.CastVote) { ballot.Samples.IntermittentUntilMs = untilMs })
		require.Equal(t, []apiv1.Verdict{apiv1.Verdict_VERDICT_UNPAID, apiv1.Verdict_VERDICT_EJECTED}[excessMs], f.findCase(caseID).Verdict)
	}
}

func TestWitnessOfASharedOutageDoesNotEject(t *testing.T) {
	f := newRules2Fixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	f.advanceRounds(100)
	f.castDowntime(caseID, 7, f.getRecentOutage(100*time.Second), nil)
	f.castDowntime(caseID, 14, f.getRecentOutage(100*time.Second), func(ballot *apiv1.CastVote) {
		ballot.ControlCount, ballot.UnreachableControlCount = rules.ControlRelayCount, rules.ControlRelayCount/5
	})
	require.Equal(t, apiv1.Verdict_VERDICT_UNPAID, f.findCase(caseID).Verdict)
}

func TestPathFaultsReplaceAScreeningWithAHintedJury(t *testing.T) {
	f := newRules2Fixture(t)
	caseID := f.flagRelay(flaggerID, accusedID)
	f.countRoundsToPanel(caseID)
	hint := &apiv1.SamplingHint{IsTotal: true}
	_, err := f.SubmitSentinelRecord(1, &apiv1.SentinelRecord{
		AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true,
		Samples: &apiv1.SampleSummary{SampleCount: 9, UnavailableCount: 9, Hint: hint},
	})
	require.NoError(t, err)
	f.countRoundsToPanel(caseID)
	require.Equal(t, apiv1.PanelKind_PANEL_KIND_FIRST_JURY, court.GetCurrentPanel(f.GetCase(caseID)).Kind)
	require.True(t, hint.EqualVT(f.GetCase(caseID).SamplingHint))
}

func TestOutageDoesNotAnswerAChargeOfDropping(t *testing.T) {
	f := newRules2Fixture(t)
	caseID := f.startJury(flaggerID, accusedID)
	for _, hint := range []*apiv1.SamplingHint{{IsTotal: true, IsMostlyDown: true}, nil} {
		f.advanceRounds(20)
		f.castDowntime(caseID, 21, f.getRecentOutage(15*time.Second), func(ballot *apiv1.CastVote) { ballot.Samples.Hint = hint })
		caseID = f.openCaseIDs[accusedID]
		require.Equal(t, apiv1.Charge_CHARGE_DROPPING, f.GetCase(caseID).Charge)
		require.True(t, hint.EqualVT(f.GetCase(caseID).SamplingHint))
	}
}

func TestExcusesCoverNoWholeWindowAtAnyEpochLength(t *testing.T) {
	for _, epochLength := range []time.Duration{time.Second, 5 * time.Second, 10 * time.Second, productionEpoch} {
		exceedsExcuse := func(downtime time.Duration) bool {
			period := &apiv1.DowntimePeriod{StartedAtMs: 1, EndedAtMs: 1 + downtime.Milliseconds(), DownMs: downtime.Milliseconds()}
			return court.ExceedsExcuse(&apiv1.Case{RulesVersion: 3}, nil, &apiv1.SampleSummary{Downtime: period}, epochLength)
		}
		excused := rules.GetExcusedOutage(epochLength) + rules.GetExcusedRestart(epochLength)
		require.False(t, exceedsExcuse(excused), epochLength)
		require.True(t, exceedsExcuse(excused+time.Second), epochLength)
		require.True(t, exceedsExcuse(100*excused), epochLength)
	}
}
