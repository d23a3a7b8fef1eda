package node

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

func (s *service) GetGenesis(context.Context, *apiv1.GetGenesisRequest) (*apiv1.Genesis, error) {
	return s.config.Genesis, nil
}

func (s *service) GetNetwork(ctx context.Context, _ *apiv1.GetNetworkRequest) (*apiv1.Network, error) {
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.Network, error) {
		return &apiv1.Network{
			Status:          ledger.GetStatus(),
			Parameters:      ledger.GetParameters(),
			Members:         ledger.GetLedgerMembers(),
			LeavingMembers:  s.ledger.listLeavingMembers(),
			Name:            ledger.GetGenesis().Name,
			BeaconPublicKey: beacon.GetPublicKey(s.ledger.GetMachine().GetBeaconState()),
			Lineages:        s.ledger.GetMachine().ListLineages(),
			MemberAdditions: s.ledger.GetMachine().ListMemberAdditions(),
		}, nil
	})
}

func (s *service) GetAccount(ctx context.Context, request *apiv1.GetAccountRequest) (*apiv1.Account, error) {
	key, err := parseKey("key", request.Key)
	if err != nil {
		return nil, err
	}
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.Account, error) {
		return &apiv1.Account{Key: request.Key, Balance: uint64(ledger.GetBalance(key))}, nil
	})
}

func (s *service) GetSponsor(ctx context.Context, request *apiv1.GetSponsorRequest) (*apiv1.Sponsor, error) {
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.Sponsor, error) {
		switch selector := request.Selector.(type) {
		case *apiv1.GetSponsorRequest_Key:
			key, err := parseKey("key", selector.Key)
			if err != nil {
				return nil, err
			}
			return requireFound(ledger.GetSponsor(ledger.GetSponsorIDByKey(key)), "sponsor with key %s", key)
		case *apiv1.GetSponsorRequest_Name:
			return requireFound(ledger.GetSponsor(ledger.GetSponsorIDByName(selector.Name)), "sponsor named %.200q", selector.Name)
		}
		return requireFound(ledger.GetSponsor(protocol.SponsorID(request.GetId())), "sponsor %d", request.GetId())
	})
}

func (s *service) GetKeyEscrow(ctx context.Context, request *apiv1.GetKeyEscrowRequest) (*apiv1.KeyEscrow, error) {
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.KeyEscrow, error) {
		return requireFound(ledger.GetKeyEscrow(protocol.SponsorID(request.GetSponsorId())), "sponsor %d", request.GetSponsorId())
	})
}

func (s *service) GetRelay(ctx context.Context, request *apiv1.GetRelayRequest) (*apiv1.Relay, error) {
	live, err := queryState(ctx, s, func(ledger *state.State) (*apiv1.Relay, error) {
		if selector, isNodeKey := request.Selector.(*apiv1.GetRelayRequest_NodeKey); isNodeKey {
			key, err := parseKey("node_key", selector.NodeKey)
			if err != nil {
				return nil, err
			}
			return requireFound(figures.GetRelay(ledger, ledger.GetRelayIDByNodeKey(key)), "relay with node key %s", key)
		}
		return requireFound(figures.GetRelay(ledger, protocol.RelayID(request.GetId())), "relay %d", request.GetId())
	})
	return recoverNotFound(ctx, s, live, err, func(events *archive.Archive) (*apiv1.Relay, error) { return findRemovedRelay(events, request) })
}

func (s *service) GetStream(ctx context.Context, request *apiv1.GetStreamRequest) (*apiv1.Stream, error) {
	var rulesVersion uint32
	live, err := queryState(ctx, s, func(ledger *state.State) (*apiv1.Stream, error) {
		rulesVersion = ledger.GetRulesVersion()
		id, err := resolveStream(ledger, request)
		if err != nil {
			return nil, err
		}
		record := figures.GetStream(ledger, id)
		if record != nil {
			record.LastRoute = ledger.GetLastRoute(id)
		}
		return requireFound(record, "stream %d", id)
	})
	if request.Id == 0 && live.GetStatus() == apiv1.StreamStatus_STREAM_STATUS_CLOSED && rulesVersion >= figures.HistoryOnlyRulesVersion {
		return s.findNewestOfName(ctx, live)
	}
	return recoverNotFound(ctx, s, live, err, func(events *archive.Archive) (*apiv1.Stream, error) { return findRemovedStream(events, request) })
}

func (s *service) GetStreamRoute(ctx context.Context, request *apiv1.GetStreamRequest) (*apiv1.StreamRoute, error) {
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.StreamRoute, error) {
		id, err := resolveStream(ledger, request)
		if err != nil {
			return nil, err
		}
		return requireFound(ledger.GetStreamRoute(id), "open stream %d", id)
	})
}

func resolveStream(ledger *state.State, request *apiv1.GetStreamRequest) (protocol.StreamID, error) {
	if request.Id != 0 || request.Name == "" {
		return protocol.StreamID(request.Id), nil
	}
	var found protocol.StreamID
	for sponsorID := range iterateIDs[protocol.SponsorID](0, ledger.GetSponsorCount()) {
		id := ledger.GetStreamIDByName(sponsorID, request.Name)
		switch {
		case id == 0 || request.SponsorId != 0 && request.SponsorId != uint32(sponsorID):
		case found != 0:
			return 0, newAmbiguousNameError(uint32(found), uint32(id), request.Name)
		default:
			found = id
		}
	}
	if found == 0 {
		return 0, newError(connect.CodeNotFound, "stream named %.200q", request.Name)
	}
	return found, nil
}

func newAmbiguousNameError(firstID, secondID uint32, name string) error {
	return newError(connect.CodeInvalidArgument, "streams %d and %d of different sponsors are both named %q; name the sponsor or use the ID", firstID, secondID, name)
}

func (s *service) GetAuditAllowance(ctx context.Context, request *apiv1.GetAuditAllowanceRequest) (*apiv1.AuditAllowance, error) {
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.AuditAllowance, error) {
		return requireFound(ledger.GetAuditAllowance(protocol.SponsorID(request.SponsorId)), "sponsor %d", request.SponsorId)
	})
}

func (s *service) GetAuditTarget(ctx context.Context, request *apiv1.GetAuditTargetRequest) (*apiv1.AuditTarget, error) {
	return queryState(ctx, s, func(ledger *state.State) (*apiv1.AuditTarget, error) {
		return requireFound(ledger.GetAuditTarget(protocol.RelayID(request.RelayId)), "relay %d", request.RelayId)
	})
}
