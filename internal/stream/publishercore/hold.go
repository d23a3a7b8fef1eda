package publishercore

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// DefaultLatencyBudget keeps the p99 delay within 10 ms of sending each message alone.
	DefaultLatencyBudget = 9 * time.Millisecond
	// heldMessageCount is the mean size of a held batch at most.
	heldMessageCount = 4
	// minSavedShare is the share of its batches that a stream must save to be delayed for it.
	minSavedShare = 1.0 / 8
	// averagedCount is the time constant of the moving averages, in samples.
	averagedCount = 32
)

// HoldPolicy decides how long one stream's batches stay open for further messages.
type HoldPolicy struct {
	// Interval is that of the Cadence, and Budget the longest hold.
	Interval, Budget time.Duration
	// promptAt is the opening of the last batch if none were held, and heldAt that if all were. The estimate thus does not
	// depend on the choices that it causes.
	promptAt, heldAt time.Time
	// savedShare is the moving share of the prompt batches that a held batch would have absorbed.
	savedShare float64
	messageAt  time.Time
	meanGap    time.Duration
}

// RecordMessage takes the time of each message.
func (p *HoldPolicy) RecordMessage(now time.Time) {
	gap := now.Sub(p.messageAt)
	if p.messageAt = now; gap >= wire.BurstInterval {
		p.savedShare = 0
	}
	if p.meanGap += (min(gap, wire.BurstInterval) - p.meanGap) / averagedCount; now.Sub(p.promptAt) < p.Interval {
		return
	}
	p.promptAt = now
	if p.savedShare -= p.savedShare / averagedCount; now.Sub(p.heldAt) < p.Budget {
		p.savedShare += 1.0 / averagedCount
	} else {
		p.heldAt = now
	}
}

// GetHoldTime applies to the batch that the last message has opened.
func (p *HoldPolicy) GetHoldTime() time.Duration {
	if p.savedShare < minSavedShare {
		return 0
	}
	return min(p.Budget, (heldMessageCount-1)*p.meanGap)
}
