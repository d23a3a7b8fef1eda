// Package publishercore makes a publisher's decisions: which run to start, when to close a batch, what to send to
// each relay, what is confirmed, and when Publish must wait. It has no clock, socket, goroutine or randomness.
//
// A driver passes each event to a method of Stream, with the time on its monotonic clock. After each call it executes
// TakeActions, and it calls Tick at GetDeadline.
package publishercore

import (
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

const (
	// congestionDelay exceeds the time in which a healthy relay acknowledges a batch, on any terrestrial path.
	congestionDelay = 750 * time.Millisecond
	// congestedBatchInterval is the longest interval that a publisher may configure.
	congestedBatchInterval = 100 * time.Millisecond
)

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
	Key identity.PrivateKey
	// PreviousKey is the publisher key that Key replaced, or zero.
	PreviousKey identity.PublicKey
	Network     protocol.NetworkID
	Scope       protocol.StreamScope
	Stream      protocol.StreamID
	// RunID is random, not 0 and no minority ID. Once stamped with the start time, it or its minority ID names every run of
	// this Stream.
	RunID wire.RunID
	// RequestedAt, unless zero, is when the application asked for the stream, before its route was known.
	RequestedAt time.Time
	// MinGeneration is a lower bound from the ledger's time and the publisher's disk.
	MinGeneration wire.Generation
	// LastGeneration is the stream's last run that the publisher's disk records, or 0. No number of relays can hide it.
	LastGeneration wire.Generation
	EpochLength    time.Duration
	// Budget is shared by all streams of a publisher.
	Budget *Budget
	// GetNetworkTime dates frames and selects payload keys. No timeout depends on it.
	GetNetworkTime func() time.Time
	// IsTimeCorroborated is false while GetNetworkTime rests on one clock. No run starts then, because subscribers have
	// no payload key for a batch of the wrong hour.
	IsTimeCorroborated func() bool
	// GetSharedTime returns network time as another publisher of the stream would read it now. It orders runs, so it
	// is unknown rather than taken from this host's clock.
	GetSharedTime func() (now time.Time, isKnown bool)
}

// Route is what the ledger may change while a Stream runs.
type Route struct {
	Version uint64
	Relays  []protocol.RelayID
	Secret  payloadkey.Secret
	// DeclaredRate is in messages per second; 0 when the stream declares none.
	DeclaredRate uint32
}

// Actions is what the driver must do after an event.
type Actions struct {
	// Writable lists the relays for which the driver must call AppendFrames once their connection can take a write.
	Writable []protocol.RelayID
	// HasOpenedBatch means that the driver must call SealBatch in the next round of its Cadence.
	HasOpenedBatch bool
	// HasProgress means that a call which returned ErrWouldBlock may now succeed.
	HasProgress bool
	// HasChangedRelays means that HasRelay may have become false for a relay.
	HasChangedRelays bool
	// StartedGeneration, when not 0, is to be saved as a lower bound for later runs.
	StartedGeneration wire.Generation
	// ConfirmedProof, when not nil, is to be sent to every relay in a ProofExchange. The stream has stopped, and the subscribers
	// of a run on another route may not know of that batch.
	ConfirmedProof wire.HeadProof
	// Warnings are for the log.
	Warnings []error
}

// Stream is the publisher's state for one stream. It is not safe for concurrent use.
type Stream struct {
	config  Config
	route   Route
	actions Actions
	// feeds are those of the route that confirms messages. allFeeds adds those of the pending routes.
	feeds, allFeeds []*feed
	routeChange     routeChange

	phase    phase
	election election
	signer   *wire.Signer
	// statement is the latest Heartbeat or RunEnd; nil once a batch follows it.
	statement   wire.Frame
	heartbeatAt time.Time
	// maxRunLength is wire.MaxRunLength; tests lower it.
	maxRunLength int

	builder wire.BatchBuilder
	// sealedAt is the network time of the last batch.
	sealedAt time.Time
	// heldUntil is zero unless a round has left the batch open.
	heldUntil time.Time
	// burstLength counts the latest batches that followed each other within wire.BurstInterval.
	burstLength int
	keyID       payloadkey.ID
	key         payloadkey.Key

	history      history
	confirmation confirmation
	pacer        pacer
	averagePacer averagePacer
	// hasBackpressure means that an attached relay asks the publisher to slow down.
	hasBackpressure bool

	ownRate, inheritedRate Rate

	maintainedAt time.Time
	stopCause    error
}

