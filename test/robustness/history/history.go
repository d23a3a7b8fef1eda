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

func (i Interval) overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

func (i Interval) getOverlap(other Interval) time.Duration {
	return max(0, min(i.End, other.End)-max(i.Start, other.Start))
}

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
type Progress struct {
	SealedRound, RevealedRound, SettledEpoch uint64
	TimeMs                                   int64
}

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
	// IsRestart is true for the restart of an upgrade, which is permitted in addition to the outages.
	IsRestart bool
	// HasOldDisk is true when the relay returned with outdated routes, so that it needs the ledger before it can serve.
	HasOldDisk bool
	// MaxKnownNodeID is 0, or the last ledger node that the old disk and the relay's settings are certain to name.
	MaxKnownNodeID uint64
	// IsRunning is true for a partition, in which the relay still reaches the ledger.
	IsRunning bool
	// IsPaused is true for a pause, after which the process continues with all of its state.
	IsPaused bool
	// StoppedUntil is when a killed or paused process was started or continued. It is 0 for a partition.
	StoppedUntil time.Duration
	// IsOnlyFault is true when the relay had billed subscribers, and no other fault could excuse their receipts.
	IsOnlyFault bool
}

func (o RelayOutage) isKill() bool { return !o.IsRunning && !o.IsPaused }

// Cut is the period in which the connections of a publisher, or of all subscribers, to one relay were made half-open.
type Cut struct {
	Interval
	RelayID uint32
	// Stream is the publisher's, and empty for the subscribers.
	Stream string
}

// Route is the longest period in which a stream may have had RelayIDs, so consecutive routes overlap.
type Route struct {
	Interval
	Stream   string
	RelayIDs []uint32
}

// PublisherRun is the life of one publisher process. Line i of its input was written at WriteTimes[i].
type PublisherRun struct {
	Stream     string
	Run        int
	WriteTimes []time.Duration
	// Flushed is true when the process confirmed all of its input, by exiting with 0.
	Flushed bool
	// Handover lasts from the decision to end the previous run until this process started.
	Handover Interval
	// ReplacedAt is when a standby or a new publisher key began to replace the running process, or 0.
	ReplacedAt time.Duration
	// ExitedAt is when the replaced process had exited by itself, or 0.
	ExitedAt time.Duration
	// KeepsDirectory is true when the previous run was killed, and this one started on its intact state directory.
	KeepsDirectory bool
	// FailedForRestoreAt is when the process exited because a restore had left its lines unconfirmed, or 0.
	FailedForRestoreAt time.Duration
}

// Delivery is one message that a subscriber received. Run is -1 when the payload is not one that was published.
type Delivery struct {
	At        time.Duration
	Sequence  uint64
	Run, Line int
	RelayID   uint32
}

// Subscription holds what one subscriber received from SubscribedAt to the end of the run.
type Subscription struct {
	Stream       string
	SubscribedAt time.Duration
	// ResumedAfter is the message that AfterSequence named, or nil for a subscription that starts at the next message.
	ResumedAfter *Delivery
	Deliveries   []Delivery
	Gaps         []Gap
	// IsEnded is true after ErrUnknownStream. Errors holds every other error but gaps.
	IsEnded bool
	Errors  []string
	// FinalStatus helps to explain a violation. No check reads it.
	FinalStatus string
}

// Gap is a GapError, which the subscriber got after its first DeliveryCount messages.
type Gap struct {
	At             time.Duration
	DeliveryCount  int
	After, Through uint64
	IsUncertain    bool
}

// AccessProbe is an attempt to receive a message with one token.
type AccessProbe struct {
	Token             string
	IsValid, IsServed bool
}

// Restore is one run of `ledger restore`.
type Restore struct {
	// Lineage is the name that was given, and NodeLineages the last one that each node then reported.
	Lineage      string
	NodeLineages []string
	// Return is the period in which Return.Minority ran on directories from before the restore.
	Return Partition
	// IsForkShown is true when `ledger status` failed and showed a forked node during Return.
	IsForkShown bool
	// LosesRecords is true when the backup preceded an export. IsExtension is true when `verify --extends` accepted the
	// restored history as a continuation of that export.
	LosesRecords, IsExtension bool
}

// Damage is one flipped bit in a node's old history.
type Damage struct {
	Path string
	// Offset and Length give the plain bytes that the bit affects: one, or a block of a compressed segment.
	Offset, Length int64
	// Original and Final are the CRC-32 of those bytes before the damage and after a scrub.
	Original, Final uint32
}

// ClockStep is a period in which the wall clocks of some ledger nodes were wrong by Offset.
type ClockStep struct {
	Interval
	Offset     time.Duration
	IsMajority bool
	// HasRestart is true when those nodes started with the wrong clocks.
	HasRestart bool
}

// StreamDeadline is every stream's deadline_ms.
const StreamDeadline = 5 * time.Second

// StreamTerms are what the sponsor ordered.
type StreamTerms struct {
	PayPerEpoch, InitialFunding uint64
	RelayCount                  int
	// HasPublisher is false for a stream that never carries a message.
	HasPublisher bool
	Name         string
	// ClosedAt is when the stream's closing was acknowledged, or 0.
	ClosedAt time.Duration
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
	// StartTime is the true time at which every Interval's clock reads 0.
	StartTime time.Time
	// IsUpgraded is true when the network began under earlier rules.
	IsUpgraded bool
	Epoch      time.Duration
	Supply     uint64
	// SeatFee is the genesis parameter seat_fee.
	SeatFee       uint64
	InitialStakes map[uint32]uint64
	// AdminKey signs transactions without a fee.
	AdminKey      []byte
	InitialValues map[int][]uint64
	Streams       map[uint32]StreamTerms
	// DeadRelayID is stopped for good. Every other relay forwards honestly.
	DeadRelayID       uint32
	DeadRelayKilledAt time.Duration

	Faults         []Fault
	Partitions     []Partition
	RelayOutages   []RelayOutage
	LedgerOutages  []Interval
	RestoreOutages []Interval
	Cuts           []Cut
	Restores       []Restore
	Damages        []Damage
	ClockSteps     []ClockStep

	Transactions    []Transaction
	FeeProbes       []FeeProbe
	KeyRotations    []KeyRotation
	WatchProbes     []WatchProbe
	AccessProbes    []AccessProbe
	CounterReads    []CounterRead
	NetworkReads    []StatusRead
	LocalReads      []StatusRead
	SettlementReads []SettlementRead
	CaseReads       []CaseRead
	EventReads      []EventRead
	Routes          []*Route
	PublisherRuns   []*PublisherRun
	Subscriptions   []*Subscription
	RecordedRuns    []*RecordedRun
	Readers         []*Reader
	WatchedStreams  []WatchedStream
	Watchlists      []*Watchlist
	BudgetReads     []*BudgetRead

	// Failures are the violations that the run itself saw: a crash, no recovery, or an export that does not verify.
	Failures []Violation
	// Final and Export are nil when the run ended early.
	Final  *FinalState
	Export []Record `json:"-"`
}
