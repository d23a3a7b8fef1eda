// Package timeline measures the true time since traffic start, which no process knows until the network launches.
package timeline

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// Timeline reads the machine's clock without any simulated skew. It is safe for concurrent use.
type Timeline struct {
	start atomic.Pointer[time.Time]
	// announcement ends at SetStart.
	announcement context.Context
	announce     context.CancelFunc
}

// New returns a timeline whose start is unknown.
func New() *Timeline {
	timeline := new(Timeline)
	timeline.announcement, timeline.announce = context.WithCancel(context.Background())
	return timeline
}

// SetStart announces traffic start. Later calls have no effect.
func (t *Timeline) SetStart(start time.Time) {
	// Anchoring start to the monotonic clock makes the timeline immune to later steps of the wall clock.
	now := time.Now()
	t.start.CompareAndSwap(nil, new(now.Add(start.Sub(now))))
	t.announce()
}

// Announced is closed once SetStart has been called.
func (t *Timeline) Announced() <-chan struct{} { return t.announcement.Done() }

// GetElapsed returns the time since traffic start: negative before it, and -workload.Never until it is announced.
func (t *Timeline) GetElapsed() time.Duration {
	if start := t.start.Load(); start != nil {
		return time.Since(*start)
	}
	return -workload.Never
}

// WaitUntil blocks until offset after traffic start. An offset of -workload.Never returns at once.
func (t *Timeline) WaitUntil(ctx context.Context, offset time.Duration) error {
	if offset <= -workload.Never {
		return ctx.Err()
	}
	select {
	case <-t.Announced():
		return retry.Sleep(ctx, offset-t.GetElapsed())
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AfterFunc calls callback in its own goroutine at offset after traffic start. It holds no goroutine meanwhile.
func (t *Timeline) AfterFunc(offset time.Duration, callback func()) {
	if offset <= -workload.Never {
		go callback()
		return
	}
	context.AfterFunc(t.announcement, func() { time.AfterFunc(offset-t.GetElapsed(), callback) })
}

// NewSkewedClock returns a clock that is ahead of the machine's by offset.
func NewSkewedClock(offset time.Duration) func() time.Time {
	return func() time.Time { return time.Now().Add(offset) }
}
