//go:build linux

package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"github.com/stretchr/testify/require"
)

func TestNothingIsAcknowledgedWithoutMajority(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, "direct", "durable")
	direct := n.startGateway("direct", "--publish", "direct", "--timeout", "3s")
	bridge := n.startGateway("bridge", "--publish", "durable", "--jetstream-source", "FEED")
	client, err := jetstream.New(connectNATS(t, bridge.natsAddress))
	require.NoError(t, err)
	source, err := client.CreateStream(t.Context(), jetstream.StreamConfig{Name: "FEED", Subjects: []string{"streamjury.in.>"}, Retention: jetstream.WorkQueuePolicy})
	require.NoError(t, err)
	isAcknowledged := func() bool {
		info, err := source.Info(t.Context())
		require.NoError(t, err)
		return info.State.Msgs == 0
	}
	storeMessage := func() {
		_, err := client.Publish(t.Context(), "streamjury.in.durable", nil)
		require.NoError(t, err)
	}
	storeMessage()
	waitUntil(t, "the first message is acknowledged", isAcknowledged)
	waitUntil(t, "a POST is confirmed", func() bool {
		status, _, _ := postMessage(t.Context(), direct.httpURL+"direct", "")
		return status == http.StatusOK
	})

	majority := n.relays[:relayCount/2+1]
	for _, relay := range majority {
		relay.Stop()
	}
	storeMessage()
	connection := connectNATS(t, direct.natsAddress)
	replies, err := connection.SubscribeSync("reply")
	require.NoError(t, err)
	require.NoError(t, connection.PublishRequest("streamjury.in.direct", "reply", nil))
	require.True(t, requirePost(t, http.StatusGatewayTimeout, direct.httpURL+"direct", "").IsUncertain)
	require.False(t, isAcknowledged())
	_, err = replies.NextMsg(time.Millisecond)
	require.ErrorIs(t, err, nats.ErrTimeout)

	for _, relay := range majority {
		require.NoError(t, relay.Start())
	}
	waitUntil(t, "the second message is acknowledged", isAcknowledged)
	reply, err := replies.NextMsg(waitTimeout)
	require.NoError(t, err)
	require.NotZero(t, parseDocument(t, reply.Data).Sequence)
}
