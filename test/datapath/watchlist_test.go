package datapath_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// watchedNetwork has a second publisher, of every stream that begins with "scores/".
type watchedNetwork struct {
	*testNetwork
	scores *publisher.Publisher
	routes []*apiv1.StreamRoute
}

func newWatchedNetwork(t *testing.T, names ...string) *watchedNetwork {
	n := &watchedNetwork{testNetwork: newNetwork(t, networkOptions{})}
	n.routes = []*apiv1.StreamRoute{n.getRoute()}
	config := n.publisherConfig
	config.StateDirectory, config.StreamNames = "", []string{"scores/*"}
	var err error
	n.scores, err = publisher.Open(n.ctx, config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = n.scores.Close() }) // publishScore has checked every confirmation.
	for _, name := range names {
		n.addStream(name)
	}
	n.ledger.WaitUntil("every issuer lists the streams", func() bool { return n.countListedStreams() == issuerCount*(len(names)+1) })
	return n
}

func (n *watchedNetwork) countListedStreams() (count int) {
	for _, running := range n.issuers {
		client := apiv1connect.NewIssuerServiceClient(http.DefaultClient, running.browserURL)
		response, _ := client.ListAdmittedStreams(n.ctx, &apiv1.ListAdmittedStreamsRequest{Token: n.newToken(issuer.Claims{})})
		count += len(response.GetNames())
	}
	return count
}

func (n *watchedNetwork) addStream(name string) protocol.StreamID {
	id := n.ledger.AddStream(n.sponsor, &apiv1.StreamSettings{Name: name, PublisherKey: n.publisherConfig.Key.Public().Bytes(), RelayCount: relayCount, PayPerEpoch: 100, DeadlineMs: n.deadline.Milliseconds()})
	var route *apiv1.StreamRoute
	n.ledger.WaitUntil("every position is filled", func() bool {
		route, _ = n.ledger.Client.GetStreamRoute(n.ctx, id)
		return route != nil && !slices.ContainsFunc(route.GetRelays(), func(endpoint *apiv1.RelayEndpoint) bool { return endpoint.GetRelayId() == 0 })
	})
	n.routes = append(n.routes, route)
	n.setRoutes(n.routes...)
	return id
}

func (n *watchedNetwork) findScore(name string) (id protocol.StreamID) {
	n.ledger.WaitUntil("the publisher has the stream", func() bool { id, _ = n.scores.FindStream(name); return id != 0 })
	return id
}

func (n *watchedNetwork) closeScore(name string) {
	n.ledger.Submit(n.sponsor.Key, transaction.NewBody(&apiv1.CloseStream{StreamId: uint32(n.findScore(name))}))
	n.routes = slices.DeleteFunc(n.routes, func(route *apiv1.StreamRoute) bool { return route.GetName() == name })
	n.setRoutes(n.routes...)
	n.ledger.WaitUntil("the publisher drops the stream", func() bool { _, err := n.scores.FindStream(name); return err != nil })
}

func (n *watchedNetwork) publishScore(name, payload string) {
	id, ctx := n.findScore(name), n.ledger.NewContext()
	sequence, err := n.scores.Publish(ctx, id, []byte(payload))
	require.NoError(n.t, err)
	require.NoError(n.t, n.scores.WaitForConfirmation(ctx, id, sequence))
}

func (n *testNetwork) newWatchRequest(patterns ...string) subscriber.WatchRequest {
	request := subscriber.WatchRequest{Request: n.newRequest()}
	for _, request.Source.StreamName = range patterns {
		request.Sources = append(request.Sources, request.Source)
	}
	return request
}

func (n *testNetwork) tryWatch(config subscriber.Config, request subscriber.WatchRequest) (*subscriber.Watchlist, error) {
	client := subscriber.NewClient(config)
	n.t.Cleanup(client.Close)
	watchlist, err := client.Watch(n.ledger.NewContext(), request)
	if err == nil {
		n.t.Cleanup(watchlist.Close)
	}
	return watchlist, err
}

func (n *testNetwork) watch(request subscriber.WatchRequest) *subscriber.Watchlist {
	watchlist, err := n.tryWatch(subscriber.Config{}, request)
	require.NoError(n.t, err)
	return watchlist
}

