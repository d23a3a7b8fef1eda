package relay_test

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func hasProofOf(frame wire.Frame) func(*apiv1.StreamAck) bool {
	return func(ack *apiv1.StreamAck) bool { return bytes.Equal(ack.GetHeadProof(), wire.NewHeadProof(frame)) }
}

func TestRelayAcknowledgesWithoutAPing(t *testing.T) {
	t.Parallel()
	publisher := newFixture(t, 1).startPublisher(0)
	require.NoError(t, publisher.WriteFrames(publisher.run.SignPayloads(time.Now(), "a", "b", "c")))
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetHead() == uint64(base+3) })
}

func TestAckStatesTheRouteAtAttachAndOnceAfterAChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	_, ack := f.attachRun(0, nil)
	require.Equal(t, []uint32{1, 2, 3}, ack.GetRelayIds())
	publisher := f.startPublisher(0)
	f.updateRoute(func(route *apiv1.StreamRoute) { route.RouteVersion, route.Relays[1] = 9, new(apiv1.RelayEndpoint) })
	_, ack = f.attachRun(0, nil)
	require.Equal(t, []uint32{1, 3}, ack.GetRelayIds())
	require.NoError(t, publisher.WriteFrames(publisher.run.SignPayloads(time.Now(), "a")))
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetRouteVersion() == 9 })
	require.Empty(t, publisher.publishFrames(publisher.run.SignPayloads(time.Now(), "b")).GetRelayIds())
}

func TestAckStatesTheEndOfAFork(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	first := f.startPublisher(0)
	require.Equal(t, new(uint64), first.requestAck().ForkEnd)
	f.startRun(0, first.run.StartNextRun(true)).publishBatches(1)
	signBatches(first.run, 2, 20)
	next := f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + 2, ID: 1}, first.run.GetNextHeader().Previous, true)
	require.EqualValues(t, base+2, f.startRun(0, next).requestAck().GetForkEnd())
}

func TestHighestRunTakesTheStreamAndIsShownToTheLoser(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	loser := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	subscriber.expectFrames(loser.publishBatches(2)...)

	winner, ack := f.attachRun(0, nil)
	require.False(t, ack.GetStalled())
	require.NotEmpty(t, ack.GetHeadProof())
	subscriber.expectFrames(loser.publishBatches(1)...)

	winner.run = loser.run.StartNextRun(true)
	claim := winner.run.SignHeartbeat(time.Now())
	require.True(t, hasProofOf(claim)(winner.publishFrames(claim)))
	loser.waitForAck(hasProofOf(claim))
	for _, run := range []*wiretest.Run{
		loser.run,
		f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + 1, ID: 99}, wire.Position{}, true),
		f.getStream().StartRun(wire.Run{Generation: wire.GetMaxGeneration(f.getTime()) + 1, ID: 99}, wire.Position{}, true),
	} {
		require.True(t, hasProofOf(claim)(loser.publishFrames(signBatches(run, 1, 20)...)))
	}
	loser.Close()
	subscriber.expectFrames(claim)
	subscriber.expectFrames(winner.publishBatches(2)...)
	require.False(t, subscriber.expectIdle().GetStalled())
}

func TestRestartedRelayLearnsTheHighestRunFromASubscriber(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	loser := f.startPublisher(0)
	run := loser.run.StartNextRun(true)
	batches := signBatches(run, 2, 20)
	forged := wire.NewHeadProof(batches[1])
	forged[len(forged)-1] ^= 1
	subscriber, err := f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{HeadProof: forged})
	require.NoError(t, err)
	require.False(t, subscriber.ack.GetStalled())

	subscriber, err = f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{HeadProof: wire.NewHeadProof(batches[1])})
	require.NoError(t, err)
	loser.waitForAck(hasProofOf(batches[1]))
	loser.publishBatches(1)
	winner, _ := f.attachRun(0, run)
	winner.publishFrames(batches[0])
	subscriber.expectFrames(batches[0])
	subscriber.expectStatus(false)
}

func TestCleanPublisherRestartIsNoStall(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	first := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	frames := append(signBatches(first.run, 1, 20), first.run.SignRunEnd(time.Now()))
	require.True(t, hasProofOf(frames[1])(first.publishFrames(frames...)))
	first.Close()
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ConnectionCount == 1 })
	subscriber.expectFrames(frames...)
	require.False(t, subscriber.expectIdle().GetStalled())

	second := f.startRun(0, first.run.StartNextRun(false))
	subscriber.expectFrame(wire.TypeHeartbeat)
	subscriber.expectFrames(second.publishBatches(1)...)
	second.Close()
	subscriber.expectStatus(true)
}

func TestOnlyAStreamWithASilentPublisherCountsAsStalled(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewRegistry()
	f := newFixture(t, 1, func(config *fixtureConfig) { config.Metrics, config.listener.Metrics = registry, registry })
	requireGauges := func(stalledCount, unpublishedCount float64) {
		t.Helper()
		families, err := registry.Gather()
		require.NoError(t, err)
		values := make(map[string]float64)
		for _, family := range families {
			values[family.GetName()] = family.GetMetric()[0].GetGauge().GetValue()
		}
		require.Subset(t, values, map[string]float64{"streamjury_relay_stalled_streams": stalledCount, "streamjury_relay_unpublished_streams": unpublishedCount})
	}
	requireGauges(0, 1)
	publisher := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	requireGauges(0, 0)

	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.StalledStreamCount == 1 })
	subscriber.expectStatus(true)
	requireGauges(1, 0)
	subscriber.expectFrames(publisher.publishBatches(1)...)
	subscriber.expectStatus(false)

	publisher.Close()
	subscriber.expectStatus(true)
	requireGauges(0, 1)
}

