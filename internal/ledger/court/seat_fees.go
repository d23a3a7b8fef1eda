package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Under rules 3 a seat fee that its case cannot pay stays owed. The treasury pays it from later income, unless only
// flags support the case. The successor case then decides whether those were false.

// addOwedFees keeps one element for each relay, in the order of their first fees. It modifies no element of added.
func addOwedFees(fees []*apiv1.OwedSeatFee, added ...*apiv1.OwedSeatFee) []*apiv1.OwedSeatFee {
	for _, fee := range added {
		if index := slices.IndexFunc(fees, func(owed *apiv1.OwedSeatFee) bool { return owed.RelayId == fee.RelayId }); index >= 0 {
			fees[index].Amount += min(fee.Amount, ^fees[index].Amount) // The sum saturates.
		} else if fee.Amount > 0 {
			fees = append(fees, fee.CloneVT())
		}
	}
	return fees
}

// payOwedFees follows the payment of closed's own jurors. An ejected relay forfeits its fees, as it does its held pay.
func (c *Court) payOwedFees(closed *apiv1.Case) {
	c.owedFees = slices.DeleteFunc(c.owedFees, func(owed *apiv1.OwedSeatFee) bool {
		if IsEjection(closed.Verdict) && owed.RelayId == closed.AccusedId {
			return true
		}
		amount := min(protocol.Amount(owed.Amount), c.treasury)
		c.payRelay(SeatFeePaid, closed, owed.RelayId, amount)
		owed.Amount -= uint64(amount)
		return owed.Amount == 0
	})
}

// recordOwedFees takes the fees that closed could not pay. maySpendTreasury means that it may spend the treasury.
func (c *Court) recordOwedFees(closed *apiv1.Case, unpaid []*apiv1.OwedSeatFee, maySpendTreasury bool) {
	fees := addOwedFees(closed.ContingentSeatFees, unpaid...)
	switch closed.ContingentSeatFees = nil; {
	case maySpendTreasury:
		c.owedFees = addOwedFees(c.owedFees, slices.DeleteFunc(fees, func(owed *apiv1.OwedSeatFee) bool {
			juror, _ := c.ledger.GetRelayStanding(protocol.RelayID(owed.RelayId))
			return juror.Status == apiv1.RelayStatus_RELAY_STATUS_EJECTED
		})...)
	case !isRefuted(closed):
		closed.ContingentSeatFees = fees
	}
}
