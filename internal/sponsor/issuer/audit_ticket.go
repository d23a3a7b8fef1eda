package issuer

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// IssueAuditTickets implements the RPC of that name. Audit tickets are not part of an audience.
func (i *Issuer) IssueAuditTickets(ctx context.Context, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	caller, err := transport.GetCallerKey(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	if caller != i.config.ServiceKey.Public() {
		return i.routeAuditRequest(ctx, caller, request)
	}
	if len(request.GetAuditorKey()) > 0 {
		if caller, err = identity.NewPublicKey(request.GetAuditorKey()); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("auditor_key: %w", err))
		}
	}
	return i.issueAuditTickets(ctx, caller, request)
}

// routeAuditRequest lets one issuer keep all budgets of a caller, which could otherwise spend them at each. For an epoch
// after that one has not answered, or has lacked the ledger, this one serves the requests.
func (i *Issuer) routeAuditRequest(ctx context.Context, caller identity.PublicKey, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	addresses := i.getRoutes().getIssuerAddresses()
	if index := int(binary.BigEndian.Uint16(caller[:])) % max(1, len(addresses)); len(addresses) > 1 && index != i.config.ShardIndex && !i.hasKeeperFailed(addresses[index]) {
		// A caller must not be able to make the keeper look failed.
		forwardContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), ledgerTimeout)
		defer cancel()
		request.AuditorKey = caller.Bytes()
		keeper := i.getPeer(addresses[index])
		response, err := issuerclient.Call(forwardContext, i.config.Peers, keeper, apiv1connect.IssuerServiceClient.IssueAuditTickets, request)
		isRefusal := connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnavailable && connect.CodeOf(err) != connect.CodeDeadlineExceeded
		if err == nil || isRefusal {
			return response, err
		}
		i.keeperFailures.Store(addresses[index], time.Now())
	}
	return i.issueAuditTickets(ctx, caller, request)
}

// IssueSentinelTickets serves a sentinel in the issuer's own process.
func (i *Issuer) IssueSentinelTickets(ctx context.Context, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	return i.issueAuditTickets(ctx, i.config.ServiceKey.Public(), request)
}

func (i *Issuer) issueAuditTickets(ctx context.Context, caller identity.PublicKey, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	// An order without keys still costs a route in the response.
	ticketCount := 0
	for _, order := range request.GetOrders() {
		ticketCount += max(len(order.GetSubscriberKeys()), 1)
	}
	if ticketCount > issuerclient.MaxAuditTicketsPerRequest {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("request has %d tickets, limit is %d", ticketCount, issuerclient.MaxAuditTicketsPerRequest))
	}
	routes, target := i.getRoutes(), protocol.RelayID(request.GetRelayId())
	auditor := granting.Auditor{Key: caller, StartPeerCheck: func() bool { return i.startPeerCheck(routes, target) }}
	if request.GetCaseId() != 0 {
		var err error
		if auditor.SeatBudget, err = i.auditors.findSeatBudget(ctx, caller, protocol.CaseID(request.GetCaseId()), target); err != nil {
			i.tickets.WithLabelValues("refused").Inc()
			return nil, err
		}
	}
	plans, err := i.planner.PlanAuditTickets(auditor, request, routes.Routes, i.getTime())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	response := new(apiv1.IssueAuditTicketsResponse)
	for _, plan := range plans {
		batch := &apiv1.AuditTicketBatch{Route: plan.Route}
		for _, terms := range plan.Terms {
			batch.Tickets = append(batch.Tickets, ticket.NewStream(i.network, plan.Route).IssueChain(i.config.ServiceKey, terms)...)
		}
		for _, terms := range plan.ControlTerms {
			batch.ControlTickets = append(batch.ControlTickets, ticket.NewStream(i.network, plan.Route).IssueChain(i.config.ServiceKey, terms)...)
		}
		response.Batches = append(response.Batches, batch)
		i.tickets.WithLabelValues("audit").Add(float64(len(plan.Terms)))
		i.tickets.WithLabelValues("refused").Add(float64(plan.RefusedCount))
	}
	return response, nil
}

// startPeerCheck reports whether a sentinel watches the sponsor's streams. One that does not run counts as absent.
func (i *Issuer) startPeerCheck(routes *routeTable, target protocol.RelayID) (isWatched bool) {
	if i.config.OnPeerCheck != nil {
		i.config.OnPeerCheck(target)
	}
	sponsor := routes.GetOwnSponsor()
	return !sponsor.GetRestricted() && i.sentinels.hasRunningSentinel(sponsor.GetServices().GetSentinelAddresses(), traffic.GetTickInterval(i.epochLength),
		func(ctx context.Context, address string) bool {
			return i.config.Peers.CheckHandshake(ctx, i.config.ServiceKey.Public(), address)
		})
}

func (i *Issuer) hasKeeperFailed(address string) bool {
	stored, _ := i.keeperFailures.Load(address)
	failedAt, _ := stored.(time.Time)
	return time.Since(failedAt) < i.epochLength
}
