package state_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// accuseOfDowntime files what a sentinel does after it has seen path faults for a minute.
func (n *courtNetwork) accuseOfDowntime(accusedID protocol.RelayID) {
	period := &apiv1.DowntimePeriod{StartedAtMs: int64(n.GetTime().Add(-time.Minute)), EndedAtMs: int64(n.GetTime()), DownMs: 1}
	n.Submit(service, &apiv1.SentinelRecord{
		AccusedId: uint32(accusedID), Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true,
		Samples: &apiv1.SampleSummary{SampleCount: 9, UnavailableCount: 9, Downtime: period},
	})
}

// runAccusedAudits keeps a case open against each of accusedIDs, as a sentinel with a bad path would.
func (n *courtNetwork) runAccusedAudits(duration time.Duration, accusedIDs ...protocol.RelayID) {
	for step := epochLength / 20; duration > 0; duration -= step {
		for _, accusedID := range accusedIDs {
			n.accuseOfDowntime(accusedID)
		}
		n.runAudits(min(step, duration))
	}
}

func TestOutageOfAnEpochInEveryThreeNeverEjects(t *testing.T) {
	for name, fault := range map[string]relayFault{"total": {downPercent: 100}, "partial": {downPercent: 30}} {
		for _, accusationDelay := range []time.Duration{0, epochLength / 2, epochLength * 17 / 20} {
			t.Run(fmt.Sprint(name, " accused after ", accusationDelay), func(t *testing.T) {
				n := launchCourtNetwork(t)
				for range 3 {
					n.startFault(n.accusedID, fault)
					n.runAudits(accusationDelay)
					n.runAccusedAudits(epochLength-accusationDelay, n.accusedID)
					n.endFault(n.accusedID)
					n.runAccusedAudits(2*epochLength, n.accusedID)
				}
				n.requireStatus(relayActive)
				require.NotZero(t, n.getAccused().Penalties.GetDeductedPay(), "a jury has confirmed the outage")
			})
		}
	}
}

func TestSecondConfirmationEjectsWithoutASlash(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 10})
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(epochLength)
	require.Equal(t, apiv1.PanelKind_PANEL_KIND_FOLLOW_UP_JURY, n.getOpenCase().NextPanelKind)
	require.NotZero(t, n.setMaintenance(true).RejectionCode, "the accused must stay for its follow-up")
	n.leaveNetwork()
	require.Equal(t, n.GetHash(), forkNetwork(t, n.Network).GetHash())
	n.runAudits(epochLength)
	require.Equal(t, []apiv1.Verdict{apiv1.Verdict_VERDICT_EJECTED}, n.listVerdicts())
	require.EqualValues(t, courtStake, n.getAccused().Stake)
}

func TestTwoRecordsOfDeclaredLossEjectOnlyInTheFollowUpWindow(t *testing.T) {
	const length = epochLength / 4
	for delay, expected := range map[time.Duration]apiv1.RelayStatus{
		epochLength + length: relayActive, epochLength + length + 20*time.Second: relayEjected, 2*epochLength - length + 20*time.Second: relayActive,
	} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			n := launchCourtNetwork(t)
			for range 2 {
				period := &apiv1.DowntimePeriod{StartedAtMs: int64(n.GetTime().Add(-length)), EndedAtMs: int64(n.GetTime()), DownMs: 1000}
				n.submitRecord(n.accusedID, period)
				n.runAudits(delay)
			}
			n.runAudits(epochLength)
			n.requireStatus(expected)
		})
	}
}

func TestSharedOutageVoidsConfirmations(t *testing.T) {
	for name, affectedCount := range map[string]int{"a fifth of the stake": courtRelayCount / 5, "a twentieth of the stake": courtRelayCount / 20} {
		t.Run(name, func(t *testing.T) {
			n := launchCourtNetwork(t)
			var affectedIDs []protocol.RelayID
			for _, relayID := range n.GetStream(1).RelayIds[:affectedCount] {
				affectedIDs = append(affectedIDs, protocol.RelayID(relayID))
				n.startFault(protocol.RelayID(relayID), relayFault{downPercent: 100})
			}
			n.runAccusedAudits(6*epochLength, affectedIDs...)
			require.Equal(t, affectedCount == courtRelayCount/5, n.GetStatus().ActiveRelayCount == courtRelayCount)
		})
	}
}

