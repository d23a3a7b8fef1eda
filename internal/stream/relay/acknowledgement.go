package relay

import (
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// maxUnacknowledgedBytes keeps a fast publisher's window open between two maintenance intervals.
	maxUnacknowledgedBytes = 256 << 10
	// maxStreamsPerAck keeps an Ack with proofs within wire.MaxBodySize.
	maxStreamsPerAck = 128
	// maxPendingAcks bounds the memory of a link that names arbitrary streams and does not read.
	maxPendingAcks = 64 * wire.MaxStreamsPerAttach
)

// ackDetail is a set of additions to a stream's next acknowledgement.
type ackDetail uint8

const (
	ackPlain     ackDetail = 0
	ackWithProof ackDetail = 1 << iota
	ackInvalidSignature
)

func (l *publisherLink) checkPendingAckCount() error {
	if len(l.pendingAcks) > maxPendingAcks {
		return errUnreadAnswers
	}
	return nil
}

// postAck may be called on any goroutine. The link's next Ack lists the stream, whatever causes it: a separate one could
// follow the refusal of a later frame, and appear to withdraw it.
func (l *publisherLink) postAck(id protocol.StreamID) {
	l.postedMutex.Lock()
	l.postedAcks = append(l.postedAcks, id)
	l.postedMutex.Unlock()
	l.shard.Post(l.sendAck)
}

func (l *publisherLink) collectPostedAcks() {
	l.postedMutex.Lock()
	defer l.postedMutex.Unlock()
	for _, id := range l.postedAcks {
		l.pendingAcks[id] |= ackPlain
	}
	l.postedAcks = nil
}

// sendAck sends the pending acknowledgements and then the pending Pongs. They wait while the socket is blocked.
func (l *publisherLink) sendAck() {
	l.collectPostedAcks()
	if len(l.pendingAcks)+len(l.pendingPongs) == 0 || l.socket.IsBlocked() {
		return
	}
	var output []byte
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(l.pendingAcks)), maxStreamsPerAck) {
		ack := apiv1.Ack{TimeMs: l.shard.server.config.Now().UnixMilli()}
		for _, id := range ids {
			ack.Streams = append(ack.Streams, l.newStreamAck(id, l.pendingAcks[id]))
			delete(l.pendingAcks, id)
		}
		output = append(output, wire.EncodeControl(wire.TypeAck, &ack)...)
	}
	for _, nonce := range l.pendingPongs {
		output = append(output, wire.EncodeControl(wire.TypePong, &apiv1.Pong{Nonce: nonce})...)
	}
	if l.pendingPongs, l.unacknowledgedBytes, l.isAckDue = l.pendingPongs[:0], 0, false; len(output) > 0 {
		l.ackedAt = l.shard.server.config.Now()
		l.timeAck()
		l.sendFrames(output)
	}
}

func (l *publisherLink) newStreamAck(id protocol.StreamID, detail ackDetail) *apiv1.StreamAck {
	ack := &apiv1.StreamAck{StreamId: uint32(id)}
	st, err := l.shard.server.getStream(id)
	if err == nil {
		st.mutex.Lock()
		defer st.mutex.Unlock()
	}
	switch {
	case err != nil || st.isClosed:
		ack.Refusal = apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED
	case !st.route.Load().acceptsPublisher(l.key, l.shard.server.config.Now()) || detail&ackInvalidSignature != 0:
		ack.Refusal = apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED
	default:
		ack = st.log.NewStreamAck(detail&ackWithProof != 0 || st.publisher != l)
		ack.StreamId, ack.Stalled, ack.Backpressure = uint32(id), st.isStalled, st.laggingCount > 0
		ack.UnprovenRunId = uint64(st.getUnprovenRunLocked())
		ack.QueueDelayMs = uint32(st.server.GetQueueDelay().Milliseconds())
	}
	return ack
}
