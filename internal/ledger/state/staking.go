package state

import (
	"bytes"
	"regexp"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

var websocketURLPattern = regexp.MustCompile(`^wss?://[0-9A-Za-z._:\[\]-]+(/[0-9A-Za-z._~/%-]*)?$`)

func validateEndpoint(address, websocketURL string) error {
	if websocketURL != "" && (len(websocketURL) > protocol.MaxAddressSize || !websocketURLPattern.MatchString(websocketURL)) {
		return transaction.Reject(transaction.Malformed,
			"websocket_url %.80q is not a ws:// or wss:// URL of at most %d bytes", websocketURL, protocol.MaxAddressSize)
	}
	return protocol.ValidateAddress(address)
}

func (s *State) joinRelay(signer identity.PublicKey, join *apiv1.JoinRelay) ([]uint64, error) {
	nodeKey, err := parseKey("node_key", join.GetNodeKey())
	if err != nil {
		return nil, err
	}
	if err := validateEndpoint(join.Address, join.WebsocketUrl); err != nil {
		return nil, err
	}
	switch existing := s.relaysByNodeKey[nodeKey]; {
	case existing != nil:
		return nil, transaction.Reject(transaction.Conflict, "node_key %s belongs to relay %d", nodeKey, existing.Record.Id)
	case s.retiredNodeKeys[nodeKey]:
		return nil, rejectRetiredNodeKey(nodeKey)
	case join.Stake < s.parameters.MinStake:
		return nil, transaction.Reject(transaction.Malformed, "stake is %d, min_stake is %d", join.Stake, s.parameters.MinStake)
	case s.relays.lastID >= s.rules.maxRelayID:
		return nil, transaction.Reject(transaction.LimitExceeded, "network has used all %d relay IDs", s.rules.maxRelayID)
	case s.totals.stakedRelayCount >= s.rules.maxStakedRelayCount:
		return nil, transaction.Reject(transaction.LimitExceeded, "network has %d staked relays, the limit", s.totals.stakedRelayCount)
	case !transaction.VerifyJoinProof(nodeKey, s.networkID, signer, join.NodeSignature):
		return nil, transaction.Reject(transaction.BadSignature, "node_signature is not node key %s's proof for owner %s", nodeKey, signer)
	}
	bond := uint64(court.GetBond(s.parameters.Court))
	if balance := s.balances[signer]; balance < addSaturating(join.Stake, bond) {
		return nil, transaction.Reject(transaction.InsufficientFunds,
			"account %s has balance %d, needs the stake of %d and a bond of %d", signer, balance, join.Stake, bond)
	}
	fee := s.getRegistrationFee(s.rules.relayIDPrice, len(s.relays.elements), 1)
	if remainder := s.balances[signer] - join.Stake - bond; remainder < fee {
		return nil, transaction.Reject(transaction.InsufficientFunds,
			"account %s has balance %d after the stake and the bond, needs a registration fee of %d", signer, remainder, fee)
	}
	s.burnFee(apiv1.MovementKind_MOVEMENT_KIND_REGISTRATION_FEE, signer, fee)
	s.balances[signer] -= join.Stake + bond

	// After the launch a relay gets no streams, seats or absence case until its process has been heard.
	neverSeen := s.header.Epoch > 0
	joined := s.addRelay(&statepb.RelayState{
		Record: &apiv1.Relay{
			Id:           s.relays.lastID + 1,
			OwnerKey:     signer.Bytes(),
			NodeKey:      nodeKey.Bytes(),
			Address:      join.Address,
			WebsocketUrl: join.WebsocketUrl,
			Capacity:     join.Capacity,
			Stake:        join.Stake,
			Bond:         bond,
			JoinedAtMs:   s.header.TimeMs,
			Absent:       neverSeen,
		},
		NeverSeen:            neverSeen,
		AwaitsFirstKeepalive: !neverSeen && s.rules.needsFirstKeepalive,
		RecentPay:            make([]uint64, collateralEpochs),
	})
	s.pay.AddRelay(joined.RelayState)
	s.mutateRelay(joined, func() { joined.Record.Status = statusActive })
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_STAKING, join.Stake, newBalanceHolding(signer[:]), newStakeHolding(joined))
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_STAKING, bond, newBalanceHolding(signer[:]), newBondHolding(joined))
	if !neverSeen {
		s.recordContact(joined, s.header.TimeMs)
	}
	return []uint64{uint64(joined.Record.Id)}, nil
}

