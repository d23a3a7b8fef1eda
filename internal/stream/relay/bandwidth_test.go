package relay_test

import (
	"testing"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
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

func TestLimitedTicketsPastTheFirstStageTakeBandwidth(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{LiveBytesPerSecond: 250}))
	publisher := f.startPublisher(0)
	subscribe := func(batchLimit uint32) *client {
		return f.subscribeAs(0, f.limitCredentials(f.newCredentials(), 1, batchLimit), &apiv1.SetMode{})
	}
	older, younger := subscribe(3072), subscribe(192)
	f.subscribeAs(0, f.limitCredentials(f.newCredentials(), 1, 192), repairOnly) // It receives nothing, and displaces nobody.
	f.waitForMeasurement()
	batches := signBatches(publisher.run, 1, 10_000)
	publisher.publishFrames(batches...)
	older.skipToClose(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
	_, err := f.trySubscribe(0, f.limitCredentials(f.newCredentials(), 1, 3072), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
	younger.expectFrames(batches...)
	younger.expectIdle()
}

func TestFirstStagesDisplaceAtMostAQuarterOfTheBandwidth(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{LiveBytesPerSecond: 380})) // One subscription takes 170.
	publisher := f.startPublisher(0)
	older, newer := f.subscribeAt(0, &apiv1.SetMode{}), f.subscribeAt(0, &apiv1.SetMode{})
	for range 20 {
		f.subscribeAs(0, f.limitCredentials(f.newCredentials(), 1, ticket.FirstBatchLimit), &apiv1.SetMode{})
	}
	batches := signBatches(publisher.run, 1, 10_000)
	publisher.publishFrames(batches...)
	newer.skipToClose(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
	f.waitForMeasurement()
	older.expectFrames(batches...)
	older.expectIdle()
}

func (p *publisherClient) signOldBatches(count int) (batches []wire.Frame) {
	for range count {
		batches = append(batches, p.run.SignMessages(p.f.getTime().Add(-4*time.Minute), wire.Message{Payload: make([]byte, 10_000)}))
	}
	return batches
}

func TestResentHistoryTakesNoBandwidth(t *testing.T) {
	t.Parallel()
	const resentCount = 20
	f := newFixture(t, 1, withLimits(relay.Limits{LiveBytesPerSecond: 250}))
	subscribers := []*client{f.subscribeAt(0, startAfter(base+resentCount)), f.subscribeAt(0, nil), f.subscribeAt(0, repairOnly)}
	publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
	publisher.publishFrames(publisher.signOldBatches(resentCount)...)
	subscribers = append(subscribers, f.subscribeAt(0, startAfter(base+resentCount)))
	for range 2 { // The measurement follows the first check.
		f.waitForConnectionCheck()
	}
	publisher.publishBatches(1)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.DeliveryCount == 3 && s.SubscriptionCount == len(subscribers) })
}

func TestBackdatedBatchesTakeBandwidthDespiteNewModes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{LiveBytesPerSecond: 250}))
	publisher := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	publisher.publishFrames(publisher.signOldBatches(2)...)
	_ = subscriber.WriteFrames(wire.EncodeControl(wire.TypeSetMode, startAfter(base+2))) // The relay may have closed already.
	subscriber.skipToClose(apiv1.CloseCode_CLOSE_CODE_OVERLOADED)
}

func TestRateOfAStreamIsKnownBeforeItsFirstSubscriber(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{LiveBytesPerSecond: 250}))
	publisher := f.startPublisher(0)
	publisher.publishFrames(signBatches(publisher.run, 2, 10_000)...)
	f.waitForMeasurement()
	_, err := f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
}

func TestResendBeforeTheFirstSubscriberTakesLittleBandwidth(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1, withLimits(relay.Limits{LiveBytesPerSecond: 250}))
	f.updateRoute(func(route *apiv1.StreamRoute) { route.DeadlineMs = time.Hour.Milliseconds() })
	publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
	publisher.publishFrames(publisher.signOldBatches(20)...)
	f.waitForMeasurement()
	subscriber := f.subscribeAt(0, nil)
	f.waitForMeasurement()
	subscriber.expectIdle()
}

// waitForMeasurement connects only to another stream.
func (f *fixture) waitForMeasurement() {
	published := f.route
	f.route = published.CloneVT()
	f.route.StreamId++
	f.servers[0].SetRoutes([]*apiv1.StreamRoute{published, f.route})
	for range 2 {
		f.waitForConnectionCheck()
	}
	f.route = published
}
