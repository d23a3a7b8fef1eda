package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/wire"
)

// pastRecentTime exceeds the time for which every batch counts as unread, and is below the retention time.
const pastRecentTime = testEpochLength / 4

// publishAndTrim makes the relay apply its history limits, which it does when a batch needs a new segment.
func (p *publisherClient) publishAndTrim() []wire.Frame {
	batches := signBatches(p.run, 5, wire.MaxPayloadSize)
	p.publishFrames(batches...)
	return batches
}

// fillHistory adds streams whose guaranteed history alone exceeds totalBytes.
func (f *fixture) fillHistory(publisher *publisherClient, totalBytes int) {
	routes := []*apiv1.StreamRoute{f.route}
	for index := range totalBytes/(192<<10) + 1 {
		route := f.route.CloneVT()
		route.StreamId += uint32(index + 1)
		routes = append(routes, route)
	}
	f.servers[0].SetRoutes(routes)
	for _, route := range routes[1:] {
		stream := f.getStream()
		stream.ID, stream.Scope = protocol.StreamID(route.GetStreamId()), protocol.GetStreamScope(testNetwork, route)
		publisher.publishFrames(signBatches(stream.StartFirstRun(), 20, wire.MaxPayloadSize)...)
	}
	require.Greater(f, f.servers[0].GetStatistics().HistoryBytes, totalBytes)
}

func TestSlowReaderLosesNothingWhileOtherStreamsFillTheHistory(t *testing.T) {
	t.Parallel()
	const totalBytes = 64 << 20
	f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: totalBytes}))
	publisher := f.startPublisher(0)
	f.fillHistory(publisher, totalBytes)
	require.Positive(t, publisher.publishToSlowReader(f.subscribeWithSmallBuffer(false), 32))
}

func TestStreamRetainsASixteenthOfTheFreeHistoryBeyondItsOwn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	batches := publisher.publishMebibytes(21)
	f.advanceClockBeside(publisher, pastRecentTime)
	publisher.publishAndTrim()
	f.subscribeAt(0, startAfter(base)).expectFrames(batches...)
}

// advanceClockBeside keeps the publisher's link open with heartbeats.
func (f *fixture) advanceClockBeside(publisher *publisherClient, duration time.Duration) {
	for step := wire.GetHeartbeatInterval(testEpochLength) / 2; duration > 0; duration -= step {
		f.advanceClock(min(step, duration))
		publisher.publishFrames(publisher.run.SignHeartbeat(f.getTime()))
	}
}

func TestBacklogOutlastsItsReadersConnection(t *testing.T) {
	t.Parallel()
	for name, hasExpired := range map[string]bool{"ticket expires": true, "connection fails": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 1, withLimits(relay.Limits{StreamHistoryBytes: 1 << 20, TotalHistoryBytes: 128 << 20}))
			publisher, holder := f.startPublisher(0), f.issueTicket(identity.GenerateKey(), 1, 2*pastRecentTime)
			holder.dial = dialSmallBuffer
			subscriber := f.subscribeAs(0, holder, nil)
			batches := publisher.publishMebibytes(32)
			f.advanceClockBeside(publisher, pastRecentTime)
			if hasExpired {
				f.advanceClockBeside(publisher, pastRecentTime)
			} else {
				subscriber.Close()
			}
			f.waitUntil(0, func(s relay.Statistics) bool { return s.SubscriptionCount == 0 })
			if hasExpired {
				f.advanceClockBeside(publisher, pastRecentTime)
			}
			publisher.publishAndTrim()

			resumed := f.subscribeAs(0, f.issueTicket(holder.key, 1, testEpochLength), startAfter(base))
			require.EqualValues(t, base, resumed.ack.GetAfterSequence())
			resumed.expectFrames(batches...)
			f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes < 16<<20 })
		})
	}
}

func TestBacklogOfADepartedReaderIsEvicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, subscriber := f.startPublisher(0), f.subscribeWithSmallBuffer(false)
	publisher.publishMebibytes(40)
	subscriber.Close()
	f.waitUntil(0, func(s relay.Statistics) bool { return s.SubscriptionCount == 0 })
	f.advanceClock(pastRecentTime)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes < 24<<20 })
}

// Grants have the payload keys of the hours within the retention time.
func TestBatchIsEvictedWhenItsHourLeavesTheRetentionTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	publishedAt := f.getTime().Add(-wire.GetRetentionTime(testEpochLength) - time.Hour)
	expired := publisher.run.SignMessages(publishedAt, wire.Message{})
	publisher.publishFrames(expired)
	retained := publisher.publishBatches(1)
	f.advanceClockBeside(publisher, pastRecentTime)
	publisher.publishAndTrim()
	f.subscribeAt(0, startAfter(base)).expectFrames(retained...)
}
