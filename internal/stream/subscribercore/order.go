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
	// busyBatchCount is the orderState.recentBatchCount of a stream with four to eight batches a second.
	busyBatchCount = 8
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
	head protocol.Sequence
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
	// The application knows that the messages in (uncertainAfter, uncertainUntil] may be lost.
	uncertainAfter, uncertainUntil protocol.Sequence
	// A run that began at or below runStart did so before the subscription, and is no gap.
	runStart protocol.Sequence
	// provisional is the highest provisional generation that has been reported.
	provisional wire.Generation
	// optional is the message that StartLatest selects, if no feed is known to carry it. It is no gap if all relays lack it.
	optional protocol.Sequence
	// recentBatchCount counts the delivered batches, and halves for each second of publish time up to countedSecond.
	recentBatchCount int
	countedSecond    int64
}

func (o *orderState) countDelivery(header wire.Header) {
	second := max(header.GetPublishTime().Unix(), o.countedSecond)
	o.recentBatchCount, o.countedSecond = o.recentBatchCount>>min(second-o.countedSecond, 30)+1, second
}

func (o *orderState) isBusy() bool { return o.recentBatchCount > busyBatchCount }

// acceptEvent takes what a link event proves or carries. It returns true for the first copy of a batch.
func (s *Subscription) acceptEvent(relay *relayState, event LinkEvent) (isFirstCopy bool) {
	order, header := &s.order, event.Header
	if header.RunID == 0 {
		return false
	}
	passed := header.GetHead()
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
		if !relay.isDeparted { // The route may then have no primary.
			s.attributeBatch(relay, event, isFirstCopy)
		}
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
			s.emitAction(Action{Kind: ActionDeliver, Relay: batch.relay, Header: batch.header, Frame: batch.frame, After: order.head})
			order.head = batch.header.GetHead()
			order.countDelivery(batch.header)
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
	continuity := header.Classify(s.order.head)
	switch generation := header.GetRun().Generation; {
	case continuity == wire.Missing, continuity == wire.Stale:
	case header.IsProvisional && generation > s.order.provisional:
		s.reportProvisionalRun(s.order.head, generation)
	case continuity == wire.Uncertain:
		s.reportUncertainty(header.Previous, header.UncertainBefore, header.FirstSequence-1)
	}
	return continuity
}

// reportUncertainty takes what a run's first frame, or the stream's end, states of the messages through until. The head is at
// least previous.
func (s *Subscription) reportUncertainty(previous protocol.Sequence, uncertainBefore wire.Generation, until protocol.Sequence) {
	order, after := &s.order, s.order.head
	switch generation := wire.GetGeneration(previous); {
	case uncertainBefore == 0 && (after == previous || previous == 0 && wire.GetGeneration(after) == 0): // No run has generation 0.
		return
	case after == previous:
		until = uncertainBefore.GetFirstSequence() - 1
	case previous > 0 && max(generation, order.provisional) < wire.GetGeneration(after):
		after = generation.GetFirstSequence() - 1 // A run that the ledger never had, such as a thief's, has hidden that one.
	}
	if isReported := order.head == order.uncertainAfter && until <= order.uncertainUntil; !isReported && until >= order.runStart {
		s.reportPossibleGap(after, max(until, order.head))
	}
}

// reportProvisionalRun covers the whole generation, in which another run may get messages confirmed.
func (s *Subscription) reportProvisionalRun(after protocol.Sequence, generation wire.Generation) {
	s.order.provisional = generation
	s.reportPossibleGap(after, generation.GetLastSequence())
}

func (s *Subscription) reportPossibleGap(after, until protocol.Sequence) {
	s.order.uncertainAfter, s.order.uncertainUntil = max(s.order.head, after), until
	s.emitAction(Action{Kind: ActionGap, After: after, Until: until, IsUncertain: true})
}

// requestHigherRun restarts a feed that goes on below the head's generation, after that has stopped. The feed then fails, so
// backups are tried, and its relay asks the publisher to number above the head.
func (s *Subscription) requestHigherRun(relay *relayState, header wire.Header) {
	latest := s.order.latest
	if header.GetRun().Generation < wire.GetGeneration(s.order.head) && relay.hasFeed() && relay.link.IsCurrent() &&
		header.GetPublishTime().Sub(latest.GetPublishTime()) > s.route.Deadline {
		s.setMode(relay, Mode{Start: StartAfter, After: s.order.head})
	}
}

// evictBatches discards the highest batches, so that those which can be delivered first always fit.
func (s *Subscription) evictBatches() {
	for order := &s.order; order.bufferedBytes > maxBufferedBytes; {
		lastIndex := len(order.buffer) - 1
		order.bufferedBytes -= GetQueuedSize(order.buffer[lastIndex].frame)
		order.evictedUntil = max(order.evictedUntil, order.buffer[lastIndex].header.GetHead())
		order.buffer = slices.Delete(order.buffer, lastIndex, lastIndex+1)
		bufferEnd := order.buffer[lastIndex-1].header.GetHead()
		for _, relay := range s.relays {
			relay.repair.forgetAbove(bufferEnd)
			relay.repair.failedUntil = min(relay.repair.failedUntil, bufferEnd)
		}
	}
}

func (o *orderState) hasMissing() bool { return o.knownHead > o.head }

// listMissing yields the missing ranges (after, until] above floor, in order. It omits the range above the buffer while
// the buffer has little room for it.
func (o *orderState) listMissing(floor protocol.Sequence) iter.Seq2[protocol.Sequence, protocol.Sequence] {
	return func(yield func(after, until protocol.Sequence) bool) {
		after := max(floor, o.head)
		index, _ := slices.BinarySearchFunc(o.buffer, after+1, compareBatch)
		for _, batch := range o.buffer[index:] {
			if until := batch.header.Previous; until > after && !yield(after, until) {
				return
			}
			after = batch.header.GetHead()
		}
		if o.knownHead > after && o.bufferedBytes < maxBufferedBytes/2 {
			yield(after, o.knownHead)
		}
	}
}

// skipMissing reports every missing range up to limit as a gap, and delivers the batches behind it.
func (s *Subscription) skipMissing(limit protocol.Sequence) {
	for order := &s.order; order.head < limit; {
		until := limit
		if len(order.buffer) > 0 {
			until = min(until, order.buffer[0].header.Previous)
		}
		if after := max(order.head, order.optional); until > after {
			s.reportLostRange(after, until)
		}
		order.head = until
		s.deliverBatches()
	}
}

func (s *Subscription) reportLostRange(after, until protocol.Sequence) {
	if after == 0 && s.order.runStart == 0 { // No relay knew the stream when the subscription started, so the range may precede it.
		s.reportPossibleGap(0, until)
		return
	}
	s.emitAction(Action{Kind: ActionGap, After: after, Until: until})
}
