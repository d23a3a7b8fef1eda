package publishercore

import (
	"cmp"
	"slices"
	"sort"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// maxInFlightBytes bounds what one stream queues on a connection ahead of the publisher's other streams.
	maxInFlightBytes = 1 << 20
	// maxReplayBytes bounds the confirmed history that a relay gets after it has attached.
	maxReplayBytes = 8 << 20
)

type feedState uint8

const (
	// feedConnecting has not finished its first connection attempt.
	feedConnecting feedState = iota
	feedDisconnected
	// feedAttaching has a connection, on which the relay has not accepted the stream.
	feedAttaching
	feedAttached
)

// feed is the stream's position at one relay.
type feed struct {
	relay protocol.RelayID
	state feedState
	// proof is the relay's last verified frame, if that belongs to another publisher. endProof is its encoding, for a RunEnd.
	proof    wire.Header
	endProof wire.HeadProof
	source   valueSource
	// subscriberCursor is the relay's last StreamAck.subscriber_cursor.
	subscriberCursor protocol.Sequence
	// isRunStalled is true if the relay reports that the publisher of proof has gone silent.
	isRunStalled bool
	// queueDelay is the relay's last StreamAck.queue_delay_ms.
	queueDelay time.Duration
	// retryAt is when an attaching feed, or one that awaits an Ack, attaches again.
	retryAt     time.Time
	attachCount int
	// isAnswerPending is true from a request or write to the next Ack, unless that acknowledges only a part of the sent batches.
	isAnswerPending bool
	ackedAt         time.Time

	// The relay has been sent, and has acknowledged, the batches through these messages. It lacks the one at gapEnd.
	sent, acknowledged, gapEnd protocol.Sequence
	// gapChangedAt is when the relay first stated gapEnd after the last Attach.
	gapChangedAt time.Time
	// resumedAfter is where sending started after the last Attach, or after the history was empty.
	resumedAfter protocol.Sequence
	// discardedUntil bounds the messages that the relay lacks without knowing it, because it followed a higher run.
	discardedUntil protocol.Sequence
	// supersededUntil ends the runs that the relay's last proof supersedes. It acknowledges none of their batches.
	supersededUntil protocol.Sequence
	// resent is the last message that has been sent a second time, to fill a gap.
	resent protocol.Sequence
	// backfilledFrom is the first message that the relay has been sent since the last Attach, apart from resent ones.
	backfilledFrom protocol.Sequence
	// pinged is the last message for which the relay has been asked for an immediate Ack.
	pinged protocol.Sequence

	// isServing means that the next Ack extends service, the relay's latest period.
	isServing bool
	service   ServicePeriod
	// redialDelay moves the start of the next period back.
	redialDelay time.Duration

	followsRun, hasRunEnd, hasBackpressure               bool
	needsAttach, needsRoute, needsStatement, isScheduled bool
}

func (f *feed) isAttached() bool { return f.state == feedAttached }

// isPending reports whether the relay has yet to accept the stream.
func (f *feed) isPending() bool {
	return f.state == feedConnecting || f.state == feedAttaching
}

// isAwaitingAttach includes a relay that has accepted the stream and not yet the run.
func (f *feed) isAwaitingAttach() bool {
	return f.state == feedAttaching || (f.isAttached() && !f.followsRun)
}

func (f *feed) isAwaitingAck() bool { return f.isAttached() && f.sent > f.acknowledged }

// hasLastingGap reports whether a resend has had the time to change gapEnd.
func (f *feed) hasLastingGap(now time.Time) bool {
	return f.isAttached() && now.Sub(f.gapChangedAt) >= ProgressTimeout
}

// Requests are the control frames that the driver must write after the frames of AppendFrames. It may combine
// those of several streams.
type Requests struct {
	Attach, Ping bool
}

// SetRoute applies a route at once. A relay that is new to the stream is connecting.
func (s *Stream) SetRoute(now time.Time, route Route) {
	feeds := make([]*feed, len(route.Relays))
	for index, relay := range route.Relays {
		feeds[index] = cmp.Or(s.findFeed(relay), &feed{relay: relay})
	}
	for _, feed := range s.feeds {
		if !slices.Contains(feeds, feed) {
			s.endService(feed)
		}
	}
	if route.Secret != s.route.Secret {
		s.values.markOverdue() // Issuers keep a replaced secret only for the retention time.
	}
	s.route, s.feeds, s.keyID = route, feeds, 0
	for _, feed := range feeds {
		feed.needsRoute = route.Frame != nil
		s.scheduleFeed(feed)
	}
	s.reviewFeeds(now)
}

func (s *Stream) findFeed(relay protocol.RelayID) *feed {
	for _, feed := range s.feeds {
		if feed.relay == relay {
			return feed
		}
	}
	return nil
}

func (s *Stream) countFeeds(isCounted func(*feed) bool) (count int) {
	for _, feed := range s.feeds {
		if isCounted(feed) {
			count++
		}
	}
	return count
}

