package relay

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const maxSequence protocol.Sequence = math.MaxUint64

// stream is one assigned stream, or one that is draining.
type stream struct {
	server *Server
	id     protocol.StreamID
	// route changes only while mutex is held.
	route atomic.Pointer[route]

	// mutex guards the fields below.
	mutex sync.Mutex
	log   relaycore.Log
	// Subscribers get signedRoute, and pendingRoute waits for the relay's view of the ledger. Either may be nil.
	signedRoute, pendingRoute *signedRoute
	// batchCount and batchBytes cover every batch that the log has accepted.
	batchCount, batchBytes int64
	demand                 liveDemand
	// fanOuts has an element for each shard, which is nil while the shard has no feed of the stream.
	fanOuts     []*fanOut
	subscribers map[identity.PublicKey]*subscriber
	fetches     map[fetchID]*fetch
	// links are the publisher links that this stream admitted, oldest first.
	links []*publisherLink
	// laggingCount counts the feeds that cause backpressure.
	laggingCount int
	// detachedCursors has the subscribers whose live feed has ended, and that may return for its backlog.
	detachedCursors map[identity.PublicKey]detachedCursor
	// unreadBytes and reclaimableBytes are this stream's parts of the Server's counts.
	unreadBytes, reclaimableBytes int
	// backlogSeenAt is the last time that a subscriber was known to be behind.
	backlogSeenAt protocol.Timestamp

	// publisher is the link that last sent a frame of the highest run, at publisherSeenAt, or nil.
	publisher       *publisherLink
	publisherSeenAt time.Time
	// acceptedAt is when the log last accepted a frame.
	acceptedAt time.Time
	follower   followerState
	lateLink   lateLinkState
	filler     fillerState
	refill     refillState
	ringPeers  map[uint32]*ringPeer
	// hasHeardPublisher means that a publisher link has delivered a frame since the stream was assigned or last lost a relay.
	hasHeardPublisher bool
	// hasNoRun means that the ledger has shown the stream without any run, so it had no last values then.
	hasNoRun bool
	// lastRunID is that of the last run that the ledger had when the stream was assigned, or 0.
	lastRunID wire.RunID
	// hasPublisher and isStalled are what the feeds were last told.
	hasPublisher, isStalled bool

	// unassignedAt is when the stream left the routes, or zero. isClosed follows after wire.DrainDelay, and ends the log.
	unassignedAt time.Time
	isClosed     bool
	// isRemoved is set when the stream leaves Server.streams.
	isRemoved atomic.Bool
	// awaitsRecordedEnd is true during the first query of the ledger.
	awaitsRecordedEnd atomic.Bool
}

func newStream(server *Server, assigned *route) *stream {
	st := &stream{
		server: server, id: protocol.StreamID(assigned.GetStreamId()), fanOuts: make([]*fanOut, len(server.shards)), isStalled: true,
		subscribers: make(map[identity.PublicKey]*subscriber), fetches: make(map[fetchID]*fetch), ringPeers: make(map[uint32]*ringPeer),
	}
	st.follower = followerState{peerIndex: rand.IntN(math.MaxInt32), cancelByPeer: make(map[uint32]context.CancelFunc)}
	st.route.Store(assigned)
	return st
}

