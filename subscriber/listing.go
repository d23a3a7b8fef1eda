package subscriber

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// listing adds the streams of one wildcard to a watchlist. Only a stream's closure removes it, so a lagging issuer does no harm.
type listing struct {
	watchlist *Watchlist
	source    Source
	lister    *issuerclient.Lister
	errors    *follower
	// isOutdated asks for the names again, even if they are unchanged.
	isOutdated atomic.Bool
	digest     uint64
	// isStale is true if the last listing came from issuers without the ledger.
	isStale bool
}

// startSources adds the named streams before any wildcard can.
func (w *Watchlist) startSources() {
	var named []*follower
	for _, source := range w.request.Sources {
		if !protocol.IsWildcard(source.StreamName) {
			named = append(named, w.addFollowers(source, nil, true, source.StreamName)...)
		}
	}
	resumedNames := slices.AppendSeq(slices.Collect(maps.Keys(w.request.Cursors)), maps.Keys(w.request.lastValuesPositions))
	w.startup.Go(func() error { return w.subscribeAll(named) })
	for _, source := range w.request.Sources {
		if !protocol.IsWildcard(source.StreamName) {
			continue
		}
		l := &listing{watchlist: w, source: source, lister: w.client.issuers.NewLister(source.IssuerAddress, source.ServiceKey, source.listFallbackAddresses(), source.MinSerial)}
		l.errors = &follower{watchlist: w, source: source, listing: l}
		var resumed []*follower
		for _, name := range resumedNames { // A listing would omit a stream that was closed meanwhile.
			if protocol.MatchesName(source.StreamName, name) {
				resumed = append(resumed, w.addFollowers(source, l, true, name)...)
			}
		}
		w.startup.Go(func() error { return w.subscribeAll(resumed) })
		firstResult := make(chan error, 1)
		w.startup.Go(func() error { return <-firstResult })
		w.tasks.Go(func() { l.run(firstResult) })
	}
}

// addFollowers returns a follower for each of names that has none.
func (w *Watchlist) addFollowers(source Source, selector *listing, isFirst bool, names ...string) (added []*follower) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, source.StreamName = range names {
		if w.followers[source.StreamName] == nil {
			cursor, _ := w.closed.Peek(source.StreamName)
			next := &follower{
				watchlist: w, source: source, listing: selector, cursor: max(cursor, w.request.getStartCursors()[source.StreamName]),
				lastValues: w.request.lastValuesPositions[source.StreamName],
				isOriginal: isFirst && (w.request.Cursors == nil || w.request.StartAtLatest), isRequired: selector == nil && w.request.Cursors[source.StreamName] == 0,
			}
			w.followers[source.StreamName], added = next, append(added, next)
		}
	}
	return added
}

// subscribeAll makes the first attempt of each follower, and returns the first error of a required one.
func (w *Watchlist) subscribeAll(followers []*follower) error {
	var attempts errgroup.Group
	for _, next := range followers {
		if cursor := next.cursor; w.reserveAttempt() {
			attempts.Go(func() error {
				if err := next.subscribe(cursor, false); next.isRequired {
					return err
				}
				return nil
			})
		}
	}
	return attempts.Wait()
}

// run waits for no subscription, so that each stream which outlasts the interval between two listings is found.
func (l *listing) run(firstResult chan<- error) {
	w, status, failures := l.watchlist, ListingStatus{}, failureSeries{}
	for isFirst := true; isFirst || w.lifetime.Err() == nil; isFirst = false {
		response, err := l.requestNames()
		delay := retry.AddJitter(maxRetryDelay)
		var added []*follower
		if err == nil {
			delay = max(time.Duration(response.GetPollAfterMs())*time.Millisecond, issuerclient.MinListingDelay)
			added = w.addFollowers(l.source, l, isFirst || !status.HasSucceeded && w.request.StartAtLatest, response.GetNames()...)
			l.digest, status, failures = response.GetDigest(), ListingStatus{HasSucceeded: true}, failureSeries{}
			w.setListingStatus(l.source.StreamName, status)
			if response.GetStale() && !l.isStale {
				l.reportError(l.wrapError(ErrStaleListing))
			}
			l.isStale = response.GetStale()
		} else if err = l.wrapError(err); failures.addFailure(err) {
			status.Err = err
			w.setListingStatus(l.source.StreamName, status)
			l.reportError(err)
		}
		w.tasks.Go(func() {
			if _ = w.subscribeAll(added); isFirst {
				firstResult <- err
			}
		})
		_ = retry.Sleep(w.lifetime, delay)
	}
}

func (l *listing) wrapError(err error) error {
	return fmt.Errorf("list the streams of %q: %w", l.source.StreamName, err)
}

func (l *listing) reportError(err error) {
	l.errors.failure.Store(&err)
	l.errors.markReady()
}

// requestNames retries until the watchlist's timeout, except after a refusal.
func (l *listing) requestNames() (response *apiv1.ListAdmittedStreamsResponse, err error) {
	w, source := l.watchlist, l.source
	if l.isOutdated.Swap(false) {
		l.digest = 0
	}
	request := &apiv1.ListAdmittedStreamsRequest{KnownDigest: l.digest}
	request.Prefix, _ = protocol.CutWildcard(source.StreamName)
	ctx, cancel := context.WithTimeout(w.lifetime, w.request.Timeout)
	defer cancel()
	for attempt := 0; ; attempt++ {
		if request.Token, err = w.request.getToken(ctx); err == nil {
			response, err = l.lister.ListStreams(ctx, request)
		}
		if err == nil || findRefusal(err) != nil || retry.Sleep(ctx, retry.GetDelay(attempt, minGrantInterval, maxUrgentGrantInterval)) != nil {
			return response, err
		}
	}
}
