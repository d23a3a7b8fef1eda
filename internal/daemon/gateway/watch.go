package gateway

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	// listInterval is the time until a watch finds a new stream, or retries a failed one.
	listInterval = 5 * time.Second
	// maxPendingSubscriptions bounds the ticket requests and TLS handshakes that one watch has under way.
	maxPendingSubscriptions = 64
	eventQueueLength        = 256
	// cursorAtOldest is below every message. A subscription from it gets all that relays retain, and a gap for the rest.
	cursorAtOldest subscriber.Sequence = 1
)

// cursors has, by stream name, the sequence number after which a subscription continues.
type cursors map[string]subscriber.Sequence

// watch follows every stream of a watchlist.
type watch struct {
	client *subscriber.Client
	// request is the template of each subscription.
	request   subscriber.Request
	watchlist Watchlist
	// resumeCursors is nil in a new watch, whose first streams start with their next message. Any other stream without a cursor
	// may have messages that are due, so it starts at cursorAtOldest.
	resumeCursors cursors
	timeout       time.Duration
	logger        *slog.Logger
}

// start returns the events, which are in order within each stream. The stop function waits until the subscriptions are closed.
func (w watch) start(ctx context.Context) (_ <-chan event, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	events := make(chan event, eventQueueLength)
	var tasks sync.WaitGroup
	tasks.Go(func() { w.runFollowers(ctx, &tasks, events) })
	return events, func() { cancel(); tasks.Wait() }
}

func (w *watch) runFollowers(ctx context.Context, tasks *sync.WaitGroup, events chan<- event) {
	followers, pending := map[string]*follower{}, semaphore.NewWeighted(maxPendingSubscriptions)
	startsLive := w.resumeCursors == nil
	startFollower := func(source subscriber.Source) {
		current := followers[source.StreamName]
		if current == nil {
			current = &follower{watch: w, pending: pending, events: events, source: source}
			if !startsLive {
				current.cursor = max(w.resumeCursors[source.StreamName], cursorAtOldest)
			}
			followers[source.StreamName] = current
		}
		if current.isRunning.CompareAndSwap(false, true) {
			tasks.Go(func() { current.run(ctx) })
		}
	}
	// These need no listing, which would omit a stream that was closed meanwhile.
	for name := range w.resumeCursors {
		if sources := w.watchlist.selectStreams(name).Sources; len(sources) > 0 && sources[0].StreamName == name {
			startFollower(sources[0])
		}
	}
	for ; ctx.Err() == nil; _ = retry.Sleep(ctx, retry.AddJitter(listInterval)) {
		listContext, cancel := context.WithTimeout(ctx, w.timeout)
		sources, err := w.watchlist.listSources(listContext)
		cancel()
		isListed := map[string]bool{}
		for _, source := range sources {
			isListed[source.StreamName] = true
			startFollower(source)
		}
		if err == nil {
			startsLive = false
			maps.DeleteFunc(followers, func(name string, current *follower) bool { return !isListed[name] && !current.isRunning.Load() })
		} else if ctx.Err() == nil {
			w.logger.Warn("cannot list every stream of the watchlist", "error", err)
			for _, current := range followers {
				startFollower(current.source)
			}
		}
	}
}

// follower is one stream of a watch. It outlasts its subscriptions.
type follower struct {
	watch     *watch
	pending   *semaphore.Weighted
	events    chan<- event
	source    subscriber.Source
	isRunning atomic.Bool
	cursor    subscriber.Sequence
	// lastError keeps a retry from reporting the same failure again.
	lastError string
}

func (f *follower) run(ctx context.Context) {
	defer f.isRunning.Store(false)
	if err := f.forwardEvents(ctx); ctx.Err() == nil && err.Error() != f.lastError {
		f.lastError = err.Error()
		f.watch.logger.Warn("subscription has ended", "stream", f.source.StreamName, "error", err)
		f.sendEvent(ctx, event{kind: eventError, err: err})
	}
}

func (f *follower) subscribe(ctx context.Context) (*subscriber.Subscription, error) {
	if err := f.pending.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.pending.Release(1)
	ctx, cancel := context.WithTimeout(ctx, f.watch.timeout)
	defer cancel()
	request := f.watch.request
	request.Source, request.AfterSequence = f.source, f.cursor
	return f.watch.client.Subscribe(ctx, request)
}

// forwardEvents never returns nil.
func (f *follower) forwardEvents(ctx context.Context) error {
	subscription, err := f.subscribe(ctx)
	if err != nil {
		return err
	}
	defer subscription.Close()
	f.lastError = ""
	f.sendEvent(ctx, event{kind: eventSubscribed})
	for ctx.Err() == nil {
		message, err := subscription.Next(ctx)
		if err == nil {
			f.sendEvent(ctx, event{kind: eventMessage, message: message})
		} else if gap, isGap := errors.AsType[*subscriber.GapError](err); isGap {
			f.sendEvent(ctx, event{kind: eventGap, gap: gap})
		} else {
			return err
		}
	}
	return ctx.Err()
}

func (f *follower) sendEvent(ctx context.Context, next event) {
	next.streamName, next.previous = f.source.StreamName, f.cursor
	f.cursor = next.getCursor()
	select {
	case f.events <- next:
	case <-ctx.Done():
	}
}
