package relay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func setShortDeadline(route *apiv1.StreamRoute) { route.DeadlineMs = 250 }

// No link has delivered a late frame, and only the last relay's link delivers the batch.
func TestFirstBatchBehindABlockedLinkGoesAroundTheRing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3, setLateLinkEpochLength)
	f.updateRoute(setShortDeadline)
	links := []*publisherClient{f.startPublisher(0), f.startPublisher(1), f.startPublisher(2)}
	subscriber := f.subscribeAt(0, nil)
	batch := links[2].run.SignPayloads(f.getTime(), "behind the first burst")
	links[2].publishFrames(batch)
	subscriber.expectFrames(batch)

	f.updateRoute(func(route *apiv1.StreamRoute) { route.DeadlineMs = lateLinkDeadline.Milliseconds() })
	f.waitUntil(2, func(s relay.Statistics) bool { return s.ConnectionCount == 1 })
}

func TestRingTakesNoGapFromAPeerAndBypassesOneThatFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, setLateLinkEpochLength)
	timely := f.startPublisher(0)
	f.startPublisher(1)
	batches := []wire.Frame{timely.run.SignPayloads(f.getTime(), "omitted"), timely.run.SignPayloads(f.getTime(), "repeated")}
	closedCount := f.addScriptedPeer(batches[1], batches[1])
	subscriber := f.subscribeAt(1, nil)
	f.updateRoute(setShortDeadline)
	f.waitUntil(0, func(s relay.Statistics) bool { return closedCount.Load() > 0 && s.ConnectionCount == 2 })
	require.Zero(t, f.servers[1].GetStatistics().ReceivedCount)

	timely.publishFrames(batches...)
	subscriber.expectFrames(batches...)
}
