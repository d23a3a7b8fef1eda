package subscribercore

import (
	"cmp"
	"iter"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// maxBufferedBytes bounds the batches that wait for an earlier one. Those beyond it are requested again later.
	maxBufferedBytes = 16 << 20
	// batchOverhead approximates the memory of a queued batch beyond its frame.
	batchOverhead = 256
)

// GetQueuedSize returns the memory that a queue accounts for a batch.
func GetQueuedSize(frame wire.Frame) int { return len(frame) + batchOverhead }

type bufferedBatch struct {
	header wire.Header
	frame  wire.Frame
	relay  protocol.RelayID
}

// orderState puts the batches of all links in order.
type orderState struct {
	head wire.Position
	// knownHead is the highest signed position that a live feed has passed. Only a repair supplies what is missing below.
	knownHead protocol.Sequence
	// buffer is sorted, and messages are missing before its first batch.
	buffer        []bufferedBatch
	bufferedBytes int
	// evictedUntil is the end of the highest batch that did not fit in the buffer.
	evictedUntil protocol.Sequence
	// latest is the latest signed frame or proof. isLatestPending is true until the head has reached it.
	latest          wire.Header
	isLatestPending bool
	// The application knows that messages between uncertainAfter and uncertainBefore may be lost.
	uncertainAfter, uncertainBefore protocol.Sequence
	// A run that began at or below runStart did so before the subscription, and is no gap.
	runStart protocol.Sequence
	// minorityRun is the last one that has been reported.
	minorityRun wire.Run
	// optional is the message that StartLatest selects, if no feed is known to carry it. It is no gap if all relays lack it.
	optional protocol.Sequence
	branches branchState
}

// acceptEvent takes what a link event proves or carries. It returns true for the first copy of a batch.
func (s *Subscription) acceptEvent(relay *relayState, event LinkEvent) (isFirstCopy bool) {
	order, header := &s.order, event.Header
	if header.RunID == 0 {
		return false
	}
	passed := header.GetHead().Sequence
	order.raiseLatest(header)
	if event.Kind == LinkAck {
		if passed = min(passed, event.After); !relay.link.hasFeed() {
			passed = 0 // Another link's feed is about to deliver these messages.
		}
	}
	order.knownHead = max(order.knownHead, passed)
	// StartLatest buffers the batches that arrive while it waits for proofs. A repair of them would count as the primary's loss.
	if !s.start.isFixed && s.config.Mode.Start != StartLatest {
		return false
	}
	if header.MessageCount > 0 && (event.Kind == LinkFrame || event.Kind == LinkRepairData) {
		isFirstCopy = order.insertBatch(bufferedBatch{header: header, frame: event.Frame, relay: relay.id})
		s.countBatch(event, isFirstCopy)
		s.attributeBatch(relay, event, isFirstCopy)
	}
	if s.start.isFixed {
		s.deliverBatches()
	}
	s.evictBatches()
	return isFirstCopy
}

func (o *orderState) raiseLatest(header wire.Header) {
	if header.IsAfter(o.latest) {
		o.latest, o.isLatestPending = header, true
	}
}

func (s *Subscription) countBatch(event LinkEvent, isFirstCopy bool) {
	if !isFirstCopy {
		s.counters.DuplicateMessages += uint64(event.Header.MessageCount)
		s.counters.DuplicateBytes += uint64(len(event.Frame))
	} else if event.Kind == LinkRepairData {
		s.counters.RepairedMessages += uint64(event.Header.MessageCount)
	}
}

func (o *orderState) insertBatch(batch bufferedBatch) bool {
	index, exists := slices.BinarySearchFunc(o.buffer, batch.header.FirstSequence, compareBatch)
	if exists || batch.header.Classify(o.head) == wire.Stale {
		return false
	}
	o.buffer = slices.Insert(o.buffer, index, batch)
	o.bufferedBytes += GetQueuedSize(batch.frame)
	return true
}

func compareBatch(batch bufferedBatch, sequence protocol.Sequence) int {
	return cmp.Compare(batch.header.FirstSequence, sequence)
}

func (s *Subscription) deliverBatches() {
	order, takenCount := &s.order, 0
	for _, batch := range order.buffer {
		continuity := s.checkContinuity(batch.header)
		if continuity == wire.Missing {
			break
		}
		if continuity != wire.Stale {
			if order.recordRunChange(batch.header, s.config.Mode.After > 0); len(order.branches.pending) > 0 {
				s.checkBranches() // A consumer may exit after this batch, and resume above the branch.
			}
			s.emitAction(Action{Kind: ActionDeliver, Relay: batch.relay, Header: batch.header, Frame: batch.frame, After: order.head.Sequence})
			order.head = batch.header.GetHead()
			s.extendDrain()
		}
		order.bufferedBytes -= GetQueuedSize(batch.frame)
		takenCount++
	}
	if order.buffer = slices.Delete(order.buffer, 0, takenCount); len(order.buffer) == 0 && cap(order.buffer) > maxReusedLength {
		order.buffer = nil
	}
	if order.isLatestPending && s.checkContinuity(order.latest) != wire.Missing {
		order.isLatestPending = false
	}
}

