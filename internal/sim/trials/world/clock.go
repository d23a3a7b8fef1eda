package world

import (
	"container/heap"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// launchTime is the ledger time of traffic start.
const launchTime = protocol.Timestamp(1_800_000_000_000)

// clock runs scheduled actions in time order, and in scheduling order at equal times.
type clock struct {
	// now is the time since traffic start.
	now time.Duration
	// timers holds the actions that are due before horizon. The others wait in later, by second, which keeps the heap small.
	timers    timerHeap
	horizon   time.Duration
	later     map[time.Duration][]timer
	lastOrder uint64
}

type timer struct {
	dueAt  time.Duration
	order  uint64
	action func()
}

// newClock takes a whole number of seconds.
func newClock(now time.Duration) clock {
	return clock{now: now, horizon: now, later: map[time.Duration][]timer{}}
}

func (c *clock) getTimestamp() protocol.Timestamp { return launchTime.Add(c.now) }
func (c *clock) getTime() time.Time               { return time.UnixMilli(int64(launchTime)).Add(c.now) }

func (c *clock) scheduleAt(dueAt time.Duration, action func()) {
	c.lastOrder++
	scheduled := timer{dueAt: max(dueAt, c.now), order: c.lastOrder, action: action}
	if scheduled.dueAt < c.horizon {
		c.timers = append(c.timers, scheduled)
		heap.Fix(&c.timers, len(c.timers)-1)
	} else {
		second := c.horizon + (scheduled.dueAt - c.horizon).Truncate(time.Second)
		c.later[second] = append(c.later[second], scheduled)
	}
}

func (c *clock) scheduleAfter(delay time.Duration, action func()) { c.scheduleAt(c.now+delay, action) }

// scheduleEvery runs action at firstAt and then once in each interval.
func (c *clock) scheduleEvery(firstAt, interval time.Duration, action func()) {
	c.scheduleAt(firstAt, func() {
		c.scheduleEvery(firstAt+interval, interval, action)
		action()
	})
}

func (c *clock) advanceTo(target time.Duration) {
	for {
		switch {
		case len(c.timers) > 0 && c.timers[0].dueAt <= target:
			due := c.timers[0]
			heap.Pop(&c.timers)
			c.now = due.dueAt
			due.action()
		case c.horizon <= target:
			c.timers = append(c.timers, c.later[c.horizon]...)
			heap.Init(&c.timers)
			delete(c.later, c.horizon)
			c.horizon += time.Second
		default:
			c.now = target
			return
		}
	}
}

// wakeTimer calls a core at its wake time. It may call early, which a core ignores.
type wakeTimer struct{ dueAt time.Time }

func (c *clock) resetWakeTimer(wake *wakeTimer, dueAt time.Time, action func()) {
	if dueAt.IsZero() || !wake.dueAt.IsZero() && !dueAt.Before(wake.dueAt) {
		return
	}
	wake.dueAt = dueAt
	c.scheduleAfter(dueAt.Sub(c.getTime()), func() {
		if wake.dueAt.Equal(dueAt) {
			wake.dueAt = time.Time{}
			action()
		}
	})
}

// timerHeap implements heap.Interface. Push is unused and Pop returns nothing, which avoids boxing each timer.
type timerHeap []timer

func (h timerHeap) Len() int      { return len(h) }
func (h timerHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h timerHeap) Less(i, j int) bool {
	return h[i].dueAt < h[j].dueAt || (h[i].dueAt == h[j].dueAt && h[i].order < h[j].order)
}
func (h *timerHeap) Push(value any) { *h = append(*h, value.(timer)) }
func (h *timerHeap) Pop() any {
	(*h)[len(*h)-1] = timer{}
	*h = (*h)[:len(*h)-1]
	return nil
}
