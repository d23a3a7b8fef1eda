package issuer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/platform/retry"
)

const (
	// maxQueuedEvents takes about 80 MB. Half of it covers one timeout of the counter at 20,000 grants a second.
	maxQueuedEvents = 1 << 18
	// maxSentEvents and maxSentStreams keep a request below maxRequestBytes, and its answer below a client's limit.
	maxSentEvents  = 600
	maxSentStreams = 500
	// minSendInterval is the least time between two requests that are not full, and so about the age of the terms in a storm.
	minSendInterval = 50 * time.Millisecond
	// resendInterval follows a failed request.
	resendInterval = 500 * time.Millisecond
)

// eventQueue holds the ticket events that the counter has not confirmed. It is safe for concurrent use.
type eventQueue struct {
	mutex  sync.Mutex
	events []*apiv1.TicketEvent
	// removedCount counts the confirmed ticket events. removed, unless it is nil, is closed when that rises.
	removedCount int
	removed      chan struct{}
	// added holds a token while the sender has work.
	added chan struct{}
}

func (q *eventQueue) getLength() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.events)
}

func (q *eventQueue) isFull() bool { return q.getLength() >= maxQueuedEvents }

// addEvent has no limit, because its callers check isFull before they sign.
func (q *eventQueue) addEvent(event *apiv1.TicketEvent) {
	q.mutex.Lock()
	q.events = append(q.events, event)
	q.mutex.Unlock()
	notify(q.added)
}

// removeEvents removes the oldest count, and returns the rest, which the caller must not modify.
func (q *eventQueue) removeEvents(count int) []*apiv1.TicketEvent {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.events = q.events[count:]; len(q.events) == 0 {
		q.events = nil
	}
	if q.removedCount += count; q.removed != nil && count > 0 {
		close(q.removed)
		q.removed = nil
	}
	return slices.Clip(q.events)
}

// waitUntilConfirmed returns once the counter has the ticket events that are queued now, or ctx has ended.
func (q *eventQueue) waitUntilConfirmed(ctx context.Context) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for lastCount := q.removedCount + len(q.events); q.removedCount < lastCount && ctx.Err() == nil; q.mutex.Lock() {
		q.removed = cmp.Or(q.removed, make(chan struct{}))
		removed := q.removed
		q.mutex.Unlock()
		select {
		case <-removed:
		case <-ctx.Done():
		}
	}
}

func notify(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// sendEvents passes the queue to the counter, and its terms to the placer, until ctx ends. It asks for the terms of
// every stream at each change of the counter and every traffic.ReadTicks, and sends a request at least once a tick.
func (i *Issuer) sendEvents(ctx context.Context) {
	var dueStreams []uint32
	var listedAt time.Time
	var listedCounter *counterChoice
	tickInterval := traffic.GetTickInterval(i.epochLength)
	for ctx.Err() == nil {
		routes, counter, queued := i.getRoutes(), i.election.counter.Load(), i.events.removeEvents(0)
		if len(dueStreams) == 0 && (counter != listedCounter || time.Since(listedAt) >= traffic.ReadTicks*tickInterval) {
			for stream := range maps.Keys(routes.Routes) {
				dueStreams = append(dueStreams, uint32(stream))
			}
			listedAt, listedCounter = time.Now(), counter
		}
		request := &apiv1.CountTicketEventsRequest{
			IssuerIndex: uint32(i.config.ShardIndex), Events: queued[:min(len(queued), maxSentEvents)], StreamIds: dueStreams[:min(len(dueStreams), maxSentStreams)],
		}
		response, err := i.passEvents(ctx, request)
		if err != nil {
			i.config.Logger.Debug("the counter has not taken the ticket events; they are sent again", "error", err)
			_ = retry.Sleep(ctx, resendInterval)
			continue
		}
		queued, dueStreams = i.events.removeEvents(len(request.Events)), dueStreams[len(request.StreamIds):]
		if i.planner.ApplyTerms(response, queued, len(routes.getIssuerAddresses())); len(queued) >= maxSentEvents {
			continue
		}
		if _ = retry.Sleep(ctx, minSendInterval); len(queued)+len(dueStreams) == 0 {
			select {
			case <-i.events.added:
			case <-time.After(tickInterval):
			case <-ctx.Done():
			}
		}
	}
}
