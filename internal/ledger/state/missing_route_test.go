package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

var missingRoute = relayFault{downPercent: 100, isUnreachable: true, lacksRoute: true}

func (n *courtNetwork) suspendForMissingRoute() {
	n.startFault(n.accusedID, missingRoute)
	n.reportPathFaults(n.accusedID)
	n.runAuditsUntilVerdict(apiv1.Verdict_VERDICT_SUSPENDED)
}

func TestUnroutableRelayCanLeave(t *testing.T) {
	requireCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		n.AdvanceEpochs(1)
		n.suspendForMissingRoute()
		n.leaveNetwork()
		n.runAudits(2 * epochLength)
		streamCount := n.getAccused().StreamCount
		n.runAudits(6 * epochLength)
		return streamCount == 0 && n.Submit(owner, &apiv1.WithdrawStake{RelayId: uint32(n.accusedID)}).RejectionCode == 0
	})
}

func TestMissingRouteEndsNoNoticeOfAConfirmedDropper(t *testing.T) {
	n := launchLegacyCourtNetwork(t)
	n.startJury()
	n.leaveNetwork()
	n.startFault(n.accusedID, missingRoute)
	n.runAudits(5 * epochLength)
	require.Contains(t, n.listVerdicts(), apiv1.Verdict_VERDICT_UNPAID)
	require.NotZero(t, n.getAccused().NoticeEndsAtMs)
	n.startFault(n.accusedID, relayFault{})
	n.runAudits(2 * epochLength)
	n.requireStatus(relayEjected)
}

func TestRepeatedSuspensionForAMissingRouteWaitsForTheJury(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		// Without traffic each jury waits for its budget.
		n.hasNoTraffic = true
		n.reportTraffic()
		n.AdvanceEpochs(4)
		n.suspendForMissingRoute()
		countActiveRounds := func(verdictCount int) (roundCount int) {
			for end := n.GetTime().Add(15 * epochLength); len(n.listVerdicts()) < verdictCount; n.runAudits(time.Millisecond) {
				require.Less(t, n.GetTime(), end)
				if n.getAccused().Status == relayActive {
					roundCount++
				}
			}
			return roundCount
		}
		countActiveRounds(4)
		activeRoundCount := countActiveRounds(8)
		n.endFault(n.accusedID)
		n.runAudits(3 * epochLength)
		n.requireStatus(relayActive)
		return activeRoundCount == 0
	})
}

func TestOnlyTheSuccessorOfAMissingRouteFollowsOne(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		n.suspendForMissingRoute()
		return n.getOpenCase().FollowsMissingRoute
	})
	n := launchLegacyCourtNetwork(t)
	n.runSlowJury(func() {})
	require.False(t, n.getOpenCase().FollowsMissingRoute)
}

func TestFirstSuspensionForAMissingRouteLapsesOnlyAfterARepair(t *testing.T) {
	for _, isRepaired := range []bool{false, true} {
		n := launchLegacyCourtNetwork(t)
		// Without traffic each jury takes half of the bucket, and the first is on another relay.
		n.hasNoTraffic = true
		n.reportTraffic()
		n.AdvanceEpochs(4)
		n.reportPathFaults(n.flaggerID)
		n.runAudits(epochLength / 10)
		n.suspendForMissingRoute()
		if isRepaired {
			n.endFault(n.accusedID)
			n.runAudits(epochLength / 2)
			n.requireStatus(relayActive)
			continue
		}
		for end := n.GetTime().Add(4 * epochLength); n.GetTime() < end; n.runAudits(time.Millisecond) {
			n.requireStatus(apiv1.RelayStatus_RELAY_STATUS_SUSPENDED)
		}
	}
}
