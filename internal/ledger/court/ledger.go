package court

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Ledger is what the court reads of the state that embeds it. The court changes that state only through Effects.
type Ledger interface {
	// GetRelayStanding returns false for an unknown relay.
	GetRelayStanding(relayID protocol.RelayID) (RelayStanding, bool)
	// SharesStream reports whether both relays hold a position in one stream. Under rules 2 a position that the
	// second can take back counts too.
	SharesStream(firstID, secondID protocol.RelayID) bool
	// ServesSponsor reports whether the relay holds a position in one of the sponsor's streams, or held one when it
	// was suspended, began maintenance or left. Leaving therefore escapes no evidence that was gathered before.
	ServesSponsor(relayID protocol.RelayID, sponsorID protocol.SponsorID) bool
	// GetDeliveriesPerEpoch returns the reported deliveries of all streams.
	GetDeliveriesPerEpoch() uint64
	// GetSentinelDeliveriesPerEpoch returns the part of them whose sponsors run a sentinel.
	GetSentinelDeliveriesPerEpoch() uint64
	// GetSponsorDeliveriesPerEpoch returns one sponsor's part of them.
	GetSponsorDeliveriesPerEpoch(sponsorID protocol.SponsorID) uint64
	// SumUnconfirmedDeliveries returns the part whose publisher or issuer no longer confirms its report, or whose subscribers
	// a shared outage has probably cut off. It visits every stream.
	SumUnconfirmedDeliveries() uint64
	// GetFastestRate returns the highest reported messages per epoch among the relay's streams on which it has subscribers.
	GetFastestRate(relayID protocol.RelayID) uint64
	// GetLongestDeadline returns the longest deadline among the same streams.
	GetLongestDeadline(relayID protocol.RelayID) time.Duration
	// GetRulesVersion returns the version in force.
	GetRulesVersion() uint32
	// GetLastSharedOutageTime returns the last time at which an outage of over 15% of stake excused the relay, or 0.
	GetLastSharedOutageTime(relayID protocol.RelayID) protocol.Timestamp
	// ListExemptPeriods returns the recent times, oldest first, in which the relay's downtime counts toward no ejection.
	ListExemptPeriods(relayID protocol.RelayID) []*apiv1.DowntimePeriod
}

// RelayStanding is the part of a relay's record that the court reads.
type RelayStanding struct {
	Status apiv1.RelayStatus
	// Stake includes LockedDeposits.
	Stake          protocol.Amount
	LockedDeposits protocol.Amount
	Bond           protocol.Amount
	// DepositLimit is what the relay's flags may lock in all under rules 2.
	DepositLimit protocol.Amount
	Service      Service
	// MayBeStopped is true for a relay that has been absent for longer than a restart, until substitutes take its positions.
	MayBeStopped bool
	// IsDormant is true, under rules 3, for a suspended or leaving relay whose absence no verdict can add anything to.
	IsDormant bool
	// ExemptibleSinceMs is the start of the period that ListExemptPeriods adds if the relay stays silent for an epoch. It is 0 if
	// that period omits the epoch, as always before rules 5.
	ExemptibleSinceMs int64
	// ResumeRound is the round from which a keepalive ends the relay's suspension.
	ResumeRound protocol.Round
}

// Service states whether a relay owes deliveries, and whether jurors can sample them.
type Service int

const (
	// ServiceActive is a relay that is present and on its streams.
	ServiceActive Service = iota
	// ServiceDown is a relay that owes service, but is absent or suspended.
	ServiceDown
	// ServicePaused is a relay that is in maintenance or has no stream.
	ServicePaused
	// ServiceEnded is a relay that has served its notice or was ejected.
	ServiceEnded
)
