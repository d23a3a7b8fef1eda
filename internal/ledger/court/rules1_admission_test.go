package court_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestLostFlagsDoubleTheDepositForAWhile(t *testing.T) {
	f := newFixture(t)
	f.relays[flaggerID].Stake = 100_000
	for _, expected := range []protocol.Amount{100, 200, 400, 800, 800} {
		f.loseFlag(flaggerID, accusedID)
		require.Equal(t, expected, f.GetFlagDeposit(flaggerID))
	}
	require.EqualValues(t, initialStake, f.relays[accusedID].Stake)
	f.advanceRounds(14 * int(epochLength/roundLength))
	require.EqualValues(t, 50, f.GetFlagDeposit(flaggerID))
	require.Empty(t, f.Snapshot().Records)
	require.Empty(t, f.Snapshot().Spending)
}

func TestStormCannotDelayABackedFlagOrEvidence(t *testing.T) {
	f := newFixture(t)
	f.deliveries = 20_000_000
	for colluderID := protocol.RelayID(100); colluderID < 400; colluderID++ {
		f.flagRelay(colluderID, colluderID+1000)
		f.flagRelay(colluderID, colluderID+1500)
	}
	for range 5 {
		f.advanceRounds(1)
		for _, record := range f.ListCases() {
			if record.Status == apiv1.CaseStatus_CASE_STATUS_VOTING {
				f.castVotes(protocol.CaseID(record.Id), f.parameters.Court.ScreeningSize, innocent, false)
			}
		}
	}
	require.Greater(t, f.GetOpenCaseCount(), 500)

	var backedID protocol.CaseID
	for peerID := range protocol.RelayID(3) {
		backedID = f.flagRelay(10+peerID, accusedID)
	}
	recordedID, err := f.SubmitSentinelRecord(1, newSentinelRecord(1399))
	require.NoError(t, err)
	f.advanceRounds(1)
	require.Equal(t, apiv1.CaseStatus_CASE_STATUS_VOTING, f.GetCase(backedID).Status)
	require.Equal(t, apiv1.CaseStatus_CASE_STATUS_VOTING, f.GetCase(recordedID).Status)
}

func TestRepeatScreeningLastsLongerWithMoreMessages(t *testing.T) {
	f := newFixture(t)
	var panels []*apiv1.Panel
	for flagger := range protocol.RelayID(2) {
		caseID := f.flagRelay(10+flagger, accusedID)
		f.advanceRounds(1)
		panels = append(panels, court.GetCurrentPanel(f.GetCase(caseID)).CloneVT())
		f.castVotes(caseID, 5, innocent, false)
	}
	require.EqualValues(t, epochLength/2/roundLength, panels[0].DeadlineRound-panels[0].BeaconRound)
	require.EqualValues(t, 2*epochLength/roundLength, panels[1].DeadlineRound-panels[1].BeaconRound)
	require.Equal(t, 2*panels[0].SeatMessageBudget, panels[1].SeatMessageBudget)
}

func TestManyNewScreeningsShrinkTheFirstJury(t *testing.T) {
	getSeatMessages := func(screeningCount protocol.RelayID) uint32 {
		f := newFixture(t)
		f.deliveries = 180_000_000
		for index := range screeningCount {
			f.flagRelay(100+index, 1000+index)
		}
		return court.GetCurrentPanel(f.GetCase(f.startJury(flaggerID, accusedID))).SeatMessageBudget
	}
	require.EqualValues(t, 1500, getSeatMessages(10))
	require.EqualValues(t, 600, getSeatMessages(100))
}

func TestJuryOnEvidenceShrinksToTheBudgetAndNeverWaits(t *testing.T) {
	f := newFixture(t)
	f.deliveries = 50_000
	for accused := range protocol.RelayID(2) {
		caseID, err := f.SubmitSentinelRecord(1, newSentinelRecord(100+accused))
		require.NoError(t, err)
		f.advanceRounds(1)
		require.Equal(t, apiv1.CaseStatus_CASE_STATUS_VOTING, f.GetCase(caseID).Status)
	}
	committed, limit := f.GetAuditBudget()
	require.LessOrEqual(t, committed, limit+3*court.JurySize)
}

