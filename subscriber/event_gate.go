package subscriber

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/platform/retry"
)

const (
	// overloadDelay is the wait for a turn from which this process may itself be why a relay seems slow.
	overloadDelay = 100 * time.Millisecond
	// overloadedDialRate bounds the dials a second that only suspect a relay, in an overloaded process.
	overloadedDialRate = 5
)

// processGate is shared by all clients, as the processors are.
var processGate = newEventGate(2 * runtime.GOMAXPROCS(0))

// eventGate makes the subscriptions of an overloaded process handle their events in the order of arrival, a few at a time. The Go
// scheduler would run timers before the frames that answer them, and put the application behind thousands of readers
// (journal/overload.md).
type eventGate struct {
	slots chan struct{}
	dials *rate.Limiter
}

func newEventGate(slotCount int) *eventGate {
	return &eventGate{slots: make(chan struct{}, slotCount), dials: rate.NewLimiter(overloadedDialRate, overloadedDialRate)}
}

func (g *eventGate) acquireSlot() { g.slots <- struct{}{} }

// acquireLastSlot also lets the goroutines go first that are runnable and have yet to reach the gate.
func (g *eventGate) acquireLastSlot() {
	runtime.Gosched()
	g.acquireSlot()
}

func (g *eventGate) releaseSlot() { <-g.slots }

// waitForSpareTime returns once the process is not overloaded, or it is the dial's turn at overloadedDialRate, or mayWait
// returns false.
func (g *eventGate) waitForSpareTime(ctx context.Context, mayWait func() bool) error {
	for mayWait() {
		startedAt := time.Now()
		g.acquireLastSlot()
		if g.releaseSlot(); time.Since(startedAt) < overloadDelay || g.dials.Allow() {
			break
		}
		if err := retry.Sleep(ctx, retry.AddJitter(time.Second)); err != nil {
			return err
		}
	}
	return nil
}

// lockWithSlot locks the subscription for a holder of a slot, and reports whether that still has it. No slot is held during a wait
// for the application or its logger.
func (s *Subscription) lockWithSlot() (hasSlot bool) {
	isLocked := s.mutex.TryLock()
	if isLocked && !s.queue.isPaused {
		return true
	}
	if processGate.releaseSlot(); !isLocked {
		s.mutex.Lock()
	}
	return false
}
