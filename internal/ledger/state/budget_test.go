package state_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const budgetRunwayEpochs = 9

func newBudget(monthlyLimit uint64) *apiv1.SetBudget {
	return &apiv1.SetBudget{MonthlyLimit: monthlyLimit, RunwayMs: budgetRunwayEpochs * epochLength.Milliseconds()}
}

// newBudgetNetwork has two streams without funding, which pay 100 and 300.
func newBudgetNetwork(t *testing.T, monthlyLimit uint64) *statetest.Network {
	network := statetest.NewNetwork(t, epochLength)
	network.JoinRelays(5, 1000)
	network.CreateStreams(newOrder("a", 5, 100, 0), newOrder("b", 5, 300, 0))
	network.MustSubmit(statetest.Sponsor, newBudget(monthlyLimit))
	network.Launch()
	t.Cleanup(func() { require.NoError(t, network.CheckInvariants()) })
	return network
}

func listDeposits(network *statetest.Network) []uint64 {
	return []uint64{network.GetStream(1).Deposit, network.GetStream(2).Deposit}
}

func TestBudgetKeepsTheRunwayUntilItsLimit(t *testing.T) {
	network := newBudgetNetwork(t, 5000)
	balance := network.GetBalance(statetest.Sponsor.Public())
	network.AdvanceEpochs(3)
	require.Equal(t, []uint64{900, 2700}, listDeposits(network))
	require.EqualValues(t, 4800, network.GetSponsor(1).Budget.Spent)

	network.AdvanceEpochs(1)
	require.Equal(t, []uint64{850, 2550}, listDeposits(network), "both get half of what they lack")
	network = forkNetwork(t, network)
	network.MustSubmit(statetest.Sponsor, newBudget(5000))
	network.AdvanceEpochs(1)
	require.Equal(t, []uint64{750, 2250}, listDeposits(network))
	require.Equal(t, balance-5000, network.GetBalance(statetest.Sponsor.Public()))

	network.MustSubmit(statetest.Sponsor, newBudget(9000))
	network.AdvanceEpochs(1)
	require.Equal(t, []uint64{900, 2700}, listDeposits(network))
	network.MustSubmit(statetest.Sponsor, newBudget(0))
	network.AdvanceEpochs(1)
	require.Equal(t, []uint64{800, 2400}, listDeposits(network))
	require.Zero(t, network.GetStream(1).TotalShortfall+network.GetStream(2).TotalShortfall)
}

func TestBudgetRenewsWithTheFirstEpochThatEndsInAMonth(t *testing.T) {
	monthStart := time.Date(2031, time.March, 1, 0, 0, 0, 0, time.UTC)
	initial := statetest.NewGenesis(epochLength)
	initial.CreatedAtMs = monthStart.Add(-3 * epochLength).UnixMilli()
	network := statetest.NewNetworkWithGenesis(t, initial)
	network.JoinRelays(5, 1000)
	network.CreateStreams(newOrder("a", 5, 100, 0))
	network.MustSubmit(statetest.Sponsor, newBudget(150))
	network.MustSubmit(admin, &apiv1.LaunchNetwork{LaunchTimeMs: monthStart.Add(-2 * epochLength).UnixMilli()})
	network.AdvanceEpochs(3)
	require.Equal(t, protocol.NewTimestamp(monthStart), network.GetTime())
	require.EqualValues(t, 150, network.GetStream(1).TotalFunded)
	require.EqualValues(t, 50, network.GetStream(1).TotalShortfall)
	network.AdvanceEpochs(1)
	require.EqualValues(t, 300, network.GetStream(1).TotalFunded)
	require.EqualValues(t, 203103, network.GetSponsor(1).Budget.Month)
}

func TestBudgetCountsOnlyTheChargesOfAClosedStream(t *testing.T) {
	network := newBudgetNetwork(t, 5000)
	network.AdvanceTime(epochLength / 2)
	network.MustSubmit(statetest.Sponsor, &apiv1.CloseStreams{StreamIds: []uint32{1, 2}})
	network.AdvanceEpochs(2)
	paid := network.GetStream(1).TotalPaid + network.GetStream(2).TotalPaid
	require.InDelta(t, 200, paid, 5)
	require.Zero(t, network.GetStream(1).TotalShortfall+network.GetStream(2).TotalShortfall)
	require.Equal(t, paid, network.GetSponsor(1).Budget.Spent)
}

