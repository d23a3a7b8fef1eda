package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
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