func (s *State) authorizeOwner(signer identity.PublicKey, relayID uint32) (*relay, error) {
	found := lookUp(s.relays, relayID)
	if found == nil {
		return nil, transaction.Reject(transaction.NotFound, "relay %d does not exist", relayID)
	}
	if !bytes.Equal(found.Record.OwnerKey, signer[:]) {
		return nil, transaction.Reject(transaction.Unauthorized, "signer %s is not the owner of relay %d", signer, relayID)
	}
	return found, nil
}

func (s *State) authorizeBondedOwner(signer identity.PublicKey, relayID uint32) (*relay, error) {
	r, err := s.authorizeOwner(signer, relayID)
	if err == nil && !r.IsBonded() {
		return nil, rejectStatus(r)
	}
	return r, err
}

func rejectStatus(r *relay) error {
	return transaction.Reject(transaction.WrongState, "relay %d has status %v", r.Record.Id, r.Record.Status)
}

func (s *State) addStake(signer identity.PublicKey, request *apiv1.AddStake) error {
	r, err := s.authorizeBondedOwner(signer, request.GetRelayId())
	if err != nil {
		return err
	}
	if err := s.debitAccount(signer, request.Amount); err != nil {
		return err
	}
	s.mutateRelay(r, func() { r.Record.Stake += request.Amount })
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_STAKING, request.Amount, newBalanceHolding(signer[:]), newStakeHolding(r))
	return nil
}

func (s *State) updateRelay(signer identity.PublicKey, update *apiv1.UpdateRelay) error {
	r, err := s.authorizeOwner(signer, update.GetRelayId())
	if err != nil {
		return err
	}
	if !r.IsTracked() {
		return rejectStatus(r)
	}
	if err := validateEndpoint(update.Address, update.WebsocketUrl); err != nil {
		return err
	}
	if !update.KeepsAddress && update.Address != r.Record.Address || !update.KeepsWebsocketUrl && update.WebsocketUrl != r.Record.WebsocketUrl {
		s.court.RecordMove(r.getID())
	}
	if !update.KeepsAddress {
		r.Record.Address = update.Address
	}
	if !update.KeepsWebsocketUrl {
		r.Record.WebsocketUrl = update.WebsocketUrl
	}
	if !update.KeepsCapacity {
		s.changeCapacity(r.Record, update.Capacity)
	}
	s.markEndpointChanged(r)
	return nil
}

// changeCapacity makes a decrease wait for a whole epoch. A dropper could otherwise shed its streams, and with them
// everyone who may accuse it, as soon as it is sampled.
func (s *State) changeCapacity(record *apiv1.Relay, declared uint32) {
	switch capacity := protocol.GetRelayCapacity(declared); {
	case s.header.Epoch == 0 || capacity >= protocol.GetRelayCapacity(record.Capacity):
		record.Capacity, record.NextCapacity, record.NextCapacityEpoch = declared, 0, 0
	case capacity != record.NextCapacity:
		record.NextCapacity, record.NextCapacityEpoch = capacity, s.header.Epoch+2
	}
}

// applyDueCapacities runs at the start of an epoch.
func (s *State) applyDueCapacities() {
	for _, r := range s.relays.elements {
		record := r.Record
		if record.FormerCapacity != 0 && s.header.Epoch >= record.FormerCapacityEpoch {
			record.FormerCapacity, record.FormerCapacityEpoch = 0, 0
			s.markEndpointChanged(r)
		}
		if record.NextCapacity != 0 && s.header.Epoch >= record.NextCapacityEpoch {
			s.retainFormerCapacity(record)
			record.Capacity, record.NextCapacity, record.NextCapacityEpoch = record.NextCapacity, 0, 0
			s.markEndpointChanged(r)
		}
	}
}

// retainFormerCapacity precedes a decrease. Covered tickets last for a lease, and an issuer may learn of the decrease up to an epoch late.
func (s *State) retainFormerCapacity(record *apiv1.Relay) {
	if s.rules.version < 5 {
		return
	}
	leaseMs, epochMs := genesis.GetMaxLeaseDuration(protocol.GetEpochLength(s.parameters)).Milliseconds(), s.parameters.EpochMs
	record.FormerCapacity = max(record.FormerCapacity, protocol.GetRelayCapacity(record.Capacity))
	record.FormerCapacityEpoch = s.header.Epoch + 1 + uint64((leaseMs+epochMs-1)/epochMs)
}

