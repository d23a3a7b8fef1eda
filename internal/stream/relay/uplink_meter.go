package relay

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// Every packet waits in the queue of the relay's uplink, so that queue is no longer than the least delay on any path. A sample
// times the kernel's acknowledgements of writes to publishers and to subscribers. Neither kind can slow the relay without the other.
const (
	// timedWriteCount bounds the writes of each kind that a shard times for one sample.
	timedWriteCount = 4
	// uplinkPollInterval is the resolution of a sample.
	uplinkPollInterval = 4 * time.Millisecond
	// A sample takes from minSampleDuration to maxSampleDuration.
	minSampleDuration, maxSampleDuration = 50 * time.Millisecond, time.Second
	// maxBaseRoundTrip covers any two continents. A client that claims a longer one cannot hide the queue with it.
	maxBaseRoundTrip = 300 * time.Millisecond
	// minWatchedBytes is the output between two timed Acks of a link, which keeps the cost from an idle relay.
	minWatchedBytes = 16 << 10
)

// timedWrite is a write whose acknowledgement is awaited. It is used only on its connection's shard.
type timedWrite struct {
	connection *connection
	// offset is the connection's output before the write.
	offset uint64
	// dueAt is when the acknowledgement would arrive without any queue.
	dueAt time.Time
	// delay is how long after dueAt it was last seen to be missing, so a late check never adds to it.
	delay          time.Duration
	isAcknowledged bool
}

// timeNextWrite returns nil if the kernel has no account of the connection.
func (c *connection) timeNextWrite() *timedWrite {
	progress, isRead := c.socket.ReadProgress()
	if !isRead {
		return nil
	}
	return &timedWrite{connection: c, offset: progress.SentBytes, dueAt: time.Now().Add(min(progress.MinRoundTrip, maxBaseRoundTrip))}
}

func (w *timedWrite) updateDelay() {
	if w.isAcknowledged {
		return
	}
	now := time.Now()
	progress, _ := w.connection.socket.ReadProgress() // A closed connection counts as a lost packet.
	if w.isAcknowledged = progress.AcknowledgedBytes > w.offset; !w.isAcknowledged {
		w.delay = max(now.Sub(w.dueAt), 0)
	}
}

// timedWrites are those of one shard for the current sample.
type timedWrites struct {
	publishers, subscribers []*timedWrite
	// missingCount is the number of subscribers' writes that are still to be timed.
	missingCount int
	startedAt    time.Time
}

func (t *timedWrites) addSubscriberWrite(c *connection) {
	if time.Since(t.startedAt) > minSampleDuration/2 && c.shard.server.hasTimedSubscriber.Load() {
		t.missingCount = 0 // A later write would prolong the sample.
	} else if write := c.timeNextWrite(); write != nil {
		t.subscribers, t.missingCount = append(t.subscribers, write), t.missingCount-1
		c.shard.server.hasTimedSubscriber.Store(true)
	}
}

// timeAck precedes the write of an Ack.
func (l *publisherLink) timeAck() {
	if sentBytes := l.shard.server.output.sentBytes.Load(); l.timedAck == nil && sentBytes-l.timedAtBytes >= minWatchedBytes {
		l.timedAck, l.timedAtBytes = l.timeNextWrite(), sentBytes
	}
}

// checkTimedAck requests a sample when the last timed Ack is overdue.
func (l *publisherLink) checkTimedAck() {
	if l.timedAck == nil {
		return
	}
	if l.timedAck.updateDelay(); l.timedAck.delay >= relaycore.CongestedDelay {
		l.timedAck = nil
		select {
		case l.shard.server.sampleRequests <- struct{}{}:
		default:
		}
	} else if l.timedAck.isAcknowledged {
		l.timedAck = nil
	}
}

