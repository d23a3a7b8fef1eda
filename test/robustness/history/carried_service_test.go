package history

import (
	"testing"

	"github.com/stretchr/testify/assert"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestCarriedServiceNeedsUndecidedTimeOfAPaidRelay(t *testing.T) {
	for name, planted := range map[string]struct {
		undecidedMs, otherUndecidedMs, carriedUnpaidMs int64
		epoch                                          int
		isViolation                                    bool
	}{
		"undecided time":       {4000, 0, 0, 2, false},
		"more than that":       {3999, 0, 0, 2, true},
		"unpaid stop":          {0, 0, 0, 2, true},
		"another relay's time": {0, 4000, 0, 2, true},
		"both paid and unpaid": {4000, 0, 1, 2, true},
		"reclaimed time":       {0, 0, -4000, 2, false},
		"before the expiry":    {4000, 0, 0, 4, false},
		"after the expiry":     {4000, 0, 0, 5, true},
	} {
		h := newExcusedTimeHistory()
		h.InitialStakes = map[uint32]uint64{1: 1, 4: 1}
		for _, settlement := range h.ListSettlements() {
			settlement.Payments = []*apiv1.Payment{{RelayId: 1}, {RelayId: 4}}
		}
		first, later := h.ListSettlements()[0], h.ListSettlements()[planted.epoch-1]
		first.Payments[0].UndecidedMs, first.Payments[1].UndecidedMs = planted.undecidedMs, planted.otherUndecidedMs
		later.Payments[0].CarriedUnpaidMs = planted.carriedUnpaidMs
		later.Charges[0] = &apiv1.StreamCharge{StreamId: 1, Amount: 14_000, CarriedServiceMs: 4000, RelayIds: []uint32{1, 2}, RelayAmounts: []uint64{4000, 10_000}}
		assert.Equal(t, planted.isViolation, listViolations(h, checkCarriedService) != nil, name)
	}
}
