package audit

import "sync"

// exchangeMessages is the cost of a request and its reply.
const exchangeMessages = 2

// budget is the audit messages that one spender may send. A seat's is fixed. A peer renews its own from a
// rules.AuditAccount, and a sentinel from the ledger's. Running samples charge it, so its balance is safe for concurrent use.
type budget struct {
	capacity float64

	mutex sync.Mutex
	// granted is the balance at the last renewal, and spent the sum of the charges that it does not include.
	granted, spent float64
	// isPrepaid allows a new sample only while spent is negative.
	isPrepaid bool
}

func newBudget(capacity float64) *budget { return &budget{capacity: capacity, granted: capacity} }

// getBalance is negative in debt.
func (b *budget) getBalance() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return min(b.capacity, b.granted-b.spent)
}

// getSpent returns the messages that no renewal has settled.
func (b *budget) getSpent() float64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.spent
}

// getFill returns the part of the capacity that may be spent.
func (b *budget) getFill() float64 { return max(0, b.getBalance()) / max(1, b.capacity) }

func (b *budget) canSpend(count float64) bool {
	return count <= b.getBalance() && (!b.isPrepaid || b.getSpent() < 0)
}

// spendMessages returns messages if count is negative.
func (b *budget) spendMessages(count float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.spent += count
}

// spendAvailable spends up to count messages without a debt, and returns the part of count that it spent.
func (b *budget) spendAvailable(count float64) float64 {
	available := max(0, min(count, b.getBalance()))
	b.spendMessages(available)
	return available / count
}

// renewBalance takes a balance that includes settledCount of the spent messages.
func (b *budget) renewBalance(capacity, balance, settledCount float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.capacity, b.granted, b.spent = capacity, balance, b.spent-settledCount
}

// addBalance discards what exceeds the capacity.
func (b *budget) addBalance(count float64) { b.spendMessages(-min(count, b.capacity-b.getBalance())) }
