// Package publishercore makes a publisher's decisions: what to ask of the ledger, when to close a batch, what to send to
// each relay, what is confirmed, and when Publish must wait. It has no clock, socket, goroutine or randomness.
//
// A driver passes each event to a method of Stream, with the time on its monotonic clock. After each call it executes
// TakeActions, and it calls Tick at GetDeadline.
package publishercore

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// ProgressTimeout is how long a relay, or a majority, may take to answer before the publisher stops counting on it.
const ProgressTimeout = 5 * time.Second

// maintenanceInterval is the period of Tick while a stream waits for anything but its next batch or heartbeat.
const maintenanceInterval = 250 * time.Millisecond

var (
	// ErrWouldBlock means that the call must be repeated after Actions.HasProgress.
	ErrWouldBlock = errors.New("would block")
	// ErrSuperseded reports that another publisher has taken over the stream.
	ErrSuperseded = errors.New("superseded by another publisher")
	// ErrUnconfirmed reports messages that a majority of the stream's relays has not acknowledged.
	ErrUnconfirmed = errors.New("messages not confirmed")
)

// Config is what stays fixed for the life of a Stream.
type Config struct {
	Key     identity.PrivateKey
	Network protocol.NetworkID
	Scope   protocol.StreamScope
	Stream  protocol.StreamID
	// Verifier has the route's publisher keys.
	Verifier *wire.Verifier
	// RunID is random, and not 0.
	RunID wire.RunID
	// LockID is Run.lock_id.
	LockID uint64
	// RequestedAt, unless zero, is when the application asked for the stream, before its route was known.
	RequestedAt time.Time
	EpochLength time.Duration
	// MaxRunLength is the most messages in one generation. The default is wire.MaxRunLength.
	MaxRunLength int
	// Budget is shared by all streams of a publisher.
	Budget *Budget
	// GetNetworkTime dates frames and selects payload keys. No timeout depends on it.
	GetNetworkTime func() time.Time
	// IsTimeCorroborated is false while GetNetworkTime rests on one clock. No provisional run starts then, because
	// subscribers have no payload key for a batch of the wrong hour.
	IsTimeCorroborated func() bool
	// GetLastAckTime returns when relay last sent an Ack of any stream, on the driver's clock. Streams take turns on a connection,
	// so only its silence shows that a relay has stalled. It is nil for a stream that shares no connection.
	GetLastAckTime func(relay protocol.RelayID) time.Time
}

// Route is what the ledger may change while a Stream runs.
type Route struct {
	Relays []protocol.RelayID
	Secret payloadkey.Secret
	// DeclaredRate is in messages per second; 0 when the stream declares none.
	DeclaredRate uint32
	Deadline     time.Duration
	// Frame, unless nil, is the signed Route that the relays pass on to subscribers.
	Frame wire.Frame
}

// Actions is what the driver must do after an event.
type Actions struct {
	// Writable lists the relays for which the driver must call AppendFrames once their connection can take a write.
	Writable []protocol.RelayID
	// HasOpenedBatch means that the driver must call SealBatch in the next round of its Cadence.
	HasOpenedBatch bool
	// HasProgress means that a call which returned ErrWouldBlock may now succeed.
	HasProgress bool
	// NeedsLedger means that the driver must submit GetRunUpdate, read the stream's log, and pass it to HandleRunLog. It
	// calls HandleLedgerFailure after each failed attempt, and repeats it, also for a stream that has stopped.
	NeedsLedger bool
	// NeedsLastValues means that the driver must call StartFetch once it can open another connection.
	NeedsLastValues bool
	// Warnings are for the log.
	Warnings []error
}

type phase uint8

const (
	phaseStarting phase = iota
	phaseRunning
	phaseEnding
	phaseStopped
)

// Stream is the publisher's state for one stream. It is not safe for concurrent use.
type Stream struct {
	config  Config
	route   Route
	actions Actions
	feeds   []*feed

	phase  phase
	run    runState
	signer *wire.Signer
	// statement is the latest Heartbeat or RunEnd; nil once a batch follows it.
	statement   wire.Frame
	heartbeatAt time.Time

	builder wire.BatchBuilder
	// sealedAt is the network time of the last batch.
	sealedAt time.Time
	// lastSealAt is the same on the driver's clock.
	lastSealAt time.Time
	// heldUntil is zero unless a round has left the batch open.
	heldUntil time.Time
	// burstLength counts the latest batches that followed each other within wire.BurstInterval.
	burstLength int
	keyID       payloadkey.ID
	key         payloadkey.Key

	values lastValues
	// inheritance is nil once the values of the earlier runs are known.
	inheritance  *inheritance
	history      history
	confirmation confirmation
	pacer        pacer
	averagePacer averagePacer
	// hasBackpressure means that an attached relay asks the publisher to slow down.
	hasBackpressure bool

	ownRate, inheritedRate Rate
	endedService           []ServicePeriod

	maintainedAt time.Time
	stopCause    error
}

