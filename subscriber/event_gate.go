package subscriber

import "runtime"

// processGate is shared by all clients, as the processors are.
var processGate = newEventGate(2 * runtime.GOMAXPROCS(0))

// eventGate makes the subscriptions of an overloaded process handle their events in the order of arrival, a few at a time. The Go
// scheduler would run timers before the frames that answer them, and put the application behind thousands of readers
// (journal/overload.md).
type eventGate struct {
	slots chan struct{}
}

func newEventGate(slotCount int) *eventGate {
	return &eventGate{slots: make(chan struct{}, slotCount)}
}

func (g *eventGate) acquireSlot() { g.slots <- struct{}{} }

// acquireLastSlot also lets the goroutines go first that are runnable and have yet to reach the gate.
func (g *eventGate) acquireLastSlot() {
	runtime.Gosched()
	g.acquireSlot()
}

func (g *eventGate) releaseSlot() { <-g.slots }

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