// NewStream returns a stream whose relays are all connecting.
func NewStream(now time.Time, config Config, route Route) *Stream {
	s := &Stream{
		config: config, history: history{budget: config.Budget}, maintainedAt: now, maxRunLength: wire.MaxRunLength,
		election: election{
			startedAt: now,
			verifier:  wire.NewVerifier(config.Network, config.Scope, config.Stream, config.Key.Public(), config.PreviousKey),
		},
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

// Publish copies a valid message into the open batch. It returns ErrWouldBlock until the run has started, and under
// backpressure.
func (s *Stream) Publish(now time.Time, subject string, payload []byte) (protocol.Sequence, error) {
	if s.stopCause != nil {
		return 0, s.stopCause
	}
	size := wire.GetMessageSize(subject, payload)
	if s.phase != phaseRunning || !s.admitMessage(now) {
		return 0, ErrWouldBlock
	}
	if sequence := s.getNextSequence(); sequence-wire.GetGeneration(sequence).GetFirstSequence() == protocol.Sequence(s.maxRunLength) {
		s.startNextRun(now, s.getGeneration()+1, false)
	} else if !s.builder.HasCapacity(size) {
		s.SealBatch(now)
	}
	sequence := s.getNextSequence()
	s.builder.AddMessage(subject, payload)
	s.confirmation.recordMessage(now, sequence)
	s.pacer.recordMessage(now, size, s.route.DeclaredRate)
	s.actions.HasOpenedBatch = s.actions.HasOpenedBatch || s.builder.GetMessageCount() == 1
	return sequence, nil
}

func (s *Stream) getNextSequence() protocol.Sequence {
	return s.signer.GetNextHeader().FirstSequence + protocol.Sequence(s.builder.GetMessageCount())
}

// HandleRound seals the open batch. While no relay keeps up, it lets the batch grow for congestedBatchInterval instead,
// because signatures, headers and packets are spent for each batch (journal/subscriber-overload.md).
func (s *Stream) HandleRound(now time.Time) {
	inFlight := s.history.listAfter(s.confirmation.received)
	if len(inFlight) == 0 || now.Sub(inFlight[0].sealedAt) < congestionDelay {
		s.SealBatch(now)
	} else if s.builder.GetMessageCount() > 0 && s.heldUntil.IsZero() {
		s.heldUntil = now.Add(min(congestedBatchInterval, s.heartbeatAt.Sub(now)))
	}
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
	frame := s.signer.SignBatch(&s.builder, networkTime, s.keyID, s.key)
	s.history.appendBatch(now, frame, s.confirmation.published)
	s.averagePacer.recordBatch(now, len(frame))
	if s.burstLength++; networkTime.Round(0).Sub(s.sealedAt) > wire.BurstInterval {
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
	if s.statement != nil {
		return s.statement
	}
	publishTime := s.config.GetNetworkTime()
	if s.updateStatedRelayCount(); s.phase == phaseClaiming {
		s.election.claimMicros = max(publishTime.UnixMicro(), s.election.claimMicros+1)
		s.statement = s.signer.SignClaim(time.UnixMicro(s.election.claimMicros))
	} else {
		s.statement = s.signer.SignHeartbeat(time.UnixMicro(max(publishTime.UnixMicro(), s.election.claimMicros+1)))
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
	switch {
	case s.phase == phaseStopped:
		return time.Time{}
	case s.phase == phaseClaiming && !s.election.runAt.IsZero():
		return s.election.runAt
	case !s.heldUntil.IsZero():
		return s.heldUntil
	case s.phase != phaseRunning || s.isChangingRoute() || s.hasBackpressure || s.history.isFull() || s.history.getSize() > wire.MaxBatchSize || s.countFeeds((*feed).isAwaitingAttach) > 0:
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
	s.advanceElection(now)
	if s.phase == phaseRunning && !now.Before(s.heartbeatAt) {
		s.builder = wire.BatchBuilder{} // An idle stream keeps no buffer.
		s.broadcastStatement(now, nil)
	}
	if now.Sub(s.maintainedAt) < maintenanceInterval {
		return
	}
	s.maintainedAt = now
	for _, feed := range s.allFeeds {
		s.retryFeed(now, feed)
	}
	s.reviewFeeds(now)
	s.trimHistory(now)
	s.warnOfStall(now)
}

// reviewFeeds draws the consequences of a change in any feed.
func (s *Stream) reviewFeeds(now time.Time) {
	s.advanceRouteChange(now)
	s.advanceElection(now)
	s.updateConfirmation(now)
	s.releaseReserve()
	s.actions.HasProgress = true
}

// End sends the open batch and a RunEnd. Publish then fails with cause.
func (s *Stream) End(now time.Time, cause error) {
	switch s.phase {
	case phaseReading:
		s.Stop(cause)
	case phaseClaiming, phaseRunning:
		if s.phase == phaseClaiming && s.election.isCertain && s.countFeeds(func(feed *feed) bool { return feed.isWitness }) < len(s.feeds) {
			s.retractCertainty(now)
		}
		s.SealBatch(now)
		s.phase, s.stopCause = phaseEnding, cause
		s.updateStatedRelayCount()
		s.broadcastStatement(now, s.signer.SignRunEndWithRate(s.config.GetNetworkTime(), s.GetRate()))
		s.actions.HasProgress = true
	}
}

// HasEnded reports whether, after End, every relay has acknowledged the RunEnd as a witness, apart from those that the run never
// reached. One that is restarting must get it too, to show it to the next publisher.
func (s *Stream) HasEnded() bool {
	return s.phase == phaseStopped || !s.isChangingRoute() && s.countFeeds(func(feed *feed) bool {
		return !feed.isRunEndWitness && (feed.state != feedDisconnected || len(feed.service) > 0)
	}) == 0
}

// IsEndStored is HasEnded, except that one relay suffices: the next publisher asks them all.
func (s *Stream) IsEndStored() bool {
	return s.HasEnded() || s.countFeeds(func(feed *feed) bool { return feed.hasRunEnd }) > 0
}

// Stop frees the stream's memory and sends nothing more. Publish then fails with cause.
func (s *Stream) Stop(cause error) {
	if s.phase == phaseStopped {
		return
	}
	isRequested := s.phase == phaseEnding && errors.Is(cause, s.stopCause)
	s.phase, s.stopCause, s.builder, s.actions.HasProgress = phaseStopped, cause, wire.BatchBuilder{}, true
	for len(s.history.batches) > 0 {
		s.removeOldestBatch()
	}
	if !isRequested && s.mayHaveOnlyProof() {
		s.actions.ConfirmedProof = s.confirmation.lastProof
	}
}

func (s *Stream) addWarning(format string, arguments ...any) {
	s.actions.Warnings = append(s.actions.Warnings, fmt.Errorf(format, arguments...))
}