// NewStream returns a stream whose relays are all connecting.
func NewStream(now time.Time, config Config, route Route) *Stream {
	config.MaxRunLength = cmp.Or(config.MaxRunLength, wire.MaxRunLength)
	s := &Stream{
		config: config, history: history{budget: config.Budget}, maintainedAt: now,
		run: runState{openedAt: now}, actions: Actions{NeedsLedger: true},
	}
	s.SetRoute(now, route)
	return s
}

// TakeActions returns and clears the pending actions. Its slices are valid until the next event.
func (s *Stream) TakeActions() Actions {
	actions := s.actions
	s.actions = Actions{Writable: actions.Writable[:0]}
	return actions
}

// PublishMessage copies a valid message into the open batch. It returns ErrWouldBlock until the run has started and has
// its predecessor's last values, and under backpressure.
func (s *Stream) PublishMessage(now time.Time, message wire.Message) (protocol.Sequence, error) {
	if s.stopCause != nil {
		return 0, s.stopCause
	}
	if s.phase != phaseRunning || s.isAwaitingValues() || !s.admitMessage(now) {
		return 0, ErrWouldBlock
	}
	if s.inheritance != nil {
		s.endInheritance(now)
	}
	if message.IsRetained || len(s.values.bySubject) > 0 {
		return s.publishBesideValues(now, message)
	}
	return s.addMessage(now, message), nil
}

func (s *Stream) addMessage(now time.Time, message wire.Message) protocol.Sequence {
	size := message.GetSize()
	s.checkRunLength(now)
	if !s.builder.HasCapacity(size) {
		s.SealBatch(now)
	}
	sequence := s.getNextSequence()
	s.builder.AddMessage(message)
	s.confirmation.recordMessage(now, sequence)
	s.pacer.recordMessage(now, size, s.route.DeclaredRate)
	s.actions.HasOpenedBatch = s.actions.HasOpenedBatch || s.builder.GetMessageCount() == 1
	return sequence
}

func (s *Stream) getNextSequence() protocol.Sequence {
	return s.signer.GetNextHeader().FirstSequence + protocol.Sequence(s.builder.GetMessageCount())
}

// SealBatch signs and sends the open batch, if there is one.
func (s *Stream) SealBatch(now time.Time) {
	if s.heldUntil = (time.Time{}); s.builder.GetMessageCount() == 0 {
		return
	}
	networkTime := s.config.GetNetworkTime()
	if hour := payloadkey.GetHour(networkTime); s.keyID == 0 || s.keyID.GetHour() != hour {
		s.keyID, s.key = s.route.Secret.DeriveKey(s.config.Scope, hour)
	}
	s.ownRate.addMessages(networkTime, s.config.EpochLength, s.builder.GetMessageCount())
	s.builder.RetainedAfter = s.values.sealBatch(s.history.head, networkTime)
	frame := s.signer.SignBatch(&s.builder, networkTime, s.keyID, s.key)
	s.history.appendBatch(now, frame, s.confirmation.published)
	s.averagePacer.recordBatch(now, len(frame))
	s.lastSealAt = now
	if s.burstLength++; networkTime.Round(0).Sub(s.sealedAt) >= wire.BurstInterval {
		s.burstLength = 1
	}
	s.statement, s.heartbeatAt, s.sealedAt = nil, now.Add(wire.GetHeartbeatInterval(s.config.EpochLength)), networkTime
	if s.burstLength >= wire.BurstBatchCount {
		s.heartbeatAt = now.Add(wire.BurstInterval)
	}
	for _, feed := range s.feeds {
		s.scheduleFeed(feed)
	}
}

// ensureStatement signs once for all relays.
func (s *Stream) ensureStatement() wire.Frame {
	if s.statement == nil {
		s.statement = s.signer.SignHeartbeat(s.config.GetNetworkTime())
	}
	return s.statement
}

func (s *Stream) broadcastStatement(now time.Time, statement wire.Frame) {
	s.statement, s.heartbeatAt = statement, now.Add(wire.GetHeartbeatInterval(s.config.EpochLength))
	for _, feed := range s.feeds {
		feed.needsStatement = true
		s.scheduleFeed(feed)
	}
}

// GetDeadline returns when Tick is next due, or the zero time after the stream has stopped.
func (s *Stream) GetDeadline() time.Time {
	if s.phase == phaseStopped {
		return time.Time{}
	}
	deadline := s.getFeedDeadline()
	for _, dueAt := range [...]time.Time{s.run.readAt, s.heldUntil} {
		if !dueAt.IsZero() && dueAt.Before(deadline) {
			deadline = dueAt
		}
	}
	return deadline
}

