package node

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/figures"
)

// A movement is dated at the ledger's time, which advances only with each seal. A period can therefore gain movements
// until the first seal at or after its end, up to a round after the clocks have passed it.

// waitForLedgerTime returns once nothing more can be dated before timeMs.
func (s *service) waitForLedgerTime(ctx context.Context, timeMs int64) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for current := s.ledger.summary.Load(); current.status.GetTimeMs() < timeMs; current = s.ledger.summary.Load() {
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return newError(connect.CodeUnavailable, "node %d: the ledger's time is %d, and the period stays open until %d", s.id, current.status.GetTimeMs(), timeMs)
		}
	}
	return nil
}

// waitForPassedEnd is waitForLedgerTime if this node's clock has passed endMs, and otherwise returns at once.
func (s *service) waitForPassedEnd(ctx context.Context, endMs int64) error {
	if endMs == 0 || endMs > s.config.Now().UnixMilli() {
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
