package court

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// EffectKind selects what an Effect does to its relay.
type EffectKind int

const (
	// DepositLocked adds Amount to the locked deposits, and DepositUnlocked subtracts it. The stake is unchanged.
	DepositLocked EffectKind = iota
	DepositUnlocked
	// DepositForfeited and StakeSlashed move Amount, at most the unlocked stake, from the stake to the treasury.
	DepositForfeited
	StakeSlashed
	// BondForfeited moves Amount, the whole bond, to the treasury.
	BondForfeited
	// SeatFeePaid and RewardPaid move Amount from the treasury to the held pay.
	SeatFeePaid
	RewardPaid
	// CaseOpened marks the relay as accused.
	CaseOpened
	// CaseClosed applies Verdict to the relay's status and held pay.
	CaseClosed
	// DowntimeProved takes the relay's pay for Downtime.
	DowntimeProved
	// SuspensionExtended keeps a suspended relay off its streams until Round, while a jury tries to reach it.
	SuspensionExtended
)

// Effect is a change to one relay that the court has decided, and that the embedding state must make. It cannot fail.
type Effect struct {
	Kind     EffectKind
	RelayID  protocol.RelayID
	CaseID   protocol.CaseID
	Amount   protocol.Amount
	Verdict  apiv1.Verdict
	Downtime *apiv1.DowntimePeriod
	Round    protocol.Round
	// UnreachableAtMs is set with VERDICT_SUSPENDED: the latest time from which a majority of seats voted is_unreachable.
	UnreachableAtMs int64
	// RouteFinding is set in a CaseClosed whose jury has no route to the relay.
	RouteFinding *RouteFinding
}

// TakeEffects returns and clears the pending effects. Apply them in order, before the next call that changes the court.
func (c *Court) TakeEffects() []Effect {
	effects := c.effects
	c.effects = nil
	return effects
}

func (c *Court) addEffect(effect Effect) { c.effects = append(c.effects, effect) }

func newCaseEffect(kind EffectKind, record *apiv1.Case) Effect {
	return Effect{Kind: kind, RelayID: protocol.RelayID(record.AccusedId), CaseID: protocol.CaseID(record.Id), Verdict: record.Verdict}
}

// getStake returns a relay's stake and locked deposits after the pending effects. One seal can close several cases.
func (c *Court) getStake(relayID protocol.RelayID) (stake, locked protocol.Amount) {
	standing, _ := c.ledger.GetRelayStanding(relayID)
	stake, locked = standing.Stake, standing.LockedDeposits
	for _, effect := range c.effects {
		switch {
		case effect.RelayID != relayID:
		case effect.Kind == DepositUnlocked:
			locked -= effect.Amount
		case effect.Kind == DepositForfeited:
			stake -= effect.Amount
		}
	}
	return stake, locked
}
