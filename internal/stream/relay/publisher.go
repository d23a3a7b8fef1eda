package relay

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// A link is pinged after a silence of minPingSilence and of pingSilenceFactor mean intervals between its
	// frames. Steady traffic rarely pauses that long, so liveness checks add almost no packets.
	minPingSilence    = time.Second
	pingSilenceFactor = 8
	// A link whose reads are minAckedInterval apart has each acknowledged at once. That needs no tick, and no more packets.
	minAckedInterval = 100 * time.Millisecond
	// pongTimeout is how long a pinged link may stay silent before its streams are declared stalled.
	pongTimeout = 2 * time.Second
	// maxLinksPerStream leaves room for a publisher's standbys and half-open connections.
	maxLinksPerStream = 16
)

// publisherLink is the role of a publisher's connection.
type publisherLink struct {
	*connection
	key         identity.PublicKey
	firstAttach wire.Frame
	// admitter is the stream whose links include this one.
	admitter *stream
	// pendingAcks has the streams that the next Ack lists.
	pendingAcks         map[protocol.StreamID]ackDetail
	unacknowledgedBytes int
	// isAckDue means that pendingAcks has news for the publisher, which waits for no timer.
	isAckDue bool
	ackedAt  time.Time
	// timedAck is nil unless an Ack tests the uplink. timedAtBytes is outputClock.sentBytes at the last such Ack.
	timedAck     *timedWrite
	timedAtBytes int64
	// pendingPongs has the nonces of the unanswered Pings.
	pendingPongs []uint64
	// postedMutex guards postedAcks, which other goroutines have added for pendingAcks.
	postedMutex sync.Mutex
	postedAcks  []protocol.StreamID

	// authorizedAt is the time of the last frame for a stream of key.
	receivedAt, authorizedAt time.Time
	// meanInterval is a moving average of the time between reads.
	meanInterval time.Duration
	// pingedAt is zero unless a Ping is unanswered.
	pingedAt time.Time
	// isSuspect is read on any goroutine.
	isSuspect atomic.Bool
	// lateReceivedAtNs is when the link last delivered a late frame to a late log, as Unix time. It is read on any goroutine.
	lateReceivedAtNs atomic.Int64
}

func newPublisherLink(c *connection, key identity.PublicKey, attach wire.Frame) (role, error) {
	return &publisherLink{
		connection: c, key: key, firstAttach: attach, pendingAcks: make(map[protocol.StreamID]ackDetail),
		receivedAt: c.shard.server.config.Now(), meanInterval: minPingSilence,
	}, nil
}

// start keeps no link whose key has no stream here, because anyone can make a key.
func (l *publisherLink) start() error {
	if err := decodeAndHandle(l.firstAttach, l.attachStreams); err != nil {
		return err
	}
	if l.firstAttach = nil; l.admitter == nil {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, "relay carries none of the attached streams for publisher key %s", l.key)
	}
	l.recordAuthorization()
	l.quota.RemoveLimit()
	l.shard.publishers[l] = struct{}{}
	return nil
}

func (l *publisherLink) stop() {
	if l.admitter == nil {
		return
	}
	delete(l.shard.publishers, l)
	now := l.shard.server.config.Now()
	for _, st := range l.shard.server.listStreams() {
		st.mutex.Lock()
		st.links = slices.DeleteFunc(st.links, func(link *publisherLink) bool { return link == l })
		if st.publisher == l {
			st.publisher = nil
			st.updateStatusLocked(now)
		}
		st.mutex.Unlock()
	}
}

func (l *publisherLink) handleWritable() { l.sendAck() }

func (l *publisherLink) handleFrames(frames []wire.Frame) error {
	now := l.shard.server.config.Now()
	l.meanInterval += (now.Sub(l.receivedAt) - l.meanInterval) / 4
	l.receivedAt, l.pingedAt = now, time.Time{}
	l.isSuspect.Store(false)
	l.checkTimedAck()
	for _, frame := range frames {
		if err := l.handleFrame(frame); err != nil {
			return err
		}
	}
	if l.isAckDue || l.unacknowledgedBytes >= maxUnacknowledgedBytes {
		l.sendAck()
	} else if len(l.pendingAcks) > 0 && now.Sub(l.ackedAt) < maintenanceInterval && l.meanInterval < minAckedInterval {
		l.shard.server.ticker.requestTick()
	} else if len(l.pendingAcks) > 0 {
		l.ackedAt = now
		l.shard.Post(l.sendAck) // It follows the deliveries, and carries TCP's acknowledgement.
	}
	return l.checkPendingAckCount()
}

func (l *publisherLink) handleFrame(frame wire.Frame) error {
	if frame.Type().IsSigned() {
		return l.receiveSignedFrame(frame)
	}
	switch frame.Type() {
	case wire.TypeAttach:
		return decodeAndHandle(frame, l.attachStreams)
	case wire.TypePing:
		return decodeAndHandle(frame, l.answerPing)
	case wire.TypeRoute:
		return l.receiveRoute(frame)
	case wire.TypePong:
		return nil
	default:
		return newUnexpectedFrameError(frame)
	}
}

