package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Rules 2 burn the fee of a repeat at once, but list its movement first in the next record that has an outcome of its
// own. Until then the movement is a deferred fee, which is part of the state. The second release left it out of snapshots.

// GetDeferredFees returns the movements that the balances include and the history does not. The caller must not modify them.
func (s *State) GetDeferredFees() []*apiv1.Movement { return s.pendingMovements }

// SetDeferredFees completes a state whose snapshot did not store them.
func (s *State) SetDeferredFees(fees []*apiv1.Movement) {
	s.pendingMovements, s.hasUnknownDeferredFees = slices.Clone(fees), false
}

// HasUnknownDeferredFees reports whether the state comes from a snapshot of rules 2 that did not store them.
func (s *State) HasUnknownDeferredFees() bool { return s.hasUnknownDeferredFees }

// HasAnyExtendedRequest reports whether HasExtendedRequest is true for any transaction.
func (s *State) HasAnyExtendedRequest() bool { return len(s.requests.collectExtendedKeys()) > 0 }

// HasExtendedRequest reports whether one of the transactions, which were all applied since the last seal, is a repeat
// or was repeated with a later expiry. Its cost is linear in the remembered requests.
func (s *State) HasExtendedRequest(transactions []transaction.Checked) bool {
	extendedKeys := s.requests.collectExtendedKeys()
	return slices.ContainsFunc(transactions, func(checked transaction.Checked) bool {
		return extendedKeys[getRequestKey(checked.Signer, checked.Body.GetRequestId())]
	})
}

// captureDeferredFees returns nil under rules that defer no fee.
func (s *State) captureDeferredFees() *statepb.DeferredFees {
	if !s.rules.defersRepeatFees || s.hasUnknownDeferredFees {
		return nil
	}
	return &statepb.DeferredFees{Movements: s.pendingMovements}
}
