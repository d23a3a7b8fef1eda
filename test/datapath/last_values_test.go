package datapath_test

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/subscriber"
)

// retainValues takes subjects and payloads in turn.
func (n *testNetwork) retainValues(fields ...string) {
	ctx := n.ledger.NewContext()
	for pair := range slices.Chunk(fields, 2) {
		var err error
		n.lastSequence, err = n.publisher.PublishRetained(ctx, n.stream, pair[0], []byte(pair[1]))
		require.NoError(n.t, err)
	}
	require.NoError(n.t, n.publisher.Flush(ctx))
}

// readLastValues returns "SUBJECT=PAYLOAD" for each, and fails at a gap that is certain.
func (n *testNetwork) readLastValues(subjects ...string) (values []string) {
	n.t.Helper()
	request := n.newWatchRequest(streamName)
	request.StartAtLatest, request.Subjects = true, subjects
	watchlist, ctx := n.watch(request), n.ledger.NewContext()
	defer watchlist.Close()
	for {
		event, err := watchlist.Next(ctx)
		require.NoError(n.t, err)
		require.NoError(n.t, event.Err)
		switch event.Kind {
		case subscriber.EventLive:
			return values
		case subscriber.EventMessage:
			require.True(n.t, event.IsLastValue)
			values = append(values, fmt.Sprintf("%s=%s", event.Subject, event.Payload))
		case subscriber.EventGap:
			require.True(n.t, event.Gap.IsUncertain, event.Gap)
		}
	}
}

func TestLastValuesOutlastPublishersAndRelays(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	require.Empty(t, n.readLastValues())
	n.retainValues("eq.AAPL", "1", "eq.IBM", "2", "eq.GONE", "3", "eq.AAPL", "4", "eq.GONE", "")
	n.publishMessages(2, 1)
	require.Equal(t, []string{"eq.IBM=2", "eq.AAPL=4", "=2"}, n.readLastValues())
	require.Equal(t, []string{"eq.IBM=2"}, n.readLastValues("eq.IBM"))

	live := n.subscribeWith(n.newRequest())
	n.restartPublisher()
	n.restartPublisher()
	n.retainValues("fx.EUR", "5")
	n.requireMessages(live, [][]byte{[]byte("5")}) // The repeats are no news.
	n.openStandby()
	_, err := n.publisher.PublishWithSubject(n.ledger.NewContext(), n.stream, "eq.IBM", []byte("6"))
	require.NoError(t, err)
	require.NoError(t, n.publisher.Close())
	expected := []string{"eq.AAPL=4", "fx.EUR=5", "eq.IBM=6"}
	require.Equal(t, expected, n.readLastValues())

	for _, restarted := range n.relays {
		n.restartRelays(restarted)
		n.ledger.WaitUntil("the relay has the values from its peers", func() bool { return restarted.server.GetStatistics().HistoryBytes > 0 })
	}
	require.Equal(t, expected, n.readLastValues())
}

// Each payload is its message's index, so the values of any moment follow from the last of them.
func TestLastValuesJoinTheLiveFeedWithoutAGapOrDuplicate(t *testing.T) {
	const quietCount, busyCount, liveCount = 3000, 50, 2000
	n := startNetwork(t, networkOptions{})
	getSubject := func(index int) string {
		if index < quietCount {
			return fmt.Sprint("quiet.", index)
		}
		return fmt.Sprint("busy.", index%busyCount)
	}
	var isDone atomic.Bool
	var publishing errgroup.Group
	loaded := make(chan struct{})
	publishing.Go(func() (err error) {
		for index := 0; err == nil && !isDone.Load(); index++ {
			if _, err = n.publisher.PublishRetained(n.ctx, n.stream, getSubject(index), fmt.Appendf(nil, "%0200d", index)); index%100 == 0 && err == nil {
				err = n.publisher.Flush(n.ctx)
			}
			if index == quietCount+200 {
				close(loaded)
			}
		}
		return err
	})
	<-loaded
	for attempt := range 6 {
		request := n.newRequest()
		request.StartAtLatest, request.UseWebSocket = true, attempt%2 == 0
		subscription, ctx := n.subscribeWith(request), n.ledger.NewContext()
		previous := subscriber.Message{Payload: []byte("-1")}
		for count := range quietCount + busyCount + liveCount {
			message, err := subscription.Next(ctx)
			require.NoError(t, err, "attempt %d, message %d: %+v", attempt, count, subscription.GetStats())
			index, _ := strconv.Atoi(string(message.Payload))
			previousIndex, _ := strconv.Atoi(string(previous.Payload))
			require.True(t, index == previousIndex+1 || count == quietCount, "%d follows %d", index, previousIndex)
			require.Equal(t, count < quietCount+busyCount, message.IsLastValue)
			require.True(t, message.Sequence > previous.Sequence && !message.PublishedAt.Before(previous.PublishedAt))
			previous = message
		}
		stats := subscription.GetStats()
		require.Zero(t, stats.LossReports)
		subscription.Close()
	}
	isDone.Store(true)
	require.NoError(t, publishing.Wait())
}

func (n *testNetwork) newPastStream() wiretest.Stream {
	network := n.ledger.Client.NetworkID()
	return wiretest.Stream{Key: n.publisherConfig.Key, Network: network, Scope: protocol.GetStreamScope(network, n.getRoute()), ID: n.stream}
}

