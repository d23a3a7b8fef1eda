package court

import (
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// RemoveClosedDeliveries follows the closure of a stream. From rules 5 on, the capacities that its deliveries earned leave the pool
// together with their share of the charges, which the remaining traffic would otherwise take epochs to repay. A debt stays (P4).
func (c *Court) RemoveClosedDeliveries() {
	current, isCurrent := c.policy.(*rules4)
	if !isCurrent || c.rulesVersion < 5 {
		return
	}
	pool := current.budget.Pool
	formerCapacity := pool.Capacity
	pool.Capacity = min(formerCapacity, current.computeCapacity())
	current.updateAccount(func(account *rules.AuditAccount[int64]) {
		former := slices.Clone(account.Capacities)
		for index, capacity := range former { // The stream earned at most what the remaining traffic does not explain.
			account.Capacities[index] -= min(max(0, capacity-pool.Capacity), formerCapacity-pool.Capacity)
		}
		lastEpochIndex := max(0, len(former)-rules.AccountTicksPerEpoch)
		account.Deficit -= scaleByFall(min(account.Deficit-account.Reserved, formerCapacity), former[lastEpochIndex:], account.Capacities[lastEpochIndex:])

		chargedCount := sumMessages(account.Charges)
		earnedCount := sumMessages(former) / int64(max(1, len(former))) * rules.WindowEpochs
		removedCount := scaleByFall(min(chargedCount, earnedCount), former, account.Capacities)
		for index, charge := range account.Charges {
			account.Charges[index] -= scaleMessages(charge, removedCount, chargedCount)
		}
	})
}

// scaleByFall returns the share of messageCount by which the capacities have fallen from former to remaining.
func scaleByFall(messageCount int64, former, remaining []int64) int64 {
	return scaleMessages(messageCount, sumMessages(former)-sumMessages(remaining), sumMessages(former))
}

// scaleMessages returns 0 for a negative messageCount.
func scaleMessages(messageCount, numerator, denominator int64) int64 {
	return int64(protocol.Amount(max(0, messageCount)).Scale(uint64(numerator), uint64(max(1, denominator))))
}

func sumMessages(counts []int64) (sum int64) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