func (s *Stream) getFeedDeadline() time.Time {
	if s.phase != phaseRunning || s.isAwaitingValues() || s.hasBackpressure || s.history.isFull() || s.history.getSize() > wire.MaxBatchSize || s.countFeeds((*feed).isAwaitingAttach) > 0 {
		return s.maintainedAt.Add(maintenanceInterval)
	}
	deadline := s.heartbeatAt
	if timeout := s.maintainedAt.Add(ProgressTimeout); timeout.Before(deadline) && (s.confirmation.isPending() || s.countFeeds((*feed).isAwaitingAck) > 0) {
		return timeout
	}
	return deadline
}

// Tick handles the timeouts. It may be called early.
func (s *Stream) Tick(now time.Time) {
	if s.phase == phaseStopped {
		return
	}
	if !now.Before(s.heartbeatAt) || (!s.heldUntil.IsZero() && !now.Before(s.heldUntil)) {
		s.SealBatch(now)
	}
	if readAt := s.run.readAt; !readAt.IsZero() && !now.Before(readAt) {
		s.requestLedger()
	}
	if s.phase == phaseRunning && !now.Before(s.heartbeatAt) {
		s.builder = wire.BatchBuilder{} // An idle stream keeps no buffer.
		s.broadcastStatement(now, nil)
	}
	if now.Sub(s.maintainedAt) < maintenanceInterval {
		return
	}
	s.maintainedAt = now
	for _, feed := range s.feeds {
		s.retryFeed(now, feed)
	}
	s.reviewFeeds(now)
	s.trimHistory(now)
	s.warnOfStall(now)
}

// reviewFeeds draws the consequences of a change in any feed.
func (s *Stream) reviewFeeds(now time.Time) {
	s.advanceStart(now)
	s.reviewInheritance(now)
	s.updateConfirmation(now)
	s.releaseReserve()
	s.repeatLostValues(now)
	s.actions.HasProgress = true
}

// End sends the open batch and a RunEnd, and records the end on the ledger. Publish then fails with cause.
func (s *Stream) End(now time.Time, cause error) {
	switch s.phase {
	case phaseStarting:
		s.Stop(cause)
	case phaseRunning:
		if s.SealBatch(now); s.mayFollowOtherRun() { // Successors and subscribers take the end from the RunEnd too.
			s.applyLease(now)
			s.run.provisional = cmp.Or(s.run.provisional, s.run.proposed)
			s.continueInGeneration(now, s.run.proposed, true)
		}
		s.phase, s.stopCause, s.actions.HasProgress = phaseEnding, cause, true
		s.broadcastStatement(now, s.signer.SignRunEnd(s.config.GetNetworkTime()))
		s.requestEnd()
	}
}

// HasEnded reports whether, after End, every relay has acknowledged the RunEnd, apart from those that the run never reached.
func (s *Stream) HasEnded() bool {
	return s.phase == phaseStopped || s.countFeeds(func(feed *feed) bool {
		return !feed.hasRunEnd && (feed.state != feedDisconnected || feed.hasServed())
	}) == 0
}

// IsEndStored reports whether the next publisher can find the run's end: on the ledger or, while that fails, on a relay.
func (s *Stream) IsEndStored() bool {
	return s.run.isEndRecorded || s.run.hasLedgerFailed && (s.HasEnded() || s.countFeeds(func(feed *feed) bool { return feed.hasRunEnd }) > 0)
}

// Stop frees the stream's memory, sends the relays nothing more, and records the run's end on the ledger. Publish then
// fails with cause.
func (s *Stream) Stop(cause error) {
	if s.phase == phaseStopped {
		return
	}
	if s.phase != phaseEnding {
		s.requestEnd()
	}
	s.phase, s.stopCause, s.builder, s.actions.HasProgress = phaseStopped, cause, wire.BatchBuilder{}, true
	s.values, s.inheritance = lastValues{}, nil
	for len(s.history.batches) > 0 {
		s.history.removeOldest()
	}
}

func (s *Stream) stopAsSuperseded(reason string) {
	s.Stop(fmt.Errorf("%w: %s", ErrSuperseded, reason))
	s.addWarning("%w", s.stopCause)
}

// IsSuperseded reports whether another publisher has taken over the stream.
func (s *Stream) IsSuperseded() bool { return errors.Is(s.stopCause, ErrSuperseded) }

func (s *Stream) addWarning(format string, arguments ...any) {
	s.actions.Warnings = append(s.actions.Warnings, fmt.Errorf(format, arguments...))
}