func TestOutageThatJurorsFindSharedEjectsNobody(t *testing.T) {
	n := launchCourtNetwork(t)
	n.unreachableControlCount = 6
	n.startFault(n.accusedID, relayFault{downPercent: 100, isUnreachable: true})
	n.runAccusedAudits(6*epochLength, n.accusedID)
	n.requireStatus(relayActive)
	require.Less(t, n.getKeptPay(), uint64(6*positionPay), "a shared outage is still unpaid")
}

func TestMissingRouteSuspendsForThreeEpochsAndNeverEjects(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 100, lacksRoute: true})
	n.accuseOfDowntime(n.accusedID)
	n.runAuditsUntilVerdict(apiv1.Verdict_VERDICT_SUSPENDED)
	n.stopProcess(n.accusedID)
	n.runAudits(epochLength / 4)
	n.endFault(n.accusedID)
	n.runAudits(2 * epochLength)
	n.requireStatus(relaySuspended)
	n.runAudits(epochLength)
	n.requireStatus(relayActive)
}

func TestAbsenceOpensNoCaseAndCostsOnlyItsPay(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceEpochs(1)
	n.stopProcess(n.accusedID)
	n.runAudits(epochLength)
	require.Zero(t, n.getAccused().OpenCaseId+uint64(n.getAccused().StreamCount))
	n.runAccusedAudits(5*epochLength, n.accusedID)
	require.False(t, n.isInJuryPool(n.accusedID))
	n.requireStatus(relaySuspended)
	n.endFault(n.accusedID)
	n.runAudits(3 * epochLength)
	n.requireStatus(relayActive)
	require.True(t, n.isInJuryPool(n.accusedID))
	require.Zero(t, n.getAccused().ForfeitedPay)
}

func TestColludersCannotMoveAConfirmation(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 10})
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(10 * time.Second)
	ballot := newBallot(n.getOpenCase(), apiv1.Finding_FINDING_UNAVAILABLE)
	ballot.Samples.Downtime = &apiv1.DowntimePeriod{StartedAtMs: 1, EndedAtMs: int64(n.GetTime().Add(2 * epochLength))}
	n.castSeats(n.getOpenCase(), 6, ballot)
	n.runAudits(2 * epochLength)
	n.requireStatus(relayEjected)
}

func TestOnlyTheAccusedAnnouncesARestartAndOnlyOnceToAPanel(t *testing.T) {
	n := launchCourtNetwork(t)
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(10 * time.Second)
	announcement := court.NewRestartAnnouncement(n.getOpenCase())
	require.Equal(t, apiv1.RejectionCode_REJECTION_CODE_UNAUTHORIZED, n.Submit(statetest.DeriveNodeKey(n.flaggerID), announcement).RejectionCode)
	expectedMs := int64(n.GetTime())
	n.MustSubmit(statetest.DeriveNodeKey(n.accusedID), announcement)
	n.runAudits(10 * time.Second)
	require.Equal(t, apiv1.RejectionCode_REJECTION_CODE_CONFLICT, n.Submit(statetest.DeriveNodeKey(n.accusedID), announcement).RejectionCode)
	require.Equal(t, expectedMs, court.GetCurrentPanel(n.getOpenCase()).RestartedAtMs)
	require.Nil(t, court.NewRestartAnnouncement(n.getOpenCase()))
}