func TestIdleLinksNeverLockOutThePublisher(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	oldest, _ := f.attachRun(0, nil)
	for range 40 {
		f.attachRun(0, nil)
	}
	oldest.skipToClose(apiv1.CloseCode_CLOSE_CODE_REPLACED)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ConnectionCount == 16 })
	publisher.publishBatches(1)
	require.EqualValues(t, base+2, f.startRun(0, publisher.run).publishFrames(signBatches(publisher.run, 1, 20)...).GetHead())
}

func TestAttachOfManyStreamsIsAnsweredInSeveralAcks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	var routes []*apiv1.StreamRoute
	var attach apiv1.Attach
	var batches []wire.Frame
	for id := range uint32(wire.MaxStreamsPerAttach) {
		route := f.route.CloneVT()
		route.StreamId = math.MaxUint32 - id
		stream := wiretest.Stream{Key: f.publisherKey, Network: testNetwork, Scope: protocol.GetStreamScope(testNetwork, route), ID: protocol.StreamID(route.StreamId)}
		routes, attach.StreamIds = append(routes, route), append(attach.StreamIds, route.StreamId)
		batches = append(batches, signBatches(stream.StartFirstRun(), 2, 1)[1])
	}
	f.servers[0].SetRoutes(append(routes, f.route))
	f.startPublisher(0).publishFrames(batches...)
	standby := f.dialAs(0, f.publisherKey)
	standby.sendControl(wire.TypeAttach, &attach)
	var ack apiv1.Ack
	for len(ack.GetStreams()) < len(routes) {
		standby.expectControl(wire.TypeAck, &ack) // Decoding appends to Streams.
	}
	for _, stream := range ack.GetStreams() {
		require.Len(t, stream.GetHeadProof(), wire.ProofSize)
	}
}

func TestReplacedPublisherKeyLosesTheStreamAndSubscribersStay(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	replaced := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	batches := replaced.publishBatches(2)
	subscriber.expectFrames(batches...)
	head := replaced.run.GetNextHeader().Previous

	f.publisherKey = identity.GenerateKey()
	f.updateRoute(func(route *apiv1.StreamRoute) {
		route.PreviousPublisherKey, route.PublisherKey = route.PublisherKey, f.publisherKey.Public().Bytes()
	})
	replaced.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetRefusal() == apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED })
	replaced.publishBatches(1)
	subscriber.expectStatus(true)

	successor, _ := f.attachRun(0, f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + 1, ID: 2}, head, true))
	require.NotZero(t, successor.publishFrames(signBatches(replaced.run.StartNextRun(true), 1, 20)...).GetRefusal())
	subscriber.expectFrames(successor.publishBatches(1)...)
	subscriber.expectStatus(false)
	subscriber.requestRepair(1, 0, base+9)
	subscriber.expectRepair(1, batches...)
}

func TestRelayIsAWitnessOnlyWhileItHasCarriedTheStreamSinceAPublishersFrame(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	isWitness := func(relayIndex int) bool {
		_, ack := f.attachRun(relayIndex, nil)
		require.NotEmpty(t, ack.GetHeadProof())
		return ack.GetWitness()
	}
	publisher := f.startPublisher(0)
	publisher.publishBatches(1)
	f.subscribeAt(1, nil)
	f.waitUntil(1, func(s relay.Statistics) bool { return s.ReceivedCount == 1 })
	require.True(t, isWitness(0))
	require.False(t, isWitness(1), "the frame came from a peer")

	f.servers[0].SetRoutes(nil)
	f.advanceClock(time.Minute)
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetRefusal() != 0 })
	f.updateRoute(func(*apiv1.StreamRoute) {})
	require.False(t, isWitness(0), "the relay was unassigned meanwhile")

	publisher.publishBatches(1)
	require.True(t, isWitness(0))
	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays[1] = new(apiv1.RelayEndpoint) })
	require.False(t, isWitness(0), "a peer has left")
}

func (f *fixture) replacePublisherKey() {
	f.publisherKey = identity.GenerateKey()
	f.updateRoute(func(route *apiv1.StreamRoute) {
		if len(route.PreviousPublisherKey) > 0 {
			route.EarlierPublisherKeys = append(route.EarlierPublisherKeys, route.PreviousPublisherKey)
		}
		route.PreviousPublisherKey, route.PublisherKey = route.PublisherKey, f.publisherKey.Public().Bytes()
	})
}

func TestRelayEvictsBatchesOfAKeyThatWasReplacedTwice(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	var batches []wire.Frame
	var head wire.Position
	for index := range wire.Generation(3) {
		f.replacePublisherKey()
		publisher := f.startRun(0, f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + index, ID: 1}, head, false))
		batches = append(batches, publisher.publishBatches(1)...)
		head = publisher.run.GetNextHeader().Previous
	}
	subscriber := f.subscribeAt(0, startAfter(0))
	subscriber.expectFrames(batches[1:]...)
	subscriber.requestRepair(1, 0, head.Sequence)
	subscriber.expectRepair(1, batches[1:]...)
}

func TestResendClosesAGapThatIsAlreadyEvicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	batches := signBatches(publisher.run, 5, 20)
	require.EqualValues(t, base+4, publisher.publishFrames(batches[4]).GetGapEnd())
	f.advanceClock(wire.GetRetentionTime(testEpochLength) + time.Second)
	publisher = f.startRun(0, publisher.run)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes == 0 })

	require.EqualValues(t, base+4, publisher.publishFrames(batches[1], batches[2]).GetGapEnd())
	require.EqualValues(t, base+1, publisher.publishFrames(batches[3]).GetGapEnd())
}
