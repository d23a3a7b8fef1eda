package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func encodeStatus(isStalled bool) wire.Frame {
	return wire.EncodeControl(wire.TypeStatus, &apiv1.Status{Stalled: isStalled})
}

// setLongEpochLength keeps the silence timeout above testTimeout.
func setLongEpochLength(config *fixtureConfig) { config.EpochLength = 24 * time.Hour }

func TestCutOffRelayNeedsNoNewAttemptWhenThePublisherReturnsToItsPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	publisher := f.startPublisher(1)
	publisher.publishBatches(1)
	publisher.Close()
	f.waitUntil(1, func(s relay.Statistics) bool { return s.UnpublishedStreamCount == 1 })
	f.subscribeAt(0, nil)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 1 })

	// The clock does not advance, so no delay between attempts ends.
	for index := range uint64(5) {
		publisher = f.startRun(1, publisher.run)
		publisher.publishBatches(1)
		f.waitUntil(0, func(s relay.Statistics) bool {
			return s.ReceivedCount == index+2 && s.UnpublishedStreamCount+s.StalledStreamCount == 0
		})
		publisher.Close()
		f.waitUntil(0, func(s relay.Statistics) bool { return s.UnpublishedStreamCount == 1 })
		require.True(t, f.subscribeAt(0, nil).ack.GetStalled())
	}
}

func TestFollowerDeclaresItselfStalledToAPeerThatAwaitsThePublisher(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	publisher := f.startPublisher(1)
	batches := publisher.publishBatches(1)
	f.subscribeAt(0, nil)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.UnpublishedStreamCount+s.StalledStreamCount == 0 })

	peer := f.dialAs(0, f.relayKeys[1])
	peer.sendControl(wire.TypeFetch, &apiv1.Fetch{StreamId: testStream, AwaitsPublisher: true})
	peer.expectFrames(batches...)
	peer.expectStatus(true)
	peer.expectIdle()

	direct, _ := f.attachRun(0, publisher.run)
	peer.expectFrames(direct.publishBatches(1)...)
	peer.expectStatus(false)
}

func TestStalledPeersDoNotKeepARelayFromThePeerThatHearsThePublisher(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, setLongEpochLength)
	batches := signBatches(f.getStream().StartFirstRun(), 2, 20)
	for range 3 {
		f.addScriptedPeer(batches[0], encodeStatus(true))
	}
	f.subscribeAt(0, nil)
	for range 12 {
		f.advanceClock(time.Minute)
		time.Sleep(250 * time.Millisecond) // The relay makes one attempt in each check, which runs in real time.
	}
	f.addScriptedPeer(batches...)
	f.waitUntil(0, func(s relay.Statistics) bool {
		f.advanceClock(5 * time.Second)
		return s.ReceivedCount == 2
	})
}

func TestPeerCannotEvadeTheSilenceTimeoutByChangingItsStatus(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, setLongEpochLength)
	batch := signBatches(f.getStream().StartFirstRun(), 1, 20)[0]
	closedCount := f.addScriptedPeer(batch, encodeStatus(true), encodeStatus(false), encodeStatus(true), encodeStatus(false))
	f.subscribeAt(0, nil)
	// Only the second Fetch has awaits_publisher.
	f.advanceClockUntil(0, func(relay.Statistics) bool { return closedCount.Load() >= 2 })
}
