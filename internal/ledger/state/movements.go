package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func newBalanceHolding(key []byte) *apiv1.Holding {
	return &apiv1.Holding{Kind: apiv1.HoldingKind_HOLDING_KIND_BALANCE, AccountKey: slices.Clone(key)}
}

func newRelayHolding(kind apiv1.HoldingKind, r *relay) *apiv1.Holding {
	return &apiv1.Holding{Kind: kind, AccountKey: slices.Clone(r.Record.OwnerKey), RelayId: r.Record.Id}
}

func newStakeHolding(r *relay) *apiv1.Holding {
	return newRelayHolding(apiv1.HoldingKind_HOLDING_KIND_STAKE, r)
}

func newBondHolding(r *relay) *apiv1.Holding {
	return newRelayHolding(apiv1.HoldingKind_HOLDING_KIND_BOND, r)
}

func newHeldPayHolding(r *relay) *apiv1.Holding {
	return newRelayHolding(apiv1.HoldingKind_HOLDING_KIND_HELD_PAY, r)
}

// newDepositHolding stands for all of the sponsor's deposits when streamID is 0.
func newDepositHolding(owner *sponsor, streamID uint32) *apiv1.Holding {
	return &apiv1.Holding{Kind: apiv1.HoldingKind_HOLDING_KIND_DEPOSIT, AccountKey: slices.Clone(owner.Key), StreamId: streamID}
}

func newBurnedHolding() *apiv1.Holding {
	return &apiv1.Holding{Kind: apiv1.HoldingKind_HOLDING_KIND_BURNED}
}

func newSettlementHolding() *apiv1.Holding {
	return &apiv1.Holding{Kind: apiv1.HoldingKind_HOLDING_KIND_SETTLEMENT}
}

// recordMovement accompanies every change of a holding, and changes none itself. The caller may add a cause to the
// result, which is never nil.
func (s *State) recordMovement(kind apiv1.MovementKind, amount uint64, source, destination *apiv1.Holding) *apiv1.Movement {
	movement := &apiv1.Movement{Kind: kind, Amount: amount, Source: source, Destination: destination, Epoch: s.header.Epoch}
	if amount > 0 && s.rules.recordsMovements {
		s.pendingMovements = append(s.pendingMovements, movement)
	}
	return movement
}

// emitMovements runs at the end of an entry.
func (s *State) emitMovements() {
	s.hasUnknownDeferredFees = false
	if len(s.pendingMovements) > 0 {
		s.emitEvent(&apiv1.Event{Kind: &apiv1.Event_MoneyMoved{MoneyMoved: &apiv1.Movements{Movements: s.pendingMovements}}})
		s.pendingMovements = nil
	}
}