// replaceNodeKey is allowed during a case, because a leaked key cannot wait. Seats, flags and cases name the relay's ID.
func (s *State) replaceNodeKey(signer identity.PublicKey, replacement *apiv1.ReplaceNodeKey) error {
	r, err := s.authorizeOwner(signer, replacement.GetRelayId())
	if err != nil {
		return err
	}
	nodeKey, err := parseKey("node_key", replacement.NodeKey)
	if err != nil {
		return err
	}
	switch existing := s.relaysByNodeKey[nodeKey]; {
	case r.Record.Status == statusWithdrawn:
		return rejectStatus(r)
	case existing == r:
		return nil
	case existing != nil:
		return transaction.Reject(transaction.Conflict, "node_key %s belongs to relay %d", nodeKey, existing.Record.Id)
	case s.retiredNodeKeys[nodeKey]:
		return rejectRetiredNodeKey(nodeKey)
	case !transaction.VerifyJoinProof(nodeKey, s.networkID, signer, replacement.NodeSignature):
		return transaction.Reject(transaction.BadSignature, "node_signature is not node key %s's proof for owner %s", nodeKey, signer)
	}
	previousKey := identity.PublicKey(r.Record.NodeKey)
	delete(s.relaysByNodeKey, previousKey)
	r.Record.PreviousNodeKey, r.Record.NodeKey, s.relaysByNodeKey[nodeKey] = r.Record.NodeKey, nodeKey.Bytes(), r
	s.retirePreviousNodeKey(r)
	s.inheritUsedFreeUnits(previousKey, nodeKey)
	s.markEndpointChanged(r)
	s.emitRelayEvent(r)
	return nil
}

func (s *State) markEndpointChanged(r *relay) {
	r.endpoint = newEndpoint(r.Record)
	s.markRelayChanged(r)
	for _, assigned := range r.assignments {
		s.markRouteChanged(lookUp(s.streams, assigned.streamID))
	}
}

// withdrawHolding credits the owner with an amount that the caller takes from source.
func (s *State) withdrawHolding(r *relay, amount uint64, source *apiv1.Holding) {
	s.creditAccount(r.Record.OwnerKey, amount)
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_WITHDRAWAL, amount, source, newBalanceHolding(r.Record.OwnerKey))
}

func (s *State) withdrawStake(signer identity.PublicKey, request *apiv1.WithdrawStake) error {
	r, err := s.authorizeOwner(signer, request.GetRelayId())
	if err != nil {
		return err
	}
	switch record := r.Record; {
	case record.Status != statusUnbonding && record.Status != statusEjected:
		return rejectStatus(r)
	case record.OpenCaseId != 0:
		return transaction.Reject(transaction.WrongState, "relay %d cannot withdraw until case %d closes", record.Id, record.OpenCaseId)
	case r.IsServing() || s.header.Epoch < record.WithdrawableEpoch:
		if s.rules.omitsRejectionReasons {
			record = s.GetRelay(r.getID())
		}
		return transaction.Reject(transaction.WrongState,
			"relay %d is unbonding until epoch %d, current epoch is %d", record.Id, record.WithdrawableEpoch, s.header.Epoch)
	case record.LockedDeposits != 0:
		return transaction.Reject(transaction.WrongState, "relay %d has %d locked in flag deposits", record.Id, record.LockedDeposits)
	}
	s.withdrawHolding(r, r.Record.Stake, newStakeHolding(r))
	s.withdrawHolding(r, r.Record.Bond, newBondHolding(r))
	s.withdrawHolding(r, r.Record.HeldPay, newHeldPayHolding(r))
	r.FormerPositions, r.EarlierReductions, r.Record.UnbondingStake, r.Record.UnbondingStakeEpoch = nil, nil, 0, 0
	s.mutateRelay(r, func() { r.Record.Status, r.Record.Stake, r.Record.Bond, r.Record.HeldPay = statusWithdrawn, 0, 0, 0 })
	return nil
}