func TestActivationOfRules4KeepsOnlyChargesOfDropping(t *testing.T) {
	n := launchLegacyCourtNetwork(t)
	n.startJury()
	otherID := getHolder(n.Network, 1, 2)
	n.accuseOfDowntime(otherID)
	n.MustSubmit(admin, &apiv1.ActivateRules{Version: 4})
	n.AdvanceEpochs(1)
	require.EqualValues(t, 4, n.getOpenCase().RulesVersion)
	require.Zero(t, n.GetRelay(otherID).OpenCaseId+n.GetRelay(n.flaggerID).LockedDeposits)
	require.Equal(t, apiv1.RejectionCode_REJECTION_CODE_WRONG_STATE, n.reportPathFaults(otherID).RejectionCode, "relays change their release")
	n.startFault(n.accusedID, relayFault{})
	n.runAudits(epochLength)
	require.True(t, slices.Contains(n.listVerdicts(), apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED))
}

func TestRepeatedAbsenceEjects(t *testing.T) {
	n := launchCourtNetwork(t)
	for range 4 {
		n.stopProcess(n.accusedID)
		n.runAccusedAudits(epochLength, n.accusedID)
		n.endFault(n.accusedID)
		n.runAccusedAudits(epochLength, n.accusedID)
	}
	n.requireStatus(relayEjected)
}

func TestTotalOutagesOverTwoEpochsApartEject(t *testing.T) {
	n := launchCourtNetwork(t)
	for range 2 {
		n.startFault(n.accusedID, relayFault{downPercent: 100})
		n.accuseOfTotalLoss()
		n.runAudits(epochLength)
		n.endFault(n.accusedID)
		n.runAudits(epochLength * 13 / 10)
	}
	n.requireStatus(relayEjected)
}

// The juries date both ends of each outage, because one sits at all times.
func TestDatedOutagesOfAnEpochInEveryThreeNeverEject(t *testing.T) {
	for name, startOutage := range outageKinds {
		for delay := time.Duration(0); delay < epochLength; delay += epochLength / 4 {
			t.Run(fmt.Sprint(name, " accused after ", delay), func(t *testing.T) {
				n := launchCourtNetwork(t)
				for range 4 {
					startOutage(n)
					n.runAudits(delay)
					n.accuseOfTotalLoss()
					n.runAccusedAudits(epochLength-delay, n.accusedID)
					n.endFault(n.accusedID)
					n.runAccusedAudits(2*epochLength, n.accusedID)
				}
				n.requireStatus(relayActive)
			})
		}
	}
}

func TestJuryOnDowntimeReservesInInstalments(t *testing.T) {
	n := launchCourtNetwork(t)
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(10 * time.Second)
	getPanel := func() *apiv1.Panel { return court.GetCurrentPanel(n.getOpenCase()) }
	total, prepaid := uint64(getPanel().SeatMessageBudget)*court.JurySize, getPanel().ReservedMessages
	require.Less(t, prepaid, total/3)

	ballot := newBallot(n.getOpenCase(), apiv1.Finding_FINDING_INNOCENT)
	ballot.Samples.MessageCount = math.MaxUint32
	n.castSeats(n.getOpenCase(), 9, ballot)
	n.runAudits(10 * time.Second)
	require.Equal(t, prepaid, getPanel().ReservedMessages, "seats that vote at once cannot have spent their budgets")
	n.runAudits(epochLength)
	require.Greater(t, getPanel().ReservedMessages, uint64(court.CountVotes(getPanel()).Pending)*uint64(getPanel().SeatMessageBudget))
}

func (n *courtNetwork) accuseOfTotalLoss() {
	n.Submit(service, &apiv1.SentinelRecord{
		AccusedId: uint32(n.accusedID), Charge: apiv1.Charge_CHARGE_UNAVAILABLE, HasPathFaults: true,
		Samples: &apiv1.SampleSummary{SampleCount: 9, UnavailableCount: 9, Hint: &apiv1.SamplingHint{IsTotal: true, IsMostlyDown: true}},
	})
}

func TestRecordOfDeclaredLossReplacesARunningJury(t *testing.T) {
	n := launchCourtNetwork(t)
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(10 * time.Second)
	n.submitRecord(n.accusedID, &apiv1.DowntimePeriod{StartedAtMs: int64(n.GetTime().Add(-time.Minute)), EndedAtMs: int64(n.GetTime()), DownMs: 1000})
	n.AdvanceRound()
	require.Equal(t, apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD, court.GetCurrentPanel(n.getOpenCase()).Task)
}

