package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

// refundClosedStreams follows a settlement's charges. A closed stream keeps only what a later settlement can still charge,
// which is nothing before rules 3.
func (s *State) refundClosedStreams() {
	var closing []*statepb.StreamState
	for _, live := range selectInParallel(s.liveStreams, func(t *stream) bool { return t.Record.Status == apiv1.StreamStatus_STREAM_STATUS_CLOSING }) {
		closing = append(closing, live.StreamState)
	}
	for index, reserved := range s.pay.ListReserves(closing) {
		if closed := lookUp(s.streams, closing[index].Record.Id); reserved > 0 {
			s.refundAmount(closed, subtractSaturating(closed.Record.Deposit, reserved))
		} else {
			s.refundDeposit(closed)
		}
	}
}

func (s *State) refundAmount(closed *stream, amount uint64) {
	record, owner := closed.Record, lookUp(s.sponsors, closed.Record.SponsorId)
	s.creditAccount(owner.Key, amount)
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_REFUND, amount, newDepositHolding(owner, record.Id), newBalanceHolding(owner.Key))
	record.Refund, record.Deposit = record.Refund+amount, record.Deposit-amount
	if owner.Budget != nil {
		owner.Budget.Spent = subtractSaturating(owner.Budget.Spent, amount)
	}
}

// computeMaxPay exceeds the exact pay for servedMs at price. Charges carry their rounding error, so a sum of results covers
// that time however settlements divide it.
func (s *State) computeMaxPay(price *statepb.Price, servedMs int64) uint64 {
	return addSaturating(scaleSaturating(price.GetPayPerEpoch(), uint64(servedMs), uint64(price.GetRelayCount())*uint64(s.parameters.EpochMs)), 1)
}
