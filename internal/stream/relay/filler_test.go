package relay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const testDeadline = 2 * time.Second

func newFixtureWithDeadline(t *testing.T, relayCount int) *fixture {
	t.Parallel()
	f := newFixture(t, relayCount)
	f.updateRoute(func(route *apiv1.StreamRoute) { route.DeadlineMs = testDeadline.Milliseconds() })
	return f
}

// expectFramesAmongStatuses ignores Status frames, whose position depends on how the relay's input falls into reads.
func (c *client) expectFramesAmongStatuses(expected ...wire.Frame) {
	c.f.Helper()
	for len(expected) > 0 {
		frame, err := c.ReadFrame()
		require.NoError(c.f, err)
		if frame.Type() != wire.TypeStatus {
			require.Equal(c.f, expected[0], frame)
			expected = expected[1:]
		}
	}
}

func TestRelayFillsAGapFromTheOneHonestPeer(t *testing.T) {
	f := newFixtureWithDeadline(t, 2)
	publisher := f.startPublisher(0)
	batches := f.startPublisher(1).publishBatches(6)
	forged := slices.Clone(batches[1])
	forged[len(forged)-1] ^= 1
	f.addScriptedPeer(wire.EncodeControl(wire.TypeRepairData, &apiv1.RepairData{Frame: forged}))
	f.addScriptedPeer(wire.EncodeControl(wire.TypeRepairData, &apiv1.RepairData{Frame: batches[3]}), wire.EncodeControl(wire.TypeRepairEnd, &apiv1.RepairEnd{Head: 1 << 62}))
	f.addScriptedPeer()
	subscriber := f.subscribeAt(0, nil)

	publisher.publishFrames(batches[0], batches[5])
	subscriber.expectFrames(batches...)
	subscriber.requestRepair(1, base, base+6)
	subscriber.expectRepair(1, batches...)
	_, ack := f.attachRun(0, nil)
	require.Zero(t, ack.GetGapEnd())
}

func TestNewRelayFetchesWhatItsSubscribersAreOwedOfAnEarlierRun(t *testing.T) {
	for name, isSubscriberFirst := range map[string]bool{"subscriber first": true, "publisher first": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithDeadline(t, 2)
			earlier := f.startPublisher(1)
			batches := earlier.publishBatches(10)
			var subscriber *client
			if isSubscriberFirst {
				subscriber = f.subscribeAt(0, startAfter(base+2))
			}
			successor, _ := f.attachRun(0, earlier.run.StartNextRun(false))
			batches = append(batches, successor.publishBatches(1)...)
			if !isSubscriberFirst {
				subscriber = f.subscribeAt(0, startAfter(base+2))
			}
			subscriber.expectFramesAmongStatuses(batches[2:]...)
		})
	}
}

func TestNewRelayFollowsAtOnceAndGetsARunThatHasEnded(t *testing.T) {
	f := newFixtureWithDeadline(t, 2)
	publisher := f.startPublisher(1)
	frames := append(signBatches(publisher.run, 3, 20), publisher.run.SignRunEnd(time.Now()))
	publisher.publishFrames(frames...)
	publisher.Close()
	f.waitUntil(1, func(s relay.Statistics) bool { return s.ConnectionCount == 0 })
	f.subscribeAt(0, startAfter(base)).expectFramesAmongStatuses(frames...)
}

func TestGapThatIsNotFilledInTimeIsDeclaredAndFilledLater(t *testing.T) {
	f := newFixtureWithDeadline(t, 2)
	f.addScriptedPeer()
	publisher, subscriber := f.startPublisher(0), f.subscribeAt(0, nil)
	batches := signBatches(publisher.run, 3, 20)
	publisher.publishFrames(batches[0], batches[2])
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.DeliveryCount == 2 })
	subscriber.expectFrames(batches[0])
	subscriber.expectGap(base+1, base+2)

	delayed, _ := f.attachRun(1, nil)
	delayed.publishFrames(batches...)
	f.advanceClockUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount == 3 })
}

func TestPublisherFillsAGapButAnotherRunOfItsGenerationDoesNot(t *testing.T) {
	f := newFixtureWithDeadline(t, 1)
	publisher := f.startPublisher(0)
	batches := signBatches(publisher.run, 3, 20)
	publisher.publishFrames(batches[2])
	otherRun := f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration, ID: 99}, 0, true)
	require.EqualValues(t, base+2, publisher.publishFrames(signBatches(otherRun, 2, 20)...).GetGapEnd())
	require.Zero(t, publisher.publishFrames(batches[:2]...).GetGapEnd())
	f.subscribeAt(0, startAfter(0)).expectFrames(batches...)
}

func TestRelayFillsAGapWithTheReplacedKeyOnlyUpToItsLastGeneration(t *testing.T) {
	f := newFixtureWithDeadline(t, 2)
	followed := f.startPublisher(1)
	batches := followed.publishBatches(3)
	lagging, _ := f.attachRun(0, nil)
	lagging.publishFrames(batches[0])
	// The ledger has not registered this run, which may be a thief's.
	unseen := followed.run.StartNextRun(false)
	unseenBatch := signBatches(unseen, 1, 20)
	f.addScriptedPeer(wire.EncodeControl(wire.TypeRepairData, &apiv1.RepairData{Frame: unseenBatch[0]}), wire.EncodeControl(wire.TypeRepairEnd, &apiv1.RepairEnd{Head: 1 << 62}))

	f.replacePublisherKey()
	run := f.getStream().StartRun(wire.Run{Generation: unseen.GetNextHeader().GetRun().Generation + 1, ID: 1}, unseen.GetNextHeader().Previous, false)
	successor, _ := f.attachRun(0, run)
	current := successor.publishBatches(1)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.ReceivedCount >= 4 })
	repairing := f.subscribeAt(0, repairOnly)
	repairing.requestRepair(1, base, run.GetNextHeader().Previous)
	repairing.expectRepair(1, append(batches, current...)...)
}
