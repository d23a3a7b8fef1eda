// Package audit holds every decision of the three auditors: a relay as a stream Peer, a relay as a Juror, and a
// sponsor's Sentinel. It reads no clock and opens no socket. Package auditnode executes its actions on a real network,
// and the trials execute them in virtual time.
//
// The three share one sampler (sampler.go, sample.go), one e-process (evidence.go)
// and one budget (budget.go). They differ in the parameters of policy.go, and in what they submit to the ledger. A juror
// has one type for each task of a panel: juror_screening.go, juror_jury.go and juror_record.go. A sentinel selects its suspects in search.go.
//
// A driver runs one loop for each Core. It calls Step with each Event, and with Tick at GetWakeTime, and executes the
// returned actions concurrently. All times are network time and never decrease.
package audit

import (
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Core is a Peer, a Juror, a Sentinel or Self. It is not safe for concurrent use, and never modifies an event's messages.
type Core interface {
	// Step applies one event. The returned slice is valid until the next call.
	Step(now time.Time, event Event) []Action
	// GetWakeTime returns when the next Tick is due, or the zero time if none is. Every Step may change it.
	GetWakeTime() time.Time
}

// Config holds what every Core needs.
type Config struct {
	EpochLength time.Duration
	// Self is the relay of a Peer or a Juror.
	Self protocol.RelayID
	// Random must be unpredictable to relays, such as ChaCha8 with a secret seed. Only the Core may use it.
	Random *rand.Rand
}

// Event is an input of a Core. A Core ignores the events of other roles.
type Event interface{ isEvent() }

// Tick advances time. An early Tick is harmless.
type Tick struct{}

// NetworkUpdated gives a Peer its budget, and makes a Sentinel ask for its own. It is due at the start and then about every twentieth of an epoch.
type NetworkUpdated struct {
	Status *apiv1.NetworkStatus
	// WatchedDeliveries and UnwatchedDeliveries are the reported deliveries per epoch on streams with and without a
	// sentinel. A Peer counts its own, and a Sentinel needs neither.
	WatchedDeliveries, UnwatchedDeliveries uint64
	// UnansweredDeliveries is the part of a Peer's unwatched ones whose sentinels are registered, but do not answer it.
	UnansweredDeliveries uint64
	// Positions are the candidates for background audits. A Peer lists the other relays of each of its streams. A
	// Sentinel lists each relay that serves the sponsor, once, with any Stream.
	Positions []Position
}

// Position is one relay of one stream.
type Position struct {
	Relay  protocol.RelayID
	Stream protocol.StreamID
}

// LossReported gives a Peer or Sentinel a loss report. The driver has verified its signature and its report right, and
// that it names the primary relay of its ticket. The Core discards duplicates.
type LossReported struct {
	Receipt *apiv1.Receipt
	// HasSentinel tells a Peer that the stream's sponsor has registered a sentinel.
	HasSentinel bool
}

// ForwardingFailed tells a Peer that no sentinel has taken the report of a ForwardReport. It follows a NetworkUpdated that
// counts that sponsor's deliveries as unwatched.
type ForwardingFailed struct{ Receipt *apiv1.Receipt }

// CaseUpdated gives a Juror the current state of a case. It is due for every change of a case on any of whose panels
// the relay has a seat, the closing included, and for each such open case after a restart. Repeats are harmless.
type CaseUpdated struct {
	Case *apiv1.Case
	// Deadline is the expected time at which the last panel's deadline_round is sealed.
	Deadline time.Time
}

// LedgerStalled tells a Juror that it has seen no new round for a while. The time from Since does not count toward a
// seat's period, until the next CaseUpdated, which is due only after a new round.
type LedgerStalled struct{ Since time.Time }

// TargetFetched answers FetchTarget.
type TargetFetched struct {
	Relay protocol.RelayID
	// Target is nil when the ledger did not answer. It has no streams when the relay is unknown or carries none.
	Target *apiv1.AuditTarget
}

// TicketsFetched answers FetchTickets.
type TicketsFetched struct {
	Request FetchTickets
	// Tickets is parallel to Request.Orders. An order that failed has the zero Ticket, or lies beyond the slice's end.
	Tickets []Ticket
}

// Ticket admits one Sample.
type Ticket struct {
	// Credential is opaque to the Core and not nil: the driver's subscriber key and route.
	Credential any
	// Series has the tickets of a ticket.Series, in the order in which the sample shows them to its target.
	Series []*apiv1.Ticket
	// Controls are up to three other relays of the stream. Each is shown the one of ControlTickets that names it, or else the last of Series.
	Controls       []protocol.RelayID
	ControlTickets []*apiv1.Ticket
}

// SampleEnded answers RunSample, once Sample.IsDone.
type SampleEnded struct{ Sample *Sample }

// SampleProgressed is the loss that a running Sample has seen. It precedes that sample's SampleEnded.
type SampleProgressed struct{ sample *Sample }

// ProbeEnded answers SendProbe.
type ProbeEnded struct {
	Relay protocol.RelayID
	// Receipt is verified, or nil when the relay returned no valid one.
	Receipt *apiv1.Receipt
	// IsUnreachable is true when the auditor's host resolved Relay's address and has a route to it, but could not connect.
	IsUnreachable bool
}

// HandshakeEnded answers AttemptHandshake.
type HandshakeEnded struct {
	Relay protocol.RelayID
	// IsUnreachable is true when the auditor's host has a route to Relay, and the handshake failed.
	IsUnreachable bool
}

// SurveyEnded answers SurveyRelays.
type SurveyEnded struct {
	Accused protocol.RelayID
	// FailedCount of the AttemptCount relays completed no handshake. Both are 0 when the membership is unavailable.
	AttemptCount, FailedCount int
}

// BudgetSettled answers SettleBudget, with the sentinel's part of its sponsor's allowance.
type BudgetSettled struct {
	Request           SettleBudget
	Capacity, Balance float64
	HasFailed         bool
}

// NewBudgetSettled divides allowance among the sponsor's shards.
func NewBudgetSettled(request SettleBudget, allowance *apiv1.AuditAllowance, shardCount int) BudgetSettled {
	return BudgetSettled{Request: request, Capacity: float64(allowance.GetCapacity()) / float64(shardCount), Balance: float64(allowance.GetBalance()) / float64(shardCount)}
}

// Action is an output of a Core. The driver sends the event that answers an action exactly once, after a failure or a
// timeout too.
type Action interface{ isAction() }

// FetchTarget reads a relay's AuditTarget, with the streams of all sponsors, from the ledger and not from a cache.
type FetchTarget struct{ Relay protocol.RelayID }

// FetchTickets requests one audit ticket for each order, each for a fresh subscriber key, with one request to each
// sponsor's issuer.
type FetchTickets struct {
	Relay protocol.RelayID
	// Case is the Juror's case, and otherwise 0.
	Case   protocol.CaseID
	Orders []TicketOrder

	sampler *sampler
}

// TicketOrder describes one ticket.
type TicketOrder struct {
	Stream *apiv1.AuditStream
	// IsBackup asks for a slot whose first backup is the relay. Otherwise the relay is its primary.
	IsBackup bool

	window window
}

// RunSample runs a Sample, which is a core of its own and may have its own goroutine.
type RunSample struct{ Sample *Sample }

// SendProbe sends a Probe, with a random slot and nonce, through a stream peer.
type SendProbe struct{ Position }

// AttemptHandshake completes a TLS handshake pinned to Relay's node key, and closes the connection.
type AttemptHandshake struct{ Relay protocol.RelayID }

// SurveyRelays attempts a handshake, concurrently, with up to Count distinct relays. The driver draws them at random by
// stake from the current membership, without Accused and its own relay.
type SurveyRelays struct {
	Accused protocol.RelayID
	Count   int
}

// ForwardReport sends a loss report to the sentinel of its stream, and retries until the subscriber may report again.
// Only a failure has an answer.
type ForwardReport struct{ Receipt *apiv1.Receipt }

// SettleBudget submits Charge, unless it is nil, and then reads the sponsor's AuditAllowance.
type SettleBudget struct{ Charge *apiv1.ChargeAuditBudget }

// Submit signs and submits a transaction, and retries through a ledger outage. No event answers it, and a rejection
// needs only a log line. Body has only its action set: FlagRelay, CastVote, SentinelRecord, WithholdPay,
// ReportPublishRates or ReportDeliveryQuality.
type Submit struct{ Body *apiv1.TransactionBody }

func (Tick) isEvent()             {}
func (NetworkUpdated) isEvent()   {}
func (LossReported) isEvent()     {}
func (ForwardingFailed) isEvent() {}
func (CaseUpdated) isEvent()      {}
func (LedgerStalled) isEvent()    {}
func (TargetFetched) isEvent()    {}
func (TicketsFetched) isEvent()   {}
func (SampleEnded) isEvent()      {}
func (SampleProgressed) isEvent() {}
func (ProbeEnded) isEvent()       {}
func (HandshakeEnded) isEvent()   {}
func (SurveyEnded) isEvent()      {}
func (BudgetSettled) isEvent()    {}

func (FetchTarget) isAction()      {}
func (FetchTickets) isAction()     {}
func (RunSample) isAction()        {}
func (SendProbe) isAction()        {}
func (AttemptHandshake) isAction() {}
func (SurveyRelays) isAction()     {}
func (ForwardReport) isAction()    {}
func (SettleBudget) isAction()     {}
func (Submit) isAction()           {}
