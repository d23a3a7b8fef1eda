package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// getBondedStake returns the stake that the owner has not asked to have back.
func (r *relay) getBondedStake() uint64 {
	return r.Record.Stake - min(r.Record.Stake, r.Record.UnbondingStake)
}

// getQualifyingStake returns the stake that counts for assignment. It includes the flag deposits that pay has yet to
// restore, so that a lost flag excludes no relay, and unbonding stake, so that a reduction is no way off a stream without notice.
func (r *relay) getQualifyingStake() uint64 {
	return r.Record.Stake + r.Record.Penalties.GetForfeitedDeposits()
}

// reduceStake restarts, before rules 3, the unbonding period of any earlier reduction. Before the launch, stake is at no
// risk and returns at once.
func (s *State) reduceStake(signer identity.PublicKey, request *apiv1.ReduceStake) error {
	r, err := s.authorizeBondedOwner(signer, request.GetRelayId())
	if err != nil {
		return err
	}
	if request.Amount == 0 {
		return transaction.Reject(transaction.Malformed, "amount is 0, expected at least 1")
	}
	if requiredStake := max(s.parameters.MinStake, r.Record.LockedDeposits); r.getBondedStake() < addSaturating(requiredStake, request.Amount) {
		return transaction.Reject(transaction.InsufficientFunds,
			"amount is %d, but relay %d has a bonded stake of %d and must keep %d", request.Amount, r.Record.Id, r.getBondedStake(), requiredStake)
	}
	// The stake stays in this epoch's jury pool, so the period starts with the next epoch.
	dueEpoch := s.header.Epoch + 1 + uint64(s.parameters.UnbondingEpochs)
	if s.rules.countsWholeUnbondingPeriods && r.Record.UnbondingStake > 0 && r.Record.UnbondingStakeEpoch < dueEpoch {
		latest := &statepb.StakeReduction{Amount: r.Record.UnbondingStake, Epoch: r.Record.UnbondingStakeEpoch}
		for _, earlier := range r.EarlierReductions {
			latest.Amount -= earlier.Amount
		}
		r.EarlierReductions = append(r.EarlierReductions, latest)
	}
	s.mutateRelay(r, func() {
		r.Record.UnbondingStake, r.Record.UnbondingStakeEpoch = r.Record.UnbondingStake+request.Amount, dueEpoch
	})
	if s.header.Epoch == 0 {
		s.returnUnbondingStake(r, r.Record.UnbondingStake)
	}
	return nil
}

// returnDueStakes runs at the start of an epoch. A relay that has left or was ejected withdraws its stake as a whole.
func (s *State) returnDueStakes() {
	for _, r := range s.relays.elements {
		if r.Record.UnbondingStake == 0 || !r.IsBonded() || s.getCourtRules().holdsAllPay(r) {
			continue
		}
		var dueAmount uint64
		for ; len(r.EarlierReductions) > 0 && s.header.Epoch >= r.EarlierReductions[0].Epoch; r.EarlierReductions = r.EarlierReductions[1:] {
			dueAmount += r.EarlierReductions[0].Amount
		}
		if s.header.Epoch >= r.Record.UnbondingStakeEpoch {
			dueAmount = r.Record.UnbondingStake
		}
		if dueAmount > 0 {
			s.returnUnbondingStake(r, dueAmount)
		}
	}
}

// returnUnbondingStake pays less than dueAmount when penalties have taken stake that the relay must keep. The relay then
// leaves the streams that demand more stake than remains.
func (s *State) returnUnbondingStake(r *relay, dueAmount uint64) {
	record := r.Record
	amount := min(dueAmount, record.Stake-min(record.Stake, max(s.parameters.MinStake, record.LockedDeposits)))
	s.mutateRelay(r, func() {
		if record.Stake, record.UnbondingStake = record.Stake-amount, record.UnbondingStake-dueAmount; record.UnbondingStake == 0 {
			record.UnbondingStakeEpoch = 0
		}
	})
	s.withdrawHolding(r, amount, newStakeHolding(r))
	for _, assigned := range slices.Clone(r.assignments) {
		if held := lookUp(s.streams, assigned.streamID); held.Record.Settings.MinRelayStake > r.getQualifyingStake() {
			s.vacatePosition(held, int(assigned.position))
		}
	}
	for _, former := range r.FormerPositions {
		if reserved := lookUp(s.streams, former.StreamId); reserved.Record.Settings.MinRelayStake > r.getQualifyingStake() {
			reserved.Reservations = slices.DeleteFunc(reserved.Reservations, r.ownsReservation)
		}
	}
}
