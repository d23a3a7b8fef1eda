package streamsim

import (
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const maxSequence protocol.Sequence = math.MaxUint64

// relay drives a relaycore.Log. A liar reaches both sides of a partition, acknowledges what it discards, invents cursors, and
// shows subscribers any frame that was ever signed.
type relay struct {
	*world
	id             protocol.RelayID
	side           int
	isDown, isLiar bool
	// resumesAt is the earliest answer to a publisher that dials the relay.
	resumesAt time.Time

	view view
	log  relaycore.Log
	// awaitsRecordedEnd is true during the first query of the ledger, and hasRecordedEnd after one has succeeded.
	awaitsRecordedEnd, hasRecordedEnd bool
	// hasStream is false until the relay is first assigned after its start.
	hasStream bool
	// leftAt is when the stream left the relay's view, and replacedAt when the key after replacedKeyIndex entered it.
	leftAt, replacedAt time.Time
	replacedKeyIndex   int
	// heardAt is the last frame of the highest run from publisher, or from a peer that hears one.
	heardAt     time.Time
	publisher   *connection
	connections []*connection
	feeds       []*feed
}

func (w *world) startRelays() {
	liarCount := w.random.IntN(3)
	if w.Profile.hasAnyLiars() {
		liarCount = 1 + w.random.IntN(relayCount)
	} else if w.Profile == LastValues || w.Profile == Successions {
		liarCount = 0
	}
	for index := range w.relays {
		w.relays[index] = &relay{world: w, id: protocol.RelayID(index + 1), isLiar: index < liarCount, leftAt: w.now.Add(-time.Hour)}
	}
}

func (r *relay) isReachableFrom(side int) bool { return !r.isDown && (r.isLiar || r.side == side) }

func (r *relay) isClosed() bool {
	return !r.isLiar && !r.leftAt.IsZero() && r.now.Sub(r.leftAt) >= wire.DrainDelay
}

func (r *relay) isStalled() bool {
	return r.now.Sub(r.heardAt) > 2*wire.GetHeartbeatInterval(epochLength)
}

func (r *relay) accept(side *int) *connection {
	accepted := &connection{relay: r, side: side}
	r.connections = append(slices.DeleteFunc(r.connections, func(c *connection) bool { return c.isClosed }), accepted)
	return accepted
}

// forgetStream is a restart, after which a relay has only its view.
func (r *relay) forgetStream() {
	for _, closed := range r.connections {
		closed.isClosed = true
	}
	r.log, r.feeds, r.heardAt, r.hasStream = relaycore.Log{}, nil, time.Time{}, r.leftAt.IsZero()
	r.loadRecordedEnd()
}

func (r *relay) loadRecordedEnd() {
	r.awaitsRecordedEnd, r.hasRecordedEnd = true, false
	r.scheduleTask(r.now.Add(r.drawLatency()), func() {
		r.awaitsRecordedEnd = false
		r.readRecordedEnd()
	})
}

func (r *relay) readRecordedEnd() {
	if !r.hasRecordedEnd && !r.awaitsRecordedEnd && r.reachesLedger(r.side) && r.Bug != NoRecordedEnd {
		r.log.RecordedEnd, r.hasRecordedEnd = runlog.GetEndProof(r.ledger.log), true
	}
}

func (r *relay) pollLedger() {
	if latest := r.ledger.view; r.reachesLedger(r.side) && !r.isDown && latest.version != r.view.version {
		if head := r.log.GetLatest(); latest.keyIndex != r.view.keyIndex {
			r.replacedKeyIndex, r.replacedAt = r.view.keyIndex, r.now
			if head.RunID != 0 && !r.verifyHeader(latest, &head) {
				r.forgetStream()
			}
		}
		if r.view = latest; slices.Contains(latest.relays, r.id) && !latest.isClosed {
			if !r.leftAt.IsZero() {
				r.loadRecordedEnd()
			}
			r.leftAt, r.hasStream = time.Time{}, true
		} else if r.leftAt.IsZero() {
			r.leftAt = r.now
			r.log.MarkHeadOutdated()
		}
	}
	r.readRecordedEnd()
	r.flushFeeds()
}

// pollPeers fills gaps, and follows the peers that hear a publisher while this relay hears none.
func (r *relay) pollPeers() {
	if r.isDown || r.isClosed() {
		return
	}
	for _, id := range r.view.relays {
		peer := r.relays[id-1]
		if peer == r || peer.isLiar || !peer.isReachableFrom(r.side) {
			continue
		}
		for gap, isFound := r.log.FindGap(0); isFound; gap, isFound = r.log.FindGap(gap.Until) {
			r.copyBatches(peer, gap.After, gap.Until)
		}
		if (r.publisher == nil || r.publisher.isBroken()) && peer.publisher != nil && !peer.publisher.isBroken() && !peer.isStalled() {
			r.copyBatches(peer, r.log.GetHead(), maxSequence)
			if frame, _ := peer.log.GetEmptyFrame(); frame != nil {
				r.copyFrame(frame)
			}
			r.heardAt = peer.heardAt
		}
	}
	r.flushFeeds()
}

func (r *relay) copyBatches(peer *relay, after, until protocol.Sequence) {
	for chunk := peer.log.ReadChunk(after, until); chunk.Last != 0; chunk = peer.log.ReadChunk(chunk.Last, until) {
		for _, frame := range splitFrames(chunk.Frames) {
			r.copyFrame(frame)
		}
	}
}

func (r *relay) copyFrame(frame wire.Frame) {
	header, now := decodeHeader(frame), protocol.NewTimestamp(r.now)
	if r.verifyHeader(r.view, &header) && (!header.HasReplacedKey || r.log.Classify(header, now) == relaycore.Filled) {
		r.log.Append(header, frame, now)
	}
}

// receiveFrames returns the answer to one write of a publisher.
func (r *relay) receiveFrames(source *connection, keyIndex int, frames []wire.Frame) *apiv1.StreamAck {
	isDraining := keyIndex == r.replacedKeyIndex && r.now.Sub(r.replacedAt) < wire.DrainDelay && r.Bug != ReplacedKeyCannotDrain
	switch {
	case r.isLiar && len(frames) > 0 && !r.isOneIn(3):
		last := frames[len(frames)-1]
		ack := &apiv1.StreamAck{Head: uint64(decodeHeader(last).GetHead()), HeadProof: wire.NewHeadProof(last)}
		if r.isOneIn(10) {
			ack.SubscriberCursor = uint64(wire.GetMinGeneration(r.now.Add(r.drawDuration(time.Minute))).GetFirstSequence())
		}
		return ack
	case r.isClosed():
		return &apiv1.StreamAck{Refusal: apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED}
	case keyIndex != r.view.keyIndex && !isDraining:
		return &apiv1.StreamAck{Refusal: apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED}
	}
	defer r.flushFeeds()
	for _, frame := range frames {
		header := decodeHeader(frame)
		if !r.verifyHeader(r.view, &header) {
			return &apiv1.StreamAck{Refusal: apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED}
		}
		if r.log.AppendFromPublisher(header, frame, protocol.NewTimestamp(r.now)); header.GetRun() == r.log.GetRun() {
			r.publisher, r.heardAt = source, r.now
		}
	}
	ack := r.log.NewStreamAck(true)
	ack.Stalled = r.isStalled()
	return ack
}

func splitFrames(buffer []byte) (frames []wire.Frame) {
	for len(buffer) > 0 {
		frame, _ := wire.SplitFrame(buffer) // The cores write whole frames.
		frames, buffer = append(frames, frame), buffer[len(frame):]
	}
	return frames
}

// decodeHeader takes a frame that a publisher core has signed.
func decodeHeader(frame wire.Frame) wire.Header {
	header, err := frame.DecodeHeader()
	if err != nil {
		panic(err)
	}
	return header
}
