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
		f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + 1, ID: 99}, 0, true),
		f.getStream().StartRun(wire.Run{Generation: wire.GetMaxGeneration(f.getTime()) + 1, ID: 99}, 0, true),
	} {
		require.True(t, hasProofOf(claim)(loser.publishFrames(signBatches(run, 1, 20)...)))
	}
	loser.Close()
	subscriber.expectFrames(claim)
	subscriber.expectFrames(winner.publishBatches(2)...)
	require.False(t, subscriber.expectIdle().GetStalled())
}

func TestRelayStatesASubscribersCursorAboveItsHeadAtOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	f.subscribeAt(0, startAfter(wire.GetMaxGeneration(f.getTime().Add(time.Hour)).GetFirstSequence()))
	require.Zero(t, publisher.requestAck().GetSubscriberCursor(), "no run can be that far ahead")
	cursor := (wire.MinGeneration + 1).GetFirstSequence()
	f.subscribeAt(0, startAfter(cursor))
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetSubscriberCursor() == uint64(cursor) })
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

	f.replacePublisherKey()
	f.advanceClock(wire.DrainDelay)
	require.Equal(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, replaced.publishFrames(signBatches(replaced.run, 1, 20)...).GetRefusal())
	f.advanceClock(testEpochLength)
	subscriber.expectStatus(true)

	successor, _ := f.attachRun(0, f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + 1, ID: 2}, head, true))
	require.NotZero(t, successor.publishFrames(signBatches(replaced.run.StartNextRun(true), 1, 20)...).GetRefusal())
	subscriber.expectFrames(successor.publishBatches(1)...)
	subscriber.expectStatus(false)
	subscriber.requestRepair(1, 0, base+9)
	subscriber.expectRepair(1, batches...)
}

// replacePublisherKey gives each former key one generation, from wire.MinGeneration on.
func (f *fixture) replacePublisherKey() {
	f.publisherKey = identity.GenerateKey()
	f.updateRoute(func(route *apiv1.StreamRoute) {
		lastGeneration := uint64(wire.MinGeneration) + uint64(len(route.FormerPublishers))
		route.FormerPublishers = append(route.FormerPublishers, &apiv1.FormerPublisher{Key: route.PublisherKey, LastGeneration: lastGeneration})
		if route.PublisherKey = f.publisherKey.Public().Bytes(); len(route.FormerPublishers) > 2 {
			route.FormerPublishers[0].Key = nil
		}
	})
}

func TestRelayEvictsOnlyTheBatchesOfAKeyThatTheRouteOmits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	var batches []wire.Frame
	var head protocol.Sequence
	for index := range wire.Generation(3) {
		publisher := f.startRun(0, f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration + index, ID: 1}, head, false))
		batches = append(batches, publisher.publishBatches(1)...)
		head = publisher.run.GetNextHeader().Previous
		f.replacePublisherKey()
	}
	subscriber := f.subscribeAt(0, startAfter(0))
	subscriber.expectFrames(batches[1:]...)
	subscriber.requestRepair(1, 0, head)
	subscriber.expectRepair(1, batches[1:]...)
}

func TestReplacedKeyMayOnlyCompleteItsRun(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	f.replacePublisherKey()
	require.EqualValues(t, base+1, publisher.publishFrames(signBatches(publisher.run, 1, 20)...).GetHead())
	const unauthorized = apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED
	require.Equal(t, unauthorized, publisher.publishFrames(signBatches(publisher.run.StartNextRun(false), 1, 20)...).GetRefusal())
	f.advanceClock(wire.DrainDelay)
	require.Equal(t, unauthorized, publisher.publishFrames(signBatches(publisher.run, 1, 20)...).GetRefusal())
}

func TestResendClosesAGapThatIsAlreadyEvicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	batches := signBatches(publisher.run, 5, 20)
	publisher.publishFrames(batches[4])
	// The last batch is never evicted, and this one is too large to share a segment.
	require.EqualValues(t, base+4, publisher.publishFrames(signBatches(publisher.run, 1, wire.MaxPayloadSize)...).GetGapEnd())
	f.advanceClock(wire.GetRetentionTime(testEpochLength) + time.Second)
	publisher = f.startRun(0, publisher.run)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes <= wire.MaxPayloadSize+512 })

	require.EqualValues(t, base+4, publisher.publishFrames(batches[1], batches[2]).GetGapEnd())
	require.EqualValues(t, base+1, publisher.publishFrames(batches[3]).GetGapEnd())
}
