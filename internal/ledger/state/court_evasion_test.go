package state_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	relayActive    = apiv1.RelayStatus_RELAY_STATUS_ACTIVE
	relayUnbonding = apiv1.RelayStatus_RELAY_STATUS_UNBONDING
	relayEjected   = apiv1.RelayStatus_RELAY_STATUS_EJECTED
	relaySuspended = apiv1.RelayStatus_RELAY_STATUS_SUSPENDED

	findingGuilty = apiv1.Finding_FINDING_GUILTY
)

// startJury flags the accused, passes the screening and seats the first jury.
func (n *courtNetwork) startJury() {
	n.flagAccused()
	n.AdvanceRound()
	n.castFinding(court.JurySize, findingGuilty)
	n.AdvanceRound()
}

func TestMaintenancePostponesACaseOnce(t *testing.T) {
	for name, isFlagFirst := range map[string]bool{"after the flag": true, "before the flag": false} {
		t.Run(name, func(t *testing.T) {
			n := launchCourtNetwork(t)
			n.startFault(n.accusedID, relayFault{})
			n.AdvanceEpochs(1)
			if isFlagFirst {
				n.flagAccused()
			}
			require.Zero(t, n.setMaintenance(true).RejectionCode)
			n.flagAccused()
			n.runAudits(8 * epochLength)
			require.Zero(t, n.GetRelay(n.flaggerID).LockedDeposits)
			require.EqualValues(t, courtStake, n.GetRelay(n.flaggerID).Stake)

			require.Zero(t, n.setMaintenance(false).RejectionCode)
			require.Contains(t, n.setMaintenance(true).RejectionReason, "cannot start maintenance")
			n.runAudits(time.Minute)
			n.requireStatus(relayEjected)
			require.GreaterOrEqual(t, n.getAccused().ForfeitedPay, uint64(positionPay), "maintenance must not release held pay")
		})
	}
}

func TestNoExitAvoidsTheNotice(t *testing.T) {
	for name, startFault := range map[string]func(*courtNetwork){
		"skips batches":       func(n *courtNetwork) { n.startFault(n.accusedID, relayFault{}) },
		"is silent":           func(n *courtNetwork) { n.startFault(n.accusedID, relayFault{downPercent: 100}) },
		"refuses connections": func(n *courtNetwork) { n.startFault(n.accusedID, relayFault{downPercent: 100, isUnreachable: true}) },
	} {
		t.Run(name, func(t *testing.T) {
			for _, usesMaintenance := range []bool{false, true} {
				n := launchCourtNetwork(t)
				n.AdvanceTime(time.Minute)
				startFault(n)
				require.Zero(t, n.setMaintenance(usesMaintenance).RejectionCode)
				n.leaveNetwork()
				n.flagAccused()
				n.runAudits(3 * epochLength)
				n.requireStatus(relayEjected)
				require.Zero(t, n.getAccused().HeldPay+n.getAccused().Bond)
			}
		})
	}
}

func TestLeavingDuringAJuryServesItsWholePeriod(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startJury()
	n.leaveNetwork()
	n.AdvanceTime(3 * epochLength / 2)
	require.NotZero(t, n.getAccused().StreamCount)
	n.castFinding(court.JurySize, findingGuilty)
	n.requireStatus(relayEjected)
}

func TestFalseFlagCostsALeavingRelayNothing(t *testing.T) {
	for name, accuse := range map[string]func(*courtNetwork){
		"flag": (*courtNetwork).flagAccused, "colluders pass the screening": (*courtNetwork).startJury,
	} {
		t.Run(name, func(t *testing.T) {
			n := launchCourtNetwork(t)
			n.AdvanceEpochs(1)
			n.leaveNetwork()
			noticeEnd := protocol.Timestamp(n.getAccused().NoticeEndsAtMs)
			n.AdvanceTime(epochLength/2 - 10*time.Second)
			accuse(n)
			n.runAudits(noticeEnd.Sub(n.GetTime()))
			require.Zero(t, n.getAccused().NoticeEndsAtMs)
			n.stopProcess(n.accusedID)
			n.runAudits(5 * epochLength)

			require.NotZero(t, n.submitFlag(n.flaggerID, n.accusedID, apiv1.Charge_CHARGE_DROPPING).RejectionCode)
			n.requireStatus(relayUnbonding)
			require.GreaterOrEqual(t, n.getAccused().HeldPay, uint64(positionPay*3/2))
			n.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: uint32(n.accusedID)})
		})
	}
}

