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
	// maxQueuedSightings takes about 20 MB, and covers a change of the counter at 10,000 grants a second.
	maxQueuedSightings = 1 << 16
	// maxSentSightings and maxSentStreams keep a request below maxRequestBytes, and its answer below a client's limit.
	maxSentSightings = 600
	maxSentStreams   = 500
	// minSendInterval is the least time between two requests that are not full, and so about the age of the terms in a storm.
	minSendInterval = 50 * time.Millisecond
	// resendInterval follows a failed request.
	resendInterval = 500 * time.Millisecond
)

// sightingQueue holds the sightings that the counter has not confirmed. It is safe for concurrent use.
type sightingQueue struct {
	mutex     sync.Mutex
	sightings []*apiv1.Sighting
	// removedCount counts the confirmed sightings. removed, unless it is nil, is closed when that rises.
	removedCount int
	removed      chan struct{}
	// added holds a token while the sender has work.
	added chan struct{}
}

func (q *sightingQueue) isFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.sightings) >= maxQueuedSightings
}

// addSighting has no limit, because its callers check isFull before they sign.
func (q *sightingQueue) addSighting(sighting *apiv1.Sighting) {
	q.mutex.Lock()
	q.sightings = append(q.sightings, sighting)
	q.mutex.Unlock()
	notify(q.added)
}

// removeSightings removes the oldest count, and returns the rest, which the caller must not modify.
func (q *sightingQueue) removeSightings(count int) []*apiv1.Sighting {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.sightings = q.sightings[count:]; len(q.sightings) == 0 {
		q.sightings = nil
	}
	if q.removedCount += count; q.removed != nil && count > 0 {
		close(q.removed)
		q.removed = nil
	}
	return slices.Clip(q.sightings)
}

// waitUntilConfirmed returns once the counter has the sightings that are queued now, or ctx has ended.
func (q *sightingQueue) waitUntilConfirmed(ctx context.Context) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for lastCount := q.removedCount + len(q.sightings); q.removedCount < lastCount && ctx.Err() == nil; q.mutex.Lock() {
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

// sendSightings passes the queue to the counter, and its terms to the placer, until ctx ends. It asks for the terms of
// every stream at each change of the counter and every traffic.ReadTicks, and sends a request at least once a tick.
func (i *Issuer) sendSightings(ctx context.Context) {
	var dueStreams []uint32
	var listedAt time.Time
	var listedCounter *counterChoice
	tickInterval := traffic.GetTickInterval(i.epochLength)
	for ctx.Err() == nil {
		routes, counter, queued := i.getRoutes(), i.election.counter.Load(), i.sightings.removeSightings(0)
		if len(dueStreams) == 0 && (counter != listedCounter || time.Since(listedAt) >= traffic.ReadTicks*tickInterval) {
			for stream := range maps.Keys(routes.Routes) {
				dueStreams = append(dueStreams, uint32(stream))
			}
			listedAt, listedCounter = time.Now(), counter
		}
		request := &apiv1.CountSightingsRequest{
			IssuerIndex: uint32(i.config.ShardIndex), Sightings: queued[:min(len(queued), maxSentSightings)], StreamIds: dueStreams[:min(len(dueStreams), maxSentStreams)],
		}
		response, err := i.passSightings(ctx, request)
		if err != nil {
			i.config.Logger.Debug("the counter has not taken the sightings; they are sent again", "error", err)
			_ = retry.Sleep(ctx, resendInterval)
			continue
		}
		queued, dueStreams = i.sightings.removeSightings(len(request.Sightings)), dueStreams[len(request.StreamIds):]
		if i.placer.ApplyTerms(response, queued, len(routes.getIssuerAddresses())); len(queued) >= maxSentSightings {
			continue
		}
		if _ = retry.Sleep(ctx, minSendInterval); len(queued)+len(dueStreams) == 0 {
			select {
			case <-i.sightings.added:
			case <-time.After(tickInterval):
			case <-ctx.Done():
			}
		}
	}
}
