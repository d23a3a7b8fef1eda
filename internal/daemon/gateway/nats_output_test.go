package gateway

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/subscriber"
)

const maxTestStoreSize = 1 << 20

// newReplayOutput returns an output whose embedded JetStream has an empty replay stream, and a limit of maxTestStoreSize.
func newReplayOutput(t *testing.T) (*natsOutput, jetstream.JetStream) {
	embedded, err := server.NewServer(&server.Options{DontListen: true, NoSigs: true, JetStream: true, JetStreamMaxStore: maxTestStoreSize, StoreDir: t.TempDir()})
	require.NoError(t, err)
	embedded.Start()
	t.Cleanup(embedded.WaitForShutdown)
	t.Cleanup(embedded.Shutdown)
	require.True(t, embedded.ReadyForConnections(time.Minute))
	connection, err := nats.Connect("", nats.InProcessServer(embedded), nats.Timeout(time.Minute))
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	config := Config{NATS: NATSConfig{Prefix: "streamjury", ReplayRetention: time.Hour}, Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	output := &natsOutput{gateway: &gateway{Config: config, maxStoreSize: maxTestStoreSize}, connection: connection}
	_, err = output.openReplayStream(t.Context())
	require.NoError(t, err)
	client, err := jetstream.New(connection, jetstream.WithDefaultTimeout(time.Minute))
	require.NoError(t, err)
	return output, client
}

func TestFullStoreDiscardsOldestReplay(t *testing.T) {
	t.Parallel()
	const messageCount = 200
	output, client := newReplayOutput(t)
	for range messageCount {
		_, err := client.Publish(t.Context(), "streamjury.out.quotes._", make([]byte, 16_000))
		require.NoError(t, err)
		require.NoError(t, output.trimReplay(t.Context(), client))
	}
	stored, err := client.Stream(t.Context(), output.NATS.getJetStreamName())
	require.NoError(t, err)
	require.EqualValues(t, messageCount, stored.CachedInfo().State.LastSeq)
	require.Greater(t, stored.CachedInfo().State.Bytes, uint64(maxTestStoreSize/2))
}

func TestSessionDiscardsOldestReplayBeforeItsFirstMessage(t *testing.T) {
	t.Parallel()
	output, client := newReplayOutput(t)
	publishMessage := func() error {
		_, err := client.Publish(t.Context(), "streamjury.out.quotes._", make([]byte, 16_000))
		return err
	}
	var err error
	for err == nil {
		err = publishMessage()
	}
	require.ErrorContains(t, err, "insufficient resources")
	output.index = &replayIndex{entries: map[string]replayEntry{}}
	session := &outputSession{natsOutput: output}
	require.NoError(t, session.openReplay(t.Context(), nil, func(error) {}))
	require.NoError(t, publishMessage())
}

func TestLastValuesWaitForStartOfOutput(t *testing.T) {
	service := &latestService{natsOutput: &natsOutput{gateway: new(gateway)}}
	subscription := &latestSubscription{streamName: "quotes", requests: make([]latestRequest, 1)}
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, service.waitForOutput(expired, subscription), context.Canceled)

	session := &outputSession{natsOutput: service.natsOutput, streams: map[string]*outputStream{}}
	_, err := session.ensureStream(t.Context(), &subscriber.Event{Kind: subscriber.EventSubscribed, StreamName: "quotes", Cursor: 7})
	require.NoError(t, err)
	require.NoError(t, service.waitForOutput(expired, subscription))
	subscription.table = lastValueTable{isLive: true, cursor: 6}
	service.answerRequestsLocked(subscription)
	require.Len(t, subscription.requests, 1, "an answer through 6 would omit message 7")
}

func TestOnlyGainingClientGetsMoreTime(t *testing.T) {
	start := time.Now()
	progress := backlogProgress{requestedAt: start, minLags: map[string]time.Duration{}}
	for _, step := range []struct {
		publishedAt, sentAt time.Duration
		expected            bool
	}{{-9, 1, true}, {-8, 20, true}, {1, 21, false}, {3, 22, true}, {4, 24, false}, {6, 25, false}, {8, 26, true}} {
		next := &subscriber.Event{Kind: subscriber.EventMessage, Message: subscriber.Message{PublishedAt: start.Add(step.publishedAt * time.Second)}}
		require.Equal(t, step.expected, progress.recordEvent(next, start.Add(step.sentAt*time.Second)), step)
	}
}
