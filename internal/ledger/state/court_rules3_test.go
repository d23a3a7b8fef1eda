package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (n *courtNetwork) runAuditsUntilVerdict(verdict apiv1.Verdict) {
	for end := n.GetTime().Add(3 * epochLength); !slices.Contains(n.listVerdicts(), verdict); n.runAudits(time.Second) {
		require.Less(n.t, n.GetTime(), end)
	}
}

func (n *courtNetwork) closeStream() {
	n.MustSubmit(sponsor, &apiv1.CloseStreams{StreamIds: []uint32{1}})
}

func TestNoticeEndsWhenNoStreamIsLeft(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		outageKinds["stalled"](n)
		n.reportPathFaults(n.accusedID)
		n.leaveNetwork()
		n.runAuditsUntilVerdict(apiv1.Verdict_VERDICT_UNPAID)
		n.closeStream()
		n.AdvanceEpochs(8)
		return n.Submit(owner, &apiv1.WithdrawStake{RelayId: uint32(n.accusedID)}).RejectionCode == 0
	})
}

func TestAccusedRelayWithoutStreamsGetsOthers(t *testing.T) {
	requireFixedByRules(t, 3, func(_ *testing.T, network *statetest.Network) bool {
		var orders []*apiv1.StreamOrder
		for _, name := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
			orders = append(orders, newOrder(name, 3, 60_000, 1<<30))
		}
		n := &courtNetwork{Network: populateAndLaunch(network, 8, orders...), accusedID: 1}
		n.reportPathFaults(n.accusedID)
		for streamID := range uint32(len(orders)) {
			if slices.Contains(n.GetStream(protocol.StreamID(streamID+1)).RelayIds, uint32(n.accusedID)) {
				n.MustSubmit(sponsor, &apiv1.CloseStreams{StreamIds: []uint32{streamID + 1}})
			}
		}
		n.AdvanceEpochs(1)
		return n.getAccused().StreamCount > 0
	})
}

func TestCaseThatNoPanelCanHearExpires(t *testing.T) {
	for name, leaveStreams := range map[string]func(*courtNetwork){
		"the only stream closes": (*courtNetwork).closeStream,
		"maintenance after a crash": func(n *courtNetwork) {
			n.Silent[n.accusedID] = true
			n.AdvanceTime(time.Minute)
			require.Zero(n.t, n.setMaintenance(true).RejectionCode)
		},
	} {
		t.Run(name, func(t *testing.T) {
			requireCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
				n.AdvanceEpochs(1)
				require.Zero(t, n.reportPathFaults(n.accusedID).RejectionCode)
				leaveStreams(n)
				n.AdvanceEpochs(2)
				require.NotZero(t, n.getAccused().OpenCaseId)
				n.AdvanceEpochs(7)
				return n.getAccused().OpenCaseId == 0 && n.getAccused().HeldPay == 0
			})
		})
	}
}

func TestMaintenanceDelaysNoUncontestedPay(t *testing.T) {
	requireCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		n.AdvanceEpochs(1)
		require.Zero(t, n.setMaintenance(true).RejectionCode)
		n.AdvanceEpochs(3)
		require.EqualValues(t, positionPay, n.getAccused().HeldPay)
		n.AdvanceEpochs(1)
		return n.getAccused().HeldPay == 0
	})
}

func TestMaintenanceLiftsNoSuspension(t *testing.T) {
	for _, length := range []time.Duration{0, time.Minute} {
		t.Run(length.String(), func(t *testing.T) {
			requireLegacyCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
				outageKinds["refusing"](n)
				n.reportPathFaults(n.accusedID)
				n.runAuditsUntilVerdict(apiv1.Verdict_VERDICT_SUSPENDED)
				require.Zero(t, n.setMaintenance(true).RejectionCode)
				n.runAudits(length)
				require.Zero(t, n.setMaintenance(false).RejectionCode)
				if n.getAccused().Status == relayActive {
					return false
				}
				n.runAudits(epochLength / 4)
				n.requireStatus(relaySuspended)
				n.endFault(n.accusedID)
				n.runAudits(10 * time.Second)
				return n.getAccused().StreamCount == 1
			})
		})
	}
}

