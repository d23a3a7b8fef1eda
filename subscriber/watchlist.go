package subscriber

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	defaultWatchTimeout = 20 * time.Second
	// maxTurnLength is the number of events after which a stream with a backlog lets the others have a turn.
	maxTurnLength = 256
	// maxConcurrentCloses bounds the ticket releases that Close has under way.
	maxConcurrentCloses = 1024
)

// Cursors has, by stream name, the sequence number after which a watchlist continues.
type Cursors map[string]Sequence

// WatchRequest describes a watchlist.
type WatchRequest struct {
	// Request is the template of each subscription. Its Source is ignored, and its start applies to the streams that exist at
	// first. One that appears later starts after Oldest. So does one whose first attempt or listing has failed, unless
	// StartAtLatest is set, because messages may have become due meanwhile.
	Request
	// Sources are the streams. A name that ends with "*" selects each one with that prefix that the token admits, now or later.
	Sources []Source
	// Cursors, unless nil, resumes an earlier watchlist. A stream without a cursor may have messages that are due, so it starts
	// at Since, at its last values with StartAtLatest, and otherwise after Oldest.
	Cursors Cursors
	// Timeout bounds each attempt to subscribe or to list streams, after which an EventError reports it. The default is 20 s.
	Timeout time.Duration

	// lastValuesPositions adds to Cursors the streams that had stopped among their last values.
	lastValuesPositions map[string]lastValuesPosition
	// closedCursors has those of the streams that an earlier watchlist has followed to their closure.
	closedCursors Cursors
}

// Validate returns an error that matches ErrInvalidRequest, or nil.
func (r WatchRequest) Validate() error {
	if _, _, err := r.parse(); err != nil {
		return err
	}
	if len(r.Sources) == 0 || r.AfterSequence > Oldest && (len(r.Sources) > 1 || protocol.IsWildcard(r.Sources[0].StreamName)) {
		return fmt.Errorf("%w: expected at least one source, and with a sequence number to start after exactly one stream", ErrInvalidRequest)
	}
	if !slices.ContainsFunc(r.Sources, func(source Source) bool { return source.ServiceKey != r.Sources[0].ServiceKey }) {
		return nil
	}
	if r.Token != "" || r.RefreshToken != nil {
		return fmt.Errorf("%w: the sources have different keys, and each would receive the token: use one watchlist for each sponsor", ErrInvalidRequest)
	}
	for _, source := range r.Sources {
		for _, other := range r.Sources {
			if source.ServiceKey != other.ServiceKey && protocol.MatchesName(source.StreamName, other.StreamName) {
				return fmt.Errorf("%w: %q and %q overlap and have different keys, and events identify a stream by its name", ErrInvalidRequest, source.StreamName, other.StreamName)
			}
		}
	}
	return nil
}

// getStartCursors returns the cursors that the request states, in either form.
func (r WatchRequest) getStartCursors() Cursors {
	if r.Cursors == nil && r.AfterSequence > Oldest && len(r.Sources) == 1 {
		return Cursors{r.Sources[0].StreamName: r.AfterSequence}
	}
	return r.Cursors
}

// EventKind selects the fields of an Event that are set.
type EventKind string

const (
	// EventSubscribed precedes every message that is published later.
	EventSubscribed EventKind = "subscribed"
	// EventLive follows the last values of a subscription with StartAtLatest, even if there are none.
	EventLive EventKind = "live"
	// EventMessage has Message.
	EventMessage EventKind = "message"
	// EventGap has Gap.
	EventGap EventKind = "gap"
	// EventError has Err: a subscription has failed or ended, or a wildcard cannot be listed. The watchlist retries it from its
	// cursor, and does not repeat the event meanwhile. It forgets a wildcard's stream after ErrUnknownStream.
	EventError EventKind = "error"
)

// Event is what a watchlist reports about one stream.
type Event struct {
	Kind EventKind
	// StreamName is the wildcard itself if its listing has failed.
	StreamName string
	Message
	Gap *GapError
	Err error
	// Cursor is the stream's cursor after this event, or 0 while it has none.
	Cursor Sequence
}

// Watchlist receives many streams, each in order. One that fails, or has a backlog, delays no other. Next and GetCursors may
// be called from one goroutine at a time, and Close from any.
type Watchlist struct {
	client   *Client
	request  WatchRequest
	lifetime context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	// attempts limits the subscriptions that are being opened.
	attempts chan struct{}
	// startup ends once each source has been tried, with the first failure of a source that has no cursor.
	startup errgroup.Group
	wake    signal

	// The goroutine in Next owns these. current has had turnLength events in its turn.
	current    *follower
	turnLength int

	// mutex guards the rest, the request's maps, and the followers' shared fields. It is acquired after a Subscription's.
	mutex     sync.Mutex
	followers map[string]*follower
	// ready holds the followers that may have an event.
	ready []*follower
	// closed has the cursors of forgotten streams, which a lagging issuer may list again.
	closed   closedCursors
	listings map[string]ListingStatus
}

