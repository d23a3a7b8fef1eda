package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// Shares of stream deliveries that each kind of auditor may spend over three epochs. The court's share and the
// subscribers' reports take the rest of 1%.
const (
	sentinelShare            = 0.0056
	peerShareWithSentinel    = 0.0004
	peerShareWithoutSentinel = 0.0017
	forwardingShare          = 0.0005
	// reportShare is what subscribers' reports may take before the sentinel spends less.
	reportShare = 0.001
	// ProbeShare is the share that receipt probes may spend.
	ProbeShare = 0.0002
	// budgetEpochCount is the length of the window over which the shares hold.
	budgetEpochCount = 3
)

// messageBudget pays for an audit's samples. Its balance may be negative, because a sample's cost is known only
// afterwards.
type messageBudget interface {
	getBalance(now protocol.Timestamp) float64
	// spend removes messageCount messages, or returns them when messageCount is negative.
	spend(messageCount float64)
	// isRenewed reports whether waiting can raise the balance.
	isRenewed() bool
}

// budget is a token bucket of audit messages.
type budget struct {
	balance      float64
	capacity     float64
	refillPerMs  float64
	lastRefillAt protocol.Timestamp
	peakCapacity float64
}

func newFixedBudget(messageCount float64) *budget {
	return &budget{balance: messageCount, capacity: messageCount}
}

// setLimits lets capacity messages go at once, and refills refillCount in each budget window.
func (b *budget) setLimits(now protocol.Timestamp, epochLength time.Duration, capacity, refillCount float64) {
	b.refill(now)
	b.capacity, b.refillPerMs = capacity, refillCount/float64(budgetEpochCount*epochLength.Milliseconds())
	// Traffic that never flowed before brings its burst allowance with it.
	b.balance = min(capacity, b.balance+max(0, capacity-b.peakCapacity))
	b.peakCapacity = max(b.peakCapacity, capacity)
}

func (b *budget) refill(now protocol.Timestamp) {
	if now > b.lastRefillAt {
		b.balance = min(b.capacity, b.balance+b.refillPerMs*float64(now-b.lastRefillAt))
		b.lastRefillAt = now
	}
}

func (b *budget) getBalance(now protocol.Timestamp) float64 {
	b.refill(now)
	return b.balance
}

func (b *budget) spend(messageCount float64) { b.balance = min(b.capacity, b.balance-messageCount) }

func (b *budget) isRenewed() bool { return b.refillPerMs > 0 }
