package state_test

import (
	"bytes"
	"maps"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func updateMeteredStream(network *statetest.Network, payPerEpoch uint64, relayCount uint32) {
	network.MustSubmit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PayPerEpoch: &payPerEpoch, RelayCount: &relayCount}}})
}

// reportAllService reports twice, with a restore between, that relays 1 to 5 served throughout every outage.
func reportAllService(t *testing.T, network *statetest.Network) {
	for range 2 {
		network.State = forkNetwork(t, network).State
		for relayID := protocol.RelayID(1); relayID <= 5; relayID++ {
			network.Submit(publisher, newServiceReport(relayID, 0, math.MaxInt64))
		}
	}
}

func listTotalPaid(network *statetest.Network) (amounts []uint64) {
	for id := range network.GetRelayCount() {
		amounts = append(amounts, network.GetRelay(protocol.RelayID(id+1)).TotalPaid)
	}
	return amounts
}

func TestReportedServiceKeepsThePriceOfItsEpoch(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		updateMeteredStream(launchMeteredStream(network, 5), 100*5*600, 5)
		runLedgerOutage(network, 200*time.Second)
		network.AdvanceEpochs(1)
		reportAllService(t, network)
		network.AdvanceEpochs(1)
		return network.GetStream(1).TotalPaid == 5*600+100*5*600
	})
}

func TestOutageAcrossAnEpochsEndDelaysNoUpdate(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		updateMeteredStream(launchMeteredStream(network, 5), 10*3*600, 3)
		network.AdvanceTime(epochLength - 100*time.Second)
		removedID, keptID := getHolder(network, 1, 4), getHolder(network, 1, 0)
		runLedgerOutage(network, 150*time.Second)
		reportAllService(t, network)
		network.AdvanceEpochs(1)
		return network.GetRelay(removedID).TotalPaid == 600 && network.GetRelay(keptID).TotalPaid == 600+10*600 &&
			network.GetStream(1).TotalPaid == 5*600+10*3*600
	})
}

func TestReportedServiceOutlastsItsPosition(t *testing.T) {
	for name, endPosition := range map[string]func(*statetest.Network){
		"maintenance": func(network *statetest.Network) {
			network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
		},
		"closed stream": func(network *statetest.Network) { network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1}) },
	} {
		t.Run(name, func(t *testing.T) {
			requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
				runLedgerOutage(launchMeteredStream(network, 5), epochLength-10*time.Second)
				endPosition(network)
				network.AdvanceEpochs(1)
				reportAllService(t, network)
				network.AdvanceEpochs(1)
				require.NotEqual(t, apiv1.StreamStatus_STREAM_STATUS_CLOSING, network.GetStream(1).Status)
				return network.GetRelay(1).TotalPaid == 590
			})
		})
	}
}

func TestReductionsApplyInTheEpochThatTheRelayShows(t *testing.T) {
	requireFixedByRules(t, 3, func(_ *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5).MustSubmit(owner, &apiv1.ReduceStake{RelayId: 1, Amount: 4000})
		network.AdvanceEpochs(3)
		network.MustSubmit(owner, &apiv1.UpdateRelay{RelayId: 1, Address: "127.0.0.1:7004", Capacity: 500})
		network.AdvanceTime(2*epochLength - 50*time.Second)
		runLedgerOutage(network, 100*time.Second)
		return network.GetRelay(1).Stake == largeStake-4000 && network.GetRelay(1).Capacity == 500
	})
}

func TestUnobservedEpochsDoNotCountTowardAReduction(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	network.MustSubmit(owner, &apiv1.ReduceStake{RelayId: 1, Amount: 4000})
	network.MustSubmit(owner, &apiv1.UpdateRelay{RelayId: 1, Address: "127.0.0.1:7004", Capacity: 500})
	before := network.GetRelay(1)
	runLedgerOutage(network, 10*epochLength)
	after := network.GetRelay(1)
	require.Equal(t, []uint64{largeStake, before.UnbondingStakeEpoch + 10, before.NextCapacityEpoch + 10},
		[]uint64{after.Stake, after.UnbondingStakeEpoch, after.NextCapacityEpoch})
}

func TestReplacedPublisherKeyReportsTheOutageBeforeItsReplacement(t *testing.T) {
	replaceKey := func(network *statetest.Network) {
		network.MustSubmit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PublisherKey: bytes.Repeat([]byte{77}, 32)}}})
	}
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		runLedgerOutage(launchMeteredStream(network, 5), 200*time.Second)
		replaceKey(network)
		reportAllService(t, network)
		network.AdvanceEpochs(1)
		isPaid := network.GetRelay(1).TotalPaid == 600
		for network.GetRulesVersion() >= 5 && len(network.GetStatus().UnobservedPeriods) > 0 {
			network.AdvanceTime(epochLength / 10)
		}
		network.AdvanceRound()
		require.NotZero(t, network.Submit(publisher, newServiceReport(1, 0, math.MaxInt64)).RejectionCode, "the time for reports has passed")
		return isPaid
	})
	// Under rules 5 the key may report until the horizon has passed its replacement.
	for version, delay := range map[uint32]time.Duration{4: 0, 5: 38 * time.Second} {
		network := launchMeteredStream(statetest.NewNetworkWithRules(t, epochLength, version), 5)
		replaceKey(network)
		network.AdvanceTime(delay)
		runLedgerOutage(network, 200*time.Second)
		require.NotZero(t, network.Submit(publisher, newServiceReport(1, 0, math.MaxInt64)).RejectionCode, "the key was replaced before the outage")
	}
}

