package view

import (
	"context"
	"os"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

// heartbeatsPerInterval sets the resolution of a stop's start, as a fraction of the presence interval.
const heartbeatsPerInterval = 4

// processStop is a time in which the relay's process was paused or did not exist.
type processStop struct {
	endedAt time.Time
	// duration is 0 if it is unknown.
	duration time.Duration
}

// uptimeTracker dates a relay's stops by the gaps between its own heartbeats, which no fault of the ledger can lose.
type uptimeTracker struct {
	heartbeatPath    string
	presenceInterval time.Duration

	mutex           sync.Mutex
	lastHeartbeatAt time.Time
	// stop is the last one.
	stop processStop
	// unreported is replaced at each change, and never modified.
	unreported *unreportedUptimes
}

func newUptimeTracker(heartbeatPath string, presenceInterval time.Duration) *uptimeTracker {
	now := time.Now()
	tracker := &uptimeTracker{heartbeatPath: heartbeatPath, presenceInterval: presenceInterval, lastHeartbeatAt: now, stop: processStop{endedAt: now}}
	if info, err := os.Stat(heartbeatPath); err == nil {
		tracker.stop.duration = max(0, now.Sub(info.ModTime())-tracker.getHeartbeatInterval())
	}
	tracker.unreported = readUnreportedUptimes(heartbeatPath).addStop(tracker.stop)
	return tracker
}

func (t *uptimeTracker) getHeartbeatInterval() time.Duration {
	return t.presenceInterval / heartbeatsPerInterval
}

// run records heartbeats until ctx ends. The file has its own goroutine, so that a stalled disk is no stop.
func (t *uptimeTracker) run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		var saved *unreportedUptimes
		for err := ctx.Err(); err == nil && t.heartbeatPath != ""; err = retry.Sleep(ctx, t.getHeartbeatInterval()) {
			if current := t.getUnreportedUptimes(); current != saved && current.writeFile(t.heartbeatPath) == nil {
				saved = current
			}
			if os.Chtimes(t.heartbeatPath, time.Time{}, time.Now()) != nil {
				saved = nil // The ledger ignores the date of an outdated file.
			}
		}
	})
	for retry.Sleep(ctx, t.getHeartbeatInterval()) == nil {
		t.getLastStop()
	}
}

// getLastStop records a heartbeat first, so the result includes a pause that has just ended.
func (t *uptimeTracker) getLastStop() processStop {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordHeartbeatLocked()
	return t.stop
}

func (t *uptimeTracker) getUnreportedUptimes() *unreportedUptimes {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordHeartbeatLocked()
	return t.unreported
}

func (t *uptimeTracker) recordHeartbeatLocked() {
	now := time.Now()
	// The ledger pays the last presenceInterval of any stop.
	if gap := now.Sub(t.lastHeartbeatAt) - t.getHeartbeatInterval(); gap > t.presenceInterval {
		t.stop = processStop{endedAt: now, duration: gap}
		t.unreported = t.unreported.addStop(t.stop)
	}
	t.lastHeartbeatAt = now
}

func (t *uptimeTracker) getUptime() *apiv1.RelayUptime {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordHeartbeatLocked()
	uptime := &apiv1.RelayUptime{UptimeMs: time.Since(t.stop.endedAt).Milliseconds(), DowntimeMs: t.stop.duration.Milliseconds()}
	uptime.IsAcknowledged = t.unreported.StartedAt.IsZero()
	if len(t.unreported.Earlier) > 0 {
		uptime.FirstDowntimeMs = t.unreported.Earlier[0].PrecedingStop.Milliseconds()
	}
	for _, earlier := range t.unreported.Earlier {
		uptime.EarlierUptimes = append(uptime.EarlierUptimes,
			&apiv1.Period{StartMs: time.Until(earlier.StartedAt).Milliseconds(), EndMs: time.Until(earlier.EndedAt).Milliseconds()})
	}
	return uptime
}

// acknowledgeStop takes a result of getLastStop that preceded a successful keepalive.
func (t *uptimeTracker) acknowledgeStop(stop processStop) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.stop == stop && !t.unreported.StartedAt.IsZero() {
		t.unreported = new(unreportedUptimes)
	}
}
