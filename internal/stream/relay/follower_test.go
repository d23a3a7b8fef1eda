package relay_test

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

// keepPublisherAlive answers the relay's Pings, so that advancing the clock does not stall the stream.
func keepPublisherAlive(publisher *publisherClient) {
	go func() {
		for frame, err := publisher.ReadFrame(); err == nil; frame, err = publisher.ReadFrame() {
			if frame.Type() == wire.TypePing {
				_ = publisher.AnswerPing(frame) // The next read reports a failure.
			}
		}
	}()
}

func TestRelayFollowsAPeerWhileItsPublisherLinkIsCut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	connected, cut := f.startPublisher(1), f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	batches := connected.publishBatches(5)
	keepPublisherAlive(connected)
	cut.publishFrames(batches[:2]...)
	cut.Close()
	subscriber.expectFrames(batches[:2]...)
	subscriber.expectStatus(true)

	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 5 })
	subscriber.expectFrames(batches[2:]...)
	subscriber.expectStatus(false)
	live := connected.run.SignPayloads(time.Now(), "a")
	require.NoError(t, connected.WriteFrames(live))
	subscriber.expectFrames(live)

	peer := f.dialAs(0, f.relayKeys[1])
	require.NoError(t, peer.WriteFrames(slices.Concat(wire.EncodeControl(wire.TypeFetch, &apiv1.Fetch{StreamId: testStream}), wire.EncodeControl(wire.TypePing, &apiv1.Ping{}))))
	peer.expectFrames(append(batches, live)...)
	peer.expectClose(apiv1.CloseCode_CLOSE_CODE_COMPLETE)

	f.startRun(0, connected.run)
	f.waitUntil(1, func(s relay.Statistics) bool { return s.ConnectionCount == 1 })
}

func TestRelayWithoutASubscriberLeavesItsPeerAfterTheBacklog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	publisher := f.startPublisher(1)
	publisher.publishBatches(2)
	keepPublisherAlive(publisher)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 2 })
	f.waitUntil(1, func(s relay.Statistics) bool { return s.ConnectionCount == 1 })

	require.NoError(t, publisher.WriteFrames(publisher.run.SignPayloads(time.Now(), "a")))
	f.subscribeAt(0, nil)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 3 })
}

func TestRelayWithAProofOfTheNextRunFollowsItsOnlyCurrentPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3)
	publisher := f.startPublisher(1)
	batches := publisher.publishBatches(2)
	publisher.run = publisher.run.StartNextRun(false)
	batches = append(batches, publisher.publishBatches(1)...)
	keepPublisherAlive(publisher)
	cut := f.startPublisher(0)
	cut.publishFrames(batches[0])
	cut.Close()
	f.subscribeAt(0, nil)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 3 })
}

// addScriptedPeer adds a relay to the route that answers every client with frames, and then stays silent.
func (f *fixture) addScriptedPeer(frames ...wire.Frame) (closedCount *atomic.Int64) {
	key := identity.GenerateKey()
	listener, err := relay.Listen(relay.ListenerConfig{Key: key, Address: "127.0.0.1:0"})
	require.NoError(f, err)
	f.Cleanup(func() { _ = listener.Close() })
	closedCount = new(atomic.Int64)
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			_, _ = accepted.Conn.Write(slices.Concat(frames...))
			_, _ = io.Copy(io.Discard, accepted.Conn)
			_ = accepted.Conn.Close()
			closedCount.Add(1)
		}
	}()
	f.updateRoute(func(route *apiv1.StreamRoute) {
		route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: uint32(len(route.Relays) + 1), NodeKey: key.Public().Bytes(), Address: listener.Addr().String()})
	})
	return closedCount
}

func TestOnePeerCannotMakeARelaySkipOrForwardAForgery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	replacedStream := f.getStream()
	f.publisherKey = identity.GenerateKey()
	f.updateRoute(func(route *apiv1.StreamRoute) {
		route.PreviousPublisherKey, route.PublisherKey = route.PublisherKey, f.publisherKey.Public().Bytes()
	})
	publisher := f.startPublisher(0)
	publisher.publishBatches(1)
	ofReplacedKey := signBatches(replacedStream.StartRun(wire.Run{Generation: wire.MinGeneration + 1, ID: 2}, publisher.run.GetNextHeader().Previous, false), 1, 20)
	batches := signBatches(publisher.run, 2, 20)
	batches[0][len(batches[0])-1] ^= 1
	closedCounts := []*atomic.Int64{f.addScriptedPeer(batches[0]), f.addScriptedPeer(batches[1]), f.addScriptedPeer(ofReplacedKey[0], ofReplacedKey[0])}
	subscriber := f.subscribeAt(0, nil)
	publisher.Close()
	subscriber.expectStatus(true)
	f.advanceClockUntil(0, func(s relay.Statistics) bool {
		return s.StalledStreamCount == 1 && !slices.ContainsFunc(closedCounts, func(count *atomic.Int64) bool { return count.Load() == 0 })
	})
	require.EqualValues(t, base+1, subscriber.expectIdle().GetHead())
}

func TestRelaySkipsWhatNoPeerRetains(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	publisher.publishBatches(1)
	batches := signBatches(publisher.run, 3, 20)
	f.addScriptedPeer(batches[2])
	f.addScriptedPeer(batches[2])
	subscriber := f.subscribeAt(0, nil)
	publisher.Close()
	subscriber.expectStatus(true)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.GapCount == 1 })
	subscriber.expectGap(base+1, base+3)
	subscriber.expectFrames(batches[2])
}

func TestSilentPeerDoesNotStarveARelayThatFollowsIt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, func(config *fixtureConfig) { config.EpochLength = 24 * time.Hour })
	honestPeer := f.route.Relays[1]
	publisher := f.startPublisher(1)
	batches := publisher.publishBatches(3)
	keepPublisherAlive(publisher)
	f.servers = f.servers[:1]
	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays[1] = new(apiv1.RelayEndpoint) })
	f.addScriptedPeer(wire.EncodeControl(wire.TypePong, &apiv1.Pong{}))
	subscriber := f.subscribeAt(0, nil)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.UnpublishedStreamCount == 0 })
	subscriber.expectStatus(false)

	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays[1] = honestPeer })
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 3 })
	subscriber.expectFrames(batches...)
}

func TestStreamWithoutAPublisherAtAnyRelayIsNotStalled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	f.subscribeAt(0, nil)
	f.advanceClockUntil(1, func(s relay.Statistics) bool { return s.CloseCounts[apiv1.CloseCode_CLOSE_CODE_COMPLETE] >= 2 })
	require.Zero(t, f.servers[0].GetStatistics().StalledStreamCount)
}

func TestPeerHoldsOneFetchAndLosesItWithItsPosition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	batches := f.startPublisher(0).publishBatches(2)
	var peers []*client
	for range 2 {
		peer := f.dialAs(0, f.relayKeys[1])
		peer.sendControl(wire.TypeFetch, &apiv1.Fetch{StreamId: testStream, AfterSequence: uint64(base + 1)})
		peer.expectFrames(batches[1])
		peers = append(peers, peer)
	}
	peers[0].expectClose(apiv1.CloseCode_CLOSE_CODE_REPLACED)
	f.updateRoute(func(route *apiv1.StreamRoute) { route.Relays[1] = new(apiv1.RelayEndpoint) })
	peers[1].expectClose(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED)
}
