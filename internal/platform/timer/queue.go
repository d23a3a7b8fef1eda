package timer

import (
	"container/heap"
	"sync"
	"time"
)

// A Queue postpones its Precise timer at most at this rate. Beyond it an early wake-up costs less than the system calls.
const postponementInterval, postponementBurst = time.Millisecond, 8

// origin makes a time one monotonic number.
var origin = time.Now()

// Queue runs any number of Timers on one Precise timer and one goroutine, which last as long as the process. The zero value is
// ready for use.
type Queue struct {
	mutex   sync.Mutex
	pending timerHeap
	precise Precise
	// firesAt is the time for which precise is set.
	firesAt time.Duration
	// postponedUntil is when the postponements so far are within their rate.
	postponedUntil time.Duration
}

// Timer is like the result of time.AfterFunc, but wakes nothing at a time that it no longer has.
type Timer struct {
	queue    *Queue
	callback func()
	// The queue's mutex guards these. index is -1 unless the timer is pending.
	dueAt time.Duration
	index int
}

// NewTimer returns a stopped timer, which calls callback on a new goroutine each time that it fires.
func (q *Queue) NewTimer(callback func()) *Timer {
	return &Timer{queue: q, callback: callback, index: -1}
}

// Reset replaces the time at which the timer fires.
func (t *Timer) Reset(delay time.Duration) {
	q, now := t.queue, time.Since(origin)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if t.dueAt = now + min(delay, Never-now); t.index < 0 {
		heap.Push(&q.pending, t)
	} else {
		heap.Fix(&q.pending, t.index)
	}
	q.updatePreciseLocked()
}

// Stop returns false if the timer had fired, or was stopped.
func (t *Timer) Stop() (wasPending bool) {
	q := t.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if wasPending = t.index >= 0; wasPending {
		heap.Remove(&q.pending, t.index)
		q.updatePreciseLocked()
	}
	return wasPending
}

func (q *Queue) updatePreciseLocked() {
	if q.precise == nil {
		q.precise, q.firesAt = NewPrecise(), Never
		go q.runTimers()
	}
	dueAt := Never
	if len(q.pending) > 0 {
		dueAt = q.pending[0].dueAt
	}
	if dueAt == q.firesAt {
		return
	}
	now := time.Since(origin)
	if dueAt > q.firesAt {
		if q.postponedUntil > now+postponementBurst*postponementInterval {
			return
		}
		q.postponedUntil = max(q.postponedUntil, now) + postponementInterval
	}
	if q.firesAt = dueAt; dueAt == Never {
		q.precise.Reset(Never)
	} else {
		q.precise.Reset(dueAt - now)
	}
}

func (q *Queue) runTimers() {
	for q.precise.Wait() {
		q.mutex.Lock()
		for now := time.Since(origin); len(q.pending) > 0 && q.pending[0].dueAt <= now; {
			go heap.Pop(&q.pending).(*Timer).callback()
		}
		q.firesAt = Never
		q.updatePreciseLocked()
		q.mutex.Unlock()
	}
}

// timerHeap implements heap.Interface, with the earliest dueAt first.
type timerHeap []*Timer

func (h timerHeap) Len() int                  { return len(h) }
func (h timerHeap) Less(left, right int) bool { return h[left].dueAt < h[right].dueAt }

func (h timerHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].index, h[right].index = left, right
}

func (h *timerHeap) Push(added any) {
	added.(*Timer).index = len(*h)
	*h = append(*h, added.(*Timer))
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	removed := (*h)[lastIndex]
	removed.index, (*h)[lastIndex], *h = -1, nil, (*h)[:lastIndex]
	return removed
}
