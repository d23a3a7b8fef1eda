package relay_test

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/wire"
)

func TestSubscribersReceiveMessagesAndCheckpointsInOrder(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewPedanticRegistry()
	f := newFixture(t, 1, func(_ int, config *relay.Config) { config.Metrics = registry })
	publisher := f.attach(0, 0)
	subscribers := []client{f.subscribe(0), f.subscribe(0), f.subscribe(0)}
	publisher.publish(1, 50)
	publisher.publish(41, 60) // The overlap is deduplicated.
	require.NoError(t, publisher.WriteFrames(f.signCheckpoint(60)))
	for _, subscriber := range subscribers {
		subscriber.expectMessages(1, 60)
		subscriber.expectFrame(wire.TypeCheckpoint)
		require.EqualValues(t, 60, subscriber.ping().GetHead())
	}
	require.EqualValues(t, 180, f.servers[0].GetStatistics().DeliveryCount)
	families, err := registry.Gather()
	require.NoError(t, err)
	values := make(map[string]float64)
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
	}
	require.EqualValues(t, 180, values["streamjury_relay_deliveries_total"])
}

func TestStatedHeadNeverPrecedesItsMessages(t *testing.T) {
	t.Parallel()
	const messageCount = 3000
	f := newFixture(t, 1)
	publisher, subscriber := f.attach(0, 0), f.subscribe(0)
	var group errgroup.Group
	group.Go(func() error {
		for sequence := protocol.Sequence(1); sequence <= messageCount; sequence++ {
			if err := publisher.WriteFrames(f.signMessage(sequence, 500)); err != nil {
				return err
			}
		}
		return nil
	})
	for head := uint64(0); head < messageCount; {
		frame, err := subscriber.readFrame()
		require.NoError(t, err)
		if frame.Type() == wire.TypePong {
			var pong apiv1.Pong
			require.NoError(t, frame.DecodeControl(&pong))
			require.LessOrEqual(t, pong.GetHead(), head)
			continue
		}
		message, err := frame.DecodeMessage()
		require.NoError(t, err)
		head++
		require.EqualValues(t, head, message.Sequence)
		if head%100 == 1 {
			subscriber.send(wire.TypePing, &apiv1.Ping{})
		}
	}
	require.NoError(t, group.Wait())
}

func TestBacklogAndRepair(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.attach(0, 0)
	publisher.publish(1, 20)

	holder := f.newCredentials()
	resumed, ack, err := f.trySubscribe(0, holder, &apiv1.Subscribe{AfterSequence: 5})
	require.NoError(t, err)
	require.EqualValues(t, 20, ack.GetHead())
	require.False(t, ack.GetStalled())
	ahead := f.subscribeAs(0, f.newCredentials(), &apiv1.Subscribe{AfterSequence: 22})
	repair := f.subscribeAs(0, holder, &apiv1.Subscribe{AfterSequence: 2, UntilSequence: 4})
	publisher.publish(21, 25)

	resumed.expectMessages(6, 25)
	ahead.expectMessages(23, 25)
	repair.expectMessages(3, 4)
	repair.expectClose(apiv1.CloseCode_CLOSE_CODE_COMPLETE)
}

func TestPublisherRestartJumpsSequenceWithoutGap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, subscriber := f.attach(0, 0), f.subscribe(0)
	publisher.publish(1, 3)
	publisher.Close()
	subscriber.expectMessages(1, 3)
	subscriber.expectStatus(true)
	require.True(t, subscriber.ping().GetStalled())

	publisher = f.attach(0, 3)
	subscriber.expectFrame(wire.TypeCheckpoint)
	subscriber.expectStatus(false)
	require.NoError(t, publisher.WriteFrames(wire.SignMessage(f.publisherKey, testNetwork, wire.Message{Stream: testStream, Sequence: 1000})))
	publisher.publish(1001, 1002)
	subscriber.expectMessages(1000, 1002)
}

func TestSilentPublisherLinkStallsItsStreams(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, subscriber := f.attach(0, 0), f.subscribe(0)
	f.clockOffset.Add(int64(20 * time.Second))
	frame, err := publisher.ReadFrame()
	require.NoError(t, err)
	require.Equal(t, wire.TypePing, frame.Type())
	subscriber.expectStatus(true)
	publisher.send(wire.TypePong, &apiv1.Pong{})
	subscriber.expectStatus(false)
}

