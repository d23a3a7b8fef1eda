package role

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// interceptSubscription connects a client with origin to a relay that is its primary and follows table from the start.
func interceptSubscription(t *testing.T, env *environment, table scenario.Dropper, origin netfault.Origin) (clientSide, relaySide net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSide, err = netfault.NewOriginDialer(origin)(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	relaySide, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = clientSide.Close(), relaySide.Close() })
	require.NoError(t, clientSide.SetDeadline(time.Now().Add(time.Minute)))

	behavior := newRelayBehavior(env, 1)
	route := &apiv1.StreamRoute{StreamId: 1, Relays: []*apiv1.RelayEndpoint{{RelayId: 1}}}
	behavior.setSnapshot(&view.Snapshot{Relay: &apiv1.Relay{Id: 1}, Routes: map[protocol.StreamID]*apiv1.StreamRoute{1: route}})
	table.DropFraction, table.PeriodS = 1, 10
	behavior.startTracking(adversary.NewDropper(env.plan.Scenario, table, 0, 1), nil)
	request := &apiv1.Subscribe{Ticket: &apiv1.Ticket{StreamId: 1, SubscriberKey: identity.GenerateKey().Public().Bytes()}}
	client := &relay.Client{Conn: relaySide, FirstFrame: wire.EncodeControl(wire.TypeSubscribe, request)}
	require.Nil(t, (&interceptingListener{relayBehavior: behavior, interceptsAll: true}).interceptClient(client))
	return clientSide, client.Conn
}

// exchangeFeed writes what an honest relay would, and describes what the client reads up to a Close frame.
func exchangeFeed(t *testing.T, clientSide, relaySide net.Conn) string {
	stream := wiretest.Stream{Key: identity.GenerateKey(), ID: 1}
	run := stream.StartFirstRun()
	start := uint64(run.GetNextHeader().FirstSequence - 1)
	for _, frame := range []wire.Frame{
		wire.EncodeControl(wire.TypeSubscribeAck, &apiv1.SubscribeAck{AfterSequence: start}), run.SignPayloads(time.Now(), "a", "b", "c"),
		run.SignHeartbeat(time.Now()), wire.EncodeControl(wire.TypePong, &apiv1.Pong{Head: start + 3}), newCloseFrame(apiv1.CloseCode_CLOSE_CODE_COMPLETE),
	} {
		if _, err := relaySide.Write(frame); err != nil {
			break
		}
	}
	var descriptions []string
	for reader := wire.NewReader(clientSide); ; {
		frame, err := reader.ReadFrame()
		require.NoError(t, err)
		if descriptions = append(descriptions, describeFrame(frame, stream.NewVerifier(), start)); frame.Type() == wire.TypeClose {
			return strings.Join(descriptions, " ")
		}
	}
}

func describeFrame(frame wire.Frame, verifier *wire.Verifier, start uint64) string {
	ack, pong, gap, closing := new(apiv1.SubscribeAck), new(apiv1.Pong), new(apiv1.Gap), new(apiv1.Close)
	switch header, err := verifier.VerifyFrame(frame); {
	case frame.Type() == wire.TypeSubscribeAck && frame.DecodeControl(ack) == nil:
		return map[bool]string{false: "ack", true: "stalled"}[ack.Stalled]
	case frame.Type() == wire.TypePong && frame.DecodeControl(pong) == nil:
		return fmt.Sprint("pong:", pong.Head-start)
	case frame.Type() == wire.TypeGap && frame.DecodeControl(gap) == nil:
		return fmt.Sprintf("gap:%d-%d", gap.AfterSequence-start, gap.UntilSequence-start)
	case frame.Type() == wire.TypeClose && frame.DecodeControl(closing) == nil:
		return strings.TrimPrefix(closing.Code.String(), "CLOSE_CODE_")
	case err != nil:
		return "invalid"
	case header.MessageCount == 0:
		return "heartbeat"
	default:
		return "batch"
	}
}