// readEvents describes the next count events other than EventSubscribed and ErrStaleListing, which any ledger stall of 2 s causes.
func (n *testNetwork) readEvents(watchlist *subscriber.Watchlist, count int) (descriptions []string) {
	n.t.Helper()
	for ctx := n.ledger.NewContext(); len(descriptions) < count; {
		event, err := watchlist.Next(ctx)
		require.NoError(n.t, err, "after %q", descriptions)
		switch {
		case event.Kind == subscriber.EventMessage:
			descriptions = append(descriptions, fmt.Sprintf("%s %s", event.StreamName, event.Payload))
		case errors.Is(event.Err, subscriber.ErrUnknownStream):
			descriptions = append(descriptions, event.StreamName+" closed")
		case event.Kind != subscriber.EventSubscribed && !errors.Is(event.Err, subscriber.ErrStaleListing):
			descriptions = append(descriptions, event.StreamName+" "+string(event.Kind))
		}
	}
	return descriptions
}

func TestWildcardFollowsExactlyTheAdmittedStreams(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t, "scores/a1", "scores/b1")
	n.publishScore("scores/a1", "earlier")
	request := n.newWatchRequest("scores/*", "scores/a*")
	var err error
	request.Token, err = issuer.NewToken(tokenSecret, issuer.Claims{Subject: "test", Streams: []string{"scores/a*", streamName}, Expiry: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	request.StartAtLatest = true // Unlike a live start, it cannot depend on whether the primary has the earlier message yet.
	watchlist := n.watch(request)
	require.Equal(t, []string{"scores/a1 earlier", "scores/a1 live"}, n.readEvents(watchlist, 2))

	n.publishMessages(1, 8)
	n.publishScore("scores/b1", "not admitted")
	n.addStream("scores/a2")
	n.publishScore("scores/a2", "first")
	n.publishScore("scores/a2", "second")
	require.Equal(t, []string{"scores/a2 first", "scores/a2 second"}, n.readEvents(watchlist, 2), "a new stream starts with its first message")

	n.closeScore("scores/a1")
	n.addStream("scores/a1")
	n.publishScore("scores/a1", "reopened")
	require.Equal(t, "scores/a1 closed", n.readEvents(watchlist, 1)[0])
	n.ledger.WaitUntil("the new stream of the name is followed", func() bool { return n.readEvents(watchlist, 1)[0] == "scores/a1 reopened" })
	require.ElementsMatch(t, []string{"scores/a1", "scores/a2"}, slices.Collect(maps.Keys(watchlist.GetCursors())))

	request.Sources = n.newWatchRequest("scores/b*").Sources
	_, err = n.tryWatch(subscriber.Config{}, request)
	require.ErrorIs(t, err, subscriber.ErrDenied)
	_, err = n.tryWatch(subscriber.Config{}, n.newWatchRequest("scores/*", "mistyped"))
	require.ErrorIs(t, err, subscriber.ErrUnknownStream)
}

func TestWatchlistResumesEveryStreamFromItsCursors(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t, "scores/busy", "scores/quiet", "scores/closed")
	request := n.newWatchRequest("scores/*")
	first := n.watch(request)
	n.publishScore("scores/busy", "1")
	n.publishScore("scores/busy", "2")
	require.Equal(t, []string{"scores/busy 1"}, n.readEvents(first, 1))
	request.Cursors = first.GetCursors()
	first.Close()
	_, err := first.Next(n.ctx)
	require.ErrorIs(t, err, subscriber.ErrClosed)

	n.publishScore("scores/quiet", "1")
	n.closeScore("scores/closed")
	n.addStream("scores/new")
	n.publishScore("scores/new", "1")
	require.ElementsMatch(t, []string{"scores/busy 2", "scores/quiet 1", "scores/closed closed", "scores/new 1"}, n.readEvents(n.watch(request), 4))
}

func TestWatchlistOutlastsItsIssuers(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t, "scores/1")
	request := n.newWatchRequest("scores/*")
	watchlist := n.watch(request)
	n.stopIssuers()
	n.addStream("scores/2")
	n.publishScore("scores/2", "during the outage")
	n.publishScore("scores/1", "flows")
	require.Equal(t, []string{"scores/1 flows"}, n.readEvents(watchlist, 1))
	n.startIssuers(0)
	n.ledger.WaitUntil("the new stream is followed", func() bool { return n.readEvents(watchlist, 1)[0] == "scores/2 during the outage" })
}

