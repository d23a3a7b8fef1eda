package publisher

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// maxPauseCount bounds pauseTracker.pauses.
const maxPauseCount = 1024

type processPause struct{ start, end time.Time }

// pauseTracker finds the times in which this process did not run for ProgressTimeout. Answers wait in the sockets
// meanwhile, so one that is read afterwards is no evidence of service in the pause.
type pauseTracker struct {
	mutex       sync.Mutex
	heartbeatAt time.Time
	// pauses is oldest first.
	pauses []processPause
}

// run records heartbeats until ctx ends.
func (t *pauseTracker) run(ctx context.Context) {
	for err := ctx.Err(); err == nil; err = retry.Sleep(ctx, publishercore.LivenessInterval) {
		t.mutex.Lock()
		t.recordHeartbeatLocked()
		t.mutex.Unlock()
	}
}

func (t *pauseTracker) recordHeartbeatLocked() {
	now := time.Now()
	if start := t.heartbeatAt.Add(publishercore.LivenessInterval); !t.heartbeatAt.IsZero() && now.Sub(start) >= publishercore.ProgressTimeout {
		t.pauses = append(t.pauses, processPause{start, now})
		t.pauses = slices.Delete(t.pauses, 0, max(0, len(t.pauses)-maxPauseCount))
	}
	t.heartbeatAt = now
}

// subtractPauses records a heartbeat first, so it also subtracts a pause that has just ended.
func (t *pauseTracker) subtractPauses(periods []publishercore.ServicePeriod) (parts []publishercore.ServicePeriod) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordHeartbeatLocked()
	for _, period := range periods {
		for _, pause := range t.pauses {
			if !pause.start.Before(period.End) || !pause.end.After(period.Start) {
				continue
			}
			if period.Start.Before(pause.start) {
				parts = append(parts, publishercore.ServicePeriod{Relay: period.Relay, Start: period.Start, End: pause.start})
			}
			period.Start = pause.end
		}
		if !period.Start.After(period.End) {
			parts = append(parts, period)
		}
	}
	return parts
}
