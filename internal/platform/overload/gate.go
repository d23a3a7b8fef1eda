// Package overload starts a server's handshakes and requests only as fast as the process finishes them. The others wait
// in bounded queues, or are refused with a retry delay before they have cost any cryptography.
package overload

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// roundSize is the number of callers that start between two polls of the network. It amortizes the poll.
	roundSize = 16
	// sourceShareDivisor lets one source hold this fraction of a queue's free entries, so that the last ones go to
	// sources that have none.
	sourceShareDivisor = 16
	// minRetryDelay is the resolution of the Retry-After header.
	minRetryDelay = time.Second
	// MaxRetryDelay bounds what a server asks for, and what a client obeys.
	MaxRetryDelay = 3 * time.Minute
	// intervalSampleCount is the number of rounds over which Queue.interval is the median. The few rounds that accept a burst
	// take hundreds of times as long as the later ones, and a mean would keep its refused callers from an idle server.
	intervalSampleCount = 128
	// minSampleCount keeps one pause of the process from setting the interval.
	minSampleCount = 5
	// arrivalsPerAdmission is the number of callers that a server can queue or refuse in the time for which it serves one.
	// It is about 5 for TLS, whose retries then start late.
	arrivalsPerAdmission = 10
)

// BusyError is a refusal after which the caller should wait for RetryDelay.
type BusyError struct{ RetryDelay time.Duration }

func (e *BusyError) Error() string {
	return fmt.Sprintf("the server is overloaded; retry in %s", e.RetryDelay.Round(time.Second))
}

// Gate admits callers in rounds. A round starts only when the goroutines that were runnable before it have run, so
// no caller holds a slot, and neither a slow client nor a blocked handler delays another. It is safe for concurrent use.
type Gate struct {
	// waitForScheduler returns once earlier work has run.
	waitForScheduler func()
	pipe             [2]*os.File

	mutex  sync.Mutex
	queues []*Queue
	// backlogs return the lengths of the watched listeners' accept queues.
	backlogs []func() int
	// freeCount callers may still start in this round. It is 0 while isDispatching.
	freeCount     int
	isDispatching bool
	// overloadedAt is when isDispatching last became true.
	overloadedAt time.Time
	refusedCount uint64
}

// NewGate returns a Gate without queues.
func NewGate() (*Gate, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create the overload gate's pipe: %w", err)
	}
	// runtime.Gosched would keep the run queue busy, and the runtime then polls sockets only every 10 ms. A goroutine that
	// waits for a pipe resumes in line with the sockets. After Close the errors make it return at once.
	waitForScheduler := func() {
		go func() { _, _ = writer.Write([]byte{0}) }()
		_, _ = reader.Read(make([]byte, 1))
	}
	return &Gate{waitForScheduler: waitForScheduler, pipe: [2]*os.File{reader, writer}, freeCount: roundSize}, nil
}

// Close admits every present and later caller.
func (g *Gate) Close() error { return errors.Join(g.pipe[0].Close(), g.pipe[1].Close()) }

// GetLoad returns the longest expected wait of the gate's queues, and the number of callers that they have ever refused.
func (g *Gate) GetLoad() (longestWait time.Duration, refusedCount uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, queue := range g.queues {
		longestWait = max(longestWait, queue.getExpectedWaitLocked())
	}
	return longestWait, g.refusedCount
}

// QueueLimits configure a Queue.
type QueueLimits struct {
	MaxLength int
	// MaxWait must leave the caller time for the answer within its timeout.
	MaxWait time.Duration
	// IsUrgent gives the queue one turn for each of its sources, where another has one in all.
	IsUrgent bool
	// MaxFirstDelay, unless it is 0, bounds a retry delay, together with the age of the overload. The start of a storm makes the
	// queue look several times slower than it is, so set it where a second refusal costs less than an idle server.
	MaxFirstDelay time.Duration
}

// Queue is one class of a Gate's callers, in the order of arrival. The queues take turns, so none can starve another.
type Queue struct {
	gate   *Gate
	limits QueueLimits

	// gate.mutex guards the remaining fields. waiters holds *waiter values.
	waiters list.List
	sources map[Source]*sourceState
	retries retrySchedule
	// interval is the time between two of the queue's admissions while its callers wait and no others arrive. samples is a
	// ring buffer of the latest of sampleCount values in single rounds.
	interval    time.Duration
	samples     [intervalSampleCount]time.Duration
	sampleCount int
	// roundCount is the number of its admissions in the latest round, and arrivalCount that of its new callers.
	roundCount, arrivalCount int
}