// checkContinuity compares header with the head, and reports a possible gap between them once.
func (s *Subscription) checkContinuity(header wire.Header) wire.Continuity {
	order := &s.order
	continuity := header.Classify(order.head)
	if continuity == wire.Contiguous && order.head.Sequence == 0 && header.IsPreviousUncertain {
		continuity = wire.Uncertain // A relay takes such a frame as its first, but the subscription may precede that earlier run.
	}
	uncertaintyEnd := header.GetUncertaintyEnd()
	isReported := order.head.Sequence == order.uncertainAfter && uncertaintyEnd <= order.uncertainBefore
	continuedEnd := s.getContinuedRunEnd(&header)
	if continuedEnd > order.branches.reportedUntil {
		s.start.unreportedUntil = s.config.Mode.After
	}
	if continuity != wire.Missing && continuity != wire.Stale && header.RunID.IsMinority() && header.GetRun() != order.minorityRun {
		s.reportMinorityRun(header.GetRun())
	} else if continuity == wire.Uncertain && !isReported && uncertaintyEnd > order.runStart {
		order.uncertainAfter, order.uncertainBefore = order.head.Sequence, header.FirstSequence
		s.reportPossibleGap(max(header.FirstSequence-1, order.head.Sequence))
	}
	s.reportBranch(continuedEnd) // An earlier gap may include the run of header, and omit the one that it continues.
	return continuity
}

// getContinuedRunEnd returns 0, or the end of a run below the resumed one that a run above it continues. That is then no branch.
func (s *Subscription) getContinuedRunEnd(header *wire.Header) protocol.Sequence {
	previous, resumed := header.Previous.Sequence, wire.GetGeneration(s.config.Mode.After)
	if previous > 0 && wire.GetGeneration(previous) < resumed && resumed < header.GetRun().Generation {
		return getGenerationEnd(previous)
	}
	return 0
}

// reportPossibleGap reports the range from the head through until. The first such gap includes the runs before the start,
// because the subscription may never see the run under which their last messages were confirmed.
func (s *Subscription) reportPossibleGap(until protocol.Sequence) {
	after := s.GetHead()
	if s.start.unreportedUntil > 0 {
		after, s.start.unreportedUntil = 0, 0
	}
	s.emitAction(Action{Kind: ActionGap, After: after, Until: until, IsUncertain: true})
}

// reportMinorityRun reports a possible gap through the end of the run's generation. The other relays may confirm an earlier
// run, or another one with the same sequence numbers.
func (s *Subscription) reportMinorityRun(run wire.Run) {
	order, until := &s.order, (run.Generation+1).GetFirstSequence()-1
	order.minorityRun, order.uncertainAfter, order.uncertainBefore = run, order.head.Sequence, until
	s.reportPossibleGap(until)
}

// evictBatches discards the highest batches, so that those which can be delivered first always fit.
func (s *Subscription) evictBatches() {
	for order := &s.order; order.bufferedBytes > maxBufferedBytes; {
		lastIndex := len(order.buffer) - 1
		order.bufferedBytes -= GetQueuedSize(order.buffer[lastIndex].frame)
		order.evictedUntil = max(order.evictedUntil, order.buffer[lastIndex].header.GetHead().Sequence)
		order.buffer = slices.Delete(order.buffer, lastIndex, lastIndex+1)
		bufferEnd := order.buffer[lastIndex-1].header.GetHead().Sequence
		for _, relay := range s.relays {
			relay.repair.forgetAbove(bufferEnd)
			relay.repair.failedUntil = min(relay.repair.failedUntil, bufferEnd)
		}
	}
}

func (o *orderState) hasMissing() bool { return o.knownHead > o.head.Sequence }

// listMissing yields the missing ranges (after, until] above floor, in order. It omits the range above the buffer while
// the buffer has little room for it.
func (o *orderState) listMissing(floor protocol.Sequence) iter.Seq2[protocol.Sequence, protocol.Sequence] {
	return func(yield func(after, until protocol.Sequence) bool) {
		after := max(floor, o.head.Sequence)
		index, _ := slices.BinarySearchFunc(o.buffer, after+1, compareBatch)
		for _, batch := range o.buffer[index:] {
			if until := batch.header.Previous.Sequence; until > after && !yield(after, until) {
				return
			}
			after = batch.header.GetHead().Sequence
		}
		if o.knownHead > after && o.bufferedBytes < maxBufferedBytes/2 {
			yield(after, o.knownHead)
		}
	}
}

// skipMissing reports every missing range up to limit as a gap, and delivers the batches behind it.
func (s *Subscription) skipMissing(limit protocol.Sequence) {
	for order := &s.order; order.head.Sequence < limit; {
		until := limit
		if len(order.buffer) > 0 {
			until = min(until, order.buffer[0].header.Previous.Sequence)
		}
		if after := max(order.head.Sequence, order.optional); until > after {
			s.reportLostRange(after, until)
		}
		order.head = wire.Position{Sequence: until}
		s.deliverBatches()
	}
}

func (s *Subscription) reportLostRange(after, until protocol.Sequence) {
	if after == 0 { // No relay knew the stream when the subscription started, so the range may precede it.
		s.reportPossibleGap(until)
		return
	}
	// The range includes the first batch of a later run, which may have been uncertain.
	if s.start.unreportedUntil > 0 && wire.GetGeneration(until).GetFirstSequence() > max(after, s.order.runStart) {
		s.reportPossibleGap(s.start.unreportedUntil)
	}
	s.emitAction(Action{Kind: ActionGap, After: after, Until: until})
}
