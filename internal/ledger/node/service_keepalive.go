package node

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (s *service) KeepAlive(ctx context.Context, _ *apiv1.KeepAliveRequest) (*apiv1.KeepAliveResponse, error) {
	nodeKey, err := getCaller(ctx).getKey()
	if err != nil {
		return nil, newError(connect.CodeUnauthenticated, "KeepAlive needs the relay's node key as the TLS client certificate: %w", err)
	}
	if err := s.requireQuorum(); err != nil {
		return nil, err
	}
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
	if err := s.presence.record(ctx, protocol.RelayID(relay.Id), isOverdue || relay.Absent); err != nil {
		return nil, newError(connect.CodeUnavailable, "node %d could not report relay %d: %w", s.id, relay.Id, err)
	}
	return &apiv1.KeepAliveResponse{}, nil
}