// publishInThePast gives every relay the run of a publisher that crashed at lastAt. Its values are of that hour and the one before.
func (n *testNetwork) publishInThePast(lastAt time.Time) {
	key, stream := n.publisherConfig.Key, n.newPastStream()
	secret, err := payloadkey.NewPublisherSecret(key, n.sponsor.ServiceKey.Public())
	require.NoError(n.t, err)
	run := stream.StartRun(wire.Run{Generation: wire.GetMinGeneration(lastAt.Add(-time.Hour)), ID: 1}, 0, false)
	frames := wire.EncodeControl(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{uint32(n.stream)}})
	builder := wire.BatchBuilder{RetainedAfter: run.GetNextHeader().FirstSequence - 1}
	for index, publishedAt := range []time.Time{lastAt.Add(-time.Hour), lastAt} {
		builder.AddMessage(wire.Message{Subject: fmt.Sprint("old.", index), Payload: []byte("0-0"), IsRetained: true})
		keyID, payloadKey := secret.DeriveKey(stream.Scope, payloadkey.GetHour(publishedAt))
		frames = append(frames, run.SignBatch(&builder, publishedAt, keyID, payloadKey)...)
	}
	frames = append(frames, run.SignHeartbeat(lastAt.Add(2*time.Hour))...)
	certificate, err := transport.NewCertificate(key)
	require.NoError(n.t, err)
	for _, target := range slices.Collect(maps.Values(n.relays)) {
		connection, err := relayclient.Dial(n.ctx, nil, &apiv1.RelayEndpoint{Address: target.listenerConfig.Address, NodeKey: target.listenerConfig.Key.Public().Bytes()}, certificate)
		require.NoError(n.t, err)
		require.NoError(n.t, connection.WriteFrames(frames))
		n.ledger.WaitUntil("the relay has the run", func() bool { return target.server.GetStatistics().ReceivedCount >= 2 })
		connection.Close()
	}
}

func TestIssuerGrantsTheKeysOfOldLastValuesAndNoOtherOldKey(t *testing.T) {
	t.Parallel()
	n, lastAt := newIdleNetwork(t, networkOptions{}), time.Now().Add(-100*time.Hour)
	n.publishInThePast(lastAt)
	// A majority answers first, with a frame that it recorded two hours earlier.
	recorded := n.newPastStream()
	recorded.KeyID = payloadkey.ID(payloadkey.GetHour(lastAt) - 2)
	run := recorded.StartFirstRun()
	proof := wire.NewHeadProof(run.SignPayloads(lastAt.Add(-2*time.Hour), "recorded"))
	require.Equal(t, []string{"old.0=0-0", "old.1=0-0"}, n.readLastValues())
	n.stopIssuers()
	for id, liar := range n.relays {
		liar.setFilter(func(frame wire.Frame) []byte {
			if frame.Type() == wire.TypeSubscribeAck && id <= relayCount/2+1 {
				return wire.EncodeControl(wire.TypeSubscribeAck, &apiv1.SubscribeAck{HeadProof: proof})
			}
			time.Sleep(200 * time.Millisecond)
			return frame
		})
	}
	n.startIssuers(0)
	n.waitForIssuers()

	pool, lastHour := issuerclient.NewPool(nil), payloadkey.GetHour(lastAt)
	defer pool.Close()
	listOldHours := func(missingHour payloadkey.Hour) (hours []payloadkey.Hour) {
		request := n.newRequest()
		session := pool.NewSession(request.Source.IssuerAddress, request.Source.ServiceKey, streamName, identity.GenerateKey())
		session.MissingKey.Store(uint64(missingHour))
		grant, err := session.RequestGrant(n.ledger.NewContext(), request.Token)
		require.NoError(t, err)
		for _, key := range grant.GetPayloadKeys() {
			if hour := payloadkey.ID(key.GetId()).GetHour(); hour < lastHour+98 {
				hours = append(hours, hour)
			}
		}
		return hours
	}
	n.ledger.WaitUntil("the issuer has asked the relays", func() bool { return len(listOldHours(lastHour)) > 0 })
	require.Equal(t, []payloadkey.Hour{lastHour - 1, lastHour}, listOldHours(lastHour-1))
	for _, other := range []payloadkey.Hour{0, lastHour - 2, lastHour + 1, lastHour + 2} {
		require.Empty(t, listOldHours(other))
	}
}

func TestLastValuesThatEveryRelayHasLostAreAGap(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.retainValues("eq.AAPL", "1")
	n.forgetLastMessages()
	request := n.newWatchRequest(streamName)
	request.StartAtLatest = true
	require.Equal(t, []string{streamName + " gap", streamName + " live"}, n.readEvents(n.watch(request), 2))
}

func TestStartAtEmptyRelaysReportsNoGapForEarlierMessages(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.forgetLastMessages()
	subscription, err := n.trySubscribe(n.ctx, subscriber.Config{}, n.newRequest())
	require.NoError(t, err)
	n.openPublisher()
	n.publishBatches(1)
	message, err := subscription.Next(n.ledger.NewContext())
	require.NoError(t, err)
	require.Equal(t, n.lastSequence, message.Sequence)
}
