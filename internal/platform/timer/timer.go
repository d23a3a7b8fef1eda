// Package timer has timers for processes that mostly sleep. A Go timer fires up to a millisecond late, wakes the runtime's monitor
// thread several times, and wakes a thread even after it was stopped or postponed. These use a timerfd on Linux.
package timer

import (
	"math"
	"time"
)

// Precise wakes one waiting goroutine.
type Precise interface {
	// Reset replaces the time at which the timer fires.
	Reset(delay time.Duration)
	// Wait returns false after Close.
	Wait() (hasFired bool)
	Close()
}

// Never is the delay of a timer that is stopped.
const Never time.Duration = math.MaxInt64

// NewPrecise returns a stopped timer, which is a Go timer if the kernel has none to give.
func NewPrecise() Precise {
	if created := newKernelTimer(); created != nil {
		return created
	}
	return newRuntimeTimer()
}

type runtimeTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newRuntimeTimer() Precise {
	return &runtimeTimer{timer: time.NewTimer(Never), closed: make(chan struct{})}
}

func (t *runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }

func (t *runtimeTimer) Wait() (hasFired bool) {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

func (t *runtimeTimer) Close() { close(t.closed) }
