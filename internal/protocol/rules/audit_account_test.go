package rules_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	epochTicks  = rules.AccountTicksPerEpoch
	windowTicks = rules.WindowEpochs * epochTicks
)

// listSpending returns what a spender sends in each tick. earnings holds the share of each tick's deliveries, and the
// spender starts after their first epoch. In a tick for which isSpending is true it takes its whole balance.
func listSpending(earnings []float64, isSpending func(tick int) bool) []float64 {
	var account rules.AuditAccount[float64]
	spending := make([]float64, len(earnings))
	for tick := epochTicks; tick < len(earnings); tick++ {
		capacity := floats.Sum(earnings[tick-epochTicks : tick])
		if account.EndTick(capacity); isSpending(tick) {
			spending[tick] = max(0, account.GetBalance(capacity))
			account.ChargeMessages(spending[tick], 0)
		}
	}
	return spending
}

// listEarnings returns 1 for each of the first four epochs, and laterLoad for each of five more.
func listEarnings(laterLoad float64) []float64 {
	earnings := make([]float64, 9*epochTicks)
	for tick := range earnings {
		if earnings[tick] = 1.0 / epochTicks; tick >= 4*epochTicks {
			earnings[tick] *= laterLoad
		}
	}
	return earnings
}

func TestAccountBoundsEveryWindowAtAnyChangeOfLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, laterLoad := range []float64{0, 0.03, 0.5, 1, 2, 30} {
		earnings := listEarnings(laterLoad)
		for range 200 {
			firstTick, probability := random.IntN(len(earnings)), random.Float64()
			spending := listSpending(earnings, func(tick int) bool { return tick == firstTick || tick > firstTick && random.Float64() < probability })
			for start := epochTicks; start+windowTicks <= len(earnings); start++ {
				limit := floats.Sum(earnings[start : start+windowTicks])
				if laterLoad < 1 {
					limit += floats.Sum(earnings[start-epochTicks : start])
				}
				require.LessOrEqual(t, floats.Sum(spending[start:start+windowTicks]), limit+1e-9, "load %g, spending from tick %d, window from tick %d", laterLoad, firstTick, start)
			}
		}
	}
}

func TestAccountGivesOutItsWholeWindowWithinTwoEpochs(t *testing.T) {
	const firstTick = 3 * epochTicks
	spending := listSpending(listEarnings(1), func(tick int) bool { return tick >= firstTick })
	require.InDelta(t, 1, spending[firstTick], 1e-9)
	require.InDelta(t, rules.WindowEpochs, floats.Sum(spending[firstTick:firstTick+2*epochTicks+1]), 1e-9)
}

func TestAccountSustainsNearlyItsWholeShare(t *testing.T) {
	const demand = 0.95 / epochTicks
	var account rules.AuditAccount[float64]
	for tick := range 10 * windowTicks {
		require.GreaterOrEqual(t, account.GetBalance(1), demand, "tick %d", tick)
		account.ChargeMessages(demand, 0)
		account.EndTick(1)
	}
}

func TestDebtIsRepaidUntilItsChargeLeavesTheWindow(t *testing.T) {
	const capacity = 2000
	for charge, expectedTicks := range map[int64]int{capacity * 3 / 2: epochTicks/2 + 1, 100 * capacity: windowTicks + 2} {
		var account rules.AuditAccount[int64]
		account.ChargeMessages(charge, 0)
		tickCount := 0
		for ; account.GetBalance(capacity) <= 0; tickCount++ {
			account.EndTick(capacity)
		}
		require.Equal(t, expectedTicks, tickCount, "charge %d", charge)
	}
}

func TestReservationCountsInTheWindowUntilItIsCharged(t *testing.T) {
	const capacity = 2000
	var account rules.AuditAccount[int64]
	account.ReserveMessages(capacity * 5 / 2)
	for range 2 * windowTicks {
		account.EndTick(capacity)
	}
	require.EqualValues(t, capacity/2, account.GetBalance(capacity))
	account.ChargeMessages(capacity, capacity*5/2)
	require.EqualValues(t, capacity, account.GetBalance(capacity))
}
