// Package traffic schedules the reports in which publishers give message rates, and issuers audiences, to the ledger.
package traffic

import (
	"context"
	"iter"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
)

const (
	// TicksPerEpoch is how often in one epoch length a reporter compares its figures with those that it reported.
	TicksPerEpoch = 20
	// ConfirmationTicks is the interval at which a reporter confirms the figures that have not changed.
	ConfirmationTicks = TicksPerEpoch / genesis.ConfirmationsPerEpoch
	// ReadTicks is the interval at which an issuer reads the streams' rates and the other issuers' counts.
	ReadTicks = TicksPerEpoch / 4
	// MaxReportSize is the ledger's limit on the streams of one report.
	MaxReportSize = 1000
	// minUrgentChange keeps the noise of small counts from causing a report on every tick.
	minUrgentChange = 30
)

// GetTickInterval returns the time between ticks.
func GetTickInterval(epochLength time.Duration) time.Duration { return epochLength / TicksPerEpoch }

// IterateTicks yields the tick numbers 1, 2, 3 and so on, one tick interval apart, until ctx ends.
func IterateTicks(ctx context.Context, epochLength time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		ticker := time.NewTicker(GetTickInterval(epochLength))
		defer ticker.Stop()
		for tick := 1; ; tick++ {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			if !yield(tick) {
				return
			}
		}
	}
}

// IsReportDue reports whether current differs enough from reported. A first figure, a fall by a third or a rise by
// a tenth is due at once, because the audit's bound for honest relays rests on figures that are not too low. Any other
// change by a tenth is due on ticks 1, 2 and 4, while estimates settle, and then four times an epoch.
func IsReportDue(tick int, reported, current uint64) bool {
	low, high := min(reported, current), max(reported, current)
	change := high - low
	isUrgent := change >= minUrgentChange && (change > low/2 || (current > reported && change > low/10))
	if isUrgent || (reported == 0 && current > 0) {
		return true
	}
	isRoutine := tick <= 2 || tick == 4 || tick%(TicksPerEpoch/4) == 0
	return isRoutine && change > low/10
}
