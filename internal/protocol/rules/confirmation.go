package rules

import "time"

// The counting jury of rules version 4. docs/guarantees.md derives its bounds.
const (
	// ConfirmingSeats is the number of seats that confirm a loss.
	ConfirmingSeats = 13
	// SeatError is the probability with which a seat may count too many misses of a relay within its allowance.
	SeatError = 0.0365
	// CountingSeatMessages pays for about 200 brief samples, which a seat opens within five eighths of an epoch. A slower
	// confirmation would leave too short a follow-up window.
	CountingSeatMessages = 700
	// LeastCountingSeatMessages pays for the misses that confirm a total loss.
	LeastCountingSeatMessages = 48
	// MinSharedOutageRelays keeps one large relay and one dropper from excusing each other in a small network.
	MinSharedOutageRelays = 3
)

// GetSampleAge returns the least age of an aged sample. It exceeds the subscription age of T/5 that P3 covers.
func GetSampleAge(epochLength time.Duration) time.Duration { return epochLength / 4 }

// GetFollowUpWindow returns the time that no excused outage can reach if one overlaps the time from startMs to endMs.
// Such an outage lasts up to an epoch, with a reconnection at each end, and starts WindowEpochs after the previous one.
// With epochs under 20 s the reconnections would fill that time, so the window still lasts for half an epoch.
func GetFollowUpWindow(startMs, endMs int64, epochLength time.Duration) (fromMs, untilMs int64) {
	outage := epochLength + 2*reconnectionTime
	return endMs + outage.Milliseconds(), startMs + max((WindowEpochs-1)*epochLength, outage+epochLength/2).Milliseconds()
}

// GetRestartPeriod returns the time in which a restart that was announced at announcedAt can have failed a sample.
func GetRestartPeriod(announcedAt time.Time, epochLength time.Duration) (start, end time.Time) {
	return announcedAt.Add(-GetExcusedRestart(epochLength)), announcedAt.Add(reconnectionTime)
}
