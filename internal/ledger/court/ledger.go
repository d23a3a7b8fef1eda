package court

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Ledger is what the court needs from the state that embeds it. The court validates before it mutates, so the
// mutating methods cannot fail. No method may call back into the court.
type Ledger interface {
	// GetRelayStanding returns false for an unknown relay.
	GetRelayStanding(relayID protocol.RelayID) (RelayStanding, bool)
	// SharesStream reports whether both relays hold a position in one stream.
	SharesStream(firstID, secondID protocol.RelayID) bool
	// ServesSponsor reports whether the relay holds a position in one of the sponsor's streams, or held one when it
	// was suspended, began maintenance or left. Leaving therefore escapes no evidence that was gathered before.
	ServesSponsor(relayID protocol.RelayID, sponsorID protocol.SponsorID) bool
	// GetDeliveriesPerEpoch returns the reported deliveries of all streams.
	GetDeliveriesPerEpoch() uint64
	// GetSentinelDeliveriesPerEpoch returns the part of them whose sponsors run a sentinel.
	GetSentinelDeliveriesPerEpoch() uint64
	// GetLastSharedOutageTime returns the last time at which over 15% of stake was absent, or 0.
	GetLastSharedOutageTime() protocol.Timestamp

	// LockDeposit adds amount to the relay's locked deposits; UnlockDeposit subtracts it. The stake is unchanged.
	LockDeposit(relayID protocol.RelayID, amount protocol.Amount)
	UnlockDeposit(relayID protocol.RelayID, amount protocol.Amount)
	// DebitStake subtracts amount, at most the unlocked stake, from the stake. The court's treasury gains it.
	DebitStake(relayID protocol.RelayID, amount protocol.Amount)
	// CreditOwner pays amount to the relay's owner, and holds it like settled pay. The court's treasury loses it.
	CreditOwner(relayID protocol.RelayID, amount protocol.Amount)

	// OpenCase marks the relay as accused: its pay is held and its stake cannot be withdrawn.
	OpenCase(accusedID protocol.RelayID, caseID protocol.CaseID)
	// CloseCase applies the verdict after any slash has been debited. It ejects the relay and removes its bond and
	// held pay, or else releases the pay that the case held and, for VERDICT_SUSPENDED, suspends it.
	CloseCase(accusedID protocol.RelayID, verdict apiv1.Verdict)
}

// RelayStanding is the part of a relay's record that the court reads.
type RelayStanding struct {
	Status apiv1.RelayStatus
	// Stake includes LockedDeposits.
	Stake          protocol.Amount
	LockedDeposits protocol.Amount
	Bond           protocol.Amount
}

// RejectionError is the only error type of the court's transactions. A rejected transaction changes nothing.
type RejectionError struct {
	Code   apiv1.RejectionCode
	Reason string
}

func (e *RejectionError) Error() string { return e.Reason }

const (
	codeMalformed         = apiv1.RejectionCode_REJECTION_CODE_MALFORMED
	codeUnauthorized      = apiv1.RejectionCode_REJECTION_CODE_UNAUTHORIZED
	codeNotFound          = apiv1.RejectionCode_REJECTION_CODE_NOT_FOUND
	codeConflict          = apiv1.RejectionCode_REJECTION_CODE_CONFLICT
	codeInsufficientFunds = apiv1.RejectionCode_REJECTION_CODE_INSUFFICIENT_FUNDS
	codeWrongState        = apiv1.RejectionCode_REJECTION_CODE_WRONG_STATE
	codeLimitExceeded     = apiv1.RejectionCode_REJECTION_CODE_LIMIT_EXCEEDED
)

func newRejection(code apiv1.RejectionCode, format string, arguments ...any) error {
	return &RejectionError{Code: code, Reason: fmt.Sprintf(format, arguments...)}
}
