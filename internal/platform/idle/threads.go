// Package idle lowers the cost of a process that mostly sleeps. Waking a thread then takes longer than the work that it does,
// and the Go runtime wakes several for each event and timer (journal/idle-relay.md).
package idle

import (
	"context"
	"time"
)

const (
	// busyShare of one core is the load from which work begins to queue on a single thread.
	busyShare = 0.25
	// minWindow is the least CPU time over which that share is measured. It exceeds any one task, such as a handshake.
	minWindow = 20 * time.Millisecond
	// busyDuration is how long a process keeps all its threads after it was busy.
	busyDuration = 10 * time.Second
)

// LimitThreads lowers GOMAXPROCS to 1 while the process is not busy, until ctx ends. Only the owner of the process may call it,
// after everything that sizes itself by GOMAXPROCS has started. It has an effect only on Linux.
//
// On a saturated host even a busy process gets little CPU time, so it also counts as busy while getQueueDelay is 1 ms or more.
func LimitThreads(ctx context.Context, getQueueDelay func() time.Duration) {
	limitThreads(ctx, &loadMeter{busyDuration: busyDuration, getQueueDelay: getQueueDelay})
}

// loadMeter decides from readings of the process's CPU time whether it needs more than one thread.
type loadMeter struct {
	busyDuration      time.Duration
	getQueueDelay     func() time.Duration
	readAt, busyUntil time.Time
	cpuTime           time.Duration
}

func (m *loadMeter) recordReading(now time.Time, cpuTime time.Duration) (isBusy bool) {
	if !m.readAt.IsZero() && cpuTime-m.cpuTime < minWindow {
		return now.Before(m.busyUntil)
	}
	if m.readAt.IsZero() || m.getQueueDelay() >= time.Millisecond || (cpuTime-m.cpuTime).Seconds() >= busyShare*now.Sub(m.readAt).Seconds() {
		m.busyUntil = now.Add(m.busyDuration)
	}
	m.readAt, m.cpuTime = now, cpuTime
	return now.Before(m.busyUntil)
}
