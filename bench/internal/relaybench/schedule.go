package relaybench

import (
	"cmp"
	cryptorand "crypto/rand"
	"iter"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"time"
)

// Workload is a set of streams with equal audiences and Zipf-distributed Poisson rates.
type Workload struct {
	StreamCount, ConnectionCount, PayloadSize int
}

// DrawMessages yields the publish time and stream index of each message in duration.
func (w Workload) DrawMessages(deliveriesPerSecond float64, duration time.Duration, random *rand.Rand) iter.Seq2[time.Duration, int] {
	cumulativeWeights := make([]float64, w.StreamCount)
	totalWeight := 0.0
	for index := range cumulativeWeights {
		totalWeight += 1 / float64(index+1)
		cumulativeWeights[index] = totalWeight
	}
	meanInterval := float64(time.Second) * float64(w.ConnectionCount) / float64(w.StreamCount) / deliveriesPerSecond
	return func(yield func(time.Duration, int) bool) {
		for offset := time.Duration(0); offset < duration; offset += time.Duration(random.ExpFloat64() * meanInterval) {
			if !yield(offset, sort.SearchFloat64s(cumulativeWeights, random.Float64()*totalWeight)) {
				return
			}
		}
	}
}

// scheduledFrame is encoded before the step starts, so the publisher's own speed limits neither server.
type scheduledFrame struct {
	// offset is the intended time of the frame's write.
	offset time.Duration
	// messageOffsets are the intended publish times. Latency counts from them, so neither batching nor a blocked
	// publisher hides a delay.
	messageOffsets       []time.Duration
	published, delivered []byte
}

// schedule is the frames of one step.
type schedule struct {
	frames []*scheduledFrame
	// byStream holds each stream's frames in order.
	byStream [][]*scheduledFrame
	startsAt time.Time
}

// newSchedule draws new messages for a step.
func newSchedule(b broker, workload Workload, deliveriesPerSecond float64, duration time.Duration, random *rand.Rand) *schedule {
	s, limits := &schedule{byStream: make([][]*scheduledFrame, workload.StreamCount)}, b.getBatching(workload.PayloadSize)
	for offset, streamIndex := range workload.DrawMessages(deliveriesPerSecond, duration, random) {
		s.byStream[streamIndex] = limits.appendMessage(s.byStream[streamIndex], offset)
	}
	s.frames = slices.Concat(s.byStream...)
	slices.SortStableFunc(s.frames, func(left, right *scheduledFrame) int { return cmp.Compare(left.offset, right.offset) })
	s.encodeFrames(b, workload.PayloadSize)
	return s
}

// appendMessage adds a message that is published at offset to one stream's frames.
func (b batching) appendMessage(frames []*scheduledFrame, offset time.Duration) []*scheduledFrame {
	if len(frames) == 0 {
		frames = append(frames, &scheduledFrame{offset: offset})
	} else if sentAt := frames[len(frames)-1].offset; sentAt <= offset {
		frames = append(frames, &scheduledFrame{offset: max(offset, sentAt+b.interval)})
	}
	last := frames[len(frames)-1]
	if last.messageOffsets = append(last.messageOffsets, offset); len(last.messageOffsets) == b.maxMessageCount {
		last.offset = offset
	}
	return frames
}

func (s *schedule) encodeFrames(b broker, payloadSize int) {
	now := time.Now()
	var workers sync.WaitGroup
	for streamIndex, frames := range s.byStream {
		workers.Go(func() {
			for _, frame := range frames {
				payloads := make([][]byte, len(frame.messageOffsets))
				for index := range payloads {
					payloads[index] = make([]byte, payloadSize)
					_, _ = cryptorand.Read(payloads[index]) // It never returns an error.
				}
				frame.published, frame.delivered = b.encodeFrame(streamIndex, now.Add(frame.offset), payloads)
			}
		})
	}
	workers.Wait()
}
