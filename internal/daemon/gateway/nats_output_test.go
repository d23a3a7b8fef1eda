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

func TestFullStoreDiscardsOldestReplay(t *testing.T) {
	t.Parallel()
	const maxStoreSize, messageCount = 1 << 20, 200
	embedded, err := server.NewServer(&server.Options{DontListen: true, NoSigs: true, JetStream: true, JetStreamMaxStore: maxStoreSize, StoreDir: t.TempDir()})
	require.NoError(t, err)
	embedded.Start()
	defer embedded.WaitForShutdown()
	defer embedded.Shutdown()
	require.True(t, embedded.ReadyForConnections(time.Minute))
	connection, err := nats.Connect("", nats.InProcessServer(embedded), nats.Timeout(time.Minute))
	require.NoError(t, err)
	defer connection.Close()
	config := Config{NATS: NATSConfig{Prefix: "streamjury", ReplayRetention: time.Hour}, Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	output := &natsOutput{gateway: &gateway{Config: config, maxStoreSize: maxStoreSize}, connection: connection}
	stored, err := output.openReplayStream(t.Context())
	require.NoError(t, err)
	client, err := jetstream.New(connection, jetstream.WithDefaultTimeout(time.Minute))
	require.NoError(t, err)
	for range messageCount {
		_, err := client.Publish(t.Context(), "streamjury.out.quotes._", make([]byte, 16_000))
		require.NoError(t, err)
		require.NoError(t, output.trimReplay(t.Context(), client))
	}
	stored, err = client.Stream(t.Context(), stored.CachedInfo().Config.Name)
	require.NoError(t, err)
	require.EqualValues(t, messageCount, stored.CachedInfo().State.LastSeq)
	require.Greater(t, stored.CachedInfo().State.Bytes, uint64(maxStoreSize/2))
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
