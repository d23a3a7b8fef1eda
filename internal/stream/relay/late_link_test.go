package relay_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const (
	lateLinkEpochLength = 10 * time.Minute
	lateLinkDeadline    = 5 * time.Second
	lateLinkInterval    = 500 * time.Millisecond
	// lateLinkBatchCount batches are in transit on a late link, which is thus two deadlines behind.
	lateLinkBatchCount = int(2 * lateLinkDeadline / lateLinkInterval)
)

func setLateLinkEpochLength(config *fixtureConfig) { config.EpochLength = lateLinkEpochLength }

// unevenPublisher has a late link to relay 0, and timely links to the fixture's other relays.
type unevenPublisher struct {
	f       *fixture
	links   []*publisherClient
	batches []wire.Frame
}

func newUnevenPublisher(f *fixture, declaredRate uint32) *unevenPublisher {
	f.updateRoute(func(route *apiv1.StreamRoute) {
		route.DeadlineMs, route.DeclaredMessagesPerS = lateLinkDeadline.Milliseconds(), declaredRate
	})
	p := &unevenPublisher{f: f}
	for index := range f.servers {
		p.links = append(p.links, f.startPublisher(index))
	}
	return p
}

// publishBatch advances the clock by lateLinkInterval, and waits until the relays have acknowledged what they were sent.
func (p *unevenPublisher) publishBatch() {
	p.f.advanceClock(lateLinkInterval)
	batch := p.links[0].run.SignPayloads(p.f.getTime(), "a")
	for _, link := range p.links[1:] {
		link.publishFrames(batch)
	}
	if p.batches = append(p.batches, batch); len(p.batches) > lateLinkBatchCount {
		p.links[0].publishFrames(p.batches[len(p.batches)-1-lateLinkBatchCount])
	} else {
		p.links[0].requestAck()
	}
}

// publishUntil calls condition before each batch.
func (p *unevenPublisher) publishUntil(condition func() bool) {
	p.f.Helper()
	for timeoutAt := time.Now().Add(testTimeout); !condition(); time.Sleep(lateLinkInterval / 4) {
		require.True(p.f, time.Now().Before(timeoutAt), "condition is false after %d batches", len(p.batches))
		p.publishBatch()
	}
}

func TestRelayTakesFramesFromTheOneTimelyPeerWhileItsPublisherLinkIsLate(t *testing.T) {
	t.Parallel()
	for name, declaredRate := range map[string]uint32{"no declared rate": 0, "below the declared rate": 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 2, setLateLinkEpochLength)
			for range 3 {
				f.addScriptedPeer(wire.EncodeControl(wire.TypePong, &apiv1.Pong{}))
			}
			publisher := newUnevenPublisher(f, declaredRate)
			subscriber := f.subscribeAt(0, nil)
			publisher.publishUntil(func() bool {
				return len(publisher.batches) > 0 && f.servers[0].GetStatistics().ReceivedCount == uint64(len(publisher.batches))
			})
			subscriber.expectFrames(publisher.batches...)

			// The relay leaves its peers once the link has been timely for an epoch.
			f.waitUntil(1, func(s relay.Statistics) bool {
				f.advanceClock(lateLinkInterval)
				heartbeat := publisher.links[0].run.SignHeartbeat(f.getTime())
				for _, link := range publisher.links {
					link.publishFrames(heartbeat)
				}
				return s.ConnectionCount == 1
			})
		})
	}
}

// Another stream's burst blocks the link, which then delivers its late frames and a timely one in a single read.
func TestRelayKeepsAPeerBetweenBurstsThatBlockItsPublisherLink(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, setLateLinkEpochLength)
	links := newUnevenPublisher(f, 0).links
	blocked, timely, run := links[0], links[1], links[0].run
	subscriber := f.subscribeAt(0, nil)
	batches := []wire.Frame{run.SignPayloads(f.getTime(), "late")}
	for range lateLinkBatchCount {
		f.advanceClock(lateLinkInterval)
		blocked.requestAck()
		timely.requestAck()
	}
	batches = append(batches, run.SignPayloads(f.getTime(), "timely"))
	timely.publishFrames(batches...)
	blocked.publishFrames(batches...)
	subscriber.expectFrames(batches...)
	f.waitUntil(1, func(s relay.Statistics) bool { return s.ConnectionCount == 2 })

	for range lateLinkEpochLength / 2 / lateLinkInterval {
		f.advanceClock(lateLinkInterval)
		heartbeat := run.SignHeartbeat(f.getTime())
		blocked.publishFrames(heartbeat)
		sentCount := f.servers[1].GetStatistics().HeartbeatCount
		timely.publishFrames(heartbeat)
		f.waitUntil(1, func(s relay.Statistics) bool { return s.HeartbeatCount > sentCount }) // The clock would otherwise make the peer late.
		time.Sleep(time.Millisecond)                                                          // The relay checks its timeouts in real time.
	}
	timely.publishFrames(run.SignPayloads(f.getTime(), "behind the next burst"))
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 3 })

	stalled := run.SignPayloads(f.getTime(), "the peer has it late")
	blocked.publishFrames(stalled)
	f.advanceClock(lateLinkDeadline * 3 / 5)
	timely.publishFrames(stalled, run.SignPayloads(f.getTime(), "behind a third burst"))
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 5 })
}

func TestLateFrameOfOneStreamMakesAnotherStreamOfTheLinkFollowAPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	links := newUnevenPublisher(f, 0).links
	burstRoute := f.route.CloneVT()
	burstRoute.StreamId, burstRoute.Name = testStream+1, "snapshots"
	f.servers[0].SetRoutes([]*apiv1.StreamRoute{f.route, burstRoute})
	burstStream := f.getStream()
	burstStream.ID, burstStream.Scope = testStream+1, protocol.GetStreamScope(testNetwork, burstRoute)
	subscriber := f.subscribeAt(0, nil)

	f.advanceClock(lateLinkInterval)
	links[0].publishFrames(burstStream.StartFirstRun().SignPayloads(f.getTime().Add(-lateLinkDeadline), "late"))
	batch := links[1].run.SignPayloads(f.getTime(), "behind the burst")
	links[1].publishFrames(batch)
	subscriber.expectFrames(batch)
}

func TestRelayLeavesALatePeerOnceItsPublisherLinkIsTimely(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, setLateLinkEpochLength)
	links := newUnevenPublisher(f, 0).links
	f.subscribeAt(0, nil)
	publish := func(age time.Duration, receivers ...*publisherClient) wire.Frame {
		batch := links[0].run.SignPayloads(f.getTime().Add(-age), "a")
		for _, link := range receivers {
			link.publishFrames(batch)
		}
		return batch
	}
	publish(lateLinkDeadline, links...)
	f.waitUntil(1, func(s relay.Statistics) bool { return s.ConnectionCount == 2 })
	var pending []wire.Frame
	f.waitUntil(1, func(s relay.Statistics) bool {
		f.advanceClock(lateLinkInterval)
		if pending = append(pending, publish(0, links[0])); len(pending) > lateLinkBatchCount {
			links[1].publishFrames(pending[0])
			pending = pending[1:]
		}
		links[1].requestAck()
		time.Sleep(lateLinkInterval / 4) // The relay checks its timeouts in real time.
		return s.ConnectionCount == 1
	})
}