func TestFrozenReaderIsClosedAndDelaysNobody(t *testing.T) {
	t.Parallel()
	const messageCount, burstSize = 2400, 8
	f := newFixture(t, 1, func(_ int, config *relay.Config) { config.Limits.StreamHistoryBytes = 512 << 10 })
	publisher, frozen, reader := f.attach(0, 0), f.subscribe(0), f.subscribe(0)
	for first := protocol.Sequence(1); first <= messageCount; first += burstSize {
		for sequence := first; sequence < first+burstSize; sequence++ {
			require.NoError(t, publisher.WriteFrames(f.signMessage(sequence, 8000)))
		}
		reader.expectMessages(first, first+burstSize-1)
	}
	statistics := f.servers[0].GetStatistics()
	require.EqualValues(t, 1, statistics.CloseCounts[apiv1.CloseCode_CLOSE_CODE_SLOW_READER])
	require.LessOrEqual(t, statistics.HistoryBytes, 512<<10)

	frozen.SetReadDeadline(time.Now().Add(testTimeout))
	for expected := protocol.Sequence(1); ; expected++ {
		frame, err := frozen.readFrame()
		if err != nil {
			require.Less(t, expected, protocol.Sequence(messageCount))
			return
		}
		message, err := frame.DecodeMessage()
		require.NoError(t, err)
		require.Equal(t, expected, message.Sequence)
	}
}

func TestPausedReaderCatchesUpFromHistory(t *testing.T) {
	t.Parallel()
	const messageCount = 800
	f := newFixture(t, 1)
	publisher, paused := f.attach(0, 0), f.subscribe(0)
	for sequence := protocol.Sequence(1); sequence <= messageCount; sequence++ {
		require.NoError(t, publisher.WriteFrames(f.signMessage(sequence, 8000)))
	}
	publisher.ping()
	paused.send(wire.TypePing, &apiv1.Ping{})
	paused.expectMessages(1, messageCount)
	paused.expectFrame(wire.TypePong)
}

func TestHistoryExpiresAfterRetentionTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.attach(0, 0).publish(1, 5)
	f.clockOffset.Add(int64(wire.GetRetentionTime(time.Hour) + time.Minute))
	f.waitUntil(0, func(statistics relay.Statistics) bool { return statistics.HistoryBytes == 0 })
	f.subscribeAs(0, f.issueTicket(0, 24*time.Hour), &apiv1.Subscribe{UntilSequence: 5}).expectClose(apiv1.CloseCode_CLOSE_CODE_COMPLETE)
}

func TestRouteRemovalMovesSubscribersAndReassignmentNeedsNoAttach(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, subscriber := f.attach(0, 0), f.subscribe(0)
	publisher.publish(1, 2)
	f.servers[0].SetRoutes(nil)
	subscriber.expectMessages(1, 2)
	subscriber.expectClose(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED)
	_, _, err := f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{})
	requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, err)

	f.servers[0].SetRoutes([]*apiv1.StreamRoute{f.route})
	publisher.publish(5, 5)
	subscriber = f.subscribe(0)
	publisher.publish(6, 7)
	subscriber.expectMessages(6, 7)
}

func TestCloseDeliversPendingMessagesThenSaysWhy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, subscriber := f.attach(0, 0), f.subscribe(0)
	publisher.publish(1, 100)
	require.NoError(t, f.servers[0].Close())
	subscriber.expectMessages(1, 100)
	subscriber.expectClose(apiv1.CloseCode_CLOSE_CODE_SHUTTING_DOWN)
	_, err := subscriber.ReadFrame()
	require.True(t, errors.Is(err, io.EOF), "got %v", err)
}

func TestCatchUpReachesOnlySubscribersThatAskedForOldMessages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	fresh, resuming := f.subscribe(0), f.subscribeAs(0, f.newCredentials(), &apiv1.Subscribe{AfterSequence: 1})
	publisher := f.dial(0, f.publisherKey)
	publisher.send(wire.TypeAttach, &apiv1.Attach{StreamIds: []uint32{uint32(testStream)}})
	publisher.expectControl(wire.TypeResume, new(apiv1.Resume))
	publisher.publish(1, 200)
	resuming.expectMessages(2, 200)
	for messageCount := 0; ; messageCount++ {
		if _, err := fresh.readFrame(); err != nil {
			requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_OVERLOADED, err)
			require.LessOrEqual(t, messageCount, 32)
			return
		}
	}
}

func TestRelayAcknowledgesPublisherWithoutPing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.attach(0, 0)
	f.clockOffset.Add(int64(wire.GetHeartbeatInterval(time.Hour) * 3 / 4))
	require.NoError(t, publisher.WriteFrames(f.signMessage(1, 20)))
	publisher.expectFrame(wire.TypePong)
}
