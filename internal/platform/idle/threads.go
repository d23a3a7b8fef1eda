// Package idle lowers the cost of a process that mostly sleeps. Waking a thread then takes longer than the work that it does,
// and the Go runtime wakes several for each event and timer (journal/idle-relay.md).
package idle

import "time"

const (
	// busyShare of one core is the load from which work begins to queue on a single thread.
	busyShare = 0.25
	// busyDuration is how long a process keeps all its threads after it was busy.
	busyDuration = 10 * time.Second
)

// loadMeter decides from readings of the process's CPU time whether it needs more than one thread.
type loadMeter struct {
	readAt, busyUntil time.Time
	cpuTime           time.Duration
}

func (m *loadMeter) recordReading(now time.Time, cpuTime time.Duration) (isBusy bool) {
	if m.readAt.IsZero() || (cpuTime-m.cpuTime).Seconds() >= busyShare*now.Sub(m.readAt).Seconds() {
		m.busyUntil = now.Add(busyDuration)
	}
	m.readAt, m.cpuTime = now, cpuTime
	return now.Before(m.busyUntil)
}
