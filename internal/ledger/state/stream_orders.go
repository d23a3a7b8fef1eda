package state

import (
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// ValidateStreamSettings checks the rules for a stream's settings that need no ledger state.
func ValidateStreamSettings(settings *apiv1.StreamSettings) error {
	if err := protocol.ValidateName(settings.GetName()); err != nil {
		return err
	}
	if _, err := identity.NewPublicKey(settings.PublisherKey); err != nil {
		return fmt.Errorf("publisher_key: %w", err)
	}
	switch {
	case settings.RelayCount == 0 || settings.RelayCount > MaxRelayCount:
		return fmt.Errorf("relay_count is %d, expected 1 to %d", settings.RelayCount, MaxRelayCount)
	case settings.PayPerEpoch == 0 || settings.PayPerEpoch > uint64(genesis.MaxSupply):
		return fmt.Errorf("pay_per_epoch is %d, expected 1 to %d", settings.PayPerEpoch, genesis.MaxSupply)
	case settings.DeadlineMs < MinDeadlineMs || settings.DeadlineMs > MaxDeadlineMs:
		return fmt.Errorf("deadline_ms is %d, expected %d to %d", settings.DeadlineMs, MinDeadlineMs, MaxDeadlineMs)
	case settings.MaxOfflineMs != 0 && (settings.MaxOfflineMs < minOfflineMs || settings.MaxOfflineMs > maxOfflineMs):
		return fmt.Errorf("max_offline_ms is %d, expected %d to %d", settings.MaxOfflineMs, minOfflineMs, maxOfflineMs)
	}
	return checkNoUnknownFields(settings)
}

func (s *State) createStreams(signer identity.PublicKey, orders []*apiv1.StreamOrder) ([]uint64, error) {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return nil, err
	}
	cost, addedCount, err := s.validateOrders(owner, orders)
	if err != nil {
		return nil, err
	}
	if err := s.checkBudget(owner, uint64(cost)); err != nil {
		return nil, err
	}
	fee := s.getRegistrationFee(s.rules.streamIDPrice, len(owner.streamIDs), addedCount)
	if balance := s.balances[signer]; fee > 0 && balance < addSaturating(uint64(cost), fee) {
		return nil, transaction.Reject(transaction.InsufficientFunds,
			"account %s has balance %d, needs funding of %d and a registration fee of %d", signer, balance, cost, fee)
	}
	if cost > 0 {
		if err := s.debitAccount(signer, uint64(cost)); err != nil {
			return nil, err
		}
	}
	s.burnFee(apiv1.MovementKind_MOVEMENT_KIND_REGISTRATION_FEE, signer, fee)

	ids := make([]uint64, len(orders))
	for index, order := range orders {
		funded := s.findNameHolder(owner, order.Settings.Name)
		if funded == nil {
			funded = s.openStream(owner, order.Settings)
		}
		s.addFunding(funded, funded.getMissingFunding(order))
		ids[index] = uint64(funded.Record.Id)
	}
	return ids, nil
}

// findNameHolder returns nil when a new stream may take the name.
func (s *State) findNameHolder(owner *sponsor, name string) *stream {
	if holder := owner.streamsByName[name]; holder != nil && (holder.isOpen() || !s.rules.releasesClosedStreams) {
		return holder
	}
	return nil
}

// validateOrders returns the funding and the number of streams that orders add.
func (s *State) validateOrders(owner *sponsor, orders []*apiv1.StreamOrder) (cost protocol.Amount, addedCount int, err error) {
	if err := checkBatchSize("streams", len(orders)); err != nil {
		return 0, 0, err
	}
	names := make(map[string]bool, len(orders))
	for index, order := range orders {
		if err := ValidateStreamSettings(order.GetSettings()); err != nil {
			return 0, 0, fmt.Errorf("streams[%d]: %w", index, err)
		}
		name, funding := order.Settings.Name, order.TotalFunding
		if names[name] {
			return 0, 0, fmt.Errorf("streams[%d]: name %q is listed twice", index, name)
		}
		names[name] = true
		if err := s.checkPublisherKey(owner, identity.PublicKey(order.Settings.PublisherKey)); err != nil {
			return 0, 0, err
		}
		if existing := s.findNameHolder(owner, name); existing == nil {
			addedCount++
		} else if err := s.rules.checkRepeatedOrder(existing.Record, order); err != nil {
			return 0, 0, err
		} else {
			funding = existing.getMissingFunding(order)
		}
		if order.ExpectedCost != nil && funding != *order.ExpectedCost {
			return 0, 0, transaction.Reject(transaction.Conflict, "stream %q costs %d, expected %d: another transaction has changed it", name, funding, *order.ExpectedCost)
		}
		if cost, err = cost.Add(protocol.Amount(funding)); err != nil {
			return 0, 0, transaction.Reject(transaction.InsufficientFunds, "sum of total_funding: %v", err)
		}
	}
	return cost, addedCount, s.rules.checkStreamLimit(s, owner, addedCount)
}

// CheckRepeatedOrder returns the rejection, if any, of an order that names an open stream. The order may have the
// settings of this epoch or those of the next.
func CheckRepeatedOrder(existing *apiv1.Stream, order *apiv1.StreamOrder) error {
	current, ordered := existing.Settings, order.Settings
	if current.EqualVT(ordered) || getUpdatedSettings(existing, new(apiv1.StreamUpdate)).EqualVT(ordered) {
		return nil
	}
	if current.MaxOfflineMs != ordered.MaxOfflineMs {
		return transaction.Reject(transaction.Conflict, "stream %q exists with max_offline_ms %d, which only an update changes; the order has %d", current.Name, current.MaxOfflineMs, ordered.MaxOfflineMs)
	}
	return transaction.Reject(transaction.Conflict,
		"stream %q exists with different settings, which only an update changes: it has %s, declared_messages_per_s %d; the order has %s, declared_messages_per_s %d",
		current.Name, formatSettings(current), current.DeclaredMessagesPerS, formatSettings(ordered), ordered.DeclaredMessagesPerS)
}

func checkVersion1RepeatedOrder(existing *apiv1.Stream, order *apiv1.StreamOrder) error {
	current, ordered := existing.Settings, order.Settings
	if existing.Status != apiv1.StreamStatus_STREAM_STATUS_OPEN {
		return transaction.Reject(transaction.WrongState, "stream %q is closed and its name cannot be reused", current.Name)
	}
	if current.EqualVT(ordered) {
		return nil
	}
	return transaction.Reject(transaction.Conflict,
		"stream %q exists with different settings, which cannot change: it has %s; the order has %s",
		current.Name, formatSettings(current), formatSettings(ordered))
}

// formatSettings avoids the protobuf text format, whose output differs between builds.
func formatSettings(settings *apiv1.StreamSettings) string {
	return fmt.Sprintf("relay_count %d, pay_per_epoch %d, min_relay_stake %d, deadline_ms %d, expected_deliveries_per_epoch %d, publisher_key %.4x...",
		settings.RelayCount, settings.PayPerEpoch, settings.MinRelayStake, settings.DeadlineMs, settings.ExpectedDeliveriesPerEpoch, settings.PublisherKey)
}

func (t *stream) getMissingFunding(order *apiv1.StreamOrder) uint64 {
	return order.TotalFunding - min(order.TotalFunding, t.Record.TotalFunded)
}
