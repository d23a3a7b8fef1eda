package court

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// Under rules 2 and 3 the panels' budget is a token bucket with the memory of rules.EndBucketTick. Its level is stored as a fraction of a
// capacity that follows the reported deliveries, so a change of load leaves no debt and no surplus. Rules 4 admit
// panels by the same fraction, and take it from audit_pool.go.
const (
	// wholeBucket is the capacity in the unit of PanelBudget.spent_billionths.
	wholeBucket = 1_000_000_000
	// flagMessages is a flag and its reply.
	flagMessages = 2
)

// getCapacity returns the bucket's capacity in audit messages.
func (c *rules2) getCapacity() uint64 {
	if pool := c.budget.Pool; pool != nil {
		return uint64(pool.Capacity + c.getAdvance())
	}
	budgeted, deliveries := protocol.Amount(c.getBudgetedDeliveries()), c.ledger.GetDeliveriesPerEpoch()
	if budgeted == 0 {
		return 0
	}
	watched := budgeted.Scale(min(deliveries, c.ledger.GetSentinelDeliveriesPerEpoch()), deliveries)
	budgeted -= watched.Scale(rules.SentinelPercent, 100)
	return uint64(budgeted.Scale(rules.WindowEpochs*uint64(c.parameters.BudgetBasisPoints), rules.CapacitiesPerWindow*basisPointsPerUnit))
}

// getSteadyCapacity returns the capacity at the least load of the last rules.WindowEpochs.
func (c *rules2) getSteadyCapacity() uint64 {
	budgeted := max(1, c.getBudgetedDeliveries())
	least := slices.Min(append(slices.Clip(c.budget.RecentDeliveries), budgeted))
	return uint64(protocol.Amount(c.getPanelCapacity()).Scale(least, budgeted))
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
	return wholeBucket / c.countRounds(rules.WindowEpochs*c.epochLength)
}

// advanceBucket runs in each round.
func (c *rules2) advanceBucket() {
	c.refillBucket(c.getRefillPerRound())
	tickRounds := (c.countRounds(rules.WindowEpochs*c.epochLength)-1)/rules.BucketTicksPerWindow + 1
	if uint64(c.sealedRound)%tickRounds == 0 {
		c.recordDeliveries()
		c.budget.SpentBillionths, c.budget.MinSpentBillionths = rules.EndBucketTick(c.budget.SpentBillionths, c.budget.MinSpentBillionths)
	}
}

// refillBucket takes the refill of a round, or the unspent part of a reservation. What overflows goes to the sentinels.
func (c *rules2) refillBucket(billionths uint64) {
	stored := min(c.budget.SpentBillionths, billionths)
	c.budget.SpentBillionths -= stored
	c.budget.UnusedMessages += c.convertToMessages(billionths - stored)
	if minimums := c.budget.MinSpentBillionths; len(minimums) > 0 {
		minimums[len(minimums)-1] = min(minimums[len(minimums)-1], c.budget.SpentBillionths)
	}
}

// chargeFlag stops at the reserve of the lowest class, so that no number of flags can stop a panel.
func (c *rules2) chargeFlag() {
	c.budget.SpentBillionths += min(c.convertToBillionths(flagMessages), c.getAvailable(c.getReserve(classUnbacked)))
}

func (c *rules2) settleReservation(ended *apiv1.Panel) {
	if reservation := c.getReservation(ended); reservation > 0 {
		c.refillBucket(uint64(protocol.Amount(ended.ReservedBillionths).Scale(reservation-min(reservation, estimateSpending(ended)), reservation)))
	}
}
