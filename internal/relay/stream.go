package relay

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

// stream is one assigned stream. Server.mutex guards it.
type stream struct {
	id            protocol.StreamID
	route         route
	history       history
	subscriptions []*subscription
	liveBySlot    map[protocol.Slot]*subscription
	// rangeCounts counts each key's open repairs, fetches and probes.
	rangeCounts map[identity.PublicKey]int

	// publisher is the link that attached the stream last, or nil.
	publisher *publisherLink
	// isResuming is true from Attach until the Checkpoint that ends the publisher's resend.
	isResuming bool
	// receivedAt is when the publisher last sent a frame of this stream.
	receivedAt time.Time
	// gap is set while messages are fetched from peers.
	gap      *gap
	follower followerState
	// isStalled is the status that the subscribers were last told.
	isStalled bool

	// unflushedBytes is not 0 exactly while the stream is in Server.flushQueue.
	unflushedBytes int
	isRemoved      bool
}

// isCurrentFromPublisherLocked reports whether the stream has a live publisher link and no gap.
func (s *Server) isCurrentFromPublisherLocked(st *stream) bool {
	return st.publisher != nil && !st.publisher.isSuspect && !st.isResuming && st.gap == nil &&
		s.now.Sub(st.receivedAt) <= s.getSilenceTimeout()
}

// getSilenceTimeout returns the longest silence of a stream whose publisher sends heartbeats.
func (s *Server) getSilenceTimeout() time.Duration {
	return wire.GetHeartbeatInterval(s.config.EpochLength)*3/2 + 2*time.Second
}

// updateStatusLocked tells the subscribers when the stream becomes stalled or current.
func (s *Server) updateStatusLocked(st *stream) {
	hasPublisher := s.isCurrentFromPublisherLocked(st)
	isStalled := !hasPublisher && !st.follower.isCurrent
	if s.config.Interceptor != nil && s.config.Interceptor.IsStalled(st.id) {
		isStalled = true
	}
	hasChanged := isStalled != st.isStalled
	st.isStalled = isStalled
	if !hasChanged && hasPublisher {
		return
	}
	status := queuedFrame{frame: wire.EncodeControl(wire.TypeStatus, &apiv1.Status{Stalled: isStalled})}
	for sub := range st.iterateSubscriptions {
		switch {
		case sub.info.Kind == KindLive && hasChanged:
			s.queueFrameLocked(sub, status)
		case sub.info.Kind == KindPeer && sub.until == noEnd && !hasPublisher:
			// Peers follow only a relay with its own link, so that no cycle of followers claims to be current.
			s.closeConnectionLocked(sub.connection, errNoPublisher)
		}
	}
}

// iterateSubscriptions runs backward, so the loop body may remove the subscription that it is given.
func (st *stream) iterateSubscriptions(yield func(*subscription) bool) {
	for index := len(st.subscriptions) - 1; index >= 0 && yield(st.subscriptions[index]); index-- {
	}
}

// acceptFrameLocked takes an authentic Message or Checkpoint that has no gap after the head.
func (s *Server) acceptFrameLocked(st *stream, message wire.Message, frame wire.Frame) {
	if frame.Type() == wire.TypeCheckpoint {
		checkpoint := queuedFrame{frame: slices.Clone(frame)}
		st.history.recordCheckpoint(message.Sequence, checkpoint.frame)
		for sub := range st.iterateSubscriptions {
			if sub.until == noEnd {
				s.queueFrameLocked(sub, checkpoint)
			}
		}
		return
	}
	if message.Sequence <= st.history.head {
		return
	}
	s.statistics.ReceivedCount++
	s.statistics.HistoryBytes -= st.history.byteCount
	st.history.appendMessage(message, frame, protocol.NewTimestamp(s.now))
	s.statistics.HistoryBytes += st.history.byteCount
	if st.unflushedBytes == 0 {
		s.flushQueue = append(s.flushQueue, st)
	}
	if st.unflushedBytes += len(frame); st.unflushedBytes >= maxBatchBytes {
		// Writing here slows the publisher's link down to the fan-out's speed.
		s.flushStreamLocked(st)
		st.unflushedBytes = 1
	}
	s.trimHistoryLocked(st)
}

// flushNextStreamLocked writes the new messages of the stream that has waited longest. It reports whether other
// streams wait. Messages that arrive while a stream waits share its writes, so batches grow with the load.
func (s *Server) flushNextStreamLocked() bool {
	if len(s.flushQueue) == 0 {
		return false
	}
	st := s.flushQueue[0]
	s.flushQueue = s.flushQueue[1:]
	st.unflushedBytes = 0
	s.flushStreamLocked(st)
	return len(s.flushQueue) > 0
}

func (s *Server) flushAllStreamsLocked() {
	for s.flushNextStreamLocked() {
	}
}

// flushStreamLocked loads the state of several connections before it writes to them. The kernel's work evicts that
// state between a stream's turns; loaded together, the cache misses overlap (journal/relay-fan-out.md).
func (s *Server) flushStreamLocked(st *stream) {
	for sub := range st.iterateSubscriptions {
		if index := sub.index; index%prefetchCount == prefetchCount-1 || index == len(st.subscriptions)-1 {
			for _, next := range st.subscriptions[index-index%prefetchCount : index] {
				next.connection.socket.prefetch()
			}
		}
		s.flushSubscriptionLocked(sub)
	}
}

// trimHistoryLocked evicts the messages that are beyond the size limits or the retention time.
func (s *Server) trimHistoryLocked(st *stream) {
	limits := s.config.Limits
	maxBytes := limits.StreamHistoryBytes
	if s.statistics.HistoryBytes > limits.TotalHistoryBytes {
		maxBytes = min(maxBytes, limits.TotalHistoryBytes/len(s.streams))
	}
	s.statistics.HistoryBytes -= st.history.byteCount
	st.history.trim(max(maxBytes, minHistoryBytes), protocol.NewTimestamp(s.now).Add(-wire.GetRetentionTime(s.config.EpochLength)))
	s.statistics.HistoryBytes += st.history.byteCount
}

// skipGapLocked continues the stream from head, and closes the subscriptions that are owed a message up to it.
func (s *Server) skipGapLocked(st *stream, head protocol.Sequence) {
	s.flushStreamLocked(st)
	if st.history.head != 0 {
		s.statistics.SkippedGapCount++
	}
	for sub := range st.iterateSubscriptions {
		if sub.cursor < head {
			s.closeConnectionLocked(sub.connection, newRefusal(apiv1.CloseCode_CLOSE_CODE_HISTORY_LOST,
				"relay lacks messages (%d, %d] of stream %d", st.history.head, head, st.id))
		}
	}
	s.statistics.HistoryBytes -= st.history.byteCount
	st.history.skipTo(head)
}

// reserveRangeLocked counts one more repair, fetch or probe of key.
func (st *stream) reserveRangeLocked(key identity.PublicKey) error {
	if st.rangeCounts[key] >= maxRangesPerKey {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "key %s has %d requests open on stream %d", key, maxRangesPerKey, st.id)
	}
	st.rangeCounts[key]++
	return nil
}

func (st *stream) releaseRangeLocked(key identity.PublicKey) {
	if st.rangeCounts[key]--; st.rangeCounts[key] == 0 {
		delete(st.rangeCounts, key)
	}
}