// HandleConnect reports a new connection to relay. It cancels earlier entries of Actions.Writable.
func (s *Stream) HandleConnect(now time.Time, relay protocol.RelayID) {
	if feed := s.findFeed(relay); feed != nil {
		feed.attachCount, feed.isScheduled, feed.source.mayHaveRestarted = 0, false, true
		s.attachFeed(now, feed)
	}
}

// HandleDisconnect reports a failed connection, or connection attempt, to relay.
func (s *Stream) HandleDisconnect(now time.Time, relay protocol.RelayID) {
	if feed := s.findFeed(relay); feed != nil {
		feed.state, feed.needsAttach = feedDisconnected, false
		s.reviewFeeds(now)
	}
}

func (s *Stream) attachFeed(now time.Time, feed *feed) {
	feed.state, feed.needsAttach, feed.isAnswerPending = feedAttaching, true, true
	feed.retryAt = now.Add(min(maintenanceInterval<<min(feed.attachCount, 16), ProgressTimeout))
	feed.attachCount++
	s.scheduleFeed(feed)
}

// hasActiveLink reports whether the relay's connection carries the Acks of any stream.
func (s *Stream) hasActiveLink(now time.Time, feed *feed) bool {
	return s.config.GetLastAckTime != nil && now.Sub(s.config.GetLastAckTime(feed.relay)) < ProgressTimeout
}

// retryFeed starts over with a relay that refused the stream, that discards its frames, or whose connection is silent.
func (s *Stream) retryFeed(now time.Time, feed *feed) {
	if feed.isAnswerPending && (feed.state == feedAttaching || s.hasActiveLink(now, feed)) {
		return // A repetition would wait behind the original. Liveness replaces a dead connection.
	}
	if (feed.state == feedAttaching || s.phase != phaseStarting && (feed.isAwaitingAttach() || feed.isAwaitingAck())) && !now.Before(feed.retryAt) {
		if feed.isAwaitingAck() {
			feed.redialDelay = getRetransmissionWait(ProgressTimeout + LivenessInterval)
		}
		s.attachFeed(now, feed)
	}
}

// HandleAck applies the stream's entry of an Ack from relay. After an error the stream attaches again later.
func (s *Stream) HandleAck(now time.Time, relay protocol.RelayID, state *apiv1.StreamAck) error {
	feed := s.findFeed(relay)
	if s.phase == phaseStopped || feed == nil || feed.state < feedAttaching {
		return nil
	}
	defer s.reviewFeeds(now)
	feed.isAnswerPending, feed.ackedAt = false, now
	err := s.recordRelayRun(now, feed, state)
	if feed.source.isRefusing = err != nil; err != nil {
		feed.state = feedAttaching
		return err
	}
	if s.signer == nil || s.inheritance != nil {
		feed.source.recordAck(feed, state)
	}
	gapEnd := max(protocol.Sequence(state.GetGapEnd()), feed.discardedUntil)
	if gapEnd != feed.gapEnd || feed.state == feedAttaching {
		feed.gapChangedAt = now
	}
	head := min(protocol.Sequence(state.GetHead()), s.history.head)
	if feed.state == feedAttaching {
		feed.state, feed.sent, feed.resent, feed.pinged, feed.needsStatement = feedAttached, s.getResumePoint(head), 0, 0, true
		feed.backfilledFrom, feed.needsRoute = feed.sent+1, s.route.Frame != nil
		feed.resumedAfter, feed.acknowledged, feed.isServing, feed.retryAt = feed.sent, 0, false, now.Add(ProgressTimeout)
	}
	if feed.followsRun {
		s.recordService(now, feed)
	}
	s.skipEarlierRuns(feed)
	if feed.followsRun && head > feed.acknowledged {
		feed.acknowledged, feed.sent, feed.retryAt = head, max(feed.sent, head), now.Add(ProgressTimeout)
		feed.isAnswerPending = feed.isAwaitingAck()
	}
	feed.gapEnd, feed.hasBackpressure = gapEnd, state.GetBackpressure()
	feed.queueDelay = time.Duration(state.GetQueueDelayMs()) * time.Millisecond
	s.scheduleFeed(feed)
	return nil
}

// skipEarlierRuns passes the batches that the relay would discard. Its gap_end later requests the unconfirmed ones.
func (s *Stream) skipEarlierRuns(feed *feed) {
	if feed.sent < feed.supersededUntil {
		if count := len(s.history.batches) - len(s.history.listAfter(feed.supersededUntil)); count > 0 {
			feed.sent = max(feed.sent, s.history.batches[count-1].last)
		}
	}
}

// getResumePoint returns the message after which sending resumes for a relay at head. An empty relay gets the live batches
// first, unless no peer could serve its subscribers' backlogs meanwhile.
func (s *Stream) getResumePoint(head protocol.Sequence) protocol.Sequence {
	if head > 0 {
		return head
	}
	start, confirmed := s.getReplayStart(), s.history.listRange(0, s.confirmation.confirmed)
	hasHistory := func(peer *feed) bool {
		return peer.isAttached() && peer.acknowledged >= s.confirmation.confirmed && len(s.history.listRange(start, peer.gapEnd)) == 0
	}
	if len(confirmed) > 1 && s.countFeeds(hasHistory) > 0 {
		return confirmed[len(confirmed)-2].last
	}
	return start
}

