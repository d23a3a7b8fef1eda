package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
)

// collateralEpochs is the number of settlements that can fall between a relay's first drop and its ejection. All
// income stays at risk for that long, so an ejection takes back everything that dropping earned without touching the
// stake, which only a jury's own observations may.
const collateralEpochs = 4

// payRelay takes the relay's payment for the epoch that is being settled.
func (s *State) payRelay(r *relay, amount uint64) {
	if amount > 0 {
		r.Record.TotalPaid = addSaturating(r.Record.TotalPaid, amount)
		s.holdIncome(r, apiv1.MovementKind_MOVEMENT_KIND_PAY, newSettlementHolding(), amount)
	}
	s.getCourtRules().recordIncome(r, amount+r.CourtIncome)
	r.CourtIncome = 0
	s.releaseHeldPay(r)
}

// holdIncome adds amount to the held pay. An ejected relay forfeits it at once, and a withdrawn one has no held pay.
func (s *State) holdIncome(r *relay, kind apiv1.MovementKind, source *apiv1.Holding, amount uint64) *apiv1.Movement {
	if r.Record.Status == statusWithdrawn {
		s.creditAccount(r.Record.OwnerKey, amount)
		if !s.rules.attributesLateIncome {
			return s.recordMovement(kind, amount, source, newBalanceHolding(r.Record.OwnerKey))
		}
		movement := s.recordMovement(kind, amount, source, newHeldPayHolding(r))
		s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_PAY_RELEASE, amount, newHeldPayHolding(r), newBalanceHolding(r.Record.OwnerKey))
		return movement
	}
	r.Record.HeldPay += amount
	movement := s.recordMovement(kind, amount, source, newHeldPayHolding(r))
	if r.Record.Status == statusEjected {
		s.forfeitHeldPay(r, 0)
	}
	s.markRelayChanged(r)
	return movement
}

func (s *State) forfeitHeldPay(r *relay, caseID uint64) {
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_PAY_FORFEIT, r.Record.HeldPay, newHeldPayHolding(r), newBurnedHolding()).CaseId = caseID
	s.header.Burned += r.Record.HeldPay
	r.Record.ForfeitedPay += r.Record.HeldPay
	r.Record.HeldPay = 0
}

// releaseHeldPay moves the income that is older than collateralEpochs to the owner's account, unless a case holds it
// or the relay is leaving.
func (s *State) releaseHeldPay(r *relay) {
	if !r.IsBonded() || s.getCourtRules().holdsAllPay(r) {
		return
	}
	recentIncome := r.CourtIncome
	for _, amount := range r.RecentPay {
		recentIncome += amount
	}
	if r.Record.HeldPay <= recentIncome {
		return
	}
	released := r.Record.HeldPay - recentIncome
	r.Record.HeldPay = recentIncome
	if restored := min(released, r.Record.Penalties.GetForfeitedDeposits()); restored > 0 {
		released -= restored
		s.mutateRelay(r, func() {
			r.Record.Stake += restored
			r.Record.Penalties.ForfeitedDeposits -= restored
		})
		s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_STAKE_RESTORATION, restored, newHeldPayHolding(r), newStakeHolding(r))
	}
	s.creditAccount(r.Record.OwnerKey, released)
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_PAY_RELEASE, released, newHeldPayHolding(r), newBalanceHolding(r.Record.OwnerKey))
	s.markRelayChanged(r)
}

// recordIncome ages held pay in epochs of which the relay served half in the ledger's view, and under rules 3 in observed
// ones that end without a case against it. Neither maintenance nor a ledger outage then releases money that an auditor
// has contested, or had no time to contest.
func (s courtRules2) recordIncome(r *relay, amount uint64) {
	if r.Record.Status == statusWithdrawn {
		r.Court = nil
		return
	}
	if r.Record.WithdrawableEpoch > s.header.Epoch && s.isEpochMostlyUnobserved() {
		r.Record.WithdrawableEpoch++
		s.markRelayChanged(r)
	}
	isUncontested := s.rules.limitsWaitsForService && r.Record.OpenCaseId == 0 && !s.isEpochMostlyUnobserved()
	stored, countsEpoch := r.EnsureCourtState(), (2*r.PaidMs >= s.parameters.EpochMs || isUncontested) && !s.awaitsServiceReports()
	if !countsEpoch {
		stored.UnservedEpochCount++
	}
	newest := &r.RecentPay[(s.header.Epoch-stored.UnservedEpochCount)%collateralEpochs]
	if countsEpoch {
		*newest = 0
	}
	*newest += amount
	s.settleEpochPay(r)
}

// holdsAllPay disregards flags, because colluders can keep one open against any relay.
func (s courtRules2) holdsAllPay(r *relay) bool { return court.IsSupported(s.getOpenCase(r)) }

func (courtRules2) recordForfeitedDeposit(r *relay, amount uint64) {
	r.ensurePenalties().ForfeitedDeposits += amount
}