func TestBacklogOfOneStreamIsBoundedAndDelaysNoOther(t *testing.T) {
	t.Parallel()
	const bufferSize, messageCount = 256 << 10, 4000
	n := newWatchedNetwork(t, "scores/1")
	watchlist, err := n.tryWatch(subscriber.Config{BufferSize: bufferSize}, n.newWatchRequest(streamName, "scores/1"))
	require.NoError(t, err)
	unread, err := n.trySubscribe(n.ctx, subscriber.Config{BufferSize: bufferSize}, n.newRequest())
	require.NoError(t, err)
	payloads := n.publishToAllRelays(messageCount, 500)
	n.publishScore("scores/1", "goal")
	require.Less(t, unread.GetStats().Bytes, uint64(bufferSize))
	n.requireMessages(unread, payloads)
	for eventCount := 1; n.readEvents(watchlist, 1)[0] != "scores/1 goal"; eventCount++ {
		require.Less(t, eventCount, messageCount/2)
		time.Sleep(10 * time.Millisecond) // The confirmation does not wait for the watchlist's own relay.
	}

	_, err = n.tryWatch(subscriber.Config{MaxSubscriptions: 1}, n.newWatchRequest(streamName, "scores/1"))
	require.ErrorIs(t, err, subscriber.ErrTooManyStreams)
}

func TestSinceStartsAtItsTimeOrReportsAGap(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	early := n.publishBatches(3)
	request := n.newRequest()
	request.Since = time.Now().Add(-time.Hour)
	lastEarly := n.requireMessages(n.subscribeWith(request), early)

	request.Since = lastEarly.PublishedAt.Add(time.Microsecond)
	subscription := n.subscribeWith(request)
	request.AfterSequence = subscription.GetCursor()
	subscription = n.subscribeWith(request) // Since still applies.
	late := n.publishBatches(2)
	require.Equal(t, n.requireMessages(subscription, late).Sequence, subscription.GetCursor())

	require.NoError(t, n.publisher.Close())
	n.restartRelays(slices.Collect(maps.Values(n.relays))...)
	n.openPublisher()
	afterLoss := n.publishBatches(1)
	subscription = n.subscribeWith(request)
	require.True(t, n.requireGap(subscription).IsUncertain)
	request.Since = n.requireMessages(subscription, afterLoss).PublishedAt.Add(time.Microsecond)
	n.requireMessages(n.subscribeWith(request), n.publishBatches(1)) // A batch before Since shows that the gap is earlier too.
}

func TestSinceSkipsOnlyWhatABatchProvesToBeEarlier(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, primary := n.subscribe()
	request := n.newRequest()
	request.Since = n.requireMessages(subscription, n.publishToAllRelays(400, 10_000)).PublishedAt.Add(time.Microsecond)
	late := slices.Concat(n.publishToAllRelays(1, 8), n.publishToAllRelays(20, 10_000))
	subscription = n.subscribeWith(request)
	n.requireMessages(subscription, late)
	require.Less(t, subscription.GetStats().Bytes, uint64(400_000), "the relay skips the earlier history")

	// The primary's first batch is then later than Since.
	var batchCount atomic.Int64
	primary.setFilter(func(frame wire.Frame) []byte {
		if frame.Type() == wire.TypeBatch && batchCount.Add(1) <= 5 {
			return nil
		}
		return frame
	})
	n.requireMessages(n.subscribeWith(request), late)
}

func TestResumeReportsAClosedOrReplacedStreamThatHadNoMessage(t *testing.T) {
	t.Parallel()
	n := newWatchedNetwork(t, "scores/closed", "scores/replaced", "scores/kept")
	var requests []subscriber.WatchRequest
	for _, start := range []subscriber.Request{{}, {Since: time.Now()}, {StartAtLatest: true}} {
		request := n.newWatchRequest("scores/*")
		request.Since, request.StartAtLatest = start.Since, start.StartAtLatest
		first := n.watch(request)
		if start.StartAtLatest {
			n.readEvents(first, 3)
		}
		request.Cursors = first.GetCursors()
		first.Close()
		requests = append(requests, request)
	}
	n.replaceScores()
	for _, request := range requests {
		require.ElementsMatch(t, replacedScoreEvents, n.readEvents(n.watch(request), len(replacedScoreEvents)))
	}
}

var replacedScoreEvents = []string{"scores/closed closed", "scores/replaced gap", "scores/replaced new", "scores/kept 1", "scores/kept 2"}

func (n *watchedNetwork) replaceScores() {
	for _, name := range []string{"scores/closed", "scores/replaced"} {
		n.publishScore(name, "missed")
		n.closeScore(name)
	}
	n.addStream("scores/replaced")
	n.publishScore("scores/replaced", "new")
	n.publishScore("scores/kept", "1")
	n.publishScore("scores/kept", "2")
	n.ledger.WaitUntil("every issuer has the changes", func() bool { return n.countListedStreams() == issuerCount*len(n.routes) })
}
