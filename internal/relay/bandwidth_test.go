package relay_test

import (
	"testing"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/relay"
)

func TestRelayAtItsBandwidthStillServesASample(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{LiveBytesPerSecond: 250}))
	publisher := f.startPublisher(0)
	subscribe := func() *client { return f.subscribeAt(0, &apiv1.SetMode{}) }
	older, newer := subscribe(), subscribe()
	batches := signBatches(publisher.run, 1, 10_000)
	publisher.publishFrames(batches...)
	newer.skipToClose(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
	_, err := f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
	f.subscribeAs(0, f.limitCredentials(f.newCredentials(), 1, 3), startLatest).expectFrames(batches...)
	older.expectFrames(batches...)
	older.expectIdle()
}
