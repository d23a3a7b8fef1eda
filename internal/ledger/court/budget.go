package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
)

// The panels' budget is a token bucket whose capacity follows the reported deliveries. Its level is stored as a
// fraction of that capacity, so a change of load leaves no debt and no surplus, and an empty bucket is full again after
// refillHalfEpochs whatever was spent before. In three epochs it gives out three capacities: its own and two refills.
const (
	// wholeBucket is the capacity in the unit of PanelBudget.spent_billionths.
	wholeBucket      = 1_000_000_000
	refillHalfEpochs = 3
	// flagMessages is a flag and its reply.
	flagMessages = 2
)

// getCapacity returns the bucket's capacity in audit messages: the panels' share of one epoch's deliveries.
func (c *rules2) getCapacity() uint64 {
	deliveries := c.ledger.GetDeliveriesPerEpoch()
	if deliveries == 0 || len(c.pools) == 0 {
		return 0
	}
	budgeted := protocol.Amount(rules.CapBudgetedDeliveries(deliveries, len(c.pools[len(c.pools)-1].GetMembership().RelayIds)))
	watched := budgeted.Scale(min(deliveries, c.ledger.GetSentinelDeliveriesPerEpoch()), deliveries)
	return uint64((budgeted - watched.Scale(rules.SentinelPercent, 100)).Scale(uint64(c.parameters.BudgetBasisPoints), basisPointsPerUnit))
}

func (c *rules2) getBudget() (committed, limit uint64) {
	return c.convertToMessages(c.budget.SpentBillionths), c.getCapacity()
}

// convertToMessages takes at most wholeBucket.
func (c *rules2) convertToMessages(billionths uint64) uint64 {
	return uint64(protocol.Amount(c.getCapacity()).Scale(billionths, wholeBucket))
}

// convertToBillionths returns at most wholeBucket.
func (c *rules2) convertToBillionths(messageCount uint64) uint64 {
	capacity := c.getCapacity()
	if messageCount >= capacity {
		return wholeBucket
	}
	return uint64(protocol.Amount(wholeBucket).Scale(messageCount, capacity))
}

// getAvailable returns the billionths in the bucket above reserve.
func (c *rules2) getAvailable(reserve uint64) uint64 {
	return wholeBucket - min(wholeBucket, c.budget.SpentBillionths+reserve)
}

func (c *rules2) getRefillPerRound() uint64 {
	return wholeBucket / c.countRounds(refillHalfEpochs*c.epochLength/2)
}

// refillBucket takes the refill of a round, or the unspent part of a reservation. What overflows goes to the sentinels.
func (c *rules2) refillBucket(billionths uint64) {
	stored := min(c.budget.SpentBillionths, billionths)
	c.budget.SpentBillionths -= stored
	c.budget.UnusedMessages += c.convertToMessages(billionths - stored)
}

// GetUnusedMessages returns the total of the panels' budget that has overflowed. It is 0 under rules 1.
func (c *Court) GetUnusedMessages() uint64 {
	if current, isRules2 := c.policy.(*rules2); isRules2 {
		return current.budget.UnusedMessages
	}
	return 0
}

// chargeFlag stops at the reserve of the lowest class, so that no number of flags can stop a panel.
func (c *rules2) chargeFlag() {
	c.budget.SpentBillionths += min(c.convertToBillionths(flagMessages), c.getAvailable(getReserve(classUnbacked)))
}

func (c *rules2) settleReservation(ended *apiv1.Panel) {
	if reservation := c.getReservation(ended); reservation > 0 {
		c.refillBucket(uint64(protocol.Amount(ended.ReservedBillionths).Scale(reservation-min(reservation, estimateSpending(ended)), reservation)))
	}
}