// Watch is StartWatch, and then waits until ctx ends for the first attempt at each stream. Every message that a stream has
// after it returns reaches Next, or is covered by a gap or an error; with StartAtLatest a stream that has failed starts at later
// last values. It fails with the first listing of a wildcard, or the first attempt at a named stream without a cursor.
func (c *Client) Watch(ctx context.Context, request WatchRequest) (*Watchlist, error) {
	w, err := c.StartWatch(request)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, w.cancel)
	if err = w.startup.Wait(); !stop() {
		err = cmp.Or(err, ctx.Err())
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// StartWatch subscribes in the background, and reports each result as an event. It fails only with ErrInvalidRequest.
func (c *Client) StartWatch(request WatchRequest) (*Watchlist, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	request.Timeout, request.Cursors = cmp.Or(request.Timeout, defaultWatchTimeout), maps.Clone(request.Cursors)
	request.lastValuesPositions = maps.Clone(request.lastValuesPositions)
	w := &Watchlist{
		client: c, request: request, attempts: make(chan struct{}, maxPendingSubscriptions), wake: make(signal, 1),
		followers: map[string]*follower{}, closed: newClosedCursors(), listings: map[string]ListingStatus{},
	}
	for name, cursor := range request.closedCursors {
		w.closed.Add(name, cursor)
	}
	w.lifetime, w.cancel = context.WithCancel(context.Background())
	w.startSources()
	return w, nil
}

// Next returns the next event of any stream. It fails only with the error of ctx, or with ErrClosed. It returns an event that
// has already arrived even if ctx has ended.
func (w *Watchlist) Next(ctx context.Context) (Event, error) {
	for w.lifetime.Err() == nil {
		if w.current == nil {
			w.current, w.turnLength = w.takeReady(), 0
		}
		if w.current == nil {
			select {
			case <-w.wake:
			case <-w.lifetime.Done():
			case <-ctx.Done():
				return Event{}, ctx.Err()
			}
			continue
		}
		event, exists := w.current.pollEvent()
		if w.turnLength++; !exists || w.turnLength == maxTurnLength {
			if exists {
				w.current.markReady()
			}
			w.current = nil
		}
		if exists {
			return event, nil
		}
	}
	return Event{}, ErrClosed
}

// GetCursors returns the WatchRequest.Cursors with which a later watchlist gets exactly what Next has not returned yet.
func (w *Watchlist) GetCursors() Cursors {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	cursors := make(Cursors, len(w.followers))
	maps.Copy(cursors, w.request.getStartCursors())
	for name, each := range w.followers {
		if cursor := each.getCursor(); cursor != 0 {
			cursors[name] = cursor
		}
	}
	return cursors
}

// getClosedCursors returns the cursors of the names whose last stream has closed.
func (w *Watchlist) getClosedCursors() Cursors {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	cursors := Cursors{}
	for _, name := range w.closed.Keys() {
		if cursor, _ := w.closed.Peek(name); cursor != 0 && w.followers[name] == nil {
			cursors[name] = cursor
		}
	}
	return cursors
}

func (w *Watchlist) getLastValuesPositions() map[string]lastValuesPosition {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	positions := map[string]lastValuesPosition{}
	maps.Copy(positions, w.request.lastValuesPositions)
	for name, each := range w.followers {
		if positions[name] = each.lastValues; each.lastValues.Returned == 0 {
			delete(positions, name)
		}
	}
	return positions
}

// GetStatus says why no message of a stream arrives. It returns false while the stream has no subscription.
func (w *Watchlist) GetStatus(streamName string) (_ Status, exists bool) {
	w.mutex.Lock()
	selected := w.followers[streamName]
	w.mutex.Unlock()
	if selected != nil {
		if subscription := selected.subscription.Load(); subscription != nil {
			return subscription.GetStatus(), true
		}
	}
	return Status{}, false
}

// ListingStatus describes the listings of one wildcard.
type ListingStatus struct {
	// HasSucceeded is true once an issuer has listed the wildcard, even without a stream.
	HasSucceeded bool
	// Err is that of the wildcard's last EventError, or nil if a listing has succeeded since. A stale listing is a success.
	Err error
}

// GetListingStatus takes the StreamName of one of the request's sources.
func (w *Watchlist) GetListingStatus(wildcard string) ListingStatus {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.listings[wildcard]
}

func (w *Watchlist) setListingStatus(wildcard string, status ListingStatus) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.listings[wildcard] = status
}

func (w *Watchlist) takeReady() (next *follower) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.ready) > 0 {
		next, w.ready[0], w.ready = w.ready[0], nil, w.ready[1:]
		next.isReady = false
	}
	return next
}

// startTask runs task unless the watchlist is closed.
func (w *Watchlist) startTask(task func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lifetime.Err() == nil {
		w.tasks.Go(task)
	}
}

// Close ends every subscription, as Subscription.Close does, and makes Next return ErrClosed.
func (w *Watchlist) Close() {
	w.mutex.Lock()
	w.cancel()
	w.mutex.Unlock()
	_ = w.startup.Wait()
	w.tasks.Wait()
	var closes errgroup.Group
	closes.SetLimit(maxConcurrentCloses)
	w.mutex.Lock()
	followers := slices.Collect(maps.Values(w.followers))
	w.mutex.Unlock()
	for _, each := range followers {
		if subscription := each.subscription.Load(); subscription != nil {
			closes.Go(func() error { subscription.Close(); return nil })
		}
	}
	_ = closes.Wait()
}
