package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func newTreasuryHolding() *apiv1.Holding {
	return &apiv1.Holding{Kind: apiv1.HoldingKind_HOLDING_KIND_TREASURY}
}

// applyCourtEffects follows every call that changes the court.
func (s *State) applyCourtEffects() {
	effects := s.court.TakeEffects()
	for _, effect := range effects {
		r := lookUp(s.relays, effect.RelayID)
		s.applyCourtEffect(r, effect)
		s.markRelayChanged(r)
	}
	for _, effect := range effects {
		if effect.Kind == court.CaseClosed && s.rules.holdsPayForSuccessors {
			s.releaseHeldPay(lookUp(s.relays, effect.RelayID))
		}
	}
}

func (s *State) applyCourtEffect(r *relay, effect court.Effect) {
	amount, caseID := uint64(effect.Amount), uint64(effect.CaseID)
	switch effect.Kind {
	case court.DepositLocked:
		r.Record.LockedDeposits += amount
	case court.DepositUnlocked:
		r.Record.LockedDeposits -= amount
	case court.DepositForfeited:
		s.mutateRelay(r, func() {
			r.Record.Stake -= amount
			s.getCourtRules().recordForfeitedDeposit(r, amount)
		})
		s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_FLAG_DEPOSIT_FORFEIT, amount, newStakeHolding(r), newTreasuryHolding()).CaseId = caseID
	case court.StakeSlashed:
		s.mutateRelay(r, func() { r.Record.Stake -= amount })
		s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_SLASH, amount, newStakeHolding(r), newTreasuryHolding()).CaseId = caseID
	case court.BondForfeited:
		r.Record.Bond -= amount
		s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_BOND_FORFEIT, amount, newBondHolding(r), newTreasuryHolding()).CaseId = caseID
	case court.SeatFeePaid:
		r.CourtIncome += amount
		s.holdIncome(r, apiv1.MovementKind_MOVEMENT_KIND_SEAT_FEE, newTreasuryHolding(), amount).CaseId = caseID
	case court.RewardPaid:
		r.CourtIncome += amount
		s.holdIncome(r, apiv1.MovementKind_MOVEMENT_KIND_FLAG_REWARD, newTreasuryHolding(), amount).CaseId = caseID
	case court.CaseOpened:
		r.Record.OpenCaseId = caseID
	case court.CaseClosed:
		s.closeCase(r, effect)
	case court.DowntimeProved:
		s.deductDowntime(r, effect.CaseID, effect.Downtime)
	case court.SuspensionExtended:
		r.ResumeRound = uint64(effect.Round)
	}
}

// closeCase burns the held pay of an ejected relay. The court has collected its bond and any slash.
func (s *State) closeCase(r *relay, closed court.Effect) {
	caseID, verdict := uint64(closed.CaseID), closed.Verdict
	r.Record.OpenCaseId = 0
	if !court.IsEjection(verdict) {
		if !s.rules.holdsPayForSuccessors {
			s.releaseHeldPay(r)
		}
		s.getCourtRules().applyVerdict(r, verdict, closed.UnreachableAtMs)
		if closed.RouteFinding != nil && !r.Record.Absent {
			s.applyMissingRoute(r, closed.RouteFinding)
		}
		return
	}
	s.forfeitHeldPay(r, caseID)
	r.Slashed = verdict == apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED
	s.endService(r, statusEjected)
}

// applyMissingRoute keeps the relay off its streams, because neither an ejection nor a sentinel's claim will end its pay.
// A leaving relay cannot be suspended, so its notice ends. A first suspension may still lapse, as after any short outage.
func (s *State) applyMissingRoute(r *relay, finding *court.RouteFinding) {
	switch {
	case r.Record.Status == statusUnbonding && r.IsTracked() && !finding.HasConfirmedDropping:
		s.endService(r, statusUnbonding)
	case r.Record.Status == statusSuspended && finding.IsRepeated:
		r.ResumeRound = s.header.SealedRound + s.countRounds(rules.WindowEpochs*s.parameters.EpochMs)
	}
}