// appendFrameLocked adds a verified frame, which came from source or, if that is nil, from a peer.
func (st *stream) appendFrameLocked(header wire.Header, frame wire.Frame, source *publisherLink, now time.Time) relaycore.Outcome {
	previousRun, previousBytes := st.log.GetRun(), st.log.GetByteCount()
	_, previousFrameCount := st.log.GetEmptyFrame()
	isRefill := source == nil && st.acceptsRefillGapLocked()
	appendFrame := st.log.Append
	if source != nil {
		appendFrame = st.log.AppendFromPublisher
	}
	outcome := appendFrame(header, frame, protocol.NewTimestamp(now))
	if outcome == relaycore.Superseded {
		return outcome
	}
	if st.log.GetRun() != previousRun {
		st.dismissPublisherLocked()
		st.recordRunChangeLocked(previousRun.ID)
	}
	if source != nil && header.GetRun() == st.log.GetRun() {
		st.publisher, st.publisherSeenAt, st.hasHeardPublisher = source, now, true
	}
	if outcome != relaycore.Duplicate {
		st.acceptedAt = now
		if outcome == relaycore.AcceptedAfterGap && previousFrameCount == 0 {
			st.filler.refillEnd = header.Previous
			if st.filler.floor = min(header.Previous, header.GetLastValuesCursor()); st.filler.floor < header.Previous {
				st.requestFillLocked() // The last values outlast relays that restart one by one.
			}
		} else if outcome == relaycore.AcceptedAfterGap && isRefill {
			st.filler.refillEnd = header.Previous
			st.requestFillLocked()
		} else if outcome == relaycore.AcceptedAfterGap {
			st.server.gapCount.Add(1)
			st.requestFillLocked()
		}
		if header.Type == wire.TypeBatch {
			st.batchCount, st.batchBytes = st.batchCount+1, st.batchBytes+int64(len(frame))
			st.demand.recordBatch(len(frame), now.Sub(header.GetPublishTime()))
			st.server.receivedCount.Add(uint64(header.MessageCount))
		}
		if st.log.GetByteCount() != previousBytes {
			st.updateByteCountsLocked(previousBytes)
			st.trimLogLocked(now)
		}
		st.scheduleFanOutsLocked()
	}
	st.updateStatusLocked(now)
	return outcome
}

// dismissPublisherLocked tells the publisher that its run or key has lost the stream.
func (st *stream) dismissPublisherLocked() {
	if st.publisher != nil {
		st.publisher.postAck(st.id)
		st.publisher = nil
	}
}

func (st *stream) scheduleFanOutsLocked() {
	for _, group := range st.fanOuts {
		if group != nil {
			group.schedule()
		}
	}
}

// updateStatusLocked gives a run that has ended one silence timeout to get a successor, so that a clean restart of the
// publisher is no stall.
func (st *stream) updateStatusLocked(now time.Time) {
	timeout := st.server.config.getSilenceTimeout()
	hasPublisher := st.publisher != nil && !st.publisher.isSuspect.Load() && now.Sub(st.publisherSeenAt) <= timeout
	awaitsSuccessor := st.log.HasRunEnded() && now.Sub(st.acceptedAt) <= timeout
	isStalled := !hasPublisher && !awaitsSuccessor && st.follower.currentCount == 0
	if hasPublisher != st.hasPublisher || isStalled != st.isStalled {
		st.hasPublisher, st.isStalled = hasPublisher, isStalled
		st.scheduleFanOutsLocked()
	}
	st.reviewRefillLocked()
	st.requestTickLocked(now)
}

// addLaggingFeeds changes laggingCount, and tells the publisher when that starts or ends backpressure.
func (st *stream) addLaggingFeeds(count int) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	hadBackpressure := st.laggingCount > 0
	if st.laggingCount += count; hadBackpressure != (st.laggingCount > 0) && st.publisher != nil {
		st.publisher.postAck(st.id)
	}
}

// checkTimeouts reports whether the stream has drained for the whole retention time.
func (st *stream) checkTimeouts(now time.Time) (isExpired bool) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if !st.isClosed && st.isUnassignedForLocked(wire.DrainDelay, now) {
		st.isClosed = true
		st.dismissPublisherLocked()
		st.scheduleFanOutsLocked()
	}
	if st.trimLogLocked(now); st.unreadBytes > 0 {
		st.server.ticker.requestTick()
	}
	st.updateStatusLocked(now)
	st.checkFollowerLocked(now)
	st.checkPeerRingLocked(now)
	st.checkFillerLocked(now)
	st.requestTickLocked(now)
	return st.isUnassignedForLocked(wire.GetRetentionTime(st.server.config.EpochLength), now)
}

func (st *stream) isUnassignedForLocked(duration time.Duration, now time.Time) bool {
	return !st.unassignedAt.IsZero() && now.Sub(st.unassignedAt) >= duration
}