type sourceState struct {
	waiterCount int
	// retries schedules the callers beyond the source's share, which must not postpone those of other sources. It
	// has the part of the rate that the source has of the queue.
	retries retrySchedule
}

type waiter struct {
	source       Source
	admitted     chan struct{}
	expectedWait time.Duration
	// interrupt, if set, is called with gate.mutex held after admitted is closed.
	interrupt func()
	// element is nil once the waiter has left the queue.
	element *list.Element
}

func (w *waiter) isAdmitted() bool {
	select {
	case <-w.admitted:
		return true
	default:
		return false
	}
}

// retrySchedule spreads the refused callers over the time that serving them takes.
type retrySchedule struct{ lastRetryAt time.Time }

// scheduleRetry starts when half of the waiters have left. The other half then keeps the server busy if interval is too long,
// and the free entries take the early callers if it is too short.
func (s *retrySchedule) scheduleRetry(interval time.Duration, waiterCount int, maxDelay time.Duration) *BusyError {
	now := time.Now()
	delay := min(max(s.lastRetryAt.Sub(now)+interval, time.Duration(waiterCount/2)*interval, minRetryDelay), maxDelay)
	s.lastRetryAt = now.Add(delay)
	if delay == maxDelay { // Equal delays would make the rest of a burst return as one.
		delay -= rand.N(maxDelay / 2)
	}
	return &BusyError{delay}
}

// NewQueue adds a queue to the gate.
func (g *Gate) NewQueue(limits QueueLimits) *Queue {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	queue := &Queue{gate: g, limits: limits, sources: map[Source]*sourceState{}}
	g.queues = append(g.queues, queue)
	return queue
}

// WaitForTurn returns nil when the caller may start, a *BusyError, or the error of ctx.
func (q *Queue) WaitForTurn(ctx context.Context, source Source) error {
	waiting, err := q.addWaiter(source, nil)
	if waiting == nil {
		return errors.Join(err, ctx.Err())
	}
	return q.awaitAdmission(ctx, waiting)
}

// RunInTurn calls task on a new goroutine: with nil when the caller may start, or with its refusal. The caller waits without a
// goroutine or a timer, so it is refused at once if the expected wait exceeds MaxWait, or else at the front after twice that.
func (q *Queue) RunInTurn(source Source, task func(*BusyError)) {
	giveUpAt := time.Now().Add(2 * q.limits.MaxWait)
	waiting, refusal := q.addWaiterWithin(q.limits.MaxWait, source, func() {
		var refusal *BusyError
		if time.Now().After(giveUpAt) {
			refusal = q.refuseLocked()
		}
		go task(refusal)
	})
	if waiting == nil {
		go task(refusal)
	}
}

// GetExpectedWait returns the time for which a new caller would wait.
func (q *Queue) GetExpectedWait() time.Duration {
	q.gate.mutex.Lock()
	defer q.gate.mutex.Unlock()
	return q.getExpectedWaitLocked()
}

func (q *Queue) getExpectedWaitLocked() time.Duration {
	return time.Duration(q.waiters.Len()) * q.interval
}

// addWaiter returns neither result if the caller may start at once.
func (q *Queue) addWaiter(source Source, interrupt func()) (*waiter, error) {
	waiting, refusal := q.addWaiterWithin(math.MaxInt64, source, interrupt)
	if refusal != nil {
		return nil, refusal
	}
	return waiting, nil
}

func (q *Queue) addWaiterWithin(maxExpectedWait time.Duration, source Source, interrupt func()) (*waiter, *BusyError) {
	g := q.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	freeLength, state := min(q.limits.MaxLength, int(maxExpectedWait/max(1, q.interval)))-q.waiters.Len(), q.sources[source]
	switch q.arrivalCount++; {
	case g.freeCount > 0:
		g.freeCount--
		return nil, nil
	case freeLength <= 0:
		return nil, q.refuseLocked()
	case state != nil && source.isLimited() && state.waiterCount*sourceShareDivisor >= freeLength:
		g.refusedCount++
		return nil, state.retries.scheduleRetry(q.interval*time.Duration(q.waiters.Len())/time.Duration(state.waiterCount), state.waiterCount, q.getMaxDelayLocked())
	case state == nil:
		state = new(sourceState)
		q.sources[source] = state
	}
	state.waiterCount++
	added := &waiter{source: source, interrupt: interrupt, admitted: make(chan struct{}), expectedWait: q.getExpectedWaitLocked()}
	added.element = q.waiters.PushBack(added)
	if !g.isDispatching {
		g.isDispatching, g.overloadedAt = true, time.Now()
		go g.dispatchRounds()
	}
	return added, nil
}

