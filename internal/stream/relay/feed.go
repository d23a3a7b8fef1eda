package relay

import (
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const (
	// maxQueuedFrames bounds the control frames that wait behind one feed's batches.
	maxQueuedFrames = 256
	// frozenTimeout is how long a feed that is behind may accept nothing before it stops causing backpressure.
	frozenTimeout = 2 * time.Second
)

// feed is the output of a subscriber's or peer's connection. Its live part is a cursor into the stream's log, so a
// slow reader costs no time; it is closed when the log's floor passes the cursor.
type feed struct {
	*connection
	stream *stream
	// cursor is the sequence number up to which nothing more is due while isLive.
	cursor protocol.Sequence
	// startedAfter is the cursor at which the live part started.
	startedAfter protocol.Sequence
	// backlogEnd is the stream's head when the live part started.
	backlogEnd protocol.Sequence
	// minPublishTime is set while a START_NEW feed has stated no head, because the log was empty. It keeps the
	// publisher's resend of its history out of the feed.
	minPublishTime protocol.Timestamp
	// frameCount is the log's count of frames when the client last learned of the latest one.
	frameCount uint64
	// signedRoute is the last one that the client was sent.
	signedRoute *signedRoute
	isLive      bool
	// isStalled is the status that the client was last told.
	isStalled bool
	isPeer    bool
	// awaitsPublisher is Fetch.awaits_publisher.
	awaitsPublisher bool
	// isPage exempts a browser's feed from backpressure.
	isPage bool
	// isWaitingForReplay is true while the feed is in its shard's replayQueue.
	isWaitingForReplay bool
	// isWaitingForOutput is true while it is in the outputQueue, and hasOutputTurn from then until its write.
	isWaitingForOutput, hasOutputTurn bool
	queue                             []queuedFrame
	repairs                           []pendingRepair
	// laggedAt is the time of the last write while the feed causes backpressure, and otherwise zero.
	laggedAt time.Time
	// gapReachedAt is when the feed first waited at a gap since it was last at the head, or zero.
	gapReachedAt time.Time
	credit       credit
	batchLimit   batchLimit
	fanOut       *fanOut
	// index is the feed's position in fanOut.feeds.
	index int
}

// queuedFrame is a control frame that waits behind the batches up to head.
type queuedFrame struct {
	head  protocol.Sequence
	frame wire.Frame
}

// streamView is one consistent reading of a stream for a feed.
type streamView struct {
	chunk                             relaycore.Chunk
	head, floor                       protocol.Sequence
	emptyFrame                        wire.Frame
	frameCount                        uint64
	signedRoute                       *signedRoute
	hasPublisher, isStalled, isClosed bool
	isUnproven                        bool
}

func (st *stream) readView(after, until protocol.Sequence) (view streamView) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	view.chunk, view.head, view.floor = st.log.ReadChunk(after, until), st.log.GetHead(), st.log.GetFloor()
	view.emptyFrame, view.frameCount = st.log.GetEmptyFrame()
	view.signedRoute, view.hasPublisher, view.isStalled, view.isClosed = st.signedRoute, st.hasPublisher, st.isStalled, st.isClosed
	view.isUnproven = !st.refill.isComplete || view.frameCount == 0
	return view
}

// setMode restarts or ends the live part, and returns the acknowledgement.
func (f *feed) setMode(mode *apiv1.SetMode) (*apiv1.SubscribeAck, error) {
	f.stopLagging()
	f.queue = slices.DeleteFunc(f.queue, func(queued queuedFrame) bool { return queued.frame.Type() == wire.TypeStatus })
	st := f.stream
	st.mutex.Lock()
	defer st.mutex.Unlock()
	ack, err := st.log.NewSubscribeAck(mode, f.awaitsFillLocked)
	if err != nil {
		return nil, err
	}
	f.cursor = protocol.Sequence(ack.GetAfterSequence())
	if !f.isPeer && st.log.RecordCursor(f.cursor, protocol.NewTimestamp(st.server.config.Now())) && st.publisher != nil {
		st.publisher.postAck(st.id)
	}
	if f.minPublishTime = 0; mode.GetStart() == apiv1.Start_START_NEW && len(ack.HeadProof) == 0 {
		f.minPublishTime = protocol.NewTimestamp(st.server.config.Now()).Add(-st.route.Load().getDeadline())
	}
	f.startedAfter, f.backlogEnd, f.isStalled = f.cursor, st.log.GetHead(), st.isStalled
	_, f.frameCount = st.log.GetEmptyFrame()
	if f.isLive = mode.GetStart() != apiv1.Start_START_REPAIR_ONLY; f.isLive {
		f.fanOut.oldestCursor.Store(min(f.fanOut.oldestCursor.Load(), uint64(f.cursor)))
	}
	ack.Stalled, ack.HeadRestored = f.isStalled, ack.HeadRestored || st.isClosed
	return ack, nil
}