func TestOutageDuringANoticeOnlyPostponesIt(t *testing.T) {
	n := launchCourtNetwork(t)
	n.leaveNetwork()
	n.stopProcess(n.accusedID)
	n.runAudits(epochLength)
	n.endFault(n.accusedID)
	n.runAudits(epochLength)
	n.requireStatus(relayUnbonding)
	require.Zero(t, n.getAccused().NoticeEndsAtMs)
}

func TestAbsenceDiscardsNoGuiltyVote(t *testing.T) {
	for _, guiltySeats := range []uint32{6, 12} {
		for _, absence := range []time.Duration{40 * time.Second, 2 * time.Minute, 5 * epochLength} {
			n := launchCourtNetwork(t)
			n.startJury()
			n.castFinding(guiltySeats, findingGuilty)
			n.Silent[n.accusedID] = true
			n.runAudits(absence)
			n.endFault(n.accusedID)
			n.AdvanceTime(5 * time.Second)

			panel := court.GetCurrentPanel(n.getOpenCase())
			require.Equal(t, apiv1.PanelTask_PANEL_TASK_SAMPLE, panel.Task)
			require.Len(t, panel.Seats, court.JurySize)
			if guiltySeats > court.JurySize/2 && absence < epochLength {
				require.Equal(t, apiv1.PanelKind_PANEL_KIND_SECOND_JURY, panel.Kind)
			} else if absence < epochLength {
				require.EqualValues(t, guiltySeats, court.CountVotes(panel).Guilty)
			}
			n.castFinding(court.JurySize, findingGuilty)
			n.requireStatus(relayEjected)
			require.EqualValues(t, courtStake, n.GetRelay(n.flaggerID).Stake)
		}
	}
}

func TestOnlyAConclusiveRecordReplacesAJury(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startJury()
	n.castFinding(8, findingGuilty)
	weak := newSentinelRecord(n.accusedID)
	weak.Samples.LogEvidenceMillis = rules.RecordLogEvidenceMillis - 1
	require.Contains(t, n.Submit(service, weak).RejectionReason, "log_evidence_millis")
	require.Zero(t, n.reportPathFaults(n.accusedID).RejectionCode)
	n.AdvanceRound()
	require.Len(t, n.getOpenCase().Panels, 2)

	require.Zero(t, n.submitRecord(n.accusedID, nil).RejectionCode)
	n.AdvanceRound()
	require.Equal(t, apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD, court.GetCurrentPanel(n.getOpenCase()).Task)
}

func TestLedgerOutageEndsNoCaseAndReleasesNoMoney(t *testing.T) {
	n := launchCourtNetwork(t)
	leaverID := getHolder(n.Network, 1, 2)
	n.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: uint32(leaverID)})
	n.AdvanceEpochs(1)
	n.flagAccused()
	caseID := n.getAccused().OpenCaseId
	n.SealAndReveal(n.GetTime().Add(8 * epochLength))
	require.Equal(t, caseID, n.getAccused().OpenCaseId)
	require.EqualValues(t, positionPay+positionPay/30, n.getAccused().HeldPay, "the last sighting covers two slots of the outage")
	require.EqualValues(t, courtStake, n.GetRelay(n.flaggerID).Stake)
	require.Contains(t, n.Submit(owner, &apiv1.WithdrawStake{RelayId: uint32(leaverID)}).RejectionReason, "unbonding until")

	n.ReportPresence()
	n.leaveNetwork()
	n.SealAndReveal(n.GetTime().Add(3 * epochLength))
	require.NotZero(t, n.getAccused().StreamCount, "the outage must not serve the notice")
}

func TestLockedDepositsShieldNoStake(t *testing.T) {
	n := launchCourtNetwork(t)
	for position := 2; position < 4; position++ {
		require.Zero(t, n.submitFlag(n.accusedID, getHolder(n.Network, 1, position), apiv1.Charge_CHARGE_DROPPING).RejectionCode)
		n.runAudits(epochLength)
	}
	require.Zero(t, n.submitRecord(n.accusedID, nil).RejectionCode)
	for position := 4; position < 8; position++ {
		n.submitFlag(n.accusedID, getHolder(n.Network, 1, position), apiv1.Charge_CHARGE_DROPPING)
	}
	require.EqualValues(t, 850, n.getAccused().Stake)
	n.runAudits(5 * time.Second)
	require.EqualValues(t, 425, n.getAccused().Stake)
}

