package streamsim

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// feed is a subscriber's connection, as its relay sees it.
type feed struct {
	*connection
	receive           func(subscribercore.LinkEvent)
	cursor            protocol.Sequence
	frameCount        uint64
	isLive, isStalled bool
}

func (f *feed) sendEvent(event subscribercore.LinkEvent) {
	f.send(&f.fromRelay, func() { f.receive(event) })
}

func (f *feed) sendFrame(kind subscribercore.LinkEventKind, frame wire.Frame) {
	r := f.relay
	if r.isLiar && r.isOneIn(4) {
		frame = r.record.frames[r.random.IntN(len(r.record.frames))]
	}
	if !r.isLiar || !r.isOneIn(4) {
		f.sendEvent(subscribercore.LinkEvent{Kind: kind, Header: decodeHeader(frame), Frame: frame})
	}
}

func (f *feed) setMode(mode subscribercore.Mode) {
	r := f.relay
	if r.isClosed() && (mode.Start == subscribercore.StartNew || !r.hasStream) || mode.Start != subscribercore.StartAfter && r.awaitsRecordedEnd && r.isStalled() {
		f.sendRefusal()
		return
	}
	request := &apiv1.SetMode{Start: apiv1.Start(mode.Start), AfterSequence: uint64(mode.After)}
	ack, _ := r.log.NewSubscribeAck(request, func(protocol.Sequence) bool { return false }) // Each Start is valid.
	f.cursor, f.isLive, f.isStalled = protocol.Sequence(ack.AfterSequence), mode.Start != subscribercore.StartRepairOnly, r.isStalled()
	_, f.frameCount = r.log.GetEmptyFrame()
	r.log.RecordCursor(f.cursor, protocol.NewTimestamp(r.now))
	event := subscribercore.LinkEvent{Kind: subscribercore.LinkAck, Header: r.log.GetLatest(), After: f.cursor, IsStalled: f.isStalled, IsRestored: ack.HeadRestored}
	if end, _ := wire.HeadProof(ack.RecordedEnd).DecodeHeader(); end.RunID != 0 {
		event.RecordedEnd = &end
	}
	if frames := r.record.frames; r.isLiar && len(frames) > 0 && r.Profile != Clean {
		event.Header, event.IsStalled, event.IsRestored = decodeHeader(frames[r.random.IntN(len(frames))]), false, false
	}
	if f.sendEvent(event); !slices.Contains(r.feeds, f) {
		r.feeds = append(r.feeds, f)
	}
	f.flush()
}

func (f *feed) sendRefusal() {
	f.isLive = false
	f.sendEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkClosed, IsUnassigned: true, Header: f.relay.log.GetLatest()})
}

func (r *relay) flushFeeds() {
	r.feeds = slices.DeleteFunc(r.feeds, func(f *feed) bool { return f.isClosed })
	for _, f := range r.feeds {
		f.flush()
	}
}

func (f *feed) flush() {
	r := f.relay
	if !f.isLive {
		return
	}
	for chunk := r.log.ReadChunk(f.cursor, maxSequence); chunk.Last != 0; chunk = r.log.ReadChunk(f.cursor, maxSequence) {
		if len(chunk.Frames) == 0 {
			f.sendEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkGap, After: f.cursor, Until: chunk.Last})
		}
		for _, frame := range splitFrames(chunk.Frames) {
			f.sendFrame(subscribercore.LinkFrame, frame)
		}
		f.cursor = chunk.Last
	}
	if frame, frameCount := r.log.GetEmptyFrame(); frame != nil && frameCount != f.frameCount {
		f.frameCount = frameCount
		f.sendFrame(subscribercore.LinkFrame, frame)
	}
	if r.isClosed() {
		f.sendRefusal()
	} else if r.isStalled() != f.isStalled {
		f.isStalled = !f.isStalled
		f.sendEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkStatus, IsStalled: f.isStalled})
	}
}

func (f *feed) sendRepair(after, until protocol.Sequence) {
	log := &f.relay.log
	for chunk := log.ReadChunk(after, until); chunk.Last != 0; chunk = log.ReadChunk(chunk.Last, until) {
		for _, frame := range splitFrames(chunk.Frames) {
			f.sendFrame(subscribercore.LinkRepairData, frame)
		}
	}
	f.sendEvent(subscribercore.LinkEvent{Kind: subscribercore.LinkRepairEnd, Head: log.GetRepairHead(after, until, protocol.NewTimestamp(f.relay.now))})
}
