package relay

import (
	"cmp"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay/streamlog"
)

const (
	maxSequence protocol.Sequence = math.MaxUint64
	// drainDelay is how long a stream that has left the routes still accepts the batches that were in flight.
	drainDelay = 2 * time.Second
)

// stream is one assigned stream, or one that is draining.
type stream struct {
	server *Server
	id     protocol.StreamID
	// route changes only while mutex is held.
	route atomic.Pointer[route]

	// mutex guards the fields below.
	mutex sync.Mutex
	log   streamlog.Log
	// keyStart is the log's last message of the replaced publisher key.
	keyStart protocol.Sequence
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
	// statedRouteVersion is the last StreamAck.route_version that publisher was sent.
	statedRouteVersion uint64
	// acceptedAt is when the log last accepted a frame.
	acceptedAt time.Time
	follower   followerState
	lateLink   lateLinkState
	filler     fillerState
	branches   branchSet
	exchange   exchangeState
	ringPeers  map[uint32]*ringPeer
	// hasHeardPublisher means that a publisher link has delivered a frame since the stream was assigned or last lost a relay.
	hasHeardPublisher bool
	// isWitness is StreamAck.witness.
	isWitness bool
	// maxRelayCount is the route's greatest size since the stream was new, or a publisher last showed that the log has all
	// of its batches, and at least the size that this publisher stated.
	// It is 0 if the relay has joined or lost its log since.
	maxRelayCount int
	// mayHaveForgotten is StreamAck.may_have_forgotten.
	mayHaveForgotten bool
	// isHeadRestored is SubscribeAck.head_restored.
	isHeadRestored bool
	// stored is what the run file says of the stream.
	stored runState
	// isConfirmationWithheld is true if an acknowledgement since the last write confirmed nothing, because the run is unstored.
	isConfirmationWithheld bool
	// hasPublisher and isStalled are what the feeds were last told.
	hasPublisher, isStalled bool

	// unassignedAt is when the stream left the routes, or zero. isClosed follows after drainDelay, and ends the log.
	unassignedAt time.Time
	isClosed     bool
	// closureNoticeAt is 0 unless only the sponsor has stated the closure, at that time.
	closureNoticeAt protocol.Timestamp
	// isRemoved is set when the stream leaves Server.streams.
	isRemoved atomic.Bool
}

func newStream(server *Server, assigned *route) *stream {
	st := &stream{
		server: server, id: protocol.StreamID(assigned.GetStreamId()), fanOuts: make([]*fanOut, len(server.shards)), isStalled: true,
		subscribers: make(map[identity.PublicKey]*subscriber), fetches: make(map[fetchID]*fetch), ringPeers: make(map[uint32]*ringPeer),
	}
	st.follower.peerIndex = rand.IntN(math.MaxInt32)
	st.route.Store(assigned)
	return st
}

// appendFrameLocked adds a verified frame, which came from source or, if that is nil, from a peer.
func (st *stream) appendFrameLocked(header wire.Header, frame wire.Frame, source *publisherLink, now time.Time) streamlog.Outcome {
	if st.log.IsRevokedBy(header) {
		st.discardRevokedLogLocked()
	}
	if source != nil {
		st.log.RecordResend(header)
	}
	previousRun, previousBytes := st.log.GetRun(), st.log.GetByteCount()
	_, previousFrameCount := st.log.GetEmptyFrame()
	var previousProof wire.HeadProof
	if header.GetRun() != st.log.GetLatest().GetRun() {
		previousProof = st.log.ProveHead()
	}
	outcome := st.log.Append(header, frame, protocol.NewTimestamp(now))
	if outcome == streamlog.Superseded {
		return outcome
	}
	st.updateBranchesLocked(previousProof, header)
	if st.log.GetRun() != previousRun {
		st.dismissPublisherLocked()
	}
	st.isHeadRestored = st.isHeadRestored || previousFrameCount == 0
	if source != nil && header.GetRun() == st.log.GetRun() {
		st.publisher, st.publisherSeenAt, st.hasHeardPublisher, st.isWitness = source, now, true, true
		st.mayHaveForgotten = false
		if header.Type != wire.TypeBatch { // It follows every batch that the publisher resends.
			st.isHeadRestored = false
			st.maxRelayCount = max(protocol.CountRelays(st.route.Load().StreamRoute), cmp.Or(header.GetRelayCount(), st.maxRelayCount))
		}
	} else if source == nil && previousFrameCount == 0 { // The relay may have joined after that run.
		st.isWitness, st.maxRelayCount = false, 0
	}
	if outcome != streamlog.Duplicate {
		st.acceptedAt = now
		if outcome == streamlog.AcceptedAfterGap && previousFrameCount == 0 {
			st.filler.floor = header.Previous.Sequence
		} else if outcome == streamlog.AcceptedAfterGap {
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

// raiseRun takes the highest run from a subscriber's proof. An invalid one is ignored, because the subscriber's view
// of the publisher key may differ from the relay's.
func (st *stream) raiseRun(proof wire.HeadProof, now time.Time) {
	header, err := proof.DecodeHeader()
	st.mutex.Lock()
	verified, isHigher := st.route.Load(), st.log.IsHigherRun(header.GetRun(), protocol.NewTimestamp(now))
	st.mutex.Unlock()
	if err != nil || !isHigher {
		return
	}
	if _, err := verified.verifier.VerifyProof(proof); err != nil {
		return
	}
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if st.route.Load().publisherKey == verified.publisherKey && st.log.RaiseRun(header.GetRun(), proof, protocol.NewTimestamp(now)) {
		st.dismissPublisherLocked()
		st.updateStatusLocked(now)
	}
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

// checkTimeouts reports whether the stream has drained for the whole retention time, and has no unfinished exchange.
func (st *stream) checkTimeouts(now time.Time) (isExpired bool) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if !st.isClosed && st.isUnassignedForLocked(drainDelay, now) {
		st.isClosed = true
		st.requestExchangeLocked()
		st.dismissPublisherLocked()
		st.scheduleFanOutsLocked()
	}
	st.announceBranchesLocked(now)
	if st.getRunStateLocked() != st.stored {
		st.server.runFile.requestWrite()
	}
	st.trimLogLocked(now)
	st.updateStatusLocked(now)
	st.checkFollowerLocked(now)
	st.checkPeerRingLocked(now)
	st.checkFillerLocked(now)
	return !st.exchange.isRunning && st.closureNoticeAt == 0 && st.isUnassignedForLocked(wire.GetRetentionTime(st.server.config.EpochLength), now)
}

func (st *stream) isUnassignedForLocked(duration time.Duration, now time.Time) bool {
	return !st.unassignedAt.IsZero() && now.Sub(st.unassignedAt) >= duration
}
