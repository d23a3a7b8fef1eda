// Package protocol defines the domain values that every role shares. It imports no network, disk or clock.
package protocol

// RelayID identifies a relay. The ledger assigns IDs densely from 1 and never reuses one; 0 means no relay.
type RelayID uint32

// StreamID identifies a stream. The ledger assigns ascending IDs from 1 and never reuses one. A restore skips a range.
type StreamID uint32

// SponsorID identifies an admitted sponsor. The ledger assigns IDs densely from 1.
type SponsorID uint32

// CaseID identifies a case against a relay. The ledger assigns IDs densely from 1.
type CaseID uint64

// ReplicaID identifies a ledger node. IDs start at 1 and are never reused.
type ReplicaID uint64

// Epoch numbers a settlement period. Epoch 0 is the unpaid period before the network's launch.
type Epoch uint64

// Round numbers a beacon round, from 1.
type Round uint64

// Sequence numbers a message within its stream, from 1; 0 means no message.
type Sequence uint64

// Slot is the random identifier of one ticket within a stream. It selects the ticket's relay order.
type Slot uint64
