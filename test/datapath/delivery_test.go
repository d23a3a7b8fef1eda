package datapath_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

func TestSubjectPatternsSelectMessages(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	request := n.newRequest()
	request.Subjects = []string{"eq.*", "fx.>"}
	subscription := n.subscribeWith(request)
	for _, subject := range []string{"", "eq", "eq.AAPL", "eq.AAPL.bid", "bond.US", "fx.EUR.USD"} {
		_, err := n.publisher.PublishWithSubject(n.ctx, n.stream, subject, []byte(subject))
		require.NoError(t, err)
	}
	require.Equal(t, "fx.EUR.USD", n.requireMessages(subscription, [][]byte{[]byte("eq.AAPL"), []byte("fx.EUR.USD")}).Subject)
}

func TestSubscriptionStartsWhereRequested(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	earlier := n.publishToAllRelays(20, 8)
	latestRequest, afterRequest := n.newRequest(), n.newRequest()
	latestRequest.StartAtLatest, afterRequest.AfterSequence = true, n.lastSequence-5
	atNext, atLatest, resumed := n.subscribeWith(n.newRequest()), n.subscribeWith(latestRequest), n.subscribeWith(afterRequest)
	n.requireMessages(atLatest, earlier[19:])
	n.requireMessages(resumed, earlier[15:])
	later := n.publishMessages(2, 8)
	for _, subscription := range []*subscriber.Subscription{atNext, atLatest, resumed} {
		n.requireMessages(subscription, later)
	}

	afterRequest.AfterSequence = n.lastSequence + 1000
	n.waitForState(n.subscribeWith(afterRequest), subscriber.StateAhead)
}

func TestGapIsReportedThoughOneRelayIsUnreachable(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute, relayLimits: relay.Limits{StreamHistoryBytes: 1 << 20, TotalHistoryBytes: 1 << 20}})
	first, primary := n.subscribe()
	first.Close()
	request := n.newRequest()
	request.AfterSequence = n.lastSequence
	payloads := n.publishToAllRelays(400, publisher.MaxPayloadSize)
	for _, trimmed := range n.relays {
		n.ledger.WaitUntil("the history is trimmed", func() bool { return trimmed.server.GetStatistics().HistoryBytes < 2<<20 })
	}
	n.relays[primary.id%relayCount+1].setFilter(dropFrame)

	subscription := n.subscribeWith(request)
	gap := n.requireGap(subscription)
	require.Equal(t, request.AfterSequence, gap.After)
	require.False(t, gap.IsUncertain)
	require.Less(t, int(gap.Through-gap.After), len(payloads))
	n.requireMessages(subscription, payloads[gap.Through-gap.After:])
}

func TestBurstReachesReaderThatPauses(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	const messageCount, payloadSize = 4000, 8 << 10
	published := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < messageCount && err == nil; index++ {
			_, err = n.publisher.Publish(n.ctx, n.stream, fmt.Appendf(nil, "%0*d", payloadSize, index))
		}
		published <- err
	}()
	n.ledger.WaitUntil("the queue is nearly full", func() bool { return subscription.GetStats().Bytes > 3<<20 })
	require.Never(t, func() bool { return subscription.GetStats().Bytes > 5<<20 }, time.Second, 50*time.Millisecond)
	for index := range messageCount {
		n.requireMessages(subscription, [][]byte{fmt.Appendf(nil, "%0*d", payloadSize, index)})
	}
	require.NoError(t, <-published)
}

func requireDeliveryAcrossClose(t *testing.T, n *testNetwork, subscription *subscriber.Subscription, payloads [][]byte) {
	t.Helper()
	n.closeStream()
	n.requireMessages(subscription, payloads)
	_, err := subscription.Next(n.ctx)
	require.ErrorIs(t, err, subscriber.ErrUnknownStream)
}

func TestClosedStreamDeliversConfirmedMessagesFirst(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	payloads := n.publishMessages(7000, 1000)
	requireDeliveryAcrossClose(t, n, subscription, payloads)
}

func TestPrimaryCannotWithholdTheEndOfClosedStream(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, primary := n.subscribe()
	primary.setFilter(concealStream)
	payloads := n.publishMessages(3, 8)
	requireDeliveryAcrossClose(t, n, subscription, payloads)
}

func TestBadRequestsNameTheirCause(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	for _, test := range []struct {
		alter    func(*subscriber.Request)
		expected error
	}{
		{func(r *subscriber.Request) { r.Token = "" }, subscriber.ErrDenied},
		{func(r *subscriber.Request) { r.Source.StreamName = "missing" }, subscriber.ErrUnknownStream},
		{func(r *subscriber.Request) { r.Source.ServiceKey = identity.GenerateKey().Public() }, subscriber.ErrUntrusted},
		{func(r *subscriber.Request) { r.Subjects = []string{"eq.A*"} }, subscriber.ErrInvalidRequest},
		{func(r *subscriber.Request) { r.StartAtLatest, r.AfterSequence = true, 1 }, subscriber.ErrInvalidRequest},
	} {
		request := n.newRequest()
		test.alter(&request)
		_, err := n.trySubscribe(n.ctx, subscriber.Config{}, request)
		require.ErrorIs(t, err, test.expected)
	}

	n.stopIssuers()
	ctx, cancel := context.WithTimeout(n.ctx, time.Second)
	defer cancel()
	_, err := n.trySubscribe(ctx, subscriber.Config{}, n.newRequest())
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, n.newRequest().Source.IssuerAddress)
}

func TestStatusNamesEachWait(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	subscription, _ := n.subscribe()
	n.waitForState(subscription, subscriber.StateLive)
	require.NoError(t, n.publisher.Close())
	n.waitForState(subscription, subscriber.StateNoPublisher)
	for _, stopped := range n.relays {
		require.NoError(t, stopped.server.Close())
	}
	n.waitForState(subscription, subscriber.StateUnreachable)
	require.Error(t, subscription.GetStatus().Cause)

	blocked := make(chan error)
	go func() { _, err := subscription.Next(n.ctx); blocked <- err }()
	subscription.Close()
	require.ErrorIs(t, <-blocked, subscriber.ErrClosed)
}
