package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/subscriber"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

const (
	watchedPrefix = "watched/"
	// watcherCount is high enough that some prefer each issuer. Every other one resumes from its cursors every few seconds.
	watcherCount = 12
)

// watchlistProbe has wildcards whose streams come and go.
type watchlistProbe struct {
	*run
	// unreachableAddress is the relay that no watcher can dial.
	unreachableAddress atomic.Value
}

func (p *watchlistProbe) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if p.unreachableAddress.Load() == address {
		return nil, errors.New("the probe has cut this relay off")
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// startSecondIssuer returns a daemon that no watcher's source names.
func (p *watchlistProbe) startSecondIssuer(ctx context.Context) (*cluster.Process, error) {
	d, address := p.sponsor, p.AllocateAddress()
	second := p.NewDaemon("second-issuer", "sponsor", "run", "--service-key", "service.key", "--token-secret", "token.secret", "--issuer-listen-address", address, "--issuer-index", "1")
	p.IdentifyClient(second)
	return second, errors.Join(p.runLedgerCommand("sponsor", "register", "--sponsor-key", "sponsor.key", "--service", d.serviceKey.Public().String(),
		"--issuer", d.issuerAddress+","+address, "--sentinel", d.sentinelAddress), second.Start(), p.waitUntilReady(ctx, second))
}

// startWatcher returns once the first Watch has, and records one history.Watchlist until ctx ends.
func (p *watchlistProbe) startWatcher(ctx context.Context, index int) error {
	subscribers, random := subscriber.NewClient(subscriber.Config{Dial: p.dial}), p.newRandom("watcher", index)
	request := subscriber.WatchRequest{Sources: []subscriber.Source{p.streams[0].source}}
	request.Sources[0].StreamName = watchedPrefix + "*"
	request.RefreshToken = func(context.Context) (string, error) {
		return signToken(*p.sponsor.tokenSecret.Load(), fmt.Sprint("watcher-", index), watchedPrefix+"*", tokenLifetime)
	}
	watchlist, err := subscribers.Watch(ctx, request)
	if err != nil {
		return err
	}
	record := &history.Watchlist{Kind: []string{"lasting", "resuming"}[index%2], StartedAt: p.getElapsed(), Readers: map[string]*history.Reader{}}
	appendRecord(p.run, &p.history.Watchlists, record)
	p.background.Go(func() {
		defer subscribers.Close()
		for ctx.Err() == nil {
			lifetime := time.Duration(math.MaxInt64)
			if index%2 == 1 {
				lifetime = drawDuration(random, time.Second, 10*time.Second)
			}
			p.recordEvents(ctx, watchlist, record, lifetime)
			request.Cursors = watchlist.GetCursors()
			go watchlist.Close()
			watchlist, _ = subscribers.StartWatch(request) // Watch has validated the request.
		}
		watchlist.Close()
	})
	return nil
}

func (p *watchlistProbe) recordEvents(ctx context.Context, watchlist *subscriber.Watchlist, record *history.Watchlist, lifetime time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	isSubscribed := map[string]bool{}
	for event, err := watchlist.Next(ctx); err == nil; event, err = watchlist.Next(ctx) {
		p.mutex.Lock()
		reader := record.Readers[event.StreamName]
		if reader == nil {
			reader = &history.Reader{Kind: record.Kind + " watchlist's", IsComplete: true}
			reader.Stream, reader.SubscribedAt, record.Readers[event.StreamName] = event.StreamName, record.StartedAt, reader
		}
		p.mutex.Unlock()
		switch {
		case event.Kind == subscriber.EventMessage:
			p.recordResult(&reader.Subscription, event.Message, nil)
		case event.Kind == subscriber.EventGap:
			p.recordResult(&reader.Subscription, event.Message, event.Gap)
		case errors.Is(event.Err, subscriber.ErrUnknownStream) && !isSubscribed[event.StreamName]: // This reports the rest of the stream as missed.
			p.recordResult(&reader.Subscription, event.Message, &subscriber.GapError{After: event.Cursor, Through: math.MaxInt64, IsUncertain: true})
		}
		isSubscribed[event.StreamName] = event.Kind != subscriber.EventError
	}
}

// runWatchedStream creates a stream, publishes to it for a little over two listings, and closes it.
func (p *watchlistProbe) runWatchedStream(ctx context.Context, index int) error {
	s := &recordedStream{run: p.run, name: fmt.Sprint(watchedPrefix, index), random: p.newRandom("watched", index)}
	s.publisher = p.NewProcess(fmt.Sprint("watched-", index), publisherCommand, "--stream", s.name, "--rate", fmt.Sprint(20*p.rateFactor))
	var err error
	s.publisher.Binary, err = os.Executable()
	if err = errors.Join(err, s.createStream()); err != nil {
		return err
	}
	open := history.Interval{Start: p.getElapsed()}
	if err := s.startRun(); err != nil {
		return err
	}
	sleepFor(ctx, history.MaxListingTime+drawDuration(s.random, 0, 4*time.Second))
	err = errors.Join(s.closeRun(ctx, s.publisher), readPublisherRecord(s.getRecordPath(0), p.startTime, s.runs[0]))
	open.End = p.getElapsed()
	appendRecord(p.run, &p.history.RecordedRuns, s.runs[0])
	appendRecord(p.run, &p.history.WatchedStreams, history.WatchedStream{Name: s.name, Interval: open})
	return errors.Join(err, p.runLedgerCommand("stream", "close", s.name, "--sponsor-key", "sponsor.key"))
}

// addUnreachableStream creates a stream with one relay, which the watchers then cannot dial.
func (p *watchlistProbe) addUnreachableStream(ctx context.Context, index int) error {
	name := fmt.Sprint(watchedPrefix, "unreachable-", index)
	defer p.startFault("unreachable stream", name)()
	if err := p.runLedgerCommand("stream", "create", name, "--pay-per-epoch", "500", "--funding", "1000000", "--relay-count", "1",
		"--sponsor-key", "sponsor.key", "--publisher", deriveKey(name).Public().String()); err != nil {
		return err
	}
	return p.waitUntil(ctx, name+" has its relay", recoveryTimeout, func() bool {
		created, _ := p.ledger.GetStreamByName(ctx, 1, name)
		route, _ := p.ledger.GetStreamRoute(ctx, client.StreamID(created.GetId()))
		for _, relay := range route.GetRelays() {
			p.unreachableAddress.Store(relay.GetAddress())
			return relay.GetRelayId() != 0
		}
		return false
	})
}

// injectIssuerFaults keeps one issuer current and running.
func (p *watchlistProbe) injectIssuerFaults(ctx, scheduleCtx context.Context, second *cluster.Process) error {
	var links []cluster.Link
	for _, node := range p.listNodes() {
		links = append(links, cluster.Link{From: second, To: node.Process}, cluster.Link{From: node.Process, To: second})
	}
	for index := 0; scheduleCtx.Err() == nil; index++ {
		end, heal := p.startFault("issuer partition from the ledger", second.Name), p.BlockLinks(links)
		sleepFor(scheduleCtx, 2*history.MaxListingTime)
		heal()
		end()
		if err := p.addUnreachableStream(ctx, index); err != nil {
			return err
		}
		sleepFor(scheduleCtx, 2*history.MaxListingTime)
		end = p.startFault("sponsor daemon kill", "sponsor")
		if err := errors.Join(p.restartSponsor(ctx, 2*history.MaxListingTime), p.waitUntilReady(ctx, p.sponsor.Process)); err != nil {
			return err
		}
		end()
	}
	return nil
}

// probeWatchlists opens and closes streams of a wildcard while, in turn, an issuer lacks the ledger, another stream is out of
// reach, and the issuer of the wildcard's source is down.
func (r *run) probeWatchlists(ctx context.Context) error {
	p := &watchlistProbe{run: r}
	second, err := p.startSecondIssuer(ctx)
	for index := 0; index < watcherCount && err == nil; index++ {
		err = p.startWatcher(ctx, index)
	}
	if err != nil {
		return err
	}
	scheduleCtx, endSchedule := context.WithTimeout(ctx, r.probeDuration)
	defer endSchedule()
	var group errgroup.Group
	group.Go(func() error { return p.injectIssuerFaults(ctx, scheduleCtx, second) })
	for index := 0; sleepFor(scheduleCtx, 2*time.Second); index++ {
		group.Go(func() error { return p.runWatchedStream(ctx, index) })
	}
	err = group.Wait()
	_ = r.waitUntil(ctx, "the watchlists have every message", recoveryTimeout, func() bool { // The check names what is missing.
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return !slices.ContainsFunc(history.Check(&r.history), func(violation history.Violation) bool { return violation.Check == "watchlists" })
	})
	return err
}
