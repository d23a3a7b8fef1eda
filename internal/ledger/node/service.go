package node

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/protocol"
)

// queryTimeout bounds each wait of a query, also when its caller set no deadline.
const queryTimeout = 10 * time.Second

// service implements the ledger API. Its methods are in the service_*.go files.
type service struct {
	config    *Config
	id        protocol.ReplicaID
	networkID protocol.NetworkID
	ledger    *sharedLedger
	replica   *replica.Replica
	rounds    *roundRunner
	faults    *faultRegister
	keys      *keyCacheFile
	quorum    *quorumMonitor
	presence  *presenceCollector
	submitter *submitter
	metrics   *metrics

	scans            querySlots
	archiveQueries   querySlots
	downloads        *quota
	watchers         *quota
	anonymousUpdates *rate.Limiter
	// watchTurns keeps the thousands of watchers that one entry wakes from standing before consensus in the scheduler's queue.
	watchTurns *overload.Queue
}

var _ apiv1connect.LedgerServiceHandler = (*service)(nil)

func (s *service) GetNodeStatus(_ context.Context, request *apiv1.GetNodeStatusRequest) (*apiv1.NodeStatus, error) {
	status := s.getNodeStatus()
	status.Head, _ = s.ledger.getHead()
	if recordCount := request.GetMaxRecordCount(); recordCount != 0 && recordCount < status.Head.RecordCount {
		rootHash, err := s.ledger.GetHistory().GetRootHash(recordCount)
		if err != nil {
			return nil, newError(connect.CodeUnavailable, "node %d: %w", s.id, err)
		}
		status.Head = &apiv1.HistoryHead{RecordCount: recordCount, RootHash: rootHash[:]}
	}
	return status, nil
}

func (s *service) getNodeStatus() *apiv1.NodeStatus {
	status, current, peers := s.replica.GetStatus(), s.ledger.summary.Load(), s.rounds.status.Load()
	if status.IsRecovered && !peers.IsConfirmed {
		status.Obstacle = errUnconfirmed.Error()
	}
	return &apiv1.NodeStatus{
		Id:               uint64(s.id),
		LeaderId:         uint64(status.Leader),
		Recovering:       !status.IsRecovered || !peers.IsConfirmed,
		Serving:          s.quorum.isInContact(),
		AppliedIndex:     s.ledger.progress.Load().appliedIndex,
		BeaconReady:      current.view.BeaconState.GetActive() != nil,
		WatcherCount:     uint32(s.watchers.getUsed()),
		NetworkId:        s.networkID[:],
		NetworkStatus:    current.status,
		Lineage:          current.lineage,
		RecoveryObstacle: status.Obstacle,
		Voter:            status.IsVoter && status.IsRecovered,
		MaxRulesVersion:  state.MaxRulesVersion,
		ClockOffsetMs:    peers.ClockOffset.Milliseconds(),
		HistoryDamaged:   s.ledger.GetHistory().IsDamaged(),
		Checkpoints:      peers.Checkpoints,
		Equivocation:     peers.Equivocation,
		MemberFaults:     s.faults.listFaults(),
		Participants:     beacon.ListParticipants(current.view.BeaconState),

		MembershipFileUnwritable: s.replica.IsMembershipFileUnwritable(),
	}
}

var errUnconfirmed = errors.New("no majority has confirmed this node's history")

// confirmState returns once the local state is current, provided that its history is the majority's.
func (s *service) confirmState(ctx context.Context) error {
	if err := s.replica.ReadBarrier(ctx); err != nil || s.rounds.status.Load().IsConfirmed {
		return err
	}
	return errUnconfirmed
}

// requireQuorum refuses a call at once while the node is recovering or cut off, so that its client moves on.
func (s *service) requireQuorum() error {
	if s.quorum.isInContact() {
		return nil
	}
	if !s.replica.GetStatus().IsRecovered {
		return newError(connect.CodeUnavailable, "node %d is recovering and waits for its peers", s.id)
	}
	return newError(connect.CodeUnavailable, "node %d has no contact with a majority of the ledger", s.id)
}

// queryState answers a linearizable query that takes microseconds.
func queryState[Response any](ctx context.Context, s *service, query func(*state.State) (*Response, error)) (response *Response, err error) {
	if err := s.passBarrier(ctx); err != nil {
		return nil, err
	}
	s.ledger.read(func(ledger *state.State) { response, err = query(ledger) })
	return response, err
}

// scanState answers a linearizable query that may visit every relay or stream.
func scanState[Response any](ctx context.Context, s *service, query func(*state.State) (*Response, error)) (response *Response, err error) {
	if err := s.passBarrier(ctx); err != nil {
		return nil, err
	}
	release, err := s.scans.acquire(ctx, s.identifyCaller(ctx))
	if err != nil {
		return nil, err
	}
	defer release()
	s.ledger.read(func(ledger *state.State) { response, err = query(ledger) })
	return response, err
}