func (l *publisherLink) answerPing(ping *apiv1.Ping) error {
	if len(l.pendingPongs) >= maxQueuedFrames {
		return errUnreadAnswers
	}
	l.pendingPongs = append(l.pendingPongs, ping.GetNonce())
	l.sendAck()
	return nil
}

func (l *publisherLink) attachStreams(attach *apiv1.Attach) error {
	if count := len(attach.GetStreamIds()); count > wire.MaxStreamsPerAttach {
		return fmt.Errorf("%w: Attach has %d streams, limit is %d", wire.ErrMalformedFrame, count, wire.MaxStreamsPerAttach)
	}
	for _, id := range attach.GetStreamIds() {
		l.pendingAcks[protocol.StreamID(id)] |= ackWithProof
		if st := l.authorizeStream(protocol.StreamID(id)); st != nil && l.admitter == nil {
			l.admitter = st
			st.admitLink(l)
		}
	}
	l.sendAck()
	return l.checkPendingAckCount()
}

// authorizeStream returns nil unless the link's key publishes the stream, and otherwise keeps the link open.
func (l *publisherLink) authorizeStream(id protocol.StreamID) *stream {
	st, _ := l.shard.server.getStream(id) // The Ack reports a missing stream.
	if st == nil || !st.route.Load().acceptsPublisher(l.key, l.receivedAt) {
		return nil
	}
	l.authorizedAt = l.receivedAt
	return st
}

// admitLink closes the oldest idle link past the limit, so that no dead connection blocks a live one.
func (st *stream) admitLink(added *publisherLink) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if st.links = append(st.links, added); len(st.links) > maxLinksPerStream {
		index := slices.IndexFunc(st.links, func(link *publisherLink) bool { return link != st.publisher })
		st.links[index].postClose(errReplaced)
		st.links = slices.Delete(st.links, index, index+1)
	}
}

// receiveSignedFrame verifies the signature, although TLS shows that the publisher sent the frame. Forwarding an invalid one
// would be the relay's fault.
func (l *publisherLink) receiveSignedFrame(frame wire.Frame) error {
	header, err := frame.DecodeHeader()
	if err != nil {
		return err
	}
	detail := ackPlain
	if st := l.authorizeStream(header.Stream); st != nil {
		assigned := st.route.Load()
		if _, err := assigned.verifier.VerifyFrame(frame); err == nil && assigned.isKeyOfGeneration(l.key, header.GetRun().Generation) {
			detail = l.appendFrame(st, assigned, header, frame)
		} else {
			detail = ackInvalidSignature
			l.shard.counters.InvalidFrameCount++
		}
	}
	l.pendingAcks[header.Stream] |= detail
	l.unacknowledgedBytes += len(frame)
	l.isAckDue = l.isAckDue || detail != ackPlain
	return nil
}

// appendFrame takes a frame that the verifier of verifiedBy has accepted.
func (l *publisherLink) appendFrame(st *stream, verifiedBy *route, header wire.Header, frame wire.Frame) ackDetail {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if st.isClosed || st.route.Load().publisherKey != verifiedBy.publisherKey {
		return ackPlain
	}
	previousRun, previousPublisher := st.log.GetRun(), st.publisher
	outcome := st.appendFrameLocked(header, frame, l, l.receivedAt)
	st.lateLink.recordPublisherFrame(st.route.Load(), header, outcome, l.receivedAt)
	if st.lateLink.isLogLate && st.lateLink.lateReceivedAt.Equal(l.receivedAt) {
		l.lateReceivedAtNs.Store(l.receivedAt.UnixNano())
	}
	st.requestTickLocked(l.receivedAt)
	if header.GetRun() != previousRun || previousPublisher != l || header.Type == wire.TypeRunEnd {
		return ackWithProof
	}
	return ackPlain
}

// checkLiveness pings a link that has gone silent, and marks it suspect when no frame follows.
func (l *publisherLink) checkLiveness(now time.Time) {
	pingAt := l.receivedAt.Add(max(minPingSilence, pingSilenceFactor*l.meanInterval))
	if pingAt.Sub(now) < connectionCheckInterval-maintenanceInterval {
		l.shard.server.ticker.requestTick()
	}
	if !l.pingedAt.IsZero() {
		l.isSuspect.Store(now.Sub(l.pingedAt) > pongTimeout)
	} else if now.After(pingAt) {
		l.pingedAt = now
		l.sendControl(wire.TypePing, &apiv1.Ping{})
	}
}

func (l *publisherLink) checkTimeouts(now time.Time) (time.Time, error) {
	timeout := l.shard.server.config.getPublisherTimeout()
	if now.Sub(l.authorizedAt) > timeout {
		return now, newRefusal(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, "no frame for a stream of publisher key %s in %s", l.key, timeout)
	}
	return l.authorizedAt.Add(timeout), nil
}