func TestBudgetTakesAtMostTheBalanceAtAnyPrice(t *testing.T) {
	network := newBudgetNetwork(t, math.MaxUint64)
	for _, name := range []string{"c", "d", "e", "f", "g"} {
		network.CreateStreams(newOrder(name, 5, uint64(genesis.MaxSupply), 0))
	}
	balance := network.GetBalance(statetest.Sponsor.Public())
	network.MustSubmit(statetest.Sponsor, &apiv1.SetBudget{MonthlyLimit: math.MaxUint64, RunwayMs: state.MaxBudgetRunway.Milliseconds()})
	network.AdvanceEpochs(2)
	require.Zero(t, network.GetBalance(statetest.Sponsor.Public()))
	require.EqualValues(t, balance, network.GetSponsor(1).Budget.Spent)
}

func TestInvalidBudgetIsRejected(t *testing.T) {
	network := newBudgetNetwork(t, 5000)
	require.Equal(t, transaction.Unauthorized, network.Submit(service, newBudget(1)).RejectionCode)
	for _, runwayMs := range []int64{-1, 0, state.MinBudgetRunwayEpochs*epochLength.Milliseconds() - 1, math.MaxInt64} {
		require.Equal(t, transaction.Malformed, network.Submit(statetest.Sponsor, &apiv1.SetBudget{MonthlyLimit: 1, RunwayMs: runwayMs}).RejectionCode)
	}
	delayed := network.NewBody(newBudget(9000))
	delayed.KnownChangeCount = new(network.GetStatus().ChangeCount)
	network.MustSubmit(statetest.Sponsor, newBudget(10))
	require.Equal(t, transaction.Superseded, network.ApplyTransaction(statetest.Sponsor.Public(), delayed).Result.RejectionCode)
	require.EqualValues(t, 10, network.GetSponsor(1).Budget.MonthlyLimit)

	earlier := statetest.NewNetworkWithRules(t, epochLength, 3)
	require.NotZero(t, earlier.Submit(statetest.Sponsor, newBudget(1)).RejectionCode)
	require.Nil(t, earlier.GetSponsor(1).Budget)
}

func TestBudgetLimitsAllFundingOfTheMonth(t *testing.T) {
	monthStart := time.Date(2031, time.March, 1, 0, 0, 0, 0, time.UTC)
	initial := statetest.NewGenesis(epochLength)
	initial.CreatedAtMs = monthStart.Add(-epochLength / 2).UnixMilli()
	network := populateAndLaunch(statetest.NewNetworkWithGenesis(t, initial), 5, newOrder("a", 5, 100, 7000))
	topUp := func(amount uint64) apiv1.RejectionCode {
		return network.Submit(sponsor, &apiv1.TopUpStream{StreamId: 1, Amount: amount}).RejectionCode
	}
	network.MustSubmit(sponsor, newBudget(5000))
	require.Equal(t, transaction.LimitExceeded, network.Submit(sponsor, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{newOrder("b", 5, 100, 5001)}}).RejectionCode)
	network.CreateStreams(newOrder("b", 5, 100, 3000))
	require.Zero(t, topUp(2000))
	require.Equal(t, transaction.LimitExceeded, topUp(1))
	network.CreateStreams(newOrder("b", 5, 100, 3000), newOrder("c", 5, 100, 0))

	network.AdvanceTime(epochLength / 2)
	require.Zero(t, topUp(5000), "the month has ended, and the epoch has not")
	network.AdvanceEpochs(1)
	require.Equal(t, transaction.LimitExceeded, topUp(1))
	network.MustSubmit(sponsor, newBudget(0))
	require.Zero(t, topUp(1))
	require.EqualValues(t, 5001, network.GetSponsor(1).Budget.Spent)
}