// queueFrame leaves the sending to the next flush.
func (f *feed) queueFrame(head protocol.Sequence, frameType wire.FrameType, body wire.Control) {
	if len(f.queue) >= maxQueuedFrames {
		f.closeWithReason(errUnreadAnswers)
		return
	}
	f.queue = append(f.queue, queuedFrame{head, wire.EncodeControl(frameType, body)})
}

// answerPing states only the cursor while batches wait, so that the Pong need not follow them. A higher head ahead of its batches
// would prove a drop to an auditor. A peer takes its Pong as the end of its backlog.
func (f *feed) answerPing(ping *apiv1.Ping) error {
	view := f.stream.readView(maxSequence, maxSequence)
	if f.isPaused() || f.isLive && !f.isPeer && f.shard.output.isBusy() {
		view.head = min(view.head, f.cursor)
	}
	f.queueFrame(view.head, wire.TypePong, &apiv1.Pong{Nonce: ping.GetNonce(), Head: uint64(view.head), Stalled: view.isStalled})
	return nil
}

func (f *feed) handleWritable() { f.flush() }

// flush sends what is due. After about one chunk it leaves the rest to a later turn, so that no feed delays the others.
func (f *feed) flush() {
	f.requestCheck()
	f.fanOut.hasCursorMoved = true
	for sentBytes := 0; !f.hasSentClose; {
		if sentBytes >= relaycore.MaxChunkBytes {
			f.fanOut.schedule()
			return
		}
		cost, hasMore := f.sendNext()
		if !hasMore {
			return
		}
		sentBytes += cost
	}
}

// sendNext makes at most one write. It returns its cost in bytes, and whether another could follow at once.
func (f *feed) sendNext() (cost int, hasMore bool) {
	after, until := f.cursor, maxSequence
	if !f.isLive {
		after = maxSequence
	} else if f.isPaused() {
		until = f.cursor
	} else if len(f.queue) > 0 {
		until = f.queue[0].head
	}
	switch view := f.stream.readView(after, until); {
	case after < view.floor:
		f.closeWithReason(newRefusal(apiv1.CloseCode_CLOSE_CODE_SLOW_READER,
			"reader is at sequence %d, and the relay retains only messages above %d", f.cursor, view.floor))
	case f.socket.IsBlocked():
		return 0, false
	case f.signedRoute != view.signedRoute && view.signedRoute != nil && !f.isPeer:
		f.signedRoute = view.signedRoute
		f.sendFrames(f.signedRoute.frame)
	case f.isLive && f.isStalled != f.isStalledIn(&view) && !view.isClosed && f.shard.server.ctx.Err() == nil:
		f.isStalled = !f.isStalled
		f.queueFrame(view.head, wire.TypeStatus, &apiv1.Status{Stalled: f.isStalled})
	case f.isPaused() && f.cursor < view.head && (len(f.queue) == 0 || f.cursor < f.queue[0].head):
		return 0, false
	case view.chunk.Last != 0:
		isSent := f.sendLiveChunk(view.chunk)
		if f.cursor == view.head {
			f.gapReachedAt = time.Time{}
		}
		isIdle := f.cursor == view.head && view.emptyFrame == nil && len(f.queue)+len(f.repairs) == 0 && view.hasPublisher
		return len(view.chunk.Frames) + writeCost, isSent && !isIdle
	case f.isLive && view.emptyFrame != nil && f.frameCount != view.frameCount && f.cursor >= view.head && until >= view.head:
		f.frameCount, f.minPublishTime = view.frameCount, 0
		f.shard.counters.HeartbeatCount++
		f.sendFrames(view.emptyFrame)
	case f.isPeer && f.isLive && !view.hasPublisher && (!f.isStalled || view.isClosed):
		f.closeWithReason(&refusal{code: errNoPublisher.code, reason: errNoPublisher.reason, isUnproven: view.isUnproven})
	case len(f.queue) > 0:
		f.sendFrames(f.queue[0].frame)
		if f.queue = f.queue[1:]; len(f.queue) == 0 {
			f.queue = nil
		}
	case len(f.repairs) > 0:
		return f.sendRepairChunk()
	case f.isLive && view.isClosed:
		f.sendClose(f.stream.newClosedRefusal())
	case f.isPeer && !f.isLive:
		f.closeWithReason(errRangeSent)
	default:
		return 0, false
	}
	return writeCost, true
}

