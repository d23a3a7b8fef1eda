package relay_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// An auditor takes a Pong above the last batch as proof of a drop, and a subscriber takes a missing one as a failed relay.
func TestWaitingFeedAnswersPingWithItsCursor(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1, withLimits(relay.Limits{OutputBytesPerSecond: 1}))
		publisher, holder := f.startPublisher(0), f.newCredentials()
		holder.isWebSocket = isWebSocket
		subscriber := f.subscribeAs(0, holder, nil)
		batches := signBatches(publisher.run, 32, wire.MaxPayloadSize)
		publisher.publishFrames(batches...)
		f.waitUntil(0, func(s relay.Statistics) bool { return s.WaitingFeedCount == 1 })
		sentCount := f.servers[0].GetStatistics().DeliveryCount
		require.Less(t, sentCount, uint64(len(batches)))
		subscriber.expectFrames(batches[:sentCount]...)
		require.Equal(t, uint64(base)+sentCount, subscriber.expectIdle().GetHead())
	})
}

func TestPrimariesAndBackupsGetEveryBatchWithinTheOutputRate(t *testing.T) {
	t.Parallel()
	const byteRate, subscriberCount, batchCount, payloadSize = 4 << 20, 16, 64, 4 << 10
	f := newFixture(t, 2, withLimits(relay.Limits{OutputBytesPerSecond: byteRate}))
	publisher, subscribers := f.startPublisher(0), make([]*client, subscriberCount)
	for index := range subscribers {
		subscribers[index] = f.subscribeAt(0, nil) // A random slot is a primary's or a backup's.
	}
	leaving := f.subscribeAs(0, f.issueTicket(identity.GenerateKey(), 0, testEpochLength), nil)
	startedAt, batches := time.Now(), signBatches(publisher.run, batchCount, payloadSize)
	publisher.publishFrames(batches...)
	leaving.Close()
	for _, subscriber := range subscribers {
		subscriber.expectFrames(batches...)
	}
	require.Greater(t, time.Since(startedAt).Seconds(), 0.5*subscriberCount*batchCount*payloadSize/byteRate)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.WaitingFeedCount == 0 })
}

// After a late publisher every relay follows a peer. Those copies must not displace the subscribers' for an epoch.
func TestPeersFeedWaitsForTheOutputToo(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, withLimits(relay.Limits{OutputBytesPerSecond: 1}))
	publisher := f.startPublisher(0)
	f.dialAs(0, f.relayKeys[1]).sendControl(wire.TypeFetch, &apiv1.Fetch{StreamId: testStream})
	publisher.publishFrames(signBatches(publisher.run, 32, wire.MaxPayloadSize)...)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.WaitingFeedCount > 0 })
}

func TestRepairsBeyondTheirCreditWaitForTheOutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{OutputBytesPerSecond: 1}))
	f.startPublisher(0).publishMebibytes(1)
	f.subscribeAt(0, repairOnly).requestRepair(1, 0, math.MaxUint64)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.WaitingFeedCount == 1 })
	repairBytes := f.servers[0].GetStatistics().RepairBytes
	require.True(t, repairBytes > 0 && repairBytes < 2*relaycore.MaxChunkBytes, "sent %d bytes, expected one chunk", repairBytes)
}
