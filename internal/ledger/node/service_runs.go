package node

import (
	"context"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
)

// GetRunLogs must stay linearizable, because its answer renews publishers' leases.
func (s *service) GetRunLogs(ctx context.Context, request *apiv1.GetRunLogsRequest) (*apiv1.GetRunLogsResponse, error) {
	if count := len(request.GetStreamIds()); count > runlog.MaxBatchSize {
		return nil, newError(connect.CodeInvalidArgument, "stream_ids has %d elements, limit is %d", count, runlog.MaxBatchSize)
	}
	// A lying leader can keep this node behind and give it an old read index, which would renew a superseded run's lease.
	if err := s.waitForRecentSeal(ctx); err != nil {
		return nil, err
	}
	if err := s.waitForLedgerTime(ctx, s.estimateMinLeaseTime().UnixMilli()); err != nil {
		return nil, err
	}
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.GetRunLogsResponse, error) {
		if version := ledger.GetRulesVersion(); version < runlog.RulesVersion {
			return nil, newError(connect.CodeFailedPrecondition, "publishers need ledger rules %d, and the network has rules %d: the admin must activate them", runlog.RulesVersion, version)
		}
		response := &apiv1.GetRunLogsResponse{TimeMs: int64(ledger.GetTime())}
		for _, id := range request.GetStreamIds() {
			response.Streams = append(response.Streams, ledger.GetStreamRuns(protocol.StreamID(id)))
		}
		return response, nil
	})
}

// estimateMinLeaseTime bounds the age of the state by the node's own clock, unless the median clock is earlier. After a restart
// the time of the next seal rests on a majority's clocks alone, and if the leader is needed for that majority, it can lower it.
func (s *service) estimateMinLeaseTime() time.Time {
	return s.config.Now().Add(-max(0, s.rounds.status.Load().ClockOffset) - genesis.GetMaxStateAge(s.config.Genesis.Parameters))
}
