package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/pay/evidence"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
	"github.com/streamjury/streamjury/internal/protocol"
)

// datedPresenceRulesVersion is the first version of the rules that reads the date of a presence report.
const datedPresenceRulesVersion = 3

// KeepAlive records the keepalive also without a quorum, and then returns an error.
func (s *service) KeepAlive(ctx context.Context, request *apiv1.KeepAliveRequest) (*apiv1.KeepAliveResponse, error) {
	nodeKey, err := getCaller(ctx).getKey()
	if err != nil {
		return nil, newError(connect.CodeUnauthenticated, "KeepAlive needs the relay's node key as the TLS client certificate: %w", err)
	}
	response := &apiv1.KeepAliveResponse{UptimeMs: time.Since(s.rounds.startTime).Milliseconds()}
	var relay *apiv1.Relay
	var isOverdue bool
	now, isTimeKnown := s.estimateLedgerTime(time.Now())
	s.ledger.read(func(ledger *state.State) {
		relayID := ledger.GetRelayIDByNodeKey(nodeKey)
		relay, isOverdue = ledger.GetRelay(relayID), ledger.IsPresenceOverdue(relayID) || isTimeKnown && ledger.IsSightingMissed(relayID, now)
	})
	if relay == nil { // The relay may have joined through another node a moment ago.
		request := &apiv1.GetRelayRequest{Selector: &apiv1.GetRelayRequest_NodeKey{NodeKey: nodeKey.Bytes()}}
		if relay, err = s.GetRelay(ctx, request); err != nil {
			return nil, err
		}
	}
	// A request can wait in a socket through a partition or a pause of this node, and outlive its relay.
	isDelayed := request.SentAtUptimeMs != 0 && request.SentAtUptimeMs < response.UptimeMs-s.presence.interval.Milliseconds()
	if isDelayed && !s.presence.acceptDelayed(protocol.RelayID(relay.Id)) {
		response.IsStale = true
		return response, nil
	}
	quorumError := s.requireQuorum()
	if err := s.presence.record(ctx, protocol.RelayID(relay.Id), (isOverdue || relay.Absent) && quorumError == nil); err != nil {
		return nil, newError(connect.CodeUnavailable, "node %d could not report relay %d: %w", s.id, relay.Id, err)
	}
	if quorumError != nil {
		return nil, quorumError
	}
	return response, nil
}

// estimateLedgerTime continues the clocks that date a seal, and the last seal, with the monotonic clock. After a step of the wall clocks
// a keepalive would otherwise pay for a time in which its relay may be down. So would one dated by this node's clock alone.
// A seal may lead the clocks, so it dates nothing that precedes it.
func (s *service) estimateLedgerTime(at time.Time) (ledgerTime protocol.Timestamp, isKnown bool) {
	isSettled, current := s.rounds.isSealTimeSettled.Load(), s.ledger.summary.Load()
	atStart := protocol.Timestamp(s.rounds.sealTimeAtStart.Load())
	if ledgerTime = atStart.Add(at.Sub(s.rounds.startTime)); atStart == 0 || at.Before(current.sealAppliedAt) {
		return ledgerTime, isSettled
	}
	hasNewSeal := uint64(current.view.SealedRound) > s.rounds.firstMajorityRound.Load()
	return max(ledgerTime, current.view.Time.Add(at.Sub(current.sealAppliedAt))), isSettled || hasNewSeal
}

func (s *service) findSlot(at time.Time) (startMs, endMs int64, isKnown bool) {
	ledgerTime, isKnown := s.estimateLedgerTime(at)
	if isKnown {
		startMs, endMs = timeset.NewSlots(s.config.Genesis.Parameters, s.ledger.summary.Load().status.GetLaunchTimeMs()).Find(int64(ledgerTime))
	}
	return startMs, endMs, isKnown
}

// submitPresence returns nil also for a report that the ledger will never take.
func (s *service) submitPresence(ctx context.Context, report *slotReport) error {
	if err := s.requireQuorum(); err != nil { // A node that lags may have old presence indexes, or an old lineage.
		return err
	}
	current, relayIDs := s.ledger.summary.Load(), slices.Collect(maps.Keys(report.relayIDs))
	var entry []byte
	if current.status.GetRulesVersion() >= state.SightingsRulesVersion {
		var sightings *apiv1.Sightings
		s.ledger.read(func(ledger *state.State) { sightings = ledger.NewSightings(report.startMs, relayIDs) })
		entry = machine.EncodeSightings(s.config.Key, s.id, current.view.Scope, sightings)
	} else if s.estimateSealTime().UnixMilli()-report.endMs <= s.presence.interval.Milliseconds() {
		entry = machine.EncodeDatedPresence(s.id, relayIDs, s.getReportDate())
	} else {
		return nil // Earlier rules date a keepalive by its report, so this one would pay a dead relay.
	}
	ctx, cancel := context.WithTimeout(ctx, quorumLossTimeout)
	defer cancel()
	result, err := s.replica.Propose(ctx, entry)
	if applied, _ := result.(machine.Applied); errors.Is(applied.Ignored, evidence.ErrFutureSlot) || errors.Is(applied.Ignored, machine.ErrUnsignedPresence) {
		return applied.Ignored
	}
	return err
}

// getReportDate returns the date of a presence report that is made now, or nil under rules that read none.
func (s *service) getReportDate() *apiv1.ReportDate {
	current := s.ledger.summary.Load()
	if current.status.GetRulesVersion() < datedPresenceRulesVersion {
		return nil
	}
	extrapolatedMs := int64(current.view.Time.Add(time.Since(current.sealAppliedAt)))
	date := &apiv1.ReportDate{
		MinTimeMs: int64(current.view.Time), MaxTimeMs: max(extrapolatedMs, s.estimateSealTime().UnixMilli()), SealedRound: uint64(current.view.SealedRound),
	}
	// Otherwise this node may have missed or refused the earlier keepalives of a relay that has returned since the seal.
	if s.quorum.hasContinuousContact(current.sealAppliedAt) {
		date.MinTimeMs = extrapolatedMs
	}
	return date
}