func TestSuccessorCaseKeepsTheHeldPay(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		n.AdvanceTime(5*epochLength - 10*time.Second)
		n.reportPathFaults(n.accusedID)
		n.AdvanceEpochs(1)
		balance := n.GetBalance(owner.Public())
		outageKinds["stalled"](n)
		n.runAuditsUntilVerdict(apiv1.Verdict_VERDICT_UNPAID)
		require.True(t, n.getOpenCase().IsConfirmed)
		if n.GetBalance(owner.Public()) != balance {
			return false
		}
		n.AdvanceRound()
		n.castFinding(21, apiv1.Finding_FINDING_INNOCENT)
		return n.GetBalance(owner.Public()) == balance+positionPay
	})
}

func TestFlaggerLosesNothingWhenASentinelAlsoAccused(t *testing.T) {
	requireCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		n.MustSubmit(publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{0}})
		holderIDs := n.GetStream(1).RelayIds
		for index := range 10 {
			require.Zero(t, n.reportPathFaults(protocol.RelayID(holderIDs[index])).RejectionCode)
			require.Zero(t, n.submitFlag(protocol.RelayID(holderIDs[10+index]), protocol.RelayID(holderIDs[index]), apiv1.Charge_CHARGE_DROPPING).RejectionCode)
		}
		n.AdvanceEpochs(4)
		require.True(t, slices.ContainsFunc(n.Events, func(event *apiv1.Event) bool {
			return len(event.GetCaseClosed().GetFlags()) > 0 && len(event.GetCaseClosed().GetPanels()) == 0
		}))
		return n.GetCourt().GetTreasury() == 0
	})
}

func TestRestrictedSentinelLeavesThePanelsTheirBudget(t *testing.T) {
	restrictSponsor := func(n *courtNetwork) (unwatchedLimit uint64) {
		n.AdvanceRound()
		services := n.GetSponsor(1).Services
		services.SentinelAddresses = nil
		n.MustSubmit(sponsor, services.CloneVT())
		unwatchedLimit = n.GetStatus().AuditBudgetLimit
		services.SentinelAddresses = []string{"sentinel.example:7400"}
		n.MustSubmit(sponsor, services)
		require.Less(n.t, n.GetStatus().AuditBudgetLimit, unwatchedLimit)
		n.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: sponsor.Public().Bytes(), Name: n.GetSponsor(1).Name, Restricted: true})
		return unwatchedLimit
	}
	requireLegacyCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		unwatchedLimit := restrictSponsor(n)
		return n.GetStatus().AuditBudgetLimit == unwatchedLimit
	})
	t.Run("activation", func(t *testing.T) {
		n := newCourtNetwork(t, 2)
		unwatchedLimit := restrictSponsor(n)
		n.MustSubmit(admin, &apiv1.ActivateRules{Version: 3})
		n.AdvanceEpochs(1)
		require.Equal(t, unwatchedLimit, n.GetStatus().AuditBudgetLimit)
		require.Equal(t, unwatchedLimit, forkNetwork(t, n.Network).GetStatus().AuditBudgetLimit)
	})
}

func TestPeriodLongerThanTheWindowIsNotExcused(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		n.AdvanceEpochs(4)
		lengthMs, nowMs := (3*epochLength + time.Second).Milliseconds(), int64(n.GetTime())
		require.Zero(t, n.submitRecord(n.accusedID, &apiv1.DowntimePeriod{StartedAtMs: nowMs - lengthMs, EndedAtMs: nowMs, DownMs: lengthMs}).RejectionCode)
		n.runAudits(time.Minute)
		return n.getAccused().Status == relayEjected
	})
}

