package history

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// newConfirmedHistory has a killed run with three confirmed messages of four, and then a run on a new stream of that name.
func newConfirmedHistory() *History {
	return &History{
		RecordedRuns: []*RecordedRun{
			{Run: 0, Messages: []PublishedMessage{{1, 11}, {3, 12}, {4, 13}, {5, 14}}, ConfirmedCount: 3},
			{Run: 1, Incarnation: 1, Messages: []PublishedMessage{{6, 21}, {7, 22}}, ConfirmedCount: 2},
		},
		Readers: []*Reader{{IsComplete: true, Subscription: Subscription{
			SubscribedAt: 2,
			Deliveries:   []Delivery{{Sequence: 12, Line: 1}, {Sequence: 21, Run: 1}, {Sequence: 22, Run: 1, Line: 1}},
			Gaps:         []Gap{{DeliveryCount: 1, After: 12, Through: math.MaxInt64}},
		}}},
	}
}

func TestConfirmationsCheckFindsPlantedViolations(t *testing.T) {
	require.Empty(t, listViolations(newConfirmedHistory(), checkConfirmations))
	for name, plant := range map[string]func(*Reader){
		"gap of another range":       func(r *Reader) { r.Gaps[0].After = 13 },
		"gap after a later delivery": func(r *Reader) { r.Gaps[0].DeliveryCount, r.Gaps[0].Through = 2, 20 },
		"missing first message":      func(r *Reader) { r.SubscribedAt = 0 },
		"missing last message":       func(r *Reader) { r.Deliveries = r.Deliveries[:2] },
		"duplicate":                  func(r *Reader) { r.Deliveries = append(r.Deliveries, r.Deliveries[2]) },
		"reordering":                 func(r *Reader) { slices.Reverse(r.Deliveries) },
		"altered payload":            func(r *Reader) { r.Deliveries = append(r.Deliveries, Delivery{Sequence: 23, Run: -1}) },
		"another line's payload":     func(r *Reader) { r.Deliveries[0].Line = 2 },
		"final error":                func(r *Reader) { r.Errors = []string{"denied"} },
	} {
		h := newConfirmedHistory()
		plant(h.Readers[0])
		require.NotEmpty(t, listViolations(h, checkConfirmations), name)
	}
}

func TestBudgetsCheckFindsPlantedViolations(t *testing.T) {
	newRead := func() *BudgetRead {
		return &BudgetRead{Endowment: 100, Balance: 70, Budget: &apiv1.Budget{MonthlyLimit: 30, Spent: 30}, Streams: []*apiv1.Stream{
			{TotalFunded: 25, Deposit: 20, TotalPaid: 5}, {TotalFunded: 15, TotalPaid: 5, Refund: 10},
		}}
	}
	require.Empty(t, listViolations(&History{BudgetReads: []*BudgetRead{newRead()}}, checkBudgets))
	for name, plant := range map[string]func(*BudgetRead){
		"exceeded limit":   func(r *BudgetRead) { r.Budget.MonthlyLimit-- },
		"uncounted refill": func(r *BudgetRead) { r.Budget.Spent-- },
		"created deposit":  func(r *BudgetRead) { r.Streams[0].Deposit++ },
	} {
		read := newRead()
		plant(read)
		require.NotEmpty(t, listViolations(&History{BudgetReads: []*BudgetRead{read}}, checkBudgets), name)
	}
}
