package subscriber

import (
	"errors"
	"fmt"
	"time"

	"github.com/streamjury/streamjury/internal/platform/timer"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// statusLogDelay is how long a State must last to be logged.
const statusLogDelay = 2 * time.Second

// State says what a subscription is waiting for.
type State string

// A subscription leaves every state but StateEnded by itself, once its cause is removed.
const (
	StateLive        State = "live"
	StateUnreachable State = "no relay accepts the subscription"
	StateRepairing   State = "waiting for missing messages"
	StateAhead       State = "resumed after a sequence number that the stream has not reached"
	StateNoPublisher State = "the stream has no publisher"
	StateLate        State = "messages arrive after the stream's deadline"
	StateSilent      State = "nothing valid arrives from the relays"
	StateAwaitingKey State = "waiting for a payload key from the issuer"
	StateEnded       State = "ended"
)

var statesByCoreStatus = [...]State{
	subscribercore.StatusLive: StateLive, subscribercore.StatusUnreachable: StateUnreachable, subscribercore.StatusRepairing: StateRepairing,
	subscribercore.StatusAhead: StateAhead, subscribercore.StatusNoPublisher: StateNoPublisher, subscribercore.StatusLate: StateLate,
	subscribercore.StatusSilent: StateSilent,
}

// Status is a subscription's State and, where one is known, the error behind it.
type Status struct {
	State State
	Cause error
}

func (s Status) String() string {
	if s.Cause == nil {
		return string(s.State)
	}
	return fmt.Sprintf("%s: %v", s.State, s.Cause)
}

// GetStatus says why no message arrives.
func (s *Subscription) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.getStatusLocked()
}

func (s *Subscription) getStatusLocked() Status {
	switch state := statesByCoreStatus[s.core.GetStatus()]; {
	case s.hasEnded:
		return Status{State: StateEnded, Cause: s.endErr}
	case s.queue.isAwaitingKey:
		return Status{State: StateAwaitingKey, Cause: s.renewal.err}
	case state == StateUnreachable:
		return Status{State: state, Cause: errors.Join(s.linkErr, s.renewal.err)}
	default:
		return Status{State: state}
	}
}

// statusLog logs each State that lasts.
type statusLog struct {
	timer           *timer.Timer
	current, logged State
	// batchCount is Stats.Batches when the timer started.
	batchCount uint64
}

func (s *Subscription) watchStateLocked() {
	if state := s.getStatusLocked().State; state != s.statusLog.current && state != StateEnded {
		s.statusLog.current, s.statusLog.batchCount = state, s.stats.Batches
		s.statusLog.timer.Reset(statusLogDelay)
	}
}

func (s *Subscription) logStatus() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status, log := s.getStatusLocked(), &s.statusLog
	switch {
	case status.State == StateRepairing && s.stats.Batches != log.batchCount:
		log.current = "" // Overlapping repairs that succeed are no wait; the next event starts the timer again.
		return
	case status.State == log.logged || status.State == StateEnded:
	case status.State != StateLive:
		s.logger.Warn("subscription is not live", "status", status.String())
	case log.logged != "":
		s.logger.Info("subscription is live again")
	}
	log.logged = status.State
}

// Stats counts a subscription's traffic.
type Stats struct {
	// PrimaryRelay is the relay that is paid for this subscription now.
	PrimaryRelay RelayID
	// Batches, Messages and Bytes count first copies, whatever their subjects.
	Batches, Messages, Bytes uint64
	// DuplicateMessages and DuplicateBytes count further copies.
	DuplicateMessages, DuplicateBytes uint64
	RepairRequests, RepairedMessages  uint64
	// Dials counts connections to relays, Failovers the times that the primary began to fail, and Checkpoints heartbeats.
	Dials, Failovers, InvalidFrames, Pings, Checkpoints, Grants uint64
	// Receipts answer probes. AuditBytes is the size of these, of loss reports and of withholding receipts.
	Receipts, LossReports, WithholdingReceipts, AuditBytes uint64
	// RefusedWithholdingReceipts were answered with an error, and are not in WithholdingReceipts.
	RefusedWithholdingReceipts uint64
}

// GetStats returns the counts so far.
func (s *Subscription) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats, counters := s.stats, s.core.GetCounters()
	stats.RepairedMessages, stats.Failovers = counters.RepairedMessages, counters.Failovers
	stats.DuplicateMessages, stats.DuplicateBytes = counters.DuplicateMessages, counters.DuplicateBytes
	return stats
}