func TestScreeningThatFindsMostlySkipsChangesTheCharge(t *testing.T) {
	for downtimeCount, expected := range []apiv1.Charge{apiv1.Charge_CHARGE_DROPPING, apiv1.Charge_CHARGE_DROPPING, apiv1.Charge_CHARGE_UNAVAILABLE} {
		n := launchCourtNetwork(t)
		require.Empty(t, n.submitFlag(n.flaggerID, n.accusedID, apiv1.Charge_CHARGE_UNAVAILABLE).RejectionReason)
		n.AdvanceRound()
		n.castFinding(uint32(downtimeCount), apiv1.Finding_FINDING_UNAVAILABLE)
		n.castFinding(uint32(3-downtimeCount), findingGuilty)
		require.Equal(t, expected, n.getOpenCase().Charge, "%d seats found downtime", downtimeCount)
	}
}

func TestFirstJuryOnASentinelsTotalLossIsTheLeast(t *testing.T) {
	n := launchCourtNetwork(t)
	n.accuseOfTotalLoss()
	n.AdvanceRound()
	require.EqualValues(t, rules.LeastCountingSeatMessages, court.GetCurrentPanel(n.getOpenCase()).SeatMessageBudget)
}

func TestJuryOnAnAbsenceEndsSoonAfterIt(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 10})
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(epochLength / 2)
	n.Silent[n.accusedID] = true
	getPanel := func() *apiv1.Panel { return court.GetCurrentPanel(n.getOpenCase()) }
	for end := n.GetTime().Add(epochLength / 2); getPanel().SeatMessageBudget > rules.LeastCountingSeatMessages; n.AdvanceRound() {
		require.Less(t, n.GetTime(), end, "the absence has no jury")
	}
	delete(n.Silent, n.accusedID)
	for end := n.GetTime().Add(epochLength / 4); n.GetTime() < end; {
		n.AdvanceRound()
	}
	require.Equal(t, apiv1.PanelKind_PANEL_KIND_FOLLOW_UP_JURY, n.getOpenCase().NextPanelKind)
	require.NotEqual(t, apiv1.CaseStatus_CASE_STATUS_VOTING, n.getOpenCase().Status)
}

// startSharedOutageInFollowUp returns once the follow-up jury of a dropper has met a shared outage.
func startSharedOutageInFollowUp(t *testing.T) *courtNetwork {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 10})
	n.accuseOfDowntime(n.accusedID)
	n.runAudits(epochLength)
	n.unreachableControlCount = 6
	n.startFault(n.accusedID, relayFault{downPercent: 100, isUnreachable: true})
	for end := n.GetTime().Add(epochLength); len(n.getOpenCase().Panels) < 2 || court.GetCurrentPanel(n.getOpenCase()).Downtime == nil; n.runAudits(time.Second) {
		require.Less(t, n.GetTime(), end, "the follow-up jury has not voted")
	}
	return n
}

func TestSecondFollowUpThatFindsASharedOutageEndsTheCase(t *testing.T) {
	n := startSharedOutageInFollowUp(t)
	for end := n.GetTime().Add(epochLength / 2); len(n.listVerdicts()) == 0 && n.GetTime() < end; n.runAudits(time.Second) {
		require.LessOrEqual(t, len(n.getOpenCase().Panels), 3)
	}
	require.Equal(t, []apiv1.Verdict{apiv1.Verdict_VERDICT_UNPAID}, n.listVerdicts())
}

func TestBriefSharedOutageInAFollowUpSavesNoDropper(t *testing.T) {
	n := startSharedOutageInFollowUp(t)
	n.startFault(n.accusedID, relayFault{downPercent: 30})
	n.runAudits(epochLength / 2)
	n.requireStatus(relayEjected)
}
