package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// newExcusedTimeHistory stops relay 1 from 2 s after a ledger fault until epoch 3. Relay 2 replaces it, and a millisecond costs 1.
func newExcusedTimeHistory() *History {
	h := &History{
		StartTime: time.UnixMilli(0), Epoch: 10 * time.Second,
		Streams: map[uint32]StreamTerms{1: {PayPerEpoch: 10_000, RelayCount: 1, Name: "s"}},
		Faults:  []Fault{{Interval: newInterval(1, 2), Kind: "ledger pause"}},
		RelayOutages: []RelayOutage{
			{Interval: newInterval(3, 28), RelayID: 1, StoppedUntil: 28 * time.Second},
			{Interval: newInterval(3, 200), RelayID: 4, StoppedUntil: 200 * time.Second}, // Without a position, so it explains nothing.
		},
		Routes: []*Route{{newInterval(0, 10), "s", []uint32{1}}, {newInterval(10, 100), "s", []uint32{2}}},
	}
	for epoch := uint64(1); epoch <= 10; epoch++ {
		event := newSettlement(epoch, 0)
		event.GetEpochSettled().Charges[0] = &apiv1.StreamCharge{StreamId: 1, Amount: 10_000, RelayIds: []uint32{2}, RelayAmounts: []uint64{10_000}}
		h.Export = append(h.Export, Record{Events: []*apiv1.Event{event}})
	}
	h.ListSettlements()[0].Charges[0] = &apiv1.StreamCharge{StreamId: 1, Amount: 1000, RelayIds: []uint32{1}, RelayAmounts: []uint64{1000}}
	return h
}

func TestCarriedServiceAfterALongStopNeedsThatRelaysExcusedTime(t *testing.T) {
	const maxCarriedMs = 2000 + 1000 + 1 // The time that relay 1 ran, a presence interval, and the rounding.
	setOldDisk := func(h *History) { h.RelayOutages[0].HasOldDisk = true }
	for name, planted := range map[string]struct {
		epochs      []int
		relayID     uint32
		carriedMs   int64
		edit        func(*History)
		isViolation bool
	}{
		"at the return":           {[]int{3}, 1, maxCarriedMs, nil, false},
		"more than the relay ran": {[]int{3}, 1, maxCarriedMs + 1, nil, true},
		"old disk":                {[]int{3}, 1, 6001, setOldDisk, false},
		"old disk, over a grace":  {[]int{3}, 1, 6002, setOldDisk, true},
		"before the expiry":       {[]int{4}, 1, 2000, nil, false},
		"after the expiry":        {[]int{5}, 1, 2000, nil, true},
		"paid twice":              {[]int{3, 4}, 1, 2000, nil, true},
		"another relay":           {[]int{3}, 3, 2000, nil, true},
		"another stream":          {[]int{3}, 1, 2000, func(h *History) { h.Routes[0].Stream = "other" }, true},
		"no return":               {[]int{3}, 1, 2000, func(h *History) { h.RelayOutages[0].StoppedUntil = time.Hour }, true},
		"fault after the stop":    {[]int{3}, 1, 2000, func(h *History) { setOldDisk(h); h.Faults[0].Interval = newInterval(8, 9) }, true},
		"no ledger fault":         {[]int{3}, 1, 2000, func(h *History) { h.Faults = nil }, true},
	} {
		h := newExcusedTimeHistory()
		if planted.edit != nil {
			planted.edit(h)
		}
		for _, epoch := range planted.epochs {
			charge := h.ListSettlements()[epoch-1].Charges[0]
			charge.Amount, charge.CarriedServiceMs = charge.Amount+uint64(planted.carriedMs), planted.carriedMs
			charge.RelayIds, charge.RelayAmounts = append(charge.RelayIds, planted.relayID), append(charge.RelayAmounts, uint64(planted.carriedMs))
		}
		var violations []string
		checkUnobservedTime(h, func(format string, arguments ...any) {
			violations = append(violations, fmt.Sprintf(format, arguments...))
		})
		assert.Equal(t, planted.isViolation, len(violations) > 0, "%s: %v", name, violations)
	}
}