func TestOutageLeavesTheEpochBeforeItOpenToClaims(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5).AdvanceTime(epochLength + time.Minute)
		runLedgerOutage(network, 5*epochLength)
		epochMs := uint64(epochLength.Milliseconds())
		batch := &apiv1.WithholdPay{
			Epoch: 1, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
			Claims: []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 2 * epochMs, DeliveryLossMs: epochMs}},
		}
		network.Submit(service, batch)
		network.AdvanceEpochs(2)
		require.NotZero(t, network.Submit(service, batch).RejectionCode, "the outage and one later epoch have ended")
		return network.GetRelay(1).Penalties.GetDeductedPay() == 600
	})
}

func TestChargeListsTheRelaysThatAnEmptyDepositDidNotPay(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		populateAndLaunch(network, 5, newOrder("quotes", 5, 500, 500)).AdvanceEpochs(2)
		charge := getLastSettlement(network).Charges[0]
		require.EqualValues(t, 500, charge.Shortfall)
		return len(charge.UnpaidRelayIds) == 5
	})
}

func TestClaimsReachThePayForALateReport(t *testing.T) {
	for _, claimsFirst := range []bool{true, false} {
		requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
			runLedgerOutage(launchMeteredStream(network, 5), 200*time.Second)
			network.AdvanceEpochs(1)
			epochMs := uint64(epochLength.Milliseconds())
			batch := &apiv1.WithholdPay{
				Epoch: 1, BatchId: 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS,
				Claims: []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 2 * epochMs, DeliveryLossMs: epochMs}},
			}
			if claimsFirst {
				network.MustSubmit(service, batch)
			}
			reportAllService(t, network)
			network.AdvanceEpochs(1)
			network.MustSubmit(service, batch)

			relay := network.GetRelay(1)
			require.EqualValues(t, 2*600, relay.TotalPaid)
			amountsByEpoch := map[uint64]uint64{}
			for _, deduction := range relay.Penalties.Deductions {
				amountsByEpoch[deduction.Epoch] += deduction.Amount
			}
			lateAmount := 200 - getCoveredOutageSeconds(network)
			return maps.Equal(amountsByEpoch, map[uint64]uint64{1: 600 - lateAmount, 2: lateAmount})
		})
	}
}

func TestServiceIsPaidWhenTheNoticeEndsBeforeTheReport(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5).MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
		network.AdvanceTime(200 * time.Second)
		runLedgerOutage(network, 200*time.Second)
		require.Zero(t, network.GetRelay(1).StreamCount)
		reportAllService(t, network)
		network.AdvanceEpochs(1)
		return network.GetRelay(1).TotalPaid == 400
	})
}

func TestLongRoundsLeaveNoServedTimeUnpaid(t *testing.T) {
	for version, isCorrect := range map[uint32]bool{2: false, 3: true} {
		initial := statetest.NewGenesis(epochLength)
		initial.FormatVersion, initial.Parameters.RoundMs = version, 60_000
		network := launchMeteredStream(statetest.NewNetworkWithGenesis(t, initial), 5)
		// The last keepalive has the ledger time 60 s, so the relay may have run until the next round.
		network.AdvanceRound()
		runOutage(network, epochLength-time.Minute, 1)
		require.Equal(t, isCorrect, network.GetRelay(1).TotalPaid >= 120, "rules %d", version)
	}
}

func TestDepositCoversEarlierServiceFirst(t *testing.T) {
	network := populateAndLaunch(statetest.NewNetwork(t, epochLength), 5, newOrder("quotes", 5, 5*600, 5*600+10))
	updateMeteredStream(network, 2*5*600, 5)
	runLedgerOutage(network, 200*time.Second)
	network.AdvanceEpochs(1)
	reportAllService(t, network)
	network.AdvanceEpochs(1)
	// Sightings covered 30 s of the outage, and the first settlement paid those.
	charge := getLastSettlement(network).Charges[0]
	require.Equal(t, []uint64{172, 172, 172, 172, 172}, charge.RelayAmounts)
	require.EqualValues(t, 2*5*600-10, charge.Shortfall)
	require.NoError(t, network.CheckInvariants())
}
