package subscriber

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// maxPendingSubscriptions bounds the subscriptions that one watchlist is opening. They fill one request for tickets.
	maxPendingSubscriptions = issuerclient.MaxTicketsPerRequest
	// A failed subscription or listing is retried after a delay that doubles between these.
	minRetryDelay, maxRetryDelay = time.Second, 10 * time.Second
)

type closedCursors = *lru.LRU[string, Sequence]

func newClosedCursors() closedCursors {
	cursors, _ := lru.NewLRU[string, Sequence](issuerclient.MaxListedStreams, nil) // It fails only for a size below 1.
	return cursors
}

// follower is one stream of a watchlist, or the source of a wildcard's errors. It outlasts its subscriptions, and has a
// goroutine only while it opens one.
type follower struct {
	watchlist *Watchlist
	source    Source
	// listing is the wildcard that selects the stream, or nil if a source names it.
	listing *listing
	// isOriginal means that the request's start applies to the first attempt, unless the stream has a cursor.
	isOriginal bool
	// isRequired means that Watch fails with the first attempt.
	isRequired bool

	// An attempt sets one of these, and then calls markReady.
	subscription atomic.Pointer[Subscription]
	failure      atomic.Pointer[error]
	// isReady is guarded by the watchlist's mutex.
	isReady bool

	// The goroutine in Next owns the rest, and lends cursor and lastValues to an attempt.
	cursor       Sequence
	lastValues   lastValuesPosition
	isSubscribed bool
	failures     failureSeries
}

func (f *follower) markReady() {
	w := f.watchlist
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !f.isReady {
		f.isReady, w.ready = true, append(w.ready, f)
		w.wake.notify()
	}
}

// reserveAttempt waits for the slot that subscribe releases, and returns false once the watchlist is closed.
func (w *Watchlist) reserveAttempt() bool {
	select {
	case w.attempts <- struct{}{}:
		return true
	case <-w.lifetime.Done():
		return false
	}
}

// subscribe resumes after cursor. Every retry is a resume, except that last values replace the messages before them.
func (f *follower) subscribe(cursor Sequence, isRetry bool) error {
	w := f.watchlist
	defer f.markReady()
	defer func() { <-w.attempts }()
	request := w.request.Request
	if request.Source = f.source; cursor == 0 && f.lastValues.Returned != 0 {
		request.AfterSequence, request.StartAtLatest, request.Since, request.lastValues = f.lastValues.After, false, time.Time{}, f.lastValues
	} else if cursor != 0 || !f.isOriginal || isRetry && !request.StartAtLatest {
		request.AfterSequence, request.StartAtLatest = max(cursor, Oldest), false
	}
	ctx, cancel := context.WithTimeout(w.lifetime, w.request.Timeout)
	defer cancel()
	subscription, err := w.client.openSubscription(ctx, request, f.markReady)
	if err != nil {
		f.failure.Store(&err)
	}
	f.subscription.CompareAndSwap(nil, subscription)
	return err
}

func (f *follower) pollEvent() (event Event, exists bool) {
	event.StreamName = f.source.StreamName
	if subscription := f.subscription.Load(); subscription == nil {
		failure := f.failure.Swap(nil)
		if failure == nil {
			return event, false
		}
		event.Err = *failure
	} else if !f.isSubscribed {
		f.isSubscribed, f.failures, f.cursor = true, failureSeries{}, subscription.GetCursor()
		event.Kind, event.Cursor = EventSubscribed, f.cursor
		return event, true
	} else {
		event.Message, exists, event.Err = subscription.pollMessage()
		f.cursor, f.lastValues = subscription.GetCursor(), subscription.reader.getLastValuesPosition()
		if event.Kind, event.Cursor = EventMessage, f.cursor; event.Err == nil {
			return event, exists
		}
		if errors.Is(event.Err, errLive) {
			event.Kind, event.Err = EventLive, nil
			return event, true
		} else if gap, isGap := errors.AsType[*GapError](event.Err); isGap {
			event.Kind, event.Gap, event.Err = EventGap, gap, nil
			return event, true
		}
		f.watchlist.startTask(func() { subscription.Close() })
		if f.watchlist.lifetime.Err() != nil { // The task may not have started, so Close must find the subscription.
			subscription.Close()
		}
		f.isSubscribed = false
		f.subscription.Store(nil)
	}
	event.Kind, event.Cursor = EventError, f.cursor
	return event, f.handleFailure(event.Err)
}

// handleFailure retries or forgets the stream, and reports whether err is news.
func (f *follower) handleFailure(err error) (isNew bool) {
	w, cursor := f.watchlist, f.cursor
	if f.listing != nil && f.listing.errors == f { // The listing retries, and reports each failure once.
		return true
	}
	isNew = f.failures.addFailure(err)
	if f.listing != nil && errors.Is(err, ErrUnknownStream) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.closed.Add(f.source.StreamName, cursor)
		delete(w.followers, f.source.StreamName)
		delete(w.request.Cursors, f.source.StreamName)
		delete(w.request.lastValuesPositions, f.source.StreamName)
		f.listing.isOutdated.Store(true) // A new stream may have the name.
		return isNew
	}
	time.AfterFunc(retry.GetDelay(f.failures.count-1, minRetryDelay, maxRetryDelay), func() {
		if w.reserveAttempt() {
			w.startTask(func() { _ = f.subscribe(cursor, true) })
		}
	})
	return isNew
}

func (f *follower) getCursor() Sequence {
	if subscription := f.subscription.Load(); subscription != nil {
		return subscription.GetCursor()
	}
	return f.cursor
}