func TestEachReductionReturnsInItsOwnEpoch(t *testing.T) {
	requireFixedByRules(t, 3, func(_ *testing.T, network *statetest.Network) bool {
		network.JoinRelays(3, largeStake)
		network.Launch()
		var returnedAmounts []uint64
		for _, amount := range []uint64{500, 0, 30, 1, 0, 0, 0, 0, 0} {
			if amount > 0 {
				network.MustSubmit(owner, &apiv1.ReduceStake{RelayId: 1, Amount: amount})
				network.MustSubmit(owner, &apiv1.ReduceStake{RelayId: 1, Amount: amount})
			}
			stake := network.GetRelay(1).Stake
			network.AdvanceEpochs(1)
			returnedAmounts = append(returnedAmounts, stake-network.GetRelay(1).Stake)
		}
		return slices.Equal(returnedAmounts, []uint64{0, 0, 0, 0, 1000, 0, 60, 2, 0}) && network.GetRelay(1).UnbondingStakeEpoch == 0
	})
}

func TestUnbondingLastsWholeEpochs(t *testing.T) {
	requireFixedByRules(t, 3, func(_ *testing.T, network *statetest.Network) bool {
		network.JoinRelays(3, largeStake)
		network.Launch()
		network.AdvanceTime(epochLength - time.Minute)
		network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
		network.AdvanceTime(4*epochLength - time.Minute)
		return network.Submit(owner, &apiv1.WithdrawStake{RelayId: 1}).RejectionCode != 0
	})
}

func TestWithdrawableEpochIncludesTheNotice(t *testing.T) {
	for _, version := range []uint32{1, 2, 3} {
		for _, delay := range []time.Duration{epochLength / 4, epochLength * 3 / 4} {
			network := launchNetworkWithRules(t, version, 3, largeStake, newOrder("quotes", 3, 300, 1<<20))
			network.AdvanceTime(delay)
			network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
			network.AdvanceEpochs(int(network.GetRelay(1).WithdrawableEpoch - uint64(network.GetEpoch()) - 1))
			require.NotZero(t, network.Submit(owner, &apiv1.WithdrawStake{RelayId: 1}).RejectionCode)
			network.AdvanceEpochs(1)
			network.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: 1})
		}
	}
}

func TestRelayThatNeverRanIsReplacedAndHasNoSeats(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		network.Silent[1] = true
		network.JoinRelays(3, largeStake)
		network.CreateStreams(newOrder("quotes", 3, 300, 1<<20))
		network.AdvanceRound()
		network.JoinRelays(1, largeStake)
		network.Launch()
		network.AdvanceEpochs(1)
		require.NotContains(t, network.GetStream(1).RelayIds, uint32(1))
		require.EqualValues(t, 1, network.GetStatus().AbsentRelayCount)
		isExcluded := !slices.Contains(network.GetMembership().RelayIds, 1)
		clear(network.Silent)
		network.AdvanceEpochs(1)
		require.Contains(t, network.GetMembership().RelayIds, uint32(1))
		require.Zero(t, network.GetStatus().AbsentRelayCount)
		return isExcluded
	})
}

func TestCatchUpConsumesNoVotingPeriodAndNoNotice(t *testing.T) {
	for _, isLeaving := range []bool{false, true} {
		t.Run(fmt.Sprint("leaving ", isLeaving), func(t *testing.T) {
			requireCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
				if n.startJury(); isLeaving {
					n.leaveNetwork()
				}
				jury := n.getOpenCase()
				roundCount := court.GetCurrentPanel(jury).DeadlineRound - uint64(n.GetSealedRound())
				runLedgerOutage(n.Network, 10*time.Duration(roundCount)*epochLength)
				for range roundCount / 2 {
					n.AdvanceRound()
				}
				open := n.getOpenCase()
				return open.GetId() == jury.Id && len(open.Panels) == len(jury.Panels) && open.Status == apiv1.CaseStatus_CASE_STATUS_VOTING
			})
		})
	}
}