// getReplayStart returns the last retained message that is confirmed and beyond maxReplayBytes, or 0.
func (s *Stream) getReplayStart() protocol.Sequence {
	confirmed := s.history.listRange(0, s.confirmation.confirmed)
	if count := sort.Search(len(confirmed), func(index int) bool { return s.history.endOffset-confirmed[index].offset <= maxReplayBytes }); count > 0 {
		return confirmed[count-1].last
	}
	return 0
}

// listBackfill returns about one full batch of the history that precedes the relay's. Its gap_end acknowledges that, so live
// batches wait behind no more.
func (s *Stream) listBackfill(feed *feed) []retainedBatch {
	if feed.gapEnd == 0 || feed.gapEnd >= feed.backfilledFrom || feed.gapEnd > s.confirmation.confirmed || !feed.followsRun {
		return nil
	}
	batches := s.history.listRange(s.getReplayStart(), feed.gapEnd)
	return batches[sort.Search(len(batches), func(index int) bool { return batches[len(batches)-1].offset-batches[index].offset < wire.MaxBatchSize }):]
}

func (s *Stream) scheduleFeed(feed *feed) {
	if !feed.isScheduled && s.hasOutput(feed) {
		feed.isScheduled = true
		s.actions.Writable = append(s.actions.Writable, feed.relay)
	}
}

func (s *Stream) hasOutput(feed *feed) bool {
	switch {
	case s.phase == phaseStopped:
		return false
	case feed.needsAttach:
		return true
	case !feed.isAttached() || s.phase == phaseStarting:
		return false
	case feed.needsRoute, len(s.listGapBatches(feed)) > 0, len(s.listBackfill(feed)) > 0:
		return true
	case feed.sent < s.history.head:
		return s.hasWindow(feed) || s.needsPing(feed)
	default:
		return feed.needsStatement || s.needsPing(feed)
	}
}

// listGapBatches returns the unconfirmed batches that the relay may have skipped, and that have not been resent.
func (s *Stream) listGapBatches(feed *feed) []retainedBatch {
	return s.history.listRange(max(feed.resent, s.confirmation.confirmed), feed.gapEnd)
}

func (s *Stream) hasWindow(feed *feed) bool {
	return s.history.getSizeAfter(max(feed.acknowledged, feed.resumedAfter, feed.supersededUntil))-s.history.getSizeAfter(feed.sent) < maxInFlightBytes
}

func (s *Stream) needsPing(feed *feed) bool {
	requested := s.confirmation.requested
	return feed.sent >= requested && max(feed.pinged, feed.acknowledged) < requested
}

// AppendFrames appends the next frames for relay to buffer. It stops after about one full batch and lists the relay in
// Actions.Writable again, so that the streams of a connection take turns.
func (s *Stream) AppendFrames(now time.Time, relay protocol.RelayID, buffer []byte) ([]byte, Requests) {
	feed := s.findFeed(relay)
	if feed == nil {
		return buffer, Requests{}
	}
	if feed.isScheduled = false; !s.hasOutput(feed) {
		return buffer, Requests{}
	}
	defer s.scheduleFeed(feed)
	if feed.isAnswerPending = true; feed.needsAttach {
		feed.needsAttach = false
		return buffer, Requests{Attach: true}
	}
	if feed.followsRun && !feed.isAwaitingAck() {
		feed.retryAt = now.Add(ProgressTimeout)
	}
	if feed.needsRoute {
		buffer, feed.needsRoute = append(buffer, s.route.Frame...), false
	}
	limit := len(buffer) + wire.MaxBatchSize
	for _, batch := range s.listGapBatches(feed) {
		if len(buffer) >= limit {
			break
		}
		buffer, feed.resent = append(buffer, batch.frame...), batch.last
	}
	if !s.hasWindow(feed) {
		limit = 0
	}
	for _, batch := range s.history.listAfter(feed.sent) {
		if len(buffer) >= limit {
			break
		}
		buffer, feed.sent = append(buffer, batch.frame...), batch.last
	}
	if len(s.history.batches) == 0 {
		feed.sent, feed.resumedAfter = s.history.head, s.history.head
	}
	if feed.sent == s.history.head && feed.needsStatement {
		buffer, feed.needsStatement = append(buffer, s.ensureStatement()...), false
	}
	if batches := s.listBackfill(feed); len(batches) > 0 {
		for _, batch := range batches {
			buffer = append(buffer, batch.frame...)
		}
		header, _ := batches[0].frame.DecodeHeader() // This publisher has encoded it.
		feed.backfilledFrom = header.FirstSequence
	}
	requests := Requests{Ping: s.needsPing(feed)}
	if requests.Ping {
		feed.pinged = feed.sent
	}
	return buffer, requests
}