func TestFlagsLeaveEvidenceItsReserve(t *testing.T) {
	f := newFixture(t)
	f.deliveries, f.sentinelDeliveries = 10_000_000, 10_000_000
	for index := range protocol.RelayID(200) {
		f.relays[100+index].Stake = 1_000_000
		f.flagRelay(100+index, 1000+index)
	}
	committed, _ := f.GetAuditBudget()
	require.EqualValues(t, 200, committed, "each flag is one message")
	for range 5 {
		f.advanceRounds(1)
		for _, record := range f.ListCases() {
			if record.Status == apiv1.CaseStatus_CASE_STATUS_VOTING && len(record.Panels) == 1 {
				f.castVotes(protocol.CaseID(record.Id), 3, guilty, true)
			}
		}
	}
	committed, limit := f.GetAuditBudget()
	require.Greater(t, committed, limit/4)
	require.LessOrEqual(t, committed, limit/2)
}

func TestConcealmentRaisesASmallJurysBudget(t *testing.T) {
	f := newFixture(t)
	f.deliveries = 5_000_000
	flag := newFlag(accusedID)
	flag.Samples = &apiv1.SampleSummary{SampleCount: 40, MissCount: 4, ConcealedCount: 2}
	_, err := f.FlagRelay(flaggerID, flag)
	require.NoError(t, err)
	require.EqualValues(t, 1500, court.GetCurrentPanel(f.GetCase(f.startJury(flaggerID, accusedID))).SeatMessageBudget)
	require.EqualValues(t, 600, court.GetCurrentPanel(f.GetCase(f.startJury(flaggerID+10, accusedID+10))).SeatMessageBudget)
}

func TestFlagsThatJoinAScreeningObtainOneMore(t *testing.T) {
	f := newFixture(t)
	caseID := f.flagRelay(flaggerID, accusedID)
	for screening, expected := range []apiv1.CaseStatus{apiv1.CaseStatus_CASE_STATUS_WAITING, apiv1.CaseStatus_CASE_STATUS_CLOSED} {
		f.advanceRounds(2)
		f.flagRelay(protocol.RelayID(10+screening), accusedID)
		f.flagRelay(protocol.RelayID(20+screening), accusedID)
		f.castVotes(caseID, 5, innocent, false)
		require.Equal(t, expected, f.findCase(caseID).Status)
	}
}

func TestConfirmedCasesWaitInOrderOfArrival(t *testing.T) {
	f := newFixture(t)
	caseIDs := []protocol.CaseID{f.flagRelay(10, 100), f.flagRelay(11, 101)}
	f.flagRelay(12, 101)
	f.advanceRounds(1)
	deliveries := f.deliveries
	f.deliveries = 0
	for _, caseID := range caseIDs {
		f.castVotes(caseID, 3, guilty, true)
		f.advanceRounds(1)
	}
	f.deliveries = min(deliveries, 700_000) // The budget of one jury.
	f.advanceRounds(1)
	require.Equal(t, apiv1.CaseStatus_CASE_STATUS_VOTING, f.GetCase(caseIDs[0]).Status)
	require.Equal(t, apiv1.CaseStatus_CASE_STATUS_WAITING, f.GetCase(caseIDs[1]).Status)
}

func TestJuriesOnFlagsLeaveAMarginForPeers(t *testing.T) {
	f := newFixture(t)
	f.deliveries = 50_000_000
	for index := range protocol.RelayID(100) {
		f.relays[100+index].Stake = 1_000_000
		f.flagRelay(100+index, 1000+index)
	}
	f.advanceRounds(1)
	for _, record := range f.ListCases() {
		f.castVotes(protocol.CaseID(record.Id), 3, guilty, true)
	}
	f.advanceRounds(1)
	committed, limit := f.GetAuditBudget()
	require.InDelta(t, 0.895, float64(committed)/float64(limit), 0.015)
}

func TestHeavierFlagReplacesOneInAFullCase(t *testing.T) {
	f := newFixture(t)
	for colluderID := protocol.RelayID(100); colluderID < 108; colluderID++ {
		f.loseFlag(colluderID, 50)
		f.flagRelay(colluderID, accusedID+colluderID)
	}
	for colluderID := protocol.RelayID(100); colluderID < 108; colluderID++ {
		f.flagRelay(colluderID, accusedID)
	}
	require.Len(t, f.GetCase(f.flagRelay(flaggerID, accusedID)).Flags, 8)
	require.EqualValues(t, 100, f.relays[100].LockedDeposits)
}

