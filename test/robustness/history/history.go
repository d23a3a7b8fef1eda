// Package history holds what clients sent to a network and got back, and checks that record against the promises in
// docs/robustness.md. The checks share no code with the product.
package history

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// Interval is measured from the start of a run, on one monotonic clock.
type Interval struct{ Start, End time.Duration }

// Contains reports whether other lies within i.
func (i Interval) Contains(other Interval) bool { return i.Start <= other.Start && other.End <= i.End }

// Call is one request to one ledger node.
type Call struct {
	NodeID uint64
	Interval
}

// Counter names an account's balance or a stream's total funding. Money never moves between groups.
type Counter struct{ Group, Index int }

// Transfer moves Amount between two counters of one group.
type Transfer struct {
	From, To Counter
	Amount   uint64
}

// Attempt is one submission of a transaction.
type Attempt struct {
	Call
	Answered    bool
	Code        apiv1.RejectionCode
	RecordIndex uint64
}

// Transaction is a signed transfer or top-up with all of its submissions. FEE_UNPAID is not final, so an attempt
// with that code is not Answered.
type Transaction struct {
	ID string
	Transfer
	Attempts []Attempt
}

// FeeProbe is the life of a new account, whose acknowledged balance pays for exactly one transfer and its fee. The
// answers come from random nodes.
type FeeProbe struct {
	// Funded holds the answers to the admin's funding, to the account's transfer, and to its repeat at a balance of 0.
	Funded []Attempt
	// Unfunded is the answer to a second transfer, whose ID is UnfundedID.
	Unfunded   Attempt
	UnfundedID string
}

// KeyRotation holds the beacon's public key before and after a change of members.
type KeyRotation struct{ Before, After string }

// WatchProbe holds one node's answers after anonymous callers have taken every shared watch slot.
type WatchProbe struct {
	AnonymousCount                         int
	IsFundedKeyServed, IsUnfundedKeyServed bool
}

// CounterRead is an answered GetAccount or GetStream.
type CounterRead struct {
	Call
	Counter
	Value uint64
}

// Progress holds the parts of the network status that never decrease.
type Progress struct{ SealedRound, RevealedRound, SettledEpoch uint64 }

// StatusRead is an answered GetNetwork or GetNodeStatus.
type StatusRead struct {
	Call
	Progress
}

// SettlementRead is an answered GetSettlement for an epoch that was known to be settled. Digest is empty for not_found.
type SettlementRead struct {
	Call
	Epoch  uint64
	Digest string
}

// CaseRead is an answered GetCase for a case that was known to exist.
type CaseRead struct {
	Call
	CaseID       uint64
	Found        bool
	SeatsByRound map[uint64][]uint32
	Verdict      apiv1.Verdict
}

// EventRead is one event of a node's WatchEvents.
type EventRead struct {
	NodeID, Sequence uint64
	Digest           string
}

// Partition is a period in which no node of Minority could complete a round trip with a majority.
type Partition struct {
	Interval
	Minority []uint64
	// MinorityReceives is true when only the traffic from Minority was blocked.
	MinorityReceives bool
}

// Fault is one injected fault.
type Fault struct {
	Interval
	Kind, Target string
}

// RelayOutage lasts from a relay's fault until it is running and reachable again.
type RelayOutage struct {
	Interval
	RelayID uint32
	// IsShared is true when relays with over 15% of the stake had this outage together.
	IsShared bool
}

// PublisherRun is the life of one publisher process. Line i of its input was written at WriteTimes[i].
type PublisherRun struct {
	Stream     string
	Run        int
	WriteTimes []time.Duration
	// Flushed is true when the process confirmed all of its input, and false when it was killed.
	Flushed bool
}

// Delivery is one message that a subscriber received. Run is -1 when the payload is not one that was published.
type Delivery struct {
	At        time.Duration
	Sequence  uint64
	Run, Line int
}

// Subscription holds what one subscriber received from SubscribedAt to the end of the run.
type Subscription struct {
	Stream       string
	SubscribedAt time.Duration
	// ResumedAfter is the message that AfterSequence named, or nil for a subscription that starts at the next message.
	ResumedAfter *Delivery
	Deliveries   []Delivery
	Errors       []string
}

// StreamTerms are what the sponsor ordered.
type StreamTerms struct {
	PayPerEpoch, InitialFunding uint64
	RelayCount                  int
}

// FinalState is a consistent read of everything that holds money, after the last fault.
type FinalState struct {
	Status   *apiv1.NetworkStatus
	Balances []uint64
	Relays   []*apiv1.Relay
	Streams  []*apiv1.Stream
}

// History is the record of one run.
type History struct {
	Epoch  time.Duration
	Supply uint64
	// SeatFee is the genesis parameter seat_fee.
	SeatFee       uint64
	InitialStakes map[uint32]uint64
	// AdminKey signs transactions without a fee.
	AdminKey      []byte
	InitialValues map[int][]uint64
	Streams       map[uint32]StreamTerms
	// DeadRelayID is stopped for good. Every other relay forwards honestly.
	DeadRelayID uint32

	Faults        []Fault
	Partitions    []Partition
	RelayOutages  []RelayOutage
	LedgerOutages []Interval

	Transactions    []Transaction
	FeeProbes       []FeeProbe
	KeyRotations    []KeyRotation
	WatchProbes     []WatchProbe
	CounterReads    []CounterRead
	NetworkReads    []StatusRead
	LocalReads      []StatusRead
	SettlementReads []SettlementRead
	CaseReads       []CaseRead
	EventReads      []EventRead
	PublisherRuns   []*PublisherRun
	Subscriptions   []*Subscription

	// Failures are the violations that the run itself saw: a crash, no recovery, or an export that does not verify.
	Failures []Violation
	// Final and Export are nil when the run ended early.
	Final  *FinalState
	Export []Record `json:"-"`
}
