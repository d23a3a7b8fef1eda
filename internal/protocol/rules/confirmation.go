package rules

import (
	"cmp"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// The counting jury of rules version 4. docs/guarantees.md derives its bounds.
const (
	// ConfirmingSeats is the number of seats that confirm a loss.
	ConfirmingSeats = 13
	// SeatError is the probability with which a seat may count too many misses of a relay within its allowance.
	SeatError = 0.0365
	// CountingSeatMessages pays for about 180 brief samples, which a seat spreads over an epoch. It votes at the fifth miss, so a
	// relay at the ejected loss costs a third of that.
	CountingSeatMessages = 650
	// LeastCountingSeatMessages pays for the misses that confirm a total loss.
	LeastCountingSeatMessages = 48
	// ConfirmationEpochs is the time for which a confirmation counts. It covers two consecutive outages.
	ConfirmationEpochs = WindowEpochs + 1
	// MaxClearedStreams bounds the stream IDs in a stratum, from rules 5 on.
	MaxClearedStreams = 64
	// MinSharedOutageRelays keeps one large relay and one dropper from excusing each other in a small network.
	MinSharedOutageRelays = 3
)

// GetSampleAge returns the least age of an aged sample. It exceeds the subscription age of T/5 that P3 covers.
func GetSampleAge(epochLength time.Duration) time.Duration { return epochLength / 4 }

// FollowUpWindow is the time, after a relay's confirmations, that none of its excused outages can reach.
// UntilMs precedes FromMs if the confirmations date the last outage too vaguely.
type FollowUpWindow struct{ FromMs, UntilMs int64 }

// GetLength returns a negative duration for an empty window.
func (w FollowUpWindow) GetLength() time.Duration {
	return time.Duration(w.UntilMs-w.FromMs) * time.Millisecond
}

// IsTooShortFor reports whether the window would probably end before a jury that is as slow as one that took juryMs.
func (w FollowUpWindow) IsTooShortFor(juryMs int64, epochLength time.Duration) bool {
	return w.UntilMs-w.FromMs < max(juryMs*4/3, epochLength.Milliseconds()/4)
}

// FindFollowUpWindow searches the schedules of excused outages that overlap each of confirmations.
// Such an outage lasts up to an epoch, with a reconnection at each end, and starts at least WindowEpochs after the
// previous one. isExcused is false if there is no such schedule.
func FindFollowUpWindow(confirmations []*apiv1.DowntimePeriod, epochLength time.Duration) (window FollowUpWindow, isExcused bool) {
	if len(confirmations) == 0 {
		return window, true
	}
	lengthMs, intervalMs := (epochLength + 2*reconnectionTime).Milliseconds(), WindowEpochs*epochLength.Milliseconds()
	if epochLength < 2*reconnectionTime { // The reconnections would fill the time between outages. Such epochs suit only tests.
		intervalMs = 2*lengthMs + epochLength.Milliseconds()/2
	}
	window = FollowUpWindow{FromMs: math.MinInt64, UntilMs: math.MaxInt64}
	var scheduleOutage func(remaining []*apiv1.DowntimePeriod, minStartMs int64)
	scheduleOutage = func(remaining []*apiv1.DowntimePeriod, minStartMs int64) {
		maxStartMs := slices.MinFunc(remaining, func(a, b *apiv1.DowntimePeriod) int { return cmp.Compare(a.EndedAtMs, b.EndedAtMs) }).EndedAtMs
		// The earliest start that reaches a given confirmation leaves the most time for the next outage.
		for _, reached := range remaining {
			startMs := max(minStartMs, reached.StartedAtMs-lengthMs)
			if startMs > maxStartMs {
				continue
			}
			later := slices.DeleteFunc(slices.Clone(remaining), func(period *apiv1.DowntimePeriod) bool { return period.StartedAtMs <= startMs+lengthMs })
			if len(later) > 0 {
				scheduleOutage(later, startMs+intervalMs)
			} else {
				window, isExcused = FollowUpWindow{FromMs: max(window.FromMs, maxStartMs+lengthMs), UntilMs: min(window.UntilMs, startMs+intervalMs)}, true
			}
		}
	}
	scheduleOutage(confirmations, math.MinInt64)
	return window, isExcused
}

// GetRestartPeriod returns the time in which a restart that was announced at announcedAt can have failed a sample.
func GetRestartPeriod(announcedAt time.Time, epochLength time.Duration) (start, end time.Time) {
	return announcedAt.Add(-GetExcusedRestart(epochLength)), announcedAt.Add(reconnectionTime)
}
