package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func listViolations(h *History, check func(*History, reportFunc)) (violations []string) {
	check(h, func(format string, arguments ...any) {
		violations = append(violations, fmt.Sprintf(format, arguments...))
	})
	return violations
}

func newRefund(epoch, amount uint64) *apiv1.Event {
	return &apiv1.Event{Kind: &apiv1.Event_MoneyMoved{MoneyMoved: &apiv1.Movements{Movements: []*apiv1.Movement{
		{Kind: apiv1.MovementKind_MOVEMENT_KIND_REFUND, Amount: amount, Epoch: epoch, Source: &apiv1.Holding{StreamId: 1}},
	}}}}
}

// newRefundHistory closes a stream in the middle of epoch 2. Its settlement leaves a deposit of 8,600, and time worth 100 uncharged.
func newRefundHistory(refundsByEpoch map[uint64]uint64) *History {
	stream := &apiv1.Stream{Id: 1, Status: apiv1.StreamStatus_STREAM_STATUS_CLOSED}
	h := &History{
		StartTime: time.UnixMilli(0), Epoch: 10 * time.Second,
		Streams: map[uint32]StreamTerms{1: {PayPerEpoch: 1000, InitialFunding: 10_000, RelayCount: 1, ClosedAt: 15 * time.Second}},
		Final:   &FinalState{Status: &apiv1.NetworkStatus{SettledEpoch: 6}, Streams: []*apiv1.Stream{stream}},
	}
	for index, amount := range []uint64{1000, 400, 0, 0, 0, 0} {
		epoch := uint64(index + 1)
		settlement := newSettlement(epoch, 0)
		settlement.GetEpochSettled().Charges[0].Amount = amount
		h.Export = append(h.Export, Record{Events: []*apiv1.Event{settlement, newRefund(epoch, refundsByEpoch[epoch])}})
		stream.Refund += refundsByEpoch[epoch]
	}
	h.Export = slices.Insert(h.Export, 1, Record{SealTimeMs: 15_000}, Record{ClosedStreamID: 1})
	return h
}

func TestClosedStreamMustBeRefunded(t *testing.T) {
	complete := map[uint64]uint64{2: 8600}
	for name, planted := range map[string]struct {
		refundsByEpoch map[uint64]uint64
		edit           func(*History)
		isViolation    bool
	}{
		"next settlement":              {complete, nil, false},
		"rest at the expiry":           {map[uint64]uint64{2: 8500, 5: 100}, nil, false},
		"rest after the expiry":        {map[uint64]uint64{2: 8500, 6: 100}, nil, true},
		"more than the uncharged time": {map[uint64]uint64{2: 8490, 3: 110}, nil, true},
		"one settlement late":          {map[uint64]uint64{3: 8600}, nil, true},
		"no refund":                    {nil, nil, true},
		"one unit stays":               {map[uint64]uint64{2: 8599}, nil, true},
		"more than the deposit":        {map[uint64]uint64{2: 8601}, nil, true},
		"closing for ever":             {complete, func(h *History) { h.Final.Streams[0].Status = apiv1.StreamStatus_STREAM_STATUS_CLOSING }, true},
		"record lacks the refund":      {complete, func(h *History) { h.Final.Streams[0].Refund = 0 }, true},
		"lost closure":                 {complete, func(h *History) { h.Export[2].ClosedStreamID = 0 }, true},
		"open stream":                  {complete, func(h *History) { h.Streams[1] = StreamTerms{} }, true},
	} {
		h := newRefundHistory(planted.refundsByEpoch)
		if planted.edit != nil {
			planted.edit(h)
		}
		violations := listViolations(h, checkRefunds)
		assert.Equal(t, planted.isViolation, len(violations) > 0, "%s: %v", name, violations)
	}
}

func TestRefundReachesTheBalanceBetweenItsAdjacentTransactions(t *testing.T) {
	balance, payer := Counter{Group: SponsorGroup}, Counter{Group: 1}
	h := &History{
		InitialValues: map[int][]uint64{SponsorGroup: {10}, 1: {10}},
		Streams:       map[uint32]StreamTerms{1: {}},
		Transactions: []Transaction{
			{"a", Transfer{payer, payer, 1}, []Attempt{{Call: newCall(1, 10, 11), Answered: true}}},
			{"b", Transfer{payer, payer, 1}, []Attempt{{Call: newCall(1, 20, 21), Answered: true}}},
		},
		Export: []Record{{TransactionID: "a"}, {Events: []*apiv1.Event{newRefund(1, 5)}}, {TransactionID: "b"}},
	}
	for readSeconds, expectedValues := range map[int][]uint64{5: {10}, 15: {10, 15}, 25: {15}} {
		for _, value := range []uint64{10, 15, 20} {
			h.CounterReads = []CounterRead{{newCall(1, readSeconds, readSeconds+1), balance, value}}
			assert.Equal(t, slices.Contains(expectedValues, value), listViolations(h, checkLinearizability) == nil, "%d at %d s", value, readSeconds)
		}
	}
}