func (s *Server) runUplinkMeter() {
	var limit relaycore.UplinkLimit
	for startedAt, previousBytes := time.Now(), int64(0); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(relaycore.BaselineInterval - time.Since(startedAt)):
			sentBytes := s.output.sentBytes.Load()
			limit.AddBaseline(sentBytes-previousBytes, time.Since(startedAt))
			startedAt, previousBytes = time.Now(), sentBytes
			continue
		case <-s.sampleRequests:
		}
		for isLimited := true; isLimited && s.ctx.Err() == nil; {
			sample := s.sampleUplink()
			if limit.IsPaused() {
				sample.AcknowledgedBytes = s.countAcknowledgedBytes()
			}
			byteRate := limit.AddSample(time.Now(), sample)
			s.output.setByteRate(float64(s.config.Limits.OutputBytesPerSecond), byteRate)
			if isLimited = byteRate > 0; isLimited || sample.QueueDelay >= relaycore.CongestedDelay {
				startedAt, previousBytes = time.Now(), s.output.sentBytes.Load()
			}
		}
	}
}

func (s *Server) sampleUplink() (sample relaycore.UplinkSample) {
	startedAt, previousBytes := time.Now(), s.output.sentBytes.Load()
	s.hasTimedSubscriber.Store(false)
	for _, sh := range s.shards {
		sh.Execute(sh.startTimedWrites)
	}
	for isFinal := false; !isFinal && time.Since(startedAt) < maxSampleDuration && retry.Sleep(s.ctx, uplinkPollInterval) == nil; {
		sample.QueueDelay, isFinal = s.readQueueDelay()
	}
	_ = retry.Sleep(s.ctx, minSampleDuration-time.Since(startedAt)) // The caller ends with s.ctx.
	for _, sh := range s.shards {
		sh.Execute(func() {
			sample.HasDelayedFeed = sample.HasDelayedFeed || sh.output.hasDelayedFeed || sh.output.countFeeds() > 0
			sh.timed, sh.output.hasDelayedFeed = timedWrites{}, false
		})
	}
	sample.Duration, sample.SentBytes = time.Since(startedAt), s.output.sentBytes.Load()-previousBytes
	return sample
}

// countAcknowledgedBytes returns the progress of all connections since its last call. It makes a system call for each.
func (s *Server) countAcknowledgedBytes() (byteCount int64) {
	for _, sh := range s.shards {
		sh.Execute(func() {
			for c := range sh.connections {
				if progress, isRead := c.socket.ReadProgress(); isRead {
					byteCount, c.acknowledgedBytes = byteCount+int64(progress.AcknowledgedBytes-c.acknowledgedBytes), progress.AcknowledgedBytes
				}
			}
		})
	}
	return byteCount
}

// startTimedWrites pings the publishers, because a Pong carries the acknowledgement without a delay.
func (sh *shard) startTimedWrites() {
	sh.timed = timedWrites{missingCount: timedWriteCount, startedAt: time.Now()}
	for link := range sh.publishers {
		if write := link.timeNextWrite(); write != nil && !link.socket.IsBlocked() {
			link.sendControl(wire.TypePing, &apiv1.Ping{})
			if sh.timed.publishers = append(sh.timed.publishers, write); len(sh.timed.publishers) == timedWriteCount {
				return
			}
		}
	}
}

// readQueueDelay returns the least delay so far, which is final once that write is acknowledged. It is 0 until both kinds have a write.
func (s *Server) readQueueDelay() (delay time.Duration, isFinal bool) {
	hasPublisher, hasSubscriber := false, s.hasTimedSubscriber.Load()
	delay = maxSampleDuration
	for _, sh := range s.shards {
		sh.Execute(func() {
			hasPublisher = hasPublisher || len(sh.timed.publishers) > 0
			for _, writes := range [][]*timedWrite{sh.timed.publishers, sh.timed.subscribers} {
				for _, write := range writes {
					if write.updateDelay(); write.delay < delay || write.delay == delay && write.isAcknowledged {
						delay, isFinal = write.delay, write.isAcknowledged
					}
				}
			}
		})
	}
	if !hasPublisher || !hasSubscriber {
		return 0, !hasPublisher || isFinal && delay < relaycore.CongestedDelay
	}
	return delay, isFinal
}
