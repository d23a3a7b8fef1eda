package relay_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func TestSubscriberReceivesSignedFramesInOrder(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1)
		holder := f.newCredentials()
		holder.isWebSocket = isWebSocket
		subscriber := f.subscribeAs(0, holder, nil)
		require.True(t, subscriber.ack.GetStalled())
		require.Empty(t, subscriber.ack.GetHeadProof())
		require.True(t, subscriber.IsAuthenticated())

		publisher := f.startPublisher(0)
		subscriber.expectFrame(wire.TypeHeartbeat)
		subscriber.expectStatus(false)
		batches := append(publisher.publishBatches(300), publisher.run.SignPayloads(time.Now(), "a", "b"), publisher.run.SignHeartbeat(time.Now()))
		require.EqualValues(t, base+302, publisher.publishFrames(batches[299:]...).GetHead())
		subscriber.expectFrames(batches...)
		require.EqualValues(t, base+302, subscriber.expectIdle().GetHead())
		statistics := f.servers[0].GetStatistics()
		require.Equal(t, []uint64{302, 302, 301}, []uint64{statistics.ReceivedCount, statistics.DeliveryCount, statistics.DeliveredBatchCount})
	})
}

func TestEveryShardDeliversEveryBatchBeforeItsStatedHead(t *testing.T) {
	t.Parallel()
	const batchCount = 500
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	publisher.publishBatches(1)
	var readers errgroup.Group
	for range 200 {
		subscriber := f.subscribeAt(0, nil)
		readers.Go(func() error {
			for head := base + 1; head < base+batchCount; {
				frame, err := subscriber.ReadFrame()
				if err != nil {
					return err
				}
				var pong apiv1.Pong
				if header, _ := frame.DecodeHeader(); header.FirstSequence == head+1 {
					head = header.GetHead()
				} else if frame.Type() != wire.TypePong || frame.DecodeControl(&pong) != nil || pong.GetHead() > uint64(head) {
					return fmt.Errorf("frame %x does not follow head %d", frame, head)
				}
				if frame.Type() == wire.TypeBatch && head%10 == 0 {
					_ = subscriber.WriteControl(wire.TypePing, &apiv1.Ping{}) // The next read reports a failure.
				}
			}
			return nil
		})
	}
	for range batchCount {
		publisher.publishFrames(publisher.run.SignPayloads(time.Now(), "a"), publisher.run.SignHeartbeat(time.Now()))
	}
	require.NoError(t, readers.Wait())
}

func TestFeedsThatCloseDuringAPassDelayNoOther(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	publisher.publishBatches(1)
	var subscribers []*client
	for range 128 {
		subscribers = append(subscribers, f.subscribeAt(0, nil))
	}
	for len(subscribers) > 0 {
		batch := publisher.run.SignPayloads(time.Now(), "a")
		require.NoError(t, publisher.WriteFrames(batch))
		for range 4 {
			index := rand.IntN(len(subscribers))
			subscribers[index].Close()
			subscribers = slices.Delete(subscribers, index, index+1)
		}
		for _, subscriber := range subscribers {
			subscriber.expectFrames(batch)
		}
	}
}

func TestBatchWithInvalidSignatureIsNotForwarded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	batches := signBatches(publisher.run, 2, 20)
	altered := slices.Clone(batches[1])
	altered[len(altered)-1] ^= 1
	require.Equal(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, publisher.publishFrames(batches[0], altered).GetRefusal())
	require.Equal(t, apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, publisher.publishFrames(altered).GetRefusal())
	require.EqualValues(t, base+2, publisher.publishFrames(batches[1]).GetHead())
	subscriber.expectFrames(batches...)
	require.EqualValues(t, 2, f.servers[0].GetStatistics().InvalidFrameCount)
}

