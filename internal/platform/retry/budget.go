package retry

import (
	"context"
	"sync"
	"time"
)

// Budget bounds the failed attempts of a whole client: Burst at once, and then one in each Interval. It is safe for concurrent use.
type Budget struct {
	Burst    int
	Interval time.Duration

	mutex sync.Mutex
	// refilledAt is when the attempts so far are paid for.
	refilledAt time.Time
}

// WaitForAttempt charges one attempt, and waits until the budget covers it or ctx ends.
func (b *Budget) WaitForAttempt(ctx context.Context) error {
	b.mutex.Lock()
	debt := max(0, time.Until(b.refilledAt)) + b.Interval
	b.refilledAt = time.Now().Add(debt)
	b.mutex.Unlock()
	err := Sleep(ctx, debt-time.Duration(b.Burst)*b.Interval)
	if err != nil {
		b.RefundAttempt()
	}
	return err
}

// RefundAttempt follows an attempt that succeeded.
func (b *Budget) RefundAttempt() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refilledAt = b.refilledAt.Add(-b.Interval)
}
