package role

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/wire"
)

const auditScenario = `name = "audit"
seed = 1
run = { duration_s = 600 }
relays = { count = 5 }
subscribers = { count = 0 }
stream_tier = [{ count = 1 }]
`

func TestHooksCountACovertSubscriptionThatNoMeterRecords(t *testing.T) {
	env, err := newEnvironment(Assignment{
		Input: plan.Input{ScenarioText: auditScenario, Hosts: []plan.Host{{Name: "127.0.0.1"}}, BasePort: plan.DefaultBasePort},
		Role:  plan.RoleRelay, Launch: &Launch{Time: protocol.NewTimestamp(time.Now())},
	}, io.Discard)
	require.NoError(t, err)
	hooks, serviceKey, publisherKey, subscriberKey := newInterceptor(env, 1), identity.GenerateKey(), identity.GenerateKey(), identity.GenerateKey()
	server, err := relay.Start(relay.Config{
		Network: hooks.networkID, Key: hooks.nodeKey, EpochLength: time.Hour, ListenAddress: "127.0.0.1:0", Interceptor: hooks, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer server.Close()
	endpoint := &apiv1.RelayEndpoint{RelayId: 1, NodeKey: hooks.nodeKey.Public().Bytes(), Address: server.Addr().String()}
	server.SetRoutes([]*apiv1.StreamRoute{{
		StreamId: 1, RouteVersion: 1, PublisherKey: publisherKey.Public().Bytes(), ServiceKey: serviceKey.Public().Bytes(), Relays: []*apiv1.RelayEndpoint{endpoint},
	}})

	request := &apiv1.Subscribe{Ticket: ticket.Issue(serviceKey, hooks.networkID, 1, 0, subscriberKey.Public(), protocol.NewTimestamp(time.Now().Add(time.Hour)))}
	connection, _, err := relayclient.Subscribe(t.Context(), env.newCovertDialer(netfault.OriginSentinelAudit), endpoint, hooks.networkID, subscriberKey, request)
	require.NoError(t, err)
	defer connection.Close()
	require.True(t, isAnsweringPings(connection))
	require.NoError(t, connection.CloseWrite())
	frame := wire.SignMessage(publisherKey, hooks.networkID, wire.Message{Stream: 1, Sequence: 1})
	for _, port := range []int{20_000, 40_000} { // A covert subscription and a subscriber.
		hooks.InterceptDelivery(&relay.SubscriptionInfo{Stream: 1, RemoteAddress: &net.TCPAddr{Port: port}}, relay.Delivery{Frame: frame})
	}

	measured := env.recorder.TakeMeasurements()
	for _, kind := range []audit.MessageKind{audit.KindSubscription, audit.KindPing, audit.KindDelivery} {
		require.EqualValues(t, 1, measured.SumSeries(record.GetObservedSeries(kind)), kind)
	}
	require.Greater(t, measured.SumSeries(record.SeriesObservedAuditBytes), int64(1000))
	require.Zero(t, measured.SumSeries(record.SeriesAuditMessages))
}
