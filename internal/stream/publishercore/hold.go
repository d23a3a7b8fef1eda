package publishercore

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// DefaultLatencyBudget keeps the p99 delay within 10 ms of sending each batch alone (journal/latency-budget.md).
	DefaultLatencyBudget = 10 * time.Millisecond
	// minSavedShare is the share of its writes that a stream must save to be delayed for it.
	minSavedShare = 1.0 / 8
	// averagedBatchCount is the time constant of that share, in batches.
	averagedBatchCount = 32
	// A hold counts toward the stream's deadline, so a stream with less than minDeadlineRatio budgets has none.
	minDeadlineRatio = 8
)

// HoldPolicy decides whether a stream's batches wait for later ones, to share a write and a wake-up at every relay and
// subscriber. They stay separate batches, because the audit counts its evidence in those.
type HoldPolicy struct {
	// Budget is the longest time from a message to its write, or 0 for no holds. Interval is that of the Cadence, and Deadline
	// that of the stream's route.
	Budget, Interval, Deadline time.Duration

	// sealAt is when a round would seal the open batch, if the stream caused one.
	sealAt    time.Time
	isHolding bool
	heldSize  int
	// periodEnd is that of the last hold, or of the one that the stream would have had. The estimate thus does not depend
	// on the choices that it causes.
	periodEnd time.Time
	// savedShare is the moving share of the batches that were opened within such a period.
	savedShare float64
}

// RecordBatch takes each opening of a batch. If that starts a hold, the driver passes sendAt to Cadence.AddHold.
func (p *HoldPolicy) RecordBatch(now time.Time) (sendAt time.Time, startsHold bool) {
	p.sealAt = now.Add(max(0, p.sealAt.Add(p.Interval).Sub(now)))
	if p.savedShare -= p.savedShare / averagedBatchCount; p.isHolding || now.Before(p.periodEnd) {
		p.savedShare += 1.0 / averagedBatchCount
		return p.periodEnd, false
	}
	if now.Sub(p.periodEnd) >= wire.BurstInterval {
		p.savedShare = 0
	}
	p.heldSize = 0
	p.periodEnd, p.isHolding = now.Add(p.Budget), p.savedShare >= minSavedShare && p.Deadline >= minDeadlineRatio*p.Budget
	return p.periodEnd, p.isHolding
}

// RecordMessage takes the size of each message. A hold ends early at the size of a full batch: a longer write saves little, and its
// last message waits for all the others at each step of a consumer. The driver then calls Cadence.ShortenHold.
func (p *HoldPolicy) RecordMessage(now time.Time, size int) (fillsHold bool) {
	if p.heldSize += size; !p.isHolding || p.heldSize < wire.MaxBatchSize || !now.Before(p.periodEnd) {
		return false
	}
	p.periodEnd = now
	return true
}

// IsHolding reports whether a hold has started and not ended.
func (p *HoldPolicy) IsHolding() bool { return p.isHolding }

// IsBatchDue reports whether a message at now is too late for the open batch of a stream that the Cadence has not listed.
func (p *HoldPolicy) IsBatchDue(now time.Time) bool { return p.isHolding && now.After(p.sealAt) }

// RecordRound reports whether the sealed batches may wait for the round at nextAt. Otherwise the driver sends them, and calls EndHold.
func (p *HoldPolicy) RecordRound(now, nextAt time.Time) (keepsHolding bool) {
	p.sealAt = now
	return p.isHolding && !p.periodEnd.Before(nextAt)
}

// EndHold ends the hold, if there is one.
func (p *HoldPolicy) EndHold(now time.Time) {
	if p.isHolding {
		p.isHolding, p.periodEnd = false, now
	}
}
