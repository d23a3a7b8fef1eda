package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
)

// sumSeatFees returns the fees for the votes of all closed cases, and the part that was paid. It omits the accused, which forfeits its own.
func (n *courtNetwork) sumSeatFees() (earned, paid uint64) {
	for _, event := range n.Events {
		for _, panel := range event.GetCaseClosed().GetPanels() {
			for _, vote := range panel.Votes {
				if vote.JurorId != uint32(n.accusedID) {
					earned += uint64(vote.SeatCount) * n.GetParameters().Court.SeatFee
				}
			}
		}
		for _, movement := range event.GetMoneyMoved().GetMovements() {
			if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_SEAT_FEE && movement.Destination.RelayId != uint32(n.accusedID) {
				paid += movement.Amount
			}
		}
	}
	require.Positive(n.t, earned)
	return earned, paid
}

// interruptScreening closes a case that has one flag and two seats' votes, and leaves its successor waiting.
func (n *courtNetwork) interruptScreening() {
	n.flagAccused()
	n.AdvanceRound()
	n.castFinding(2, findingGuilty)
	require.Zero(n.t, n.setMaintenance(true).RejectionCode)
	n.AdvanceTime(10 * time.Second)
	require.Equal(n.t, []apiv1.Verdict{apiv1.Verdict_VERDICT_EXPIRED}, n.listVerdicts())
	require.Zero(n.t, n.setMaintenance(false).RejectionCode)
}

func (n *courtNetwork) slashAccused() {
	n.startFault(n.accusedID, relayFault{})
	n.flagAccused()
	n.runAudits(time.Minute)
	n.requireStatus(relayEjected)
}

func TestSeatFeesArePaidOnceTheTreasuryFills(t *testing.T) {
	requireFixedByLegacyRules3(t, func(t *testing.T, network *statetest.Network) bool {
		n := populateCourtNetwork(t, network)
		require.Zero(t, n.reportPathFaults(n.flaggerID).RejectionCode)
		n.runAudits(2 * epochLength)
		_, paid := n.sumSeatFees()
		require.Zero(t, paid)
		n.State = forkNetwork(t, n.Network).State
		n.slashAccused()
		earned, paid := n.sumSeatFees()
		return paid == earned
	})
}

func TestSeatFeeAfterAWithdrawalNamesItsRelay(t *testing.T) {
	n := newCourtNetwork(t, lastLegacyVersion)
	require.Zero(t, n.reportPathFaults(n.flaggerID).RejectionCode)
	n.runAudits(2 * epochLength)
	var jurorID uint32
	for _, event := range n.Events {
		for _, panel := range event.GetCaseClosed().GetPanels() {
			for _, vote := range panel.Votes {
				if vote.JurorId != uint32(n.accusedID) && vote.JurorId != uint32(n.flaggerID) {
					jurorID = vote.JurorId
				}
			}
		}
	}
	n.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: jurorID})
	n.AdvanceEpochs(8)
	n.MustSubmit(owner, &apiv1.WithdrawStake{RelayId: jurorID})
	firstIndex := len(n.Events)
	n.slashAccused()
	var fees, released uint64
	for _, event := range n.Events[firstIndex:] {
		for _, movement := range event.GetMoneyMoved().GetMovements() {
			if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_SEAT_FEE && movement.Destination.RelayId == jurorID {
				fees += movement.Amount
			} else if movement.Kind == apiv1.MovementKind_MOVEMENT_KIND_PAY_RELEASE && movement.Source.RelayId == jurorID {
				released += movement.Amount
			}
		}
	}
	require.Positive(t, fees)
	require.Equal(t, fees, released)
}

func TestInterruptedCasePaysItsSeatsWithItsSuccessor(t *testing.T) {
	requireCourtFixedByRules3(t, func(t *testing.T, n *courtNetwork) bool {
		n.interruptScreening()
		n.State = forkNetwork(t, n.Network).State
		n.slashAccused()
		earned, paid := n.sumSeatFees()
		return paid == earned
	})
}

func TestInterruptedFalseFlagTakesNothingFromTheTreasury(t *testing.T) {
	n := launchCourtNetwork(t)
	n.slashAccused()
	expected := n.GetCourt().GetTreasury()
	require.Greater(t, expected, court.GetBond(n.GetParameters().Court))
	n.accusedID = getHolder(n.Network, 1, 2)
	n.interruptScreening()
	n.runAudits(3 * epochLength)
	require.Nil(t, n.getOpenCase())
	require.Equal(t, expected, n.GetCourt().GetTreasury())
}
