package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	testWindow   = rules.WindowEpochs * testEpochLength
	testCapacity = 1e6
)

func newTestBudget() *budget {
	created := newRefilledBudget(scriptStart, testEpochLength)
	created.setCapacity(scriptStart, newCost(testCapacity))
	return &created
}

// listWindowSpending spends what getDemand asks for in each second, and returns the spending of every window.
func listWindowSpending(getDemand func() float64) (windows []float64) {
	const windowS = int(testWindow / time.Second)
	funds, totals := newTestBudget(), []float64{0}
	for second := range 10 * windowS {
		demand := getDemand()
		totals = append(totals, totals[second]+demand*funds.spendAvailable(scriptStart.Add(time.Duration(second)*time.Second), demand))
		if second >= windowS {
			windows = append(windows, totals[second]-totals[second-windowS])
		}
	}
	return windows
}

func TestBudgetBoundsEveryWindow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, burstProbability := range []float64{0.0005, 0.005, 1} {
		for _, spent := range listWindowSpending(func() float64 {
			if random.Float64() < burstProbability {
				return testCapacity * random.ExpFloat64()
			}
			return 1
		}) {
			require.LessOrEqual(t, spent, rules.CapacitiesPerWindow*testCapacity)
		}
	}
}

func TestBudgetSustainsNearlyItsWholeBound(t *testing.T) {
	const expected = 0.95 * rules.CapacitiesPerWindow * testCapacity
	for _, spent := range listWindowSpending(func() float64 { return expected / testWindow.Seconds() }) {
		require.InDelta(t, expected, spent, 1)
	}
}

func TestOverspendingDelaysABudgetByAtMostOneCheck(t *testing.T) {
	later := scriptStart.Add(testWindow / 10)
	for overspent, expectedDebt := range map[float64]float64{100: 100, 1e9: maxCheckMessages} {
		funds := newTestBudget()
		funds.spendMessages(scriptStart, testCapacity+overspent)
		require.InDelta(t, 0.1-expectedDebt/testCapacity, funds.refill(later), 1e-9)
	}

	funds := newTestBudget()
	funds.setCapacity(scriptStart, cost{})
	funds.spendMessages(scriptStart, 1e9)
	funds.setCapacity(scriptStart, newCost(testCapacity))
	require.InDelta(t, 0.1-maxCheckMessages/testCapacity, funds.refill(later), 1e-9, "after an idle period")
}

func TestSentinelTakesItsPartOfTheUnusedPanelMessagesOnce(t *testing.T) {
	sentinel := NewSentinel(newTestConfig(), 1)
	getAvailable := func(unusedMessages uint64) float64 {
		status := &apiv1.NetworkStatus{DeliveriesPerEpoch: 1e6, UnusedPanelMessages: unusedMessages}
		sentinel.Step(scriptStart, NetworkUpdated{Status: status, WatchedDeliveries: 250_000})
		return sentinel.budget.refill(scriptStart) * sentinel.budget.capacity.messages
	}
	sentinel.budget.spendMessages(scriptStart, getAvailable(5000))
	for _, unusedMessages := range []uint64{5400, 5000, 5400} { // The second comes from a lagging ledger node.
		require.InDelta(t, 100, getAvailable(unusedMessages), 1e-6)
	}
}

func TestSentinelConvictsADropperDuringASharedOutage(t *testing.T) {
	for seed := range 5 {
		model := newAuditModel(newPositions(1, modelRelay{skipRate: 0.12}), seed)
		network := NetworkUpdated{WatchedDeliveries: 1_000_000, Status: &apiv1.NetworkStatus{DeliveriesPerEpoch: 1_000_000, SharedOutage: true}}
		model.startWatcher(NewSentinel(model.newConfig(), 1), network, listTimes(testEpochLength, 2*testEpochLength, 10*time.Second))
		// No sample finds the dropper before the reports, an epoch after the outage has begun.
		model.observeStep = func() { model.lacksTickets = model.now < testEpochLength }
		require.Equal(t, apiv1.Charge_CHARGE_DROPPING, model.runUntil(testWindow, isRecord).GetSubmitSentinelRecord().GetCharge(), "seed %d", seed)
	}
}