func TestRestartLiftsNoSuspension(t *testing.T) {
	for _, usesMaintenance := range []bool{false, true} {
		for _, length := range []time.Duration{time.Minute, 3 * epochLength / 2} {
			t.Run(fmt.Sprint(length, ", maintenance ", usesMaintenance), func(t *testing.T) {
				n := launchLegacyCourtNetwork(t)
				outageKinds["refusing"](n)
				n.reportPathFaults(n.accusedID)
				n.runAuditsUntilVerdict(apiv1.Verdict_VERDICT_SUSPENDED)
				n.setMaintenance(usesMaintenance)
				n.Silent[n.accusedID] = true
				n.AdvanceTime(length)
				clear(n.Silent)
				n.AdvanceTime(12 * time.Second)
				n.setMaintenance(false)
				require.False(t, n.getAccused().Absent)
				n.requireStatus(relaySuspended)

				n.endFault(n.accusedID)
				n.runAudits(time.Minute)
				n.requireStatus(relayActive)
			})
		}
	}
}

func TestSponsorReportsAStoppedPublisherToEveryAuditor(t *testing.T) {
	requireCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		reportRate := func(messagesPerEpoch uint64) uint64 {
			n.Submit(service, &apiv1.ReportPublishRates{StreamIds: []uint32{1}, MessagesPerEpoch: []uint64{messagesPerEpoch}})
			return n.GetAuditTarget(protocol.RelayID(n.GetStream(1).RelayIds[0])).Streams[0].MessagesPerEpoch
		}
		n.AdvanceRound()
		require.EqualValues(t, 60_000, reportRate(0), "the publisher confirms its rate")
		n.AfterRound = nil
		n.AdvanceEpochs(2)
		require.EqualValues(t, 60_000, reportRate(1), "only the publisher reports a rate")
		isStopped := reportRate(0) == 0
		n.MustSubmit(publisher, &apiv1.ReportPublishRates{})
		require.EqualValues(t, 60_000, reportRate(0), "the publisher has returned")
		return isStopped
	})
}

// castUnreachableSeats obtains a jury in which 12 seats fail to reach the accused, and returns their ballot.
func (n *courtNetwork) castUnreachableSeats() *apiv1.CastVote {
	n.reportPathFaults(n.accusedID)
	for n.getOpenCase().GetStatus() != apiv1.CaseStatus_CASE_STATUS_VOTING {
		n.AdvanceRound()
	}
	startMs := int64(n.GetTime())
	n.AdvanceTime(3 * time.Minute / 2)
	ballot := newBallot(n.getOpenCase(), apiv1.Finding_FINDING_UNAVAILABLE)
	ballot.IsUnreachable, ballot.Samples.Downtime = true, &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: int64(n.GetTime()), DownMs: 60_000}
	n.castSeats(n.getOpenCase(), 12, ballot)
	return ballot
}

// runSlowJury lets 12 seats fail to reach the accused, calls afterVotes, and lets the other seats abstain after more than a grace.
func (n *courtNetwork) runSlowJury(afterVotes func()) {
	n.castUnreachableSeats()
	afterVotes()
	n.AdvanceTime(45 * time.Second)
	require.Empty(n.t, n.listVerdicts())
	n.castFinding(court.JurySize, apiv1.Finding_FINDING_ABSTAIN)
	require.Equal(n.t, []apiv1.Verdict{apiv1.Verdict_VERDICT_SUSPENDED}, n.listVerdicts())
}

func TestVotesCastDuringAnAbsenceSuspendNoReturnedRelay(t *testing.T) {
	requireLegacyCourtFixedByRules3(t, func(_ *testing.T, n *courtNetwork) bool {
		n.Silent[n.accusedID] = true
		n.runSlowJury(func() { clear(n.Silent) })
		return n.getAccused().Status == relayActive
	})
}

func TestVotesCastAfterAnAbsenceSuspend(t *testing.T) {
	n := launchLegacyCourtNetwork(t)
	n.Silent[n.accusedID] = true
	n.AdvanceTime(40 * time.Second)
	require.True(t, n.getAccused().Absent)
	clear(n.Silent)
	n.runSlowJury(func() {})
	n.requireStatus(relaySuspended)
}
