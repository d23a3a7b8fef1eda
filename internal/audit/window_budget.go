package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// windowSlotCount is the number of slots into which a windowBudget divides the budget window.
const windowSlotCount = 60

// windowBudget limits the messages of any budget window to an allowance. Unlike a token bucket, it lets all of the
// allowance go either at once or evenly.
type windowBudget struct {
	allowance  float64
	slotLength time.Duration
	// slots has one more element than the window, because the current slot is incomplete.
	slots       [windowSlotCount + 1]float64
	currentSlot int64
	spentCount  float64
}

func newWindowBudget(epochLength time.Duration) windowBudget {
	return windowBudget{slotLength: budgetEpochCount * epochLength / windowSlotCount}
}

func (b *windowBudget) getBalance(now protocol.Timestamp) float64 {
	slot := int64(now) / b.slotLength.Milliseconds()
	for b.currentSlot = max(b.currentSlot, slot-int64(len(b.slots))); b.currentSlot < slot; {
		b.currentSlot++
		expired := &b.slots[b.currentSlot%int64(len(b.slots))]
		b.spentCount, *expired = b.spentCount-*expired, 0
	}
	return b.allowance - b.spentCount
}

func (b *windowBudget) spend(messageCount float64) {
	b.slots[b.currentSlot%int64(len(b.slots))] += messageCount
	b.spentCount += messageCount
}

func (b *windowBudget) isRenewed() bool { return true }
