//go:build !linux

package publisher

import (
	"math"
	"time"
)

type preciseTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newPreciseTimer() (*preciseTimer, error) {
	return &preciseTimer{timer: time.NewTimer(math.MaxInt64), closed: make(chan struct{})}, nil
}

func (t *preciseTimer) start(delay time.Duration) { t.timer.Reset(delay) }

// wait returns false after close.
func (t *preciseTimer) wait() (hasFired bool) {
	select {
	case <-t.timer.C:
		return true
	case <-t.closed:
		return false
	}
}

func (t *preciseTimer) close() { close(t.closed) }
