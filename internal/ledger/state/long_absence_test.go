package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (n *courtNetwork) isInJuryPool(relayID protocol.RelayID) bool {
	return slices.Contains(n.GetMembership().RelayIds, uint32(relayID))
}

func TestOneAbsenceCostsOnlyItsPay(t *testing.T) {
	for _, length := range []time.Duration{epochLength * 7 / 4, 3 * epochLength, 10 * epochLength} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			requireLegacyCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
				n.AdvanceEpochs(1)
				n.runOutage(outageKinds["stopped"], length)
				if n.getAccused().Status == relayEjected {
					return false
				}
				n.requireStatus(relaySuspended)
				require.Zero(t, n.getAccused().StreamCount)
				require.InDelta(t, positionPay, n.getKeptPay(), positionPay/20)

				// The absence has not used up the excused restart.
				n.runAudits(epochLength / 4)
				n.runOutage(outageKinds["stopped"], 30*time.Second)
				n.runAudits(3 * epochLength)
				n.requireStatus(relayActive)
				require.Equal(t, n.accusedID, getHolder(n.Network, 1, 0))
				require.EqualValues(t, courtStake, n.getAccused().Stake)
				return n.isInJuryPool(n.accusedID) && n.getAccused().ForfeitedPay == 0
			})
		})
	}
}

func TestDeadRelayNeedsNoJuriesAndLeavesTheJuryPool(t *testing.T) {
	n := launchCourtNetwork(t)
	n.AdvanceEpochs(1)
	n.stopProcess(n.accusedID)
	n.runAudits(5 * epochLength)
	require.False(t, n.isInJuryPool(n.accusedID))
	caseCount := len(n.listVerdicts())
	require.LessOrEqual(t, caseCount, 4)
	n.runAudits(5 * epochLength)
	require.Len(t, n.listVerdicts(), caseCount)
	require.Zero(t, n.getAccused().OpenCaseId+n.getAccused().HeldPay)
}

func TestLongAbsenceSheltersNoOtherFault(t *testing.T) {
	for name, continueFault := range map[string]func(*courtNetwork){
		"skips batches":       func(n *courtNetwork) { n.startFault(n.accusedID, relayFault{}); n.runAudits(epochLength) },
		"refuses connections": func(n *courtNetwork) { n.runOutage(outageKinds["refusing"], 2*epochLength) },
		"stops again": func(n *courtNetwork) {
			n.runAudits(epochLength / 10)
			n.runOutage(outageKinds["stopped"], 2*epochLength)
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := launchLegacyCourtNetwork(t)
			n.runOutage(outageKinds["stopped"], 3*epochLength/2)
			n.requireStatus(relaySuspended)
			continueFault(n)
			n.requireStatus(relayEjected)
		})
	}
}

func TestDeadRelayIsNoControlRelay(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		n.stopProcess(n.accusedID)
		n.AdvanceEpochs(4) // No jury votes, so it stays in the pool.
		return slices.Contains(n.GetMembership().LongAbsentRelayIds, uint32(n.accusedID))
	})
}

func TestReturningStakeDoesNotRenewItsExcuseOfOthers(t *testing.T) {
	requireCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		absentIDs := n.GetStream(1).RelayIds[2 : 2+courtRelayCount/5]
		for n.GetEpoch() <= 8 {
			if n.GetEpoch() > 4 {
				outageKinds["refusing"](n)
				n.reportPathFaults(n.accusedID)
			}
			for _, relayID := range absentIDs {
				n.stopProcess(protocol.RelayID(relayID))
			}
			n.runAudits(2 * epochLength)
			for _, relayID := range absentIDs {
				n.endFault(protocol.RelayID(relayID))
			}
			n.runAudits(10 * time.Second)
		}
		for _, relayID := range absentIDs {
			require.Equal(t, relayActive, n.GetRelay(protocol.RelayID(relayID)).Status)
		}
		return n.getAccused().Status == relayEjected
	})
}

func TestDeadStakeStopsExcusingARelayThatSendsKeepalives(t *testing.T) {
	requireCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		for _, relayID := range n.GetStream(1).RelayIds[2 : 2+courtRelayCount/5] {
			n.stopProcess(protocol.RelayID(relayID))
		}
		n.runAudits(epochLength)
		outageKinds["refusing"](n)
		for n.GetEpoch() <= 9 && n.getAccused().Status != relayEjected {
			n.reportPathFaults(n.accusedID)
			n.runAudits(epochLength / 2)
		}
		return n.getAccused().Status == relayEjected
	})
}

func TestDeadRelayCanLeave(t *testing.T) {
	for _, usesMaintenance := range []bool{false, true} {
		t.Run(fmt.Sprint("maintenance ", usesMaintenance), func(t *testing.T) {
			requireCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
				n.AdvanceEpochs(1)
				require.Zero(t, n.setMaintenance(usesMaintenance).RejectionCode)
				n.stopProcess(n.accusedID)
				n.runAudits(epochLength / 4)
				if n.Submit(owner, &apiv1.LeaveRelay{RelayId: uint32(n.accusedID)}).RejectionCode != 0 {
					return false
				}
				n.runAudits(5 * epochLength / 2)
				if n.getAccused().Status == relayEjected {
					return false
				}
				require.NotZero(t, n.getAccused().NoticeEndsAtMs, "an accusation may still arrive")
				n.runAudits(6 * epochLength)
				n.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: uint32(n.accusedID)})
				return n.getAccused().ForfeitedPay == 0
			})
		})
	}
}

func TestConfirmedDropperCannotLeaveByStayingAbsent(t *testing.T) {
	n := launchCourtNetwork(t)
	n.startJury()
	n.leaveNetwork()
	n.stopProcess(n.accusedID)
	n.runAudits(12 * epochLength)
	require.NotZero(t, n.Submit(owner, &apiv1.WithdrawStake{RelayId: uint32(n.accusedID)}).RejectionCode)
	n.endFault(n.accusedID)
	n.startFault(n.accusedID, relayFault{})
	n.runAudits(epochLength)
	n.requireStatus(relayEjected)
}

func TestDormantRelayGetsASubstitute(t *testing.T) {
	runDormancy := func(network *statetest.Network) *statetest.Network {
		populateAndLaunch(network, 9, newOrder("quotes", 9, 900, 1<<30)).Silent[9] = true
		network.AdvanceEpochs(4)
		return network
	}
	isSubstituted := func(network *statetest.Network) bool {
		network.JoinRelays(1, largeStake)
		network.AdvanceTime(epochLength / 4)
		return network.GetRelay(10).StreamCount == 1 && network.GetRelay(9).Status == relaySuspended && network.GetStatus().AbsentRelayCount == 1 &&
			!slices.Contains(network.GetMembership().RelayIds, 9)
	}
	requireFixedByRules(t, 5, func(_ *testing.T, network *statetest.Network) bool { return isSubstituted(runDormancy(network)) })

	upgraded := runDormancy(statetest.NewNetworkWithRules(t, epochLength, 4))
	upgraded.MustSubmit(admin, &apiv1.ActivateRules{Version: 5})
	upgraded.AdvanceEpochs(1)
	require.True(t, isSubstituted(upgraded))
}