func (q *Queue) refuseLocked() *BusyError {
	q.gate.refusedCount++
	return q.retries.scheduleRetry(q.interval, q.waiters.Len(), q.getMaxDelayLocked())
}

func (q *Queue) getMaxDelayLocked() time.Duration {
	if q.limits.MaxFirstDelay == 0 {
		return MaxRetryDelay
	}
	return q.limits.MaxFirstDelay + min(time.Since(q.gate.overloadedAt), MaxRetryDelay-q.limits.MaxFirstDelay)
}

func (q *Queue) awaitAdmission(ctx context.Context, waiting *waiter) error {
	timer := time.NewTimer(q.limits.MaxWait)
	defer timer.Stop()
	select {
	case <-waiting.admitted:
		return ctx.Err()
	case <-ctx.Done():
	case <-timer.C:
	}
	return q.endWait(waiting, ctx.Err())
}

// endWait returns departure, which is why the caller has left, or else a *BusyError unless it is admitted.
func (q *Queue) endWait(waiting *waiter, departure error) error {
	q.gate.mutex.Lock()
	defer q.gate.mutex.Unlock()
	if waiting.element != nil {
		if q.removeWaiterLocked(waiting); departure == nil {
			return q.refuseLocked()
		}
	}
	return departure
}

func (q *Queue) removeWaiterLocked(removed *waiter) {
	q.waiters.Remove(removed.element)
	removed.element = nil
	state := q.sources[removed.source]
	if state.waiterCount--; state.waiterCount == 0 {
		delete(q.sources, removed.source)
	}
}

// admitTurnLocked returns the number of callers that it has admitted.
func (q *Queue) admitTurnLocked() int {
	count := min(1, q.waiters.Len())
	if q.limits.IsUrgent {
		count = len(q.sources)
		if unlimited := q.sources[Source{}]; unlimited != nil {
			count += unlimited.waiterCount - 1
		}
		count = min(count, roundSize)
	}
	for range count {
		first := q.waiters.Front().Value.(*waiter)
		q.removeWaiterLocked(first)
		if close(first.admitted); first.interrupt != nil {
			first.interrupt()
		}
	}
	q.roundCount += count
	return count
}

func (q *Queue) recordIntervalLocked(sample time.Duration) {
	q.samples[q.sampleCount%intervalSampleCount] = sample
	if q.sampleCount++; q.sampleCount < minSampleCount {
		return
	}
	samples := q.samples
	sorted := samples[:min(q.sampleCount, intervalSampleCount)]
	slices.Sort(sorted)
	q.interval = sorted[len(sorted)/2]
}

func (g *Gate) dispatchRounds() {
	for {
		startedAt := time.Now()
		g.waitForScheduler()
		g.waitForAccepts(maxPauseFactor * time.Since(startedAt))
		duration := time.Since(startedAt)
		g.mutex.Lock()
		for _, queue := range g.queues {
			if queue.roundCount > 0 && queue.waiters.Len() > 0 {
				queue.recordIntervalLocked(duration * arrivalsPerAdmission / time.Duration(queue.roundCount*arrivalsPerAdmission+queue.arrivalCount))
			}
			queue.roundCount, queue.arrivalCount = 0, 0
		}
		if admittedCount := g.admitRoundLocked(); admittedCount < roundSize {
			for _, queue := range g.queues { // An interval from one pause of the process must not limit a later burst.
				queue.interval, queue.sampleCount = 0, 0
			}
			g.freeCount, g.isDispatching = roundSize-admittedCount, false
			g.mutex.Unlock()
			return
		}
		g.mutex.Unlock()
	}
}

// admitRoundLocked returns less than roundSize only if it has emptied every queue.
func (g *Gate) admitRoundLocked() (admittedCount int) {
	for previousCount := -1; admittedCount > previousCount && admittedCount < roundSize; {
		previousCount = admittedCount
		for _, queue := range g.queues {
			admittedCount += queue.admitTurnLocked()
		}
	}
	return admittedCount
}
