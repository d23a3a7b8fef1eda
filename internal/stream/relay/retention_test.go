package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// pastRecentTime exceeds the time for which every batch counts as unread, and is below the retention time.
const pastRecentTime = testEpochLength / 4

// publishAndTrim makes the relay apply its history limits, which it does when a batch needs a new segment.
func (p *publisherClient) publishAndTrim() []wire.Frame {
	batches := signBatches(p.run, 5, wire.MaxPayloadSize)
	p.publishFrames(batches...)
	return batches
}

// publishToAddedStreams publishes batchCount of the largest batches to each of streamCount further streams, and returns their routes.
func (f *fixture) publishToAddedStreams(publisher *publisherClient, streamCount, batchCount int) (added []*apiv1.StreamRoute) {
	for index := range streamCount {
		route := f.route.CloneVT()
		route.StreamId += uint32(index + 1)
		added = append(added, route)
	}
	f.servers[0].SetRoutes(append([]*apiv1.StreamRoute{f.route}, added...))
	for _, route := range added {
		stream := f.getStream()
		stream.ID, stream.Scope = protocol.StreamID(route.GetStreamId()), protocol.GetStreamScope(testNetwork, route)
		publisher.publishFrames(signBatches(stream.StartFirstRun(), batchCount, wire.MaxPayloadSize)...)
	}
	return added
}

// fillHistory adds streams that leave under 1 MiB of totalBytes free.
func (f *fixture) fillHistory(publisher *publisherClient, totalBytes int) {
	f.publishToAddedStreams(publisher, totalBytes/(192<<10)+1, 20)
	require.Greater(f, f.servers[0].GetStatistics().HistoryBytes, totalBytes-1<<20)
}

func TestManyStreamsShareTheHistoryAndKeepTheirLastBatches(t *testing.T) {
	t.Parallel()
	const totalBytes, batchCount = 8 << 20, 16
	f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: totalBytes}))
	publisher := f.startPublisher(0)
	f.route = f.publishToAddedStreams(publisher, totalBytes/relaycore.MaxChunkBytes, batchCount)[0]
	f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes <= totalBytes })
	header, err := f.subscribeAt(0, startLatest).expectFrame(wire.TypeBatch).DecodeHeader()
	require.NoError(t, err)
	require.Equal(t, base+batchCount, header.GetHead())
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
			f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes-s.ReclaimableBytes < 16<<20 })
		})
	}
}

// smallHistoryBytes retains under 2 MiB of a stream for repairs, and 8 MiB of a backlog.
const smallHistoryBytes = 16 << 20

// abandonBacklog closes a reader that is 6 MiB behind, and waits until its cursor has expired.
func (f *fixture) abandonBacklog() (*publisherClient, []wire.Frame) {
	publisher, subscriber := f.startPublisher(0), f.subscribeWithSmallBuffer(false)
	batches := publisher.publishMebibytes(6)
	subscriber.Close()
	f.waitUntil(0, func(s relay.Statistics) bool { return s.SubscriptionCount == 0 })
	f.advanceClockBeside(publisher, pastRecentTime)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes-s.ReclaimableBytes < 2<<20 })
	return publisher, batches
}

func TestBacklogOutlastsTheReconnectTimeInFreeMemory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: smallHistoryBytes}))
	_, batches := f.abandonBacklog()
	f.subscribeAt(0, startAfter(base)).expectFrames(batches...)
	f.advanceClock(wire.GetRetentionTime(testEpochLength))
	f.waitUntil(0, func(s relay.Statistics) bool {
		return s.HistoryBytes <= relaycore.MaxChunkBytes && s.ReclaimableBytes == 0
	}) // The last value stays.
}

func TestBacklogOfADepartedReaderIsEvicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: smallHistoryBytes}))
	publisher, _ := f.abandonBacklog()
	abandoned := f.route.CloneVT()
	f.route = f.route.CloneVT()
	f.route.StreamId++
	f.servers[0].SetRoutes([]*apiv1.StreamRoute{abandoned, f.route})
	publisher.run = wiretest.Stream{Key: f.publisherKey, Network: testNetwork, Scope: protocol.GetStreamScope(testNetwork, f.route), ID: testStream + 1}.StartFirstRun()
	subscriber := f.subscribeAt(0, repairOnly)
	// If the abandoned backlog counted as used memory, the second stream could retain only 5 MiB.
	batches := publisher.publishMebibytes(6)
	subscriber.requestRepair(1, base, base+protocol.Sequence(len(batches)))
	subscriber.expectRepair(1, batches...)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes <= 11<<20+256<<10 })
}

func TestBatchesThatAReaderDiscardsAfterAKeyChangeAreRetained(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: smallHistoryBytes}))
	f.updateRoute(func(route *apiv1.StreamRoute) {
		f.publisherKey = identity.GenerateKey()
		route.PreviousPublisherKey, route.PublisherKey = route.GetPublisherKey(), f.publisherKey.Public().Bytes()
	})
	publisher := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	batches := publisher.publishMebibytes(6)
	subscriber.expectFrames(batches...)
	f.advanceClockBeside(publisher, pastRecentTime)
	publisher.publishAndTrim()
	f.subscribeAt(0, startAfter(base)).expectFrames(batches...)
}

// waitForConnectionCheck lets a ticket expire, which shows that relay 0 has checked its connections.
func (f *fixture) waitForConnectionCheck() {
	expiring := f.subscribeAs(0, f.issueTicket(identity.GenerateKey(), 1, time.Second), repairOnly)
	f.advanceClock(time.Second)
	expiring.expectClose(apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED)
}

func TestBatchesBelowTheCursorOfABlockedReaderAreRetained(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{TotalHistoryBytes: smallHistoryBytes}))
	publisher, subscriber := f.startPublisher(0), f.subscribeWithSmallBuffer(false)
	batches := publisher.publishMebibytes(7)
	subscriber.expectFrames(batches[:len(batches)/3]...)
	f.waitForConnectionCheck()
	f.advanceClockBeside(publisher, pastRecentTime)
	publisher.publishAndTrim()
	f.subscribeAt(0, startAfter(base)).expectFrames(batches...)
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