func TestEachActionReachesTheWire(t *testing.T) {
	for expected, table := range map[string]scenario.Dropper{
		"ack heartbeat pong:3 COMPLETE":               {Strategy: scenario.StrategyAuditAware},
		"ack pong:0 COMPLETE":                         {Strategy: scenario.StrategyOnOff},
		"ack gap:0-3 heartbeat pong:3 COMPLETE":       {Strategy: scenario.StrategyDeclaredGaps},
		"ack invalid batch heartbeat pong:3 COMPLETE": {Strategy: scenario.StrategyInvalidFrame},
		"ack batch heartbeat pong:3 COMPLETE":         {Strategy: scenario.StrategyLate},
		"ack SLOW_READER":                             {Strategy: scenario.StrategyCloseOld},
		"stalled pong:0 COMPLETE":                     {Strategy: scenario.StrategyFakeOutage, Variant: scenario.VariantStall},
		"OVERLOADED":                                  {Strategy: scenario.StrategyFakeOutage, Variant: scenario.VariantRefuse},
		"SHUTTING_DOWN":                               {Strategy: scenario.StrategyFakeOutage, Variant: scenario.VariantRestart},
	} {
		env, startedAt := newTestEnvironment(t, -time.Second), time.Now()
		clientSide, relaySide := interceptSubscription(t, env, table, netfault.OriginOther)
		require.Equal(t, expected, exchangeFeed(t, clientSide, relaySide))
		if table.Strategy == scenario.StrategyLate {
			require.Greater(t, time.Since(startedAt), env.plan.Streams[0].Tier.DeadlineS.Duration())
		}
		measured := env.recorder.TakeMeasurements()
		require.NotNil(t, measured.Relays[0].FirstDropAt, expected)
		require.Equal(t, table.Strategy == scenario.StrategyInvalidFrame, measured.SumSeries(record.GetServedSeries(0)) > 0, expected)
		require.Zero(t, measured.SumSeries(record.SeriesAuditMessages), expected)
	}
}

func TestAuditTrafficCountsBothDirections(t *testing.T) {
	env := newTestEnvironment(t, -time.Second)
	clientSide, relaySide := interceptSubscription(t, env, scenario.Dropper{Strategy: scenario.StrategyAuditAware}, netfault.OriginRelayAudit)
	ping := wire.EncodeControl(wire.TypePing, &apiv1.Ping{Nonce: 1})
	_, err := clientSide.Write(ping)
	require.NoError(t, err)
	for range ping {
		_, err = relaySide.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	require.Equal(t, "ack batch heartbeat pong:3 COMPLETE", exchangeFeed(t, clientSide, relaySide))
	for _, path := range []string{apiv1connect.IssuerServiceIssueAuditTicketsProcedure, apiv1connect.IssuerServiceIssueTicketProcedure} {
		env.countAuditCalls(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, new(bytes.Buffer)))
	}
	measured := env.recorder.TakeMeasurements()
	require.EqualValues(t, 5, measured.SumSeries(record.GetAuditSeries(record.AuditSampleControl)), "Subscribe, SubscribeAck, Ping, Pong and Close")
	require.EqualValues(t, 3, measured.SumSeries(record.GetAuditSeries(record.AuditSampleDelivery)))
	require.EqualValues(t, 10, measured.SumSeries(record.SeriesAuditMessages))
	require.EqualValues(t, 1, measured.SumSeries(record.SeriesHeartbeats))
}

func TestDelayedFrameCountsOnlyIfItIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clientSide, relaySide := net.Pipe()
		writer, counted := delayingWriter{Conn: relaySide}, make(chan []byte, 2)
		for _, delay := range []time.Duration{time.Second, 2 * time.Second} {
			require.NoError(t, writer.writeAfter([]byte{1}, delay, func(data []byte) { counted <- data }))
		}
		_, err := clientSide.Read(make([]byte, 1))
		require.NoError(t, err)
		require.NoError(t, clientSide.Close())
		time.Sleep(time.Minute)
		require.Len(t, counted, 1)
	})
}