func TestColludersCannotInflateThePanelsSpending(t *testing.T) {
	f := newFixture(t)
	record := f.GetCase(f.startJury(flaggerID, accusedID))
	before, _ := f.GetAuditBudget()
	for _, holderID := range court.GetCurrentPanel(record).Seats[:3] {
		ballot := newBallot(record, guilty, true)
		ballot.Samples.MessageCount = 1 << 30
		require.NoError(t, f.CastVote(protocol.RelayID(holderID), ballot))
	}
	f.castVotes(protocol.CaseID(record.Id), 11, innocent, false)
	after, _ := f.GetAuditBudget()
	require.EqualValues(t, 11*100+10*125, after-(before-21*uint64(court.GetCurrentPanel(record).SeatMessageBudget)))
}

func TestNetworkWithoutTrafficHearsOnlyEvidence(t *testing.T) {
	f := newFixture(t)
	f.deliveries = 0
	flaggedID := f.flagRelay(flaggerID, accusedID)
	absentID, err := f.OpenAvailabilityCase(3, &apiv1.AbsenceEvidence{AbsentMs: 100_000})
	require.NoError(t, err)
	f.advanceRounds(1)
	f.castVotes(absentID, 14, chronic, false)
	f.advanceRounds(int(epochLength/roundLength) + 1)
	require.Equal(t, apiv1.Verdict_VERDICT_EJECTED, f.findCase(absentID).Verdict)
	require.Equal(t, apiv1.Verdict_VERDICT_EXPIRED, f.findCase(flaggedID).Verdict)
	require.EqualValues(t, initialStake-5, f.relays[flaggerID].Stake)
}

func TestRejectionsChangeNothing(t *testing.T) {
	f := newFixture(t)
	f.isolatedID, f.relays[7].Stake, f.relays[8].Status = 6, 49, apiv1.RelayStatus_RELAY_STATUS_EJECTED
	for index := range protocol.RelayID(f.parameters.Court.MaxBackedCases) {
		f.flagRelay(9, 100+index)
	}
	record := f.GetCase(f.startJury(flaggerID, accusedID))
	jurorID := protocol.RelayID(court.GetCurrentPanel(record).Seats[0])
	require.NoError(t, f.CastVote(jurorID, newBallot(record, guilty, true)))
	before := f.Snapshot()

	getError := func(_ protocol.CaseID, err error) error { return err }
	for expectedReason, err := range map[string]error{
		"not a stream peer of relay 6":   getError(f.FlagRelay(3, newFlag(6))),
		"not a stream peer of relay 3":   getError(f.FlagRelay(3, newFlag(3))),
		"does not exist":                 getError(f.FlagRelay(3, newFlag(relayCount+1))),
		"accused relay 8 has status":     getError(f.FlagRelay(3, newFlag(8))),
		"flagger 8 has status":           getError(f.FlagRelay(8, newFlag(3))),
		"unlocked stake 49":              getError(f.FlagRelay(7, newFlag(3))),
		"already backs":                  getError(f.FlagRelay(9, newFlag(3))),
		"already has a jury":             getError(f.FlagRelay(3, newFlag(accusedID))),
		"charge is CHARGE_UNSPECIFIED":   getError(f.FlagRelay(3, nil)),
		"serves no stream of sponsor 1":  getError(f.SubmitSentinelRecord(1, newSentinelRecord(6))),
		"miss_count 0":                   getError(f.SubmitSentinelRecord(1, &apiv1.SentinelRecord{AccusedId: 3, Charge: apiv1.Charge_CHARGE_DROPPING})),
		"already voted FINDING_GUILTY":   f.CastVote(jurorID, newBallot(record, innocent, false)),
		"has no seat":                    f.CastVote(relayCount+1, newBallot(record, guilty, true)),
		"panel 0 of case":                f.CastVote(jurorID, &apiv1.CastVote{CaseId: record.Id, Finding: guilty}),
		"case 999 is not open":           f.CastVote(jurorID, &apiv1.CastVote{CaseId: 999, Finding: guilty}),
		"finding is FINDING_UNSPECIFIED": f.CastVote(jurorID, nil),
		"commitment has 3 bytes":         f.CastVote(jurorID, &apiv1.CastVote{Finding: guilty, Samples: &apiv1.SampleSummary{Commitment: []byte("abc")}}),
	} {
		var rejection *transaction.Rejection
		require.ErrorAs(t, err, &rejection, expectedReason)
		require.Contains(t, rejection.Reason, expectedReason)
	}
	require.NoError(t, f.CastVote(jurorID, newBallot(record, guilty, true)))
	f.flagRelay(flaggerID, accusedID)
	require.True(t, before.EqualVT(f.Snapshot()))
}