func TestModeSelectsTheStartOfTheLiveFeed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	f.subscribeAt(0, startLatest).expectIdle()
	batches := publisher.publishBatches(5)
	for mode, skippedCount := range map[*apiv1.SetMode]int{nil: 5, startLatest: 4, startAfter(base + 2): 2, startAfter(0): 0, startAfter(base + 9): 5} {
		subscriber := f.subscribeAt(0, mode)
		require.EqualValues(t, wire.NewHeadProof(batches[4]), subscriber.ack.GetHeadProof())
		subscriber.expectFrames(batches[skippedCount:]...)
		subscriber.expectIdle()
	}

	backup := f.subscribeAt(0, repairOnly)
	batches = append(batches, publisher.publishBatches(2)...)
	require.EqualValues(t, base+7, backup.expectIdle().GetHead())
	backup.sendControl(wire.TypeSetMode, startAfter(base+3))
	backup.expectControl(wire.TypeSubscribeAck, backup.ack)
	require.EqualValues(t, base+3, backup.ack.GetAfterSequence())
	backup.expectFrames(append(batches[3:], publisher.publishBatches(1)...)...)
	backup.sendControl(wire.TypeSetMode, repairOnly)
	backup.expectFrame(wire.TypeSubscribeAck)
	publisher.publishBatches(1)
	backup.expectIdle()
}

func TestRepairsArePipelinedOnOneConnection(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1)
		batches := f.startPublisher(0).publishBatches(1000)
		holder := f.newCredentials()
		holder.isWebSocket = isWebSocket
		backup := f.subscribeAs(0, holder, repairOnly)
		for index := range len(batches) + wire.MaxPendingRepairs {
			if answered := index - wire.MaxPendingRepairs; answered >= 0 {
				backup.expectRepair(uint64(answered), batches[answered])
			}
			if after := base + protocol.Sequence(index); index < len(batches) {
				backup.requestRepair(uint64(index), after, after+1)
			}
		}
		backup.requestRepair(1, 0, math.MaxUint64)
		backup.requestRepair(2, base+5, base+1)
		require.EqualValues(t, base+1000, backup.expectRepair(1, batches...).GetHead())
		backup.expectRepair(2)
	})
}

func TestLiveBatchOvertakesPendingRepairs(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	publisher.publishMebibytes(4)
	subscriber := f.subscribeAt(0, nil)
	for requestID := range uint64(wire.MaxPendingRepairs) {
		subscriber.requestRepair(requestID, 0, math.MaxUint64)
	}
	f.waitUntil(0, func(s relay.Statistics) bool { return s.RepairRequestCount == wire.MaxPendingRepairs })
	publisher.publishBatches(1)
	for endCount := 0; ; {
		frame, err := subscriber.ReadFrame()
		require.NoError(t, err)
		switch frame.Type() {
		case wire.TypeRepairEnd:
			endCount++
		case wire.TypeBatch:
			require.Less(t, endCount, wire.MaxPendingRepairs/2, "only the socket buffers may precede a live batch")
			return
		}
	}
}

func TestGapIsDeclaredAndKeepsTheConnectionAndTheHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	batches := signBatches(publisher.run, 8, 20)
	heartbeat := publisher.run.SignHeartbeat(time.Now())
	require.EqualValues(t, base+5, publisher.publishFrames(batches[0], batches[1], batches[5]).GetGapEnd())
	require.EqualValues(t, base+8, publisher.publishFrames(heartbeat).GetGapEnd())
	for _, reader := range []*client{subscriber, f.subscribeAt(0, startAfter(0))} {
		reader.expectFrames(batches[:2]...)
		reader.expectGap(base+2, base+5)
		reader.expectFrames(batches[5])
		reader.expectGap(base+6, base+8)
	}
	subscriber.expectFrames(heartbeat)
	subscriber.requestRepair(1, base+1, base+8)
	subscriber.expectRepair(1, batches[1], batches[5])
}

