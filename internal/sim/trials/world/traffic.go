package world

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// Traffic is every batch and heartbeat that a scenario publishes, warm-up included. It is immutable, so runs with the
// same streams share one.
type Traffic struct {
	streams     []workload.Stream
	firstSecond int
	// seconds holds each second's frames in time order.
	seconds [][]frame
}

type frame struct {
	streamIndex int32
	// offset is the time since the start of the second, in nanoseconds.
	offset int32
	// messageCount is 0 for a heartbeat.
	messageCount int32
}

// NewTraffic derives the frames of config, from the same messages that a real-process run of config publishes.
func NewTraffic(config *scenario.Scenario) *Traffic {
	traffic := &Traffic{streams: workload.NewStreams(config), firstSecond: -int(config.Run.WarmupS)}
	traffic.seconds = make([][]frame, int(config.Run.DurationS)-traffic.firstSecond)
	parts := make([][][]frame, min(8, runtime.GOMAXPROCS(0)))
	var workers errgroup.Group
	for part := range parts {
		parts[part] = make([][]frame, len(traffic.seconds))
		workers.Go(func() error {
			for index := part; index < len(traffic.streams); index += len(parts) {
				traffic.appendFrames(parts[part], index, wire.GetHeartbeatInterval(config.Run.EpochS.Duration()))
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker fails.
	workers.SetLimit(len(parts))
	for second := range traffic.seconds {
		workers.Go(func() error {
			var frames []frame
			for _, part := range parts {
				frames, part[second] = append(frames, part[second]...), nil
			}
			slices.SortFunc(frames, func(a, b frame) int {
				return cmp.Or(cmp.Compare(a.offset, b.offset), cmp.Compare(a.streamIndex, b.streamIndex))
			})
			traffic.seconds[second] = frames
			return nil
		})
	}
	_ = workers.Wait()
	return traffic
}

// GetDuration returns the longest run that the traffic covers.
func (t *Traffic) GetDuration() scenario.Seconds {
	return scenario.Seconds(len(t.seconds) + t.firstSecond)
}

// appendFrames batches one stream's messages as the publisher does: at once when it is idle, and otherwise at
// the default interval, with a heartbeat after a silence and after a burst. A held batch has the time of its write.
func (t *Traffic) appendFrames(seconds [][]frame, streamIndex int, heartbeatInterval time.Duration) {
	appendFrame := func(at time.Duration, messageCount int32) {
		if second := int(at / time.Second); second < len(seconds) {
			seconds[second] = append(seconds[second], frame{streamIndex: int32(streamIndex), offset: int32(at % time.Second), messageCount: messageCount})
		}
	}
	heartbeatAt := time.Duration(workload.Seed(0).Derive(streamIndex).GetUniform() * float64(heartbeatInterval))
	appendHeartbeats := func(end time.Duration) {
		for ; heartbeatAt < end; heartbeatAt += heartbeatInterval {
			appendFrame(heartbeatAt, 0)
		}
	}
	var pendingCount, burstLength int32
	batchAt, heldUntil := -time.Second, -time.Second
	hold := publishercore.HoldPolicy{Budget: publishercore.DefaultLatencyBudget, Deadline: t.streams[streamIndex].Tier.DeadlineS.Duration()}
	sealBatch := func() {
		if pendingCount == 0 {
			return
		}
		appendHeartbeats(batchAt)
		appendFrame(max(batchAt, heldUntil), pendingCount)
		if pendingCount, heartbeatAt = 0, batchAt+heartbeatInterval; burstLength >= wire.BurstBatchCount {
			heartbeatAt = batchAt + wire.BurstInterval
		}
	}
	for second := range seconds {
		for _, offset := range t.streams[streamIndex].ListMessageOffsets(t.firstSecond + second) {
			if at := time.Duration(second)*time.Second + offset; at > batchAt {
				sealBatch()
				if burstLength++; at-batchAt > wire.BurstInterval {
					burstLength = 1
				}
				if batchAt = max(at, batchAt+publishercore.DefaultBatchInterval); at >= heldUntil {
					hold.EndHold(time.Unix(0, int64(heldUntil)))
				}
				if sendAt, startsHold := hold.RecordBatch(time.Unix(0, int64(at))); startsHold {
					heldUntil = time.Duration(sendAt.UnixNano())
				}
			}
			pendingCount++
		}
	}
	sealBatch()
	appendHeartbeats(time.Duration(len(seconds)) * time.Second)
}
