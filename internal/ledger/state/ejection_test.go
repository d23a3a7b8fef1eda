package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

// convictOnRecord ejects the relay with a jury that votes guilty on a sentinel record and sees no loss itself.
func convictOnRecord(t *testing.T, network *statetest.Network, accusedID protocol.RelayID) {
	network.MustSubmit(service, newSentinelRecord(accusedID))
	decideCaseWith(t, network, accusedID, func(voted *apiv1.Case) *apiv1.CastVote {
		ballot := newBallot(voted, apiv1.Finding_FINDING_GUILTY)
		ballot.ObservedLoss = false
		return ballot
	})
	require.Equal(t, apiv1.RelayStatus_RELAY_STATUS_EJECTED, network.GetRelay(accusedID).Status)
}

func TestSentinelRecordAloneTakesNoStake(t *testing.T) {
	for name, prepare := range map[string]func(*statetest.Network){
		"active":      func(*statetest.Network) {},
		"leaving":     func(n *statetest.Network) { n.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1}) },
		"maintenance": func(n *statetest.Network) { n.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true}) },
		"left": func(n *statetest.Network) {
			n.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
			n.AdvanceEpochs(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := launchNetwork(t, 30, largeStake, newOrder("quotes", 30, 30_000, 1<<30))
			network.AdvanceEpochs(5)
			prepare(network)
			convictOnRecord(t, network, 1)
			require.EqualValues(t, largeStake, network.GetRelay(1).Stake)
		})
	}
}

func TestSponsorGainsNothingFromAFalseRecord(t *testing.T) {
	getSponsorFunds := func(isRecordFiled bool) uint64 {
		network := launchNetwork(t, 30, largeStake, newOrder("quotes", 5, 5_000_000, 1<<30))
		network.AdvanceTime(epochLength - time.Minute)
		if isRecordFiled {
			convictOnRecord(t, network, getHolder(network, 1, 0))
		}
		network.AdvanceEpochs(2)
		return uint64(network.GetBalance(sponsor.Public())) + network.GetStream(1).Deposit
	}
	// The position is vacant, and therefore free, for one round.
	require.InDelta(t, getSponsorFunds(false), getSponsorFunds(true), 1_000_000*2/epochLength.Seconds()+1)
}

// The dropper has an owner of its own, and holds most seats of every jury when its stake is large.
func TestEjectedDropperEndsWithLessThanAtItsFirstDrop(t *testing.T) {
	const dropperID = 31
	dropperOwner := statetest.DeriveKey("dropper's owner")
	ejections := map[string]func(*testing.T, *statetest.Network){
		"slashed": func(t *testing.T, n *statetest.Network) {
			n.MustSubmit(service, newSentinelRecord(dropperID))
			decideCase(t, n, dropperID, apiv1.Finding_FINDING_GUILTY)
		},
		"hidden loss": func(t *testing.T, n *statetest.Network) { convictOnRecord(t, n, dropperID) },
		"late": func(t *testing.T, n *statetest.Network) {
			jurors := &courtNetwork{Network: n, t: t}
			for _, age := range []time.Duration{epochLength * 15 / 100, 0} {
				endMs := int64(n.GetTime().Add(-age))
				jurors.submitRecord(dropperID, &apiv1.DowntimePeriod{StartedAtMs: endMs - 1000, EndedAtMs: endMs, DownMs: 1000})
				n.AdvanceTime(2 * time.Second)
				voted := n.GetCase(protocol.CaseID(n.GetRelay(dropperID).OpenCaseId))
				ballot := newBallot(voted, apiv1.Finding_FINDING_UNAVAILABLE)
				ballot.Samples.Downtime = court.GetCurrentPanel(voted).Record.Record.Samples.Downtime
				jurors.castSeats(voted, court.JurySize, ballot)
			}
		},
		"leaves": func(t *testing.T, n *statetest.Network) {
			n.MustSubmit(dropperOwner, &apiv1.LeaveRelay{RelayId: dropperID})
			n.AdvanceEpochs(2)
			convictOnRecord(t, n, dropperID)
		},
	}
	runTrial := func(t *testing.T, stake, payPerRelay uint64, honestEpochs, droppingEpochs int, eject func(*testing.T, *statetest.Network)) {
		network := statetest.NewNetwork(t, epochLength/10)
		network.JoinRelays(dropperID-1, 1000)
		network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: dropperOwner.Public().Bytes(), Amount: 2 * stake, RecipientChecked: true})
		network.MustSubmit(dropperOwner, network.NewJoinFor(dropperOwner.Public(), stake))
		network.CreateStreams(newOrder("quotes", dropperID, dropperID*payPerRelay, 1<<40))
		network.Launch()
		getFunds := func() uint64 {
			dropper := network.GetRelay(dropperID)
			return uint64(network.GetBalance(dropperOwner.Public())) + dropper.Stake + dropper.Bond + dropper.HeldPay
		}
		earnSeatFees := func(accusedID protocol.RelayID) {
			network.MustSubmit(service, newSentinelRecord(accusedID))
			decideCase(t, network, accusedID, apiv1.Finding_FINDING_GUILTY)
		}
		network.AdvanceEpochs(honestEpochs)
		fundsAtFirstDrop := getFunds()
		earnSeatFees(1)
		earnSeatFees(2)
		network.AdvanceEpochs(droppingEpochs)
		eject(t, network)
		earnSeatFees(3)
		earnSeatFees(4)
		network.AdvanceEpochs(1 + court.MinUnbondingEpochs)
		network.MustSubmit(dropperOwner, &apiv1.WithdrawStake{RelayId: dropperID})
		require.Less(t, getFunds(), fundsAtFirstDrop)
		require.NoError(t, network.CheckInvariants())
	}
	for name, eject := range ejections {
		for _, stake := range []uint64{1000, largeStake} {
			for _, payPerRelay := range []uint64{1, 200, 10 * largeStake} {
				t.Run(fmt.Sprintf("%s, stake %d, pay %d", name, stake, payPerRelay), func(t *testing.T) {
					for _, epochs := range [][2]int{{0, 0}, {0, 4}, {6, 0}, {6, 4}} {
						runTrial(t, stake, payPerRelay, epochs[0], epochs[1], eject)
					}
				})
			}
		}
	}
}
