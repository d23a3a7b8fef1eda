package relay_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func TestRefillContinuesAfterAnOutdatedPeer(t *testing.T) {
	t.Parallel()
	const relayCount = 5
	for currentIndex := 1; currentIndex < relayCount; currentIndex++ { // The first peer is random.
		f := newFixture(t, relayCount)
		current := f.startPublisher(currentIndex)
		batches := current.publishBatches(1)
		batches = append(batches, current.publishMebibytes(1)...) // A peer omits most of this from an empty relay's first fetch.
		publishers := []*publisherClient{current}
		for index := 1; index < relayCount; index++ {
			if index != currentIndex {
				outdated, _ := f.attachRun(index, nil)
				outdated.publishFrames(batches[0])
				publishers = append(publishers, outdated)
			}
		}
		expectedHead := current.requestAck().GetHead()
		for _, publisher := range publishers {
			publisher.Close()
		}
		for index := 1; index < relayCount; index++ {
			f.waitUntil(index, func(s relay.Statistics) bool { return s.UnpublishedStreamCount == 1 })
		}
		f.advanceClockUntil(0, func(relay.Statistics) bool { return f.servers[0].CheckRefill() == nil })
		observer, _ := f.attachRun(0, nil)
		observer.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetHead() == expectedHead })
	}
}

// startCrashedRun gives one batch to the relays of indexes, and returns its end. Their publisher has then gone.
func (f *fixture) startCrashedRun(indexes ...int) (head uint64) {
	first := f.startPublisher(indexes[0])
	batch, publishers := first.publishBatches(1)[0], []*publisherClient{first}
	for _, index := range indexes[1:] {
		publisher, _ := f.attachRun(index, nil)
		publisher.publishFrames(batch)
		publishers = append(publishers, publisher)
	}
	for index, publisher := range publishers {
		head = publisher.requestAck().GetHead()
		publisher.Close()
		f.waitUntil(indexes[index], func(s relay.Statistics) bool { return s.UnpublishedStreamCount == 1 })
	}
	return head
}

func TestRefillAsksEveryPeerAndThenHoldsNoConnection(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 12)
	expectedHead := f.startCrashedRun(5)
	f.advanceClockUntil(0, func(relay.Statistics) bool { return f.servers[0].CheckRefill() == nil })
	for index := range f.servers {
		f.advanceClockUntil(index, func(s relay.Statistics) bool { return s.ReceivedCount > 0 && s.ConnectionCount == 0 })
	}
	observer, _ := f.attachRun(0, nil)
	observer.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetHead() == expectedHead && ack.GetUnprovenRunId() == 0 })
}

func TestRefilledRelayIsAWitnessOnlyOnceAMajorityOfWitnessesHasAnswered(t *testing.T) {
	t.Parallel()
	var blockedAddresses sync.Map
	f := newFixture(t, 5, func(config *fixtureConfig) {
		config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if _, isBlocked := blockedAddresses.Load(address); isBlocked {
				return nil, errors.New("blocked")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
	})
	blockedAddresses.Store(f.route.Relays[1].Address, true)
	blockedAddresses.Store(f.route.Relays[2].Address, true)
	f.startCrashedRun(1, 2, 3, 4)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount > 0 && f.servers[0].CheckRefill() == nil })
	observer, ack := f.attachRun(0, nil)
	require.NotZero(t, ack.GetUnprovenRunId())
	observer.Close()

	blockedAddresses.Delete(f.route.Relays[1].Address)
	f.advanceClockUntil(0, func(relay.Statistics) bool {
		observer, ack := f.attachRun(0, nil)
		observer.Close()
		return ack.GetUnprovenRunId() == 0
	})
}

// A peer of the fourth release sets no field of Close but its code.
func TestPeersOfAnEarlierReleaseAreWitnesses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	batch := f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration, ID: 1}, 0, false).SignPayloads(f.getTime(), "last")
	f.updateRoute(func(route *apiv1.StreamRoute) { // This peer is down.
		route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: 2, NodeKey: identity.GenerateKey().Public().Bytes(), Address: "127.0.0.1:1"})
	})
	for range 3 {
		f.addScriptedPeer(batch, wire.EncodeControl(wire.TypeClose, &apiv1.Close{Code: apiv1.CloseCode_CLOSE_CODE_COMPLETE}))
	}
	f.advanceClockUntil(0, func(relay.Statistics) bool {
		observer, ack := f.attachRun(0, nil)
		observer.Close()
		return ack.GetHead() > 0 && ack.GetUnprovenRunId() == 0
	})
}

func TestRelayThatReturnsToAStreamRefills(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	former := f.startPublisher(0)
	first := former.publishBatches(1)[0]
	former.Close()
	f.waitUntil(0, func(s relay.Statistics) bool { return s.UnpublishedStreamCount == 1 })
	f.servers[0].SetRoutes(nil)
	publisher, _ := f.attachRun(1, former.run)
	publisher.publishFrames(first)
	publisher.publishBatches(1)
	publisher.Close()

	f.servers[0].SetRoutes([]*apiv1.StreamRoute{f.route})
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 2 })
}

func TestRelayIsReadyOnceEachStreamHasItsLastValuesOrHasAskedInVain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	publisher := f.startPublisher(1)
	publisher.publishBatches(2)
	keepPublisherAlive(publisher)
	routes := []*apiv1.StreamRoute{f.route}
	for index := range uint32(50) { // The peer has nothing of these.
		unpublished := f.route.CloneVT()
		unpublished.StreamId, unpublished.Name = testStream+1+index, fmt.Sprint(index)
		routes = append(routes, unpublished)
	}
	f.servers[0].SetRoutes(routes)
	require.ErrorContains(t, f.servers[0].CheckRefill(), "51 streams")
	f.advanceClockUntil(0, func(relay.Statistics) bool { return f.servers[0].CheckRefill() == nil })
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 2 })

	assigned := f.route.CloneVT()
	assigned.StreamId = 1
	f.servers[0].SetRoutes(append(routes, assigned))
	f.advanceClock(time.Second)
	require.NoError(t, f.servers[0].CheckRefill(), "a later assignment")
}