func TestBacklogThatIsNotRetainedShowsInTheAcknowledgement(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher, _ := f.attachRun(0, f.getStream().StartFirstRun())
	batches := signBatches(publisher.run, 6, 20)
	publisher.publishFrames(batches[4:]...)
	subscriber := f.subscribeAt(0, startAfter(base+1))
	require.EqualValues(t, base+4, subscriber.ack.GetAfterSequence())
	subscriber.expectFrames(batches[4:]...)

	last := signBatches(publisher.run, 1, wire.MaxPayloadSize) // It is too large to share a segment.
	publisher.publishFrames(last...)
	subscriber.expectFrames(last...)
	f.advanceClock(wire.GetRetentionTime(testEpochLength) + time.Second)
	f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes == len(last[0]) })
	subscriber = f.subscribeAt(0, startAfter(base+1))
	require.EqualValues(t, base+6, subscriber.ack.GetAfterSequence())
	require.EqualValues(t, wire.NewHeadProof(last[0]), subscriber.ack.GetHeadProof())
	subscriber.expectFrames(last...)
}

func TestClosedStreamDrainsBeforeItsSubscriptionsClose(t *testing.T) {
	runOnBothTransports(t, func(t *testing.T, isWebSocket bool) {
		f := newFixture(t, 1)
		publisher := f.startPublisher(0)
		holder := f.newCredentials()
		holder.isWebSocket = isWebSocket
		subscriber := f.subscribeAs(0, holder, nil)
		batches := publisher.publishMebibytes(7)
		f.servers[0].SetRoutes(nil)
		batches = append(batches, publisher.publishBatches(1)...)
		f.advanceClock(time.Minute)
		publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetRefusal() == apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED })

		for chunk := range slices.Chunk(batches, 4) {
			subscriber.sendControl(wire.TypeReceipt, &apiv1.Receipt{Nonce: []byte{1}})
			subscriber.expectFrames(chunk...)
		}
		last := batches[len(batches)-1]
		require.Equal(t, wire.NewHeadProof(last), subscriber.expectClose(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED).HeadProof)

		_, err := f.trySubscribe(0, f.newCredentials(), &apiv1.Subscribe{})
		requireCloseCode(t, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, err)
		backup := f.subscribeAt(0, repairOnly)
		backup.requestRepair(1, base, base+1)
		backup.expectRepair(1, batches[0])
		f.advanceClock(wire.GetRetentionTime(testEpochLength))
		backup.expectClose(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED)
		f.waitUntil(0, func(s relay.Statistics) bool { return s.HistoryBytes+s.ConnectionCount == 0 })
	})
}

func TestReassignedStreamContinuesItsHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	batches := publisher.publishBatches(2)
	f.servers[0].SetRoutes(nil)
	f.advanceClock(time.Minute)
	publisher.waitForAck(func(ack *apiv1.StreamAck) bool { return ack.GetRefusal() != 0 })
	f.updateRoute(func(*apiv1.StreamRoute) {})
	batches = append(batches, publisher.publishBatches(1)...)
	f.subscribeAt(0, startAfter(0)).expectFrames(batches...)
}

func TestShutdownSendsPendingBatchesAndItsReason(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	publisher := f.startPublisher(0)
	subscriber := f.subscribeAt(0, nil)
	batches := publisher.publishBatches(50)
	require.NoError(t, f.servers[0].Close())
	subscriber.expectFrames(batches...)
	subscriber.expectClose(apiv1.CloseCode_CLOSE_CODE_SHUTTING_DOWN)
	publisher.skipToClose(apiv1.CloseCode_CLOSE_CODE_SHUTTING_DOWN)
}

func TestNewFeedOnAnEmptyLogOmitsTheResentHistory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	fromNew, fromStart := f.subscribeAt(0, nil), f.subscribeAt(0, startAfter(0))
	run := f.getStream().StartRun(wire.Run{Generation: wire.MinGeneration, ID: 1}, 0, true)
	past, recent := f.getTime().Add(-time.Minute), f.getTime().Add(time.Second)
	batches := []wire.Frame{run.SignPayloads(past, "a"), run.SignPayloads(past, "b"), run.SignPayloads(recent, "c"), run.SignPayloads(past, "d")}
	publisher, _ := f.attachRun(0, run)
	publisher.publishFrames(batches...)
	fromNew.expectFramesAmongStatuses(batches[2:]...)
	fromStart.expectFramesAmongStatuses(batches...)
}
