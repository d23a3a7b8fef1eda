// Package streamsim runs the real publisher, relay and subscriber cores of one stream, and the ledger's rules for its runs, in
// virtual time under seeded faults. It checks that no confirmed message is lost without a report.
//
// It replaces what the drivers do: sockets, the relay's loop over its feeds and its requests to peers, grants, and the
// checks of signatures, for which it knows each run's key.
package streamsim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

const (
	// epochLength gives heartbeats of 2 s.
	epochLength   = 40 * time.Second
	roundLength   = 2 * time.Second
	maxOffline    = 8 * time.Second
	deadline      = 5 * time.Second
	pollInterval  = 500 * time.Millisecond
	maxClockError = time.Second
	relayCount    = 8
	hostCount     = 3
)

var startTime = time.Unix(1_800_000_000, 0)

// Profile selects the faults of a history.
type Profile uint8

const (
	// AllFaults has every fault, with a minority of lying relays in each route. Delivery must resume once the faults end.
	AllFaults Profile = iota
	// AnyLiars adds any number of lying relays, and checks only that no loss is silent.
	AnyLiars
	// Clean has no crash, takeover, restore or start without the ledger, and allows no gap.
	Clean
	// Overlaps is AnyLiars with one lasting partition and many late subscribers, which find wrong leases.
	Overlaps
	// LastValues retains subjects through crashes, takeovers, outages and restarts that leave a copy, and has no liar.
	LastValues
	// Successions has simultaneous starts, wildcards of a new key and recreated streams, and no liar.
	Successions
)

func (p Profile) hasAnyLiars() bool { return p == AnyLiars || p == Overlaps }

// Options select one history.
type Options struct {
	Seed    uint64
	Profile Profile
	Bug     Bug
	// Trace, unless nil, receives the history's events.
	Trace io.Writer
	// LatencyBudget, unless 0, makes publishers hold the writes of each message for up to that long.
	LatencyBudget time.Duration
}

// Result counts what a history has exercised.
type Result struct{ ConfirmedCount, OwedCount, GapCount, GenerationCount int }

type task struct {
	dueAt time.Time
	order uint64
	run   func()
}

type taskQueue []task

func (q taskQueue) Len() int      { return len(q) }
func (q taskQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *taskQueue) Push(x any)   { *q = append(*q, x.(task)) }

func (q taskQueue) Less(i, j int) bool {
	return q[i].dueAt.Before(q[j].dueAt) || q[i].dueAt.Equal(q[j].dueAt) && q[i].order < q[j].order
}

func (q *taskQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type world struct {
	Options
	random    *rand.Rand
	now       time.Time
	tasks     taskQueue
	taskCount uint64

	ledger      ledger
	relays      [relayCount]*relay
	hosts       [hostCount]host
	subscribers []*subscriber
	record      record
}

// Run returns an error for the first violation in the history.
func Run(options Options) (Result, error) {
	w := &world{Options: options, random: rand.New(rand.NewPCG(options.Seed, uint64(options.Profile))), now: startTime} //nolint:gosec // Histories must repeat.
	w.record.keyIndexes = map[uint64]int{}
	w.startRelays()
	w.startLedger()
	w.repeatTask(pollInterval, w.pollNodes)
	w.runWorkload()
	result, err := w.checkRecord()
	switch {
	case err == nil && w.Profile == Successions:
		err = w.checkStartAfterOverlap()
	case err != nil || w.Profile != AllFaults || w.ledger.isClosed:
	case w.isOneIn(4):
		err = w.checkLostStandby()
	default:
		err = w.checkStartInOutage()
	}
	return result, err
}

func (w *world) trace(format string, arguments ...any) {
	if w.Trace != nil {
		_, _ = fmt.Fprintf(w.Trace, "%8.3f %s\n", w.now.Sub(startTime).Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) scheduleTask(dueAt time.Time, run func()) {
	w.taskCount++
	heap.Push(&w.tasks, task{dueAt, w.taskCount, run})
}

func (w *world) repeatTask(interval time.Duration, run func()) {
	w.scheduleTask(w.now.Add(interval), func() {
		run()
		w.repeatTask(interval, run)
	})
}

func (w *world) advanceTime(duration time.Duration) {
	end := w.now.Add(duration)
	for len(w.tasks) > 0 && !w.tasks[0].dueAt.After(end) {
		next := heap.Pop(&w.tasks).(task)
		if next.dueAt.After(w.now) {
			w.now = next.dueAt
		}
		next.run()
	}
	w.now = end
}

func (w *world) isOneIn(count int) bool { return w.random.IntN(count) == 0 }

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

func (w *world) drawLatency() time.Duration {
	if w.isOneIn(50) {
		return w.drawDuration(400 * time.Millisecond)
	}
	return w.drawDuration(40 * time.Millisecond)
}

// pollNodes updates each node's view of the ledger, and its connections.
func (w *world) pollNodes() {
	for _, polled := range w.relays {
		polled.pollLedger()
		polled.pollPeers()
	}
	for index := range w.hosts {
		if running := w.hosts[index].publisher; running != nil {
			running.poll()
		}
	}
	for _, polled := range w.subscribers {
		polled.poll()
	}
}

// timer calls run once at the earliest time that it has been given.
type timer struct{ dueAt time.Time }

func (t *timer) set(w *world, dueAt time.Time, run func()) {
	if dueAt.IsZero() || !t.dueAt.IsZero() && !dueAt.Before(t.dueAt) {
		return
	}
	t.dueAt = dueAt
	w.scheduleTask(dueAt, func() {
		if t.dueAt.Equal(dueAt) {
			t.dueAt = time.Time{}
			run()
		}
	})
}

// pipe is one direction of a connection. It delivers in order, and nothing after the connection has closed.
type pipe struct{ lastDueAt time.Time }

// connection joins a client on side to a relay.
type connection struct {
	relay              *relay
	side               *int
	isClosed           bool
	toRelay, fromRelay pipe
}

func (c *connection) isBroken() bool { return c.isClosed || !c.relay.isReachableFrom(*c.side) }

func (c *connection) send(direction *pipe, deliver func()) {
	w := c.relay.world
	if dueAt := w.now.Add(w.drawLatency()); dueAt.After(direction.lastDueAt) {
		direction.lastDueAt = dueAt
	}
	w.scheduleTask(direction.lastDueAt, func() {
		if c.isClosed = c.isBroken(); !c.isClosed {
			deliver()
		}
	})
}