// isStalledIn returns the status that the client is due. For a peer only the relay's own publisher link counts, so that no
// cycle of followers claims to be current. A peer without awaitsPublisher gets errNoPublisher instead of a Status.
func (f *feed) isStalledIn(view *streamView) bool {
	if f.isPeer {
		return f.awaitsPublisher && !view.hasPublisher
	}
	return view.isStalled
}

// sendLiveChunk reports false for batches that must wait in the outputQueue or the replayQueue, and for a gap that peers may fill.
func (f *feed) sendLiveChunk(chunk relaycore.Chunk) bool {
	if len(chunk.Frames) == 0 {
		if f.minPublishTime == 0 && !f.mustDeclareGap(chunk) {
			return false
		}
		f.sendControl(wire.TypeGap, &apiv1.Gap{AfterSequence: uint64(f.cursor), UntilSequence: uint64(chunk.Last)})
		f.cursor = chunk.Last
		return true
	}
	if f.minPublishTime != 0 {
		f.skipOldBatches(chunk)
		return true
	}
	counters, isBacklog := &f.shard.counters, f.cursor < f.backlogEnd
	chunk, hasTurn := f.takeOutputTurn(chunk)
	if !hasTurn || isBacklog && !f.spendReplayCredit(len(chunk.Frames)+writeCost) {
		return false
	}
	if f.batchLimit.maxCount > 0 {
		chunk = f.limitChunk(chunk)
	}
	if isBacklog || f.isPeer {
		counters.BacklogDeliveryCount += uint64(chunk.MessageCount)
		counters.BacklogBytes += uint64(len(chunk.Frames))
	} else {
		counters.DeliveryCount += uint64(chunk.MessageCount)
		counters.DeliveredBatchCount += uint64(chunk.BatchCount)
		counters.DeliveredBytes += uint64(len(chunk.Frames))
	}
	counters.WriteCount++
	if f.shard.timed.missingCount > 0 && !f.isPeer {
		f.shard.timed.addSubscriberWrite(f.connection)
	}
	f.cursor = chunk.Last
	f.sendFrames(chunk.Frames)
	// A peer would let one slow relay slow the stream, although a majority and every subscriber keep up.
	if chunk.LagBytes > 0 && !f.isPage && !f.isPeer || !f.laggedAt.IsZero() {
		f.updateLagging(chunk)
	}
	return true
}

// skipOldBatches moves the cursor past the leading batches of chunk that precede minPublishTime.
func (f *feed) skipOldBatches(chunk relaycore.Chunk) {
	for frames := chunk.Frames; len(frames) > 0; {
		frame, _ := wire.SplitFrame(frames) // The log holds only whole, verified frames.
		header, _ := frame.DecodeHeader()
		if protocol.NewTimestamp(header.GetPublishTime()) >= f.minPublishTime {
			f.minPublishTime = 0
			return
		}
		f.cursor, frames = header.GetHead(), frames[len(frame):]
		f.startedAfter = f.cursor
	}
}

// updateLagging runs only after a write, so a client that has stopped reading never starts backpressure.
func (f *feed) updateLagging(sent relaycore.Chunk) {
	now := f.stream.server.config.Now()
	startBytes, stopBytes := f.stream.getLagLimits()
	switch isLagging := !f.laggedAt.IsZero(); {
	case sent.LagBytes <= stopBytes, now.Sub(sent.ReceivedAt.Time()) > wire.BackpressureWindow:
		f.stopLagging()
	case !isLagging && sent.LagBytes > startBytes:
		f.stream.addLaggingFeeds(1)
		fallthrough
	case isLagging:
		f.laggedAt = now
	}
}

func (f *feed) stopLagging() {
	if !f.laggedAt.IsZero() {
		f.laggedAt = time.Time{}
		f.stream.addLaggingFeeds(-1)
	}
}

func (f *feed) checkTimeouts(now time.Time) error {
	if !f.laggedAt.IsZero() && now.Sub(f.laggedAt) > frozenTimeout {
		f.stopLagging()
	}
	if f.stream.isRemoved.Load() {
		return f.stream.newClosedRefusal()
	}
	return nil
}
