package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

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
