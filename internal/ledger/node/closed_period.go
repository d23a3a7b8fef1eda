package node

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// A movement is dated at the ledger's time, which advances only with each seal. A period can therefore gain movements
// until the first seal at or after its end, up to a round after the clocks have passed it.

// waitForLedgerTime returns once nothing more can be dated before timeMs.
func (s *service) waitForLedgerTime(ctx context.Context, timeMs int64) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if last, err := s.ledger.waitForSummary(ctx, func(current *summary) bool { return current.status.GetTimeMs() >= timeMs }); err != nil {
		return newError(connect.CodeUnavailable, "node %d: the ledger's time is %d, and the call needs %d", s.id, last.status.GetTimeMs(), timeMs)
	}
	return nil
}

// hasTimePassed reports whether this node's clock, or the clocks that date a seal, have reached timeMs.
func (s *service) hasTimePassed(timeMs int64) bool {
	return timeMs <= max(s.config.Now().UnixMilli(), s.estimateSealTime().UnixMilli())
}

// waitForPassedEnd is waitForLedgerTime if endMs has passed, and otherwise returns at once.
func (s *service) waitForPassedEnd(ctx context.Context, endMs int64) error {
	if endMs == 0 || !s.hasTimePassed(endMs) {
		return nil
	}
	if err := s.requireQuorum(); err != nil {
		return err
	}
	return s.waitForLedgerTime(ctx, endMs)
}

// waitForPassedEpochs returns once the last of epochs is settled, if it has ended.
func (s *service) waitForPassedEpochs(ctx context.Context, epochs *apiv1.EpochRange) error {
	if epochs.GetLastEpoch() < max(epochs.GetFirstEpoch(), 1) {
		return nil
	}
	return s.waitForPassedEnd(ctx, s.getCalendar().GetEndMs(epochs.LastEpoch))
}

func (s *service) getCalendar() figures.Calendar {
	return figures.Calendar{LaunchTimeMs: s.ledger.summary.Load().status.GetLaunchTimeMs(), EpochMs: s.config.Genesis.Parameters.EpochMs}
}

// waitForFirstSeal holds transactions back after a ledger outage. The ledger's time is still that of the outage's start,
// so an update, a closure or a maintenance would apply to all of it.
func (s *service) waitForFirstSeal(ctx context.Context, transactions []transaction.Checked) error {
	if s.ledger.summary.Load().status.GetLaunchTimeMs() == 0 || !slices.ContainsFunc(transactions, dependsOnLedgerTime) {
		return nil
	}
	return s.waitForRecentSeal(ctx)
}

// waitForRecentSeal bounds the age of the node's state by its clocks, whatever the leader says.
func (s *service) waitForRecentSeal(ctx context.Context) error {
	if err := s.requireQuorum(); err != nil {
		return err
	}
	return s.waitForLedgerTime(ctx, s.estimateSealTime().Add(-genesis.GetMaxStateAge(s.config.Genesis.Parameters)).UnixMilli())
}

// estimateSealTime uses an offset, which stays valid through a pause.
func (s *service) estimateSealTime() time.Time {
	return s.config.Now().Add(-s.rounds.status.Load().SealClockOffset)
}

// dependsOnLedgerTime is false for a transfer, and for the actions that can repair a ledger which seals no round.
func dependsOnLedgerTime(checked transaction.Checked) bool {
	switch checked.Body.GetAction().(type) {
	case *apiv1.TransactionBody_Transfer, *apiv1.TransactionBody_ChangeLedgerMembers, *apiv1.TransactionBody_ActivateRules,
		*apiv1.TransactionBody_ReplaceAdminKey:
		return false
	}
	return true
}
