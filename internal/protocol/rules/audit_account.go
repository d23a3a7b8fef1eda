package rules

import (
	"slices"
	"time"
)

const (
	// AccountTicksPerEpoch is the number of calls of AuditAccount.EndTick in an epoch length.
	AccountTicksPerEpoch = 20
	// chargeTicks is the time for which a charge counts. The two ticks beyond WindowEpochs cover the current one, and a
	// sample that is charged as it opens.
	chargeTicks = WindowEpochs*AccountTicksPerEpoch + 2
)

// GetChargeInterval returns the longest time between the ChargeAuditBudget transactions of a running sentinel.
func GetChargeInterval(epochLength time.Duration) time.Duration { return epochLength / 4 }

// AuditAccount keeps a spender within P4. Its capacity is the spender's share of the deliveries of the last epoch
// length. Two limits apply:
//
//   - A token bucket holds one capacity, and refills by one in each epoch. That is the most that outlasts a fall in load.
//   - The charges of the last WindowEpochs stay within the capacities that those epochs earned.
//
// A debt lasts until it is repaid, or its charges have left the window. docs/audit.md has the resulting bound.
type AuditAccount[Amount int64 | float64] struct {
	// Deficit is what the bucket lacks, and Reserved the sum of the open reservations.
	Deficit, Reserved Amount
	// Charges and Capacities have an element for each recent tick, oldest first. Capacities starts with the first traffic.
	Charges, Capacities []Amount
}

// GetBalance returns what may be spent now, which is negative in debt.
func (a *AuditAccount[Amount]) GetBalance(capacity Amount) Amount {
	return min(capacity-a.Deficit, a.GetWindowBalance(capacity))
}

// GetWindowBalance returns what the limit on the last WindowEpochs leaves, which may exceed the bucket.
func (a *AuditAccount[Amount]) GetWindowBalance(capacity Amount) Amount {
	windowBalance := capacity - a.sumWindow()
	for epoch := 1; epoch < WindowEpochs; epoch++ {
		if index := len(a.Capacities) - epoch*AccountTicksPerEpoch; index >= 0 {
			windowBalance += a.Capacities[index]
		} else { // No window begins before the first traffic.
			windowBalance += capacity
		}
	}
	return windowBalance
}

func (a *AuditAccount[Amount]) sumWindow() Amount {
	sum := a.Reserved
	for _, charge := range a.Charges {
		sum += charge
	}
	return sum
}

// ReserveMessages takes count from the bucket, for messages that will be sent later.
func (a *AuditAccount[Amount]) ReserveMessages(count Amount) {
	a.Deficit, a.Reserved = a.Deficit+count, a.Reserved+count
}

// ChargeMessages counts sentCount messages, and ends the reservation of reservedCount that covered them.
func (a *AuditAccount[Amount]) ChargeMessages(sentCount, reservedCount Amount) {
	a.Deficit, a.Reserved = max(0, a.Deficit+sentCount-reservedCount), a.Reserved-reservedCount
	if len(a.Charges) == 0 {
		a.Charges = []Amount{0}
	}
	a.Charges[len(a.Charges)-1] += sentCount
}

// EndTick refills the bucket, and forgets the oldest charge.
func (a *AuditAccount[Amount]) EndTick(capacity Amount) {
	a.Charges = appendBounded(a.Charges, 0, chargeTicks)
	a.Deficit = max(0, min(a.Deficit-capacity/AccountTicksPerEpoch, a.sumWindow()))
	switch count := len(a.Capacities); {
	case count >= AccountTicksPerEpoch/2:
		a.Capacities = appendBounded(a.Capacities, capacity, (WindowEpochs-1)*AccountTicksPerEpoch)
	case capacity > 0: // The first figures lack the streams and subscribers that have not been reported yet.
		a.Capacities = slices.Repeat([]Amount{capacity}, count+1)
	}
}

func appendBounded[Amount any](list []Amount, element Amount, maxLength int) []Amount {
	return append(slices.Delete(list, 0, max(0, len(list)+1-maxLength)), element)
}
