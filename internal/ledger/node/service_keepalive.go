package node

import (
	"context"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// datedPresenceRulesVersion is the first version of the rules that reads the date of a presence report.
const datedPresenceRulesVersion = 3

func (s *service) KeepAlive(ctx context.Context, request *apiv1.KeepAliveRequest) (*apiv1.KeepAliveResponse, error) {
	nodeKey, err := getCaller(ctx).getKey()
	if err != nil {
		return nil, newError(connect.CodeUnauthenticated, "KeepAlive needs the relay's node key as the TLS client certificate: %w", err)
	}
	if err := s.requireQuorum(); err != nil {
		return nil, err
	}
	response := &apiv1.KeepAliveResponse{UptimeMs: time.Since(s.rounds.startTime).Milliseconds()}
	var relay *apiv1.Relay
	var isOverdue bool
	s.ledger.read(func(ledger *state.State) {
		relayID := ledger.GetRelayIDByNodeKey(nodeKey)
		relay, isOverdue = ledger.GetRelay(relayID), ledger.IsPresenceOverdue(relayID)
	})
	if relay == nil { // The relay may have joined through another node a moment ago.
		request := &apiv1.GetRelayRequest{Selector: &apiv1.GetRelayRequest_NodeKey{NodeKey: nodeKey.Bytes()}}
		if relay, err = s.GetRelay(ctx, request); err != nil {
			return nil, err
		}
	}
	// A request can wait in a socket through a partition or a pause of this node, and outlive its relay.
	interval := genesis.GetPresenceInterval(s.config.Genesis.Parameters)
	isDelayed := request.SentAtUptimeMs != 0 && request.SentAtUptimeMs < response.UptimeMs-interval.Milliseconds()
	if isDelayed && !s.presence.acceptDelayed(protocol.RelayID(relay.Id), interval, genesis.GetPresenceGrace(s.config.Genesis.Parameters)) {
		response.IsStale = true
		return response, nil
	}
	isOverdue = isOverdue || relay.Absent
	downtime := s.convertRelayUptime(relay.Id, request.RelayUptime, isOverdue)
	if err := s.presence.record(ctx, protocol.RelayID(relay.Id), isOverdue || downtime != nil, downtime); err != nil {
		return nil, newError(connect.CodeUnavailable, "node %d could not report relay %d: %w", s.id, relay.Id, err)
	}
	return response, nil
}

func (s *service) submitPresence(relayIDs []protocol.RelayID, downtimes []*apiv1.ReportedDowntime, onDone func(error)) {
	s.replica.Submit(machine.EncodeDatedPresence(s.id, relayIDs, s.getReportDate(), downtimes...), func(_ any, err error) { onDone(err) })
}

// convertRelayUptime returns the relay's last stop in the ledger's time, or nil if that cannot affect its pay. While a seal
// is late, isOverdue can be false after a stop of any length.
func (s *service) convertRelayUptime(relayID uint32, uptime *apiv1.RelayUptime, isOverdue bool) *apiv1.ReportedDowntime {
	hasNewStop := !uptime.GetIsAcknowledged() && (uptime.GetDowntimeMs() > 0 || len(uptime.GetEarlierUptimes()) > 0)
	if uptime == nil || !isOverdue && !hasNewStop {
		return nil
	}
	sealTimeMs, date := int64(s.ledger.summary.Load().view.Time), s.getReportDate()
	if date == nil || !isOverdue && date.MaxTimeMs-sealTimeMs <= 2*s.config.Genesis.Parameters.RoundMs {
		return nil
	}
	nowMs := date.MaxTimeMs
	if date.MinTimeMs > sealTimeMs { // Then it is extrapolated, and depends on no wall clock.
		nowMs = date.MinTimeMs
	}
	endMs := max(0, nowMs-max(0, uptime.UptimeMs))
	downtime := &apiv1.ReportedDowntime{RelayId: relayID, Period: &apiv1.Period{StartMs: max(0, endMs-max(0, uptime.DowntimeMs)), EndMs: endMs}}
	downtime.FirstDowntimeMs = uptime.FirstDowntimeMs
	for _, earlier := range uptime.EarlierUptimes[max(0, len(uptime.EarlierUptimes)-rules.MaxEarlierUptimes):] {
		downtime.EarlierUptimes = append(downtime.EarlierUptimes,
			&apiv1.Period{StartMs: max(0, nowMs+min(0, earlier.GetStartMs())), EndMs: max(0, nowMs+min(0, earlier.GetEndMs()))})
	}
	return downtime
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