func TestLostFlagExcludesNoRelay(t *testing.T) {
	n := launchCourtNetwork(t)
	n.flagAccused()
	n.runAudits(epochLength)
	require.EqualValues(t, courtStake-50, n.GetRelay(n.flaggerID).Stake)
	// Only the holders of the first stream remain, so a second one needs every one of them.
	holderIDs := n.GetStream(1).RelayIds
	for relayID := uint32(1); relayID <= courtRelayCount; relayID++ {
		n.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: relayID, Enabled: !slices.Contains(holderIDs, relayID)})
	}
	n.CreateStreams(newOrder("trades", courtPositionCount, 3000, 1<<20))
	n.AdvanceRound()
	require.Contains(t, n.GetStream(2).RelayIds, uint32(n.flaggerID))
	n.runAudits(5 * epochLength)
	require.EqualValues(t, courtStake, n.GetRelay(n.flaggerID).Stake, "pay restores the stake")
}

func TestFlagsAloneHoldNoPay(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceTime(5*epochLength - 10*time.Second)
	n.flagAccused()
	n.AdvanceEpochs(1)
	require.NotZero(t, n.getAccused().OpenCaseId)
	require.EqualValues(t, 4*positionPay, n.getAccused().HeldPay)
}

func TestUpgradeHearsNoDowntimeAndDropsNoAccusation(t *testing.T) {
	n := newCourtNetwork(t, 1)
	n.AdvanceTime(epochLength - time.Minute)
	n.startJury()
	oldReleaseID := getHolder(n.Network, 1, 2)
	require.Zero(t, n.submitFlag(n.flaggerID, oldReleaseID, apiv1.Charge_CHARGE_UNAVAILABLE).RejectionCode)
	n.MustSubmit(admin, &apiv1.ActivateRules{Version: 2})
	n.AdvanceEpochs(1)
	require.EqualValues(t, courtStake, n.GetRelay(n.flaggerID).Stake)
	require.EqualValues(t, 2, n.getOpenCase().RulesVersion)

	n.startFault(n.accusedID, relayFault{})
	n.stopProcess(oldReleaseID)
	require.Contains(t, n.submitFlag(n.flaggerID, oldReleaseID, apiv1.Charge_CHARGE_UNAVAILABLE).RejectionReason, "change their release")
	require.Contains(t, n.reportPathFaults(oldReleaseID).RejectionReason, "change their release")
	require.Zero(t, n.submitFlag(n.flaggerID, oldReleaseID, apiv1.Charge_CHARGE_DROPPING).RejectionCode)
	n.runAudits(rules.UpgradeEpochs*epochLength - time.Minute)
	n.requireStatus(relayEjected)
	require.Equal(t, relayActive, n.GetRelay(oldReleaseID).Status)
	n.runAudits(3 * epochLength)
	require.Equal(t, relayEjected, n.GetRelay(oldReleaseID).Status)
	require.NoError(t, n.CheckInvariants())
}

func TestSentinelAccusationDuringANoticeIsHeard(t *testing.T) {
	for _, isForwarding := range []bool{false, true} {
		n := launchCourtNetwork(t)
		if !isForwarding {
			n.startFault(n.accusedID, relayFault{downPercent: 100})
		}
		n.AdvanceTime(epochLength / 10)
		n.leaveNetwork()
		n.AdvanceTime(epochLength/2 - 10*time.Second)
		for range 12 {
			n.reportPathFaults(n.accusedID)
			n.runAudits(epochLength / 4)
		}
		require.Zero(t, n.getAccused().NoticeEndsAtMs)
		require.Equal(t, isForwarding, n.getAccused().Status == relayUnbonding)
		require.Equal(t, isForwarding, n.getAccused().HeldPay+n.getAccused().Bond > 0)
	}
}

func TestMaintenanceReleasesNoMoneyWhileItCanBeContested(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{})
	n.AdvanceTime(epochLength / 10)
	require.Zero(t, n.setMaintenance(true).RejectionCode)
	n.runAudits(4*epochLength + epochLength/2)
	require.EqualValues(t, positionPay/10, n.getAccused().HeldPay)
	require.NotZero(t, n.Submit(owner, &apiv1.WithdrawStake{RelayId: uint32(n.accusedID)}).RejectionCode)

	require.Zero(t, n.submitRecord(n.accusedID, nil).RejectionCode)
	n.runAudits(time.Minute)
	n.requireStatus(relayEjected)
	require.Zero(t, n.getAccused().HeldPay+n.getAccused().Bond)
}

func TestAbsenceDoesNotEndAJuryThatIsStillSampling(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startJury()
	caseID := n.getOpenCase().Id
	n.Silent[n.accusedID] = true
	n.runAudits(epochLength / 5)
	require.Equal(t, caseID, n.getOpenCase().Id)
	require.Equal(t, apiv1.PanelTask_PANEL_TASK_SAMPLE, court.GetCurrentPanel(n.getOpenCase()).GetTask())
}
