package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestExhaustedDepositIsSharedFairlyAndBlocksNoOtherStream(t *testing.T) {
	network := launchNetwork(t, 5, largeStake,
		newOrder("empty", 5, 500, 0), newOrder("short", 5, 500, 200), newOrder("funded", 5, 500, 5000))
	network.AdvanceEpochs(1)
	settlement := getLastSettlement(network)
	for index, expected := range []struct{ amount, shortfall, deposit uint64 }{{0, 500, 0}, {200, 300, 0}, {500, 0, 4500}} {
		charge := settlement.Charges[index]
		require.Equal(t, []uint64{expected.amount, expected.shortfall, expected.deposit}, []uint64{charge.Amount, charge.Shortfall, charge.DepositAfter})
	}
	require.Len(t, settlement.Payments, 5)
	for _, payment := range settlement.Payments {
		require.EqualValues(t, 40+100, payment.Amount)
	}
	require.EqualValues(t, 140, network.GetRelay(1).HeldPay)
}

func TestRoundingEvensOutOverEpochs(t *testing.T) {
	network := launchNetwork(t, 7, largeStake, newOrder("tiny", 7, 3, 1000))
	network.AdvanceEpochs(7)
	for id := range protocol.RelayID(7) {
		require.EqualValues(t, 3, network.GetRelay(id+1).TotalPaid)
	}
}

func TestRoundingEvensOutOverARelaysStreams(t *testing.T) {
	var orders []*apiv1.StreamOrder
	for index := range 200 {
		orders = append(orders, newOrder(fmt.Sprint("stream-", index), 7, 50, 1000))
	}
	network := launchNetwork(t, 7, largeStake, orders...)
	network.AdvanceEpochs(1)
	for _, payment := range getLastSettlement(network).Payments {
		require.InDelta(t, 200*50.0/7, payment.Amount, 1)
	}
}

func TestEarnedPayIsRoundedToTheNearestUnit(t *testing.T) {
	// Six relays fill seven positions, so the stream earns 42.86.
	network := launchNetwork(t, 6, largeStake, newOrder("quotes", 7, 50, 1000))
	network.AdvanceEpochs(1)
	require.Equal(t, uint64(43), getLastSettlement(network).TotalPaid)
}

func TestEpochsMissedInLedgerOutageSettleOnceInOrder(t *testing.T) {
	network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 50_000))
	recovery := network.GetTime().Add(11*epochLength + time.Second)
	for range 3 {
		network.SealAndReveal(recovery)
	}
	network.SealAndReveal(recovery - 5000)
	require.Equal(t, recovery, network.GetTime())
	settlements := network.ListSettlements()
	require.Len(t, settlements, 11)
	for index, settlement := range settlements {
		require.EqualValues(t, index+1, settlement.Epoch)
		require.Equal(t, epochLength.Milliseconds(), settlement.UnobservedMs)
	}
}

func TestClosedStreamPaysTimeServedAndRefundsRemainder(t *testing.T) {
	network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	network.AdvanceTime(epochLength / 5)
	network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
	require.Nil(t, network.GetStreamRoute(1))
	require.Empty(t, network.GetStreamIDsOfRelay(1))
	network.AdvanceEpochs(2)
	require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, network.GetStream(1).Status)
	require.EqualValues(t, statetest.InitialBalance-100, network.GetBalance(sponsor.Public()))
}

func TestEjectedRelayForfeitsPayAndPeersGainNothing(t *testing.T) {
	network := launchNetwork(t, 30, largeStake, newOrder("quotes", 5, 5000, 7500))
	dropperID, peerID := getHolder(network, 1, 0), getHolder(network, 1, 1)
	network.AdvanceTime(epochLength - 10*time.Second)
	network.MustSubmit(service, newSentinelRecord(dropperID))
	network.AdvanceEpochs(1)
	require.True(t, getPayment(getLastSettlement(network), dropperID).Held)

	network.AdvanceTime(30 * time.Second)
	decideCase(t, network, dropperID, apiv1.Finding_FINDING_GUILTY)
	dropper := network.GetRelay(dropperID)
	require.Equal(t, apiv1.RelayStatus_RELAY_STATUS_EJECTED, dropper.Status)
	require.Equal(t, []uint64{0, 1000, largeStake / 2}, []uint64{dropper.HeldPay, dropper.ForfeitedPay, dropper.Stake})

	network.AdvanceEpochs(1)
	settlement := getLastSettlement(network)
	require.Nil(t, getPayment(settlement, dropperID))
	require.InDelta(t, 500, getPayment(settlement, peerID).Amount, 1, "a fifth of the deposit of 2500")
	require.NotZero(t, network.GetStream(1).Deposit, "the forfeited share must stay in the deposit")
	require.NotContains(t, []protocol.RelayID{0, dropperID}, getHolder(network, 1, 0))
}

func TestPayIsReleasedAfterFourEpochsOrAtAnAcquittal(t *testing.T) {
	network := launchNetwork(t, 30, largeStake, newOrder("quotes", 5, 5000, 50_000))
	accusedID, initialBalance := getHolder(network, 1, 0), network.GetBalance(owner.Public())
	network.AdvanceEpochs(4)
	require.Equal(t, initialBalance, network.GetBalance(owner.Public()))
	network.AdvanceTime(epochLength - 10*time.Second)
	network.MustSubmit(service, newSentinelRecord(accusedID))
	network.AdvanceEpochs(1)
	require.EqualValues(t, 5000, network.GetRelay(accusedID).HeldPay)
	require.Equal(t, initialBalance+4000, network.GetBalance(owner.Public()))
	decideCase(t, network, accusedID, apiv1.Finding_FINDING_INNOCENT)
	require.EqualValues(t, 4000, network.GetRelay(accusedID).HeldPay)
	require.Equal(t, initialBalance+5000, network.GetBalance(owner.Public()))
}
