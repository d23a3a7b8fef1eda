package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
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

// reduceStake restarts the unbonding period of any earlier reduction. Before the launch, stake is at no risk and returns at once.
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
	s.mutateRelay(r, func() {
		r.Record.UnbondingStake += request.Amount
		// The stake stays in this epoch's jury pool, so the period starts with the next epoch.
		r.Record.UnbondingStakeEpoch = s.header.Epoch + 1 + uint64(s.parameters.UnbondingEpochs)
	})
	if s.header.Epoch == 0 {
		s.returnUnbondingStake(r)
	}
	return nil
}

// returnDueStakes runs at the start of an epoch. A relay that has left or was ejected withdraws its stake as a whole.
func (s *State) returnDueStakes() {
	for _, r := range s.relays {
		if record := r.Record; record.UnbondingStake > 0 && s.header.Epoch >= record.UnbondingStakeEpoch && r.isBonded() && !s.getCourtRules().holdsAllPay(r) {
			s.returnUnbondingStake(r)
		}
	}
}

// returnUnbondingStake pays less when penalties have taken stake that the relay must keep. The relay then leaves the
// streams that demand more stake than remains.
func (s *State) returnUnbondingStake(r *relay) {
	record := r.Record
	amount := min(record.UnbondingStake, record.Stake-min(record.Stake, max(s.parameters.MinStake, record.LockedDeposits)))
	s.mutateRelay(r, func() { record.Stake, record.UnbondingStake, record.UnbondingStakeEpoch = record.Stake-amount, 0, 0 })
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
