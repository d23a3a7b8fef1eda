package publishercore

import (
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

const (
	// maxInFlightBytes bounds what one stream queues on a connection ahead of the publisher's other streams.
	maxInFlightBytes = 1 << 20
	// maxReplayBytes bounds the confirmed history for a relay that has none of it, because live batches wait behind it.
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
	// isActive is false while only pending routes have the relay, or mayHaveForgotten. It then gets nothing but Attach.
	isActive bool
	// mayHaveForgotten means that the relay may have lost a takeover with its disk, and the others have not excluded one since.
	mayHaveForgotten bool
	proofState       proofState
	route            statedRoute
	// generation is that of the last run of this publisher that the relay has shown.
	generation wire.Generation
	// retryAt is when an attaching feed, or one that awaits an Ack, attaches again.
	retryAt     time.Time
	attachCount int

	// The relay has been sent, and has acknowledged, the batches through these messages. It lacks the one at gapEnd.
	sent, acknowledged, gapEnd protocol.Sequence
	// resumedAfter is where sending started after the last Attach, or after the history was empty.
	resumedAfter protocol.Sequence
	// discardedUntil bounds the messages that the relay lacks without knowing it, because it followed a higher run.
	discardedUntil protocol.Sequence
	// supersededUntil ends the runs that the relay's last proof supersedes. It acknowledges none of their batches.
	supersededUntil protocol.Sequence
	// publishedBeforeTakeover is the last message before the publisher superseded a run that the relay may have followed.
	publishedBeforeTakeover protocol.Sequence
	// resent is the last message that has been sent a second time, to fill a gap.
	resent protocol.Sequence
	// pinged is the last message for which the relay has been asked for an immediate Ack.
	pinged protocol.Sequence

	// isServing means that the next Ack extends the last period of service.
	isServing bool
	service   []ServicePeriod
	// redialDelay moves the start of the next period back.
	redialDelay time.Duration

	// isWitness means that the relay has forgotten no run, and has no message above election.head.
	isWitness bool
	// isRunEndWitness means that the relay has shown this run's RunEnd as a witness. A copy from a peer makes no witness.
	isRunEndWitness bool
	// isUnassigned means that the relay's last answer was NOT_ASSIGNED.
	isUnassigned bool
	// hasFailedAttach means that the relay's last answer, on any connection, was a refusal or invalid.
	hasFailedAttach bool
	// hasForkEnd means that the relay's last accepted Ack set fork_end, which a relay of the second release omits.
	hasForkEnd bool
	// hasAcknowledgedClaim means that the relay followed the run before its start, on this connection, and has not been told so.
	hasAcknowledgedClaim bool

	followsRun, hasRunEnd, hasBackpressure   bool
	needsAttach, needsStatement, isScheduled bool
}

func (f *feed) isAttached() bool { return f.state == feedAttached }

func (s *Stream) isFollowing(feed *feed) bool {
	return feed.followsRun && !feed.mayHaveForgotten && feed.generation >= s.election.requiredGeneration
}

// isPending reports whether the relay has yet to answer, or to learn of its assignment.
func (f *feed) isPending() bool {
	return f.state == feedConnecting || f.state == feedAttaching || f.isUnassigned
}

func (f *feed) mayBeWitness() bool { return f.isWitness || f.isPending() }

// isAwaitingAttach includes a relay that has accepted the stream and not yet the run.
func (f *feed) isAwaitingAttach() bool {
	return f.state == feedAttaching || (f.isAttached() && !f.followsRun)
}

func (f *feed) isAwaitingAck() bool { return f.isAttached() && f.sent > f.acknowledged }

// Requests are the control frames that the driver must write after the frames of AppendFrames. It may combine
// those of several streams.
type Requests struct {
	Attach, Ping bool
	// AcknowledgedClaim lists the stream in Attach.acknowledged_claim_stream_ids.
	AcknowledgedClaim bool
}

func (s *Stream) findFeed(relay protocol.RelayID) *feed {
	for _, feed := range s.allFeeds {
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
		feed.attachCount, feed.isScheduled, feed.isWitness, feed.hasAcknowledgedClaim = 0, false, false, false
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
	feed.state, feed.needsAttach = feedAttaching, true
	feed.retryAt = now.Add(min(maintenanceInterval<<min(feed.attachCount, 16), ProgressTimeout))
	feed.attachCount++
	s.scheduleFeed(feed)
}

// retryFeed starts over with a relay that refused the stream, or that discards its frames.
func (s *Stream) retryFeed(now time.Time, feed *feed) {
	if (feed.isActive || !feed.isAttached()) && (feed.isAwaitingAttach() || feed.isAwaitingAck()) && !now.Before(feed.retryAt) {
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
	var err error
	feed.recordRoute(state)
	feed.isUnassigned = state.GetRefusal() == apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED
	if state.GetRefusal() != apiv1.CloseCode_CLOSE_CODE_UNSPECIFIED {
		err = fmt.Errorf("refused with %s", state.GetRefusal())
		s.handleFinalProof(now, feed, state)
	} else if len(state.GetHeadProof()) > 0 {
		if err = s.handleProof(now, feed, state); err == nil {
			feed.recordProof()
		}
	} else if feed.state == feedAttaching {
		feed.followsRun, feed.isWitness, feed.supersededUntil = false, state.GetWitness(), 0
	}
	if feed.hasFailedAttach = err != nil; err != nil {
		feed.state = feedAttaching
		return err
	}
	feed.hasForkEnd = state.ForkEnd != nil
	s.recordFork(feed, protocol.Sequence(state.GetForkEnd()))
	head := min(protocol.Sequence(state.GetHead()), s.history.head)
	if feed.state == feedAttaching {
		feed.state, feed.sent, feed.resent, feed.pinged, feed.needsStatement = feedAttached, s.getResumePoint(head), 0, 0, true
		feed.resumedAfter, feed.acknowledged, feed.isServing, feed.retryAt = feed.sent, 0, false, now.Add(ProgressTimeout)
		if state.GetMayHaveForgotten() {
			s.suspendFeed(feed)
		}
	}
	if feed.followsRun {
		feed.recordService(now)
	}
	s.skipEarlierRuns(feed)
	if feed.followsRun && head > feed.acknowledged {
		feed.acknowledged, feed.sent, feed.retryAt = head, max(feed.sent, head), now.Add(ProgressTimeout)
	}
	feed.gapEnd, feed.hasBackpressure = max(protocol.Sequence(state.GetGapEnd()), feed.discardedUntil), state.GetBackpressure()
	s.scheduleFeed(feed)
	return nil
}

// recordFork takes the fork_end of an Ack, before its head. A fork below this publisher's messages, or among those that the
// relay has acknowledged without a gap, hides none of them.
func (s *Stream) recordFork(feed *feed, forkEnd protocol.Sequence) {
	forkEnd = min(forkEnd, s.election.publishedBeforeRun)
	if wire.GetGeneration(forkEnd) >= s.election.claimed && (forkEnd > feed.acknowledged || feed.gapEnd > s.confirmation.confirmed) {
		feed.discardedUntil = max(feed.discardedUntil, forkEnd)
	}
}

// skipEarlierRuns passes the batches that the relay would discard. Its gap_end later requests the unconfirmed ones.
func (s *Stream) skipEarlierRuns(feed *feed) {
	if feed.sent < feed.supersededUntil {
		if count := len(s.history.batches) - len(s.history.listAfter(feed.supersededUntil)); count > 0 {
			feed.sent = max(feed.sent, s.history.batches[count-1].last)
		}
	}
}

// getResumePoint returns the message after which sending resumes for a relay at head.
func (s *Stream) getResumePoint(head protocol.Sequence) protocol.Sequence {
	if head > 0 {
		return head
	}
	for _, batch := range s.history.batches {
		if batch.last > s.confirmation.confirmed || s.history.endOffset-batch.offset <= maxReplayBytes {
			break
		}
		head = batch.last
	}
	return head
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
	case !feed.isAttached() || !feed.isActive || s.phase == phaseReading:
		return false
	case len(s.listGapBatches(feed)) > 0:
		return true
	case feed.sent < s.history.head:
		return s.hasWindow(feed) && s.maySendNextBatch(feed) || s.needsPing(feed)
	default:
		return feed.needsStatement && s.maySendGeneration(feed, s.getGeneration()) || s.needsPing(feed)
	}
}

// maySendGeneration holds back a later run until the relay has answered the batches of the one before. An Ack
// shows only the relay's highest run, so it would hide that another publisher's run had taken their sequence numbers.
// A relay that already follows the later run never answers them: it takes them only to fill the gap that this run shows.
// That run may have no frame left to send, so a relay whose fork_end would show the other publisher gets every later run too.
func (s *Stream) maySendGeneration(feed *feed, generation wire.Generation) bool {
	sentGeneration := wire.GetGeneration(feed.sent)
	followsLaterRun := feed.followsRun && feed.generation > sentGeneration
	return generation <= sentGeneration || followsLaterRun && (generation <= feed.generation || feed.hasForkEnd) ||
		feed.sent <= max(feed.acknowledged, feed.resumedAfter, feed.discardedUntil)
}

func (s *Stream) maySendNextBatch(feed *feed) bool {
	if s.maySendGeneration(feed, wire.GetGeneration(s.history.head)) {
		return true
	}
	batches := s.history.listAfter(feed.sent)
	return len(batches) == 0 || s.maySendGeneration(feed, wire.GetGeneration(batches[0].last))
}

// listGapBatches returns the unconfirmed batches that the relay may have skipped, and that have not been resent.
func (s *Stream) listGapBatches(feed *feed) []retainedBatch {
	after := max(feed.resent, s.confirmation.confirmed)
	if feed.gapEnd <= after {
		return nil
	}
	batches := s.history.listAfter(after)
	return batches[:len(batches)-len(s.history.listAfter(feed.gapEnd))]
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
	if feed.needsAttach {
		feed.needsAttach, feed.proofState = false, max(feed.proofState, proofRequested)
		return buffer, Requests{Attach: true}
	}
	if feed.followsRun && !feed.isAwaitingAck() {
		feed.retryAt = now.Add(ProgressTimeout)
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
		if len(buffer) >= limit || !s.maySendGeneration(feed, wire.GetGeneration(batch.last)) {
			break
		}
		buffer, feed.sent = append(buffer, batch.frame...), batch.last
	}
	if len(s.history.batches) == 0 {
		feed.sent, feed.resumedAfter = s.history.head, s.history.head
	}
	if feed.sent == s.history.head && feed.needsStatement && s.maySendGeneration(feed, s.getGeneration()) {
		buffer, feed.needsStatement = append(buffer, s.ensureStatement()...), false
	}
	requests := Requests{Ping: s.needsPing(feed), AcknowledgedClaim: feed.hasAcknowledgedClaim && feed.sent > 0}
	if requests.Ping {
		feed.pinged = feed.sent
	}
	feed.hasAcknowledgedClaim = feed.hasAcknowledgedClaim && !requests.AcknowledgedClaim
	return buffer, requests
}
