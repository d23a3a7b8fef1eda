package issuer

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuerclient"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/transport"
)

// controlCount is the number of relays in a batch's route. A whole route is as large as a dozen tickets.
const controlCount = 3

// IssueAuditTickets implements the RPC of that name. Audit tickets take no lease and are not part of an audience, so
// every issuer issues them for all of the sponsor's streams.
func (i *Issuer) IssueAuditTickets(ctx context.Context, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	caller, err := transport.GetCallerKey(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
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
	target, isSeated := protocol.RelayID(request.GetRelayId()), request.GetCaseId() != 0
	if isSeated {
		if err := i.auditors.checkSeat(ctx, caller, protocol.CaseID(request.GetCaseId()), target); err != nil {
			i.tickets.WithLabelValues("refused").Inc()
			return nil, err
		}
	}
	routes, response := i.getRoutes(), new(apiv1.IssueAuditTicketsResponse)
	for _, order := range request.GetOrders() {
		route, batch := routes.Routes[protocol.StreamID(order.GetStreamId())], new(apiv1.AuditTicketBatch)
		response.Batches = append(response.Batches, batch)
		position := slices.IndexFunc(route.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return target != 0 && relay.GetRelayId() == uint32(target) })
		isPeer := slices.ContainsFunc(route.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return bytes.Equal(relay.GetNodeKey(), caller[:]) })
		if isAuditor := isPeer || isSeated || caller == i.config.ServiceKey.Public(); position < 0 || !isAuditor {
			continue
		}
		batch.Route = newAuditRoute(route, target)
		var err error
		if batch.Tickets, err = i.signAuditTickets(caller, order, route, position, len(routes.getIssuerAddresses())); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	return response, nil
}

func (i *Issuer) signAuditTickets(caller identity.PublicKey, order *apiv1.AuditTicketOrder, route *apiv1.StreamRoute, position, issuerCount int) (tickets []*apiv1.Ticket, err error) {
	stream, target, now := ticket.NewStream(i.network, route), route.GetRelays()[position], i.getTime()
	limit := int(auditCapacityShare*float64(protocol.GetRelayCapacity(target.GetCapacity()))) / max(1, issuerCount)
	// Where tokens are short, so are subscribers' tickets. A sample needs a ticket for up to an epoch.
	accessDuration := max(i.audiences.getAccessDuration(stream.ID), i.epochLength*3/2+minTicketLifetime)
	for _, key := range order.GetSubscriberKeys() {
		subscriber, err := identity.NewPublicKey(key)
		if err != nil {
			return nil, fmt.Errorf("subscriber_keys of stream %d: %w", stream.ID, err)
		}
		expiry := now.Add(min(accessDuration, drawLeaseDuration(i.epochLength)))
		if caller != i.config.ServiceKey.Public() &&
			!i.auditTickets.admitTicket(protocol.RelayID(target.GetRelayId()), limit, auditTicket{auditorStream{caller, stream.ID}, expiry}) {
			i.tickets.WithLabelValues("refused").Inc()
			break
		}
		tickets = append(tickets, stream.Issue(i.config.ServiceKey, drawAuditSlot(position, len(route.GetRelays()), order.GetBackup()), subscriber, expiry))
		i.tickets.WithLabelValues("audit").Inc()
	}
	return tickets, nil
}

// drawAuditSlot returns a uniformly random slot whose primary, or whose first backup, is position.
func drawAuditSlot(position, positionCount int, isBackup bool) protocol.Slot {
	for isBackup && positionCount > 1 {
		if slot := protocol.Slot(rand.Uint64()); protocol.GetPositionOrder(slot, positionCount)[1] == position {
			return slot
		}
	}
	return drawSlot(position, positionCount)
}

// newAuditRoute returns what verifies the frames of route, with up to controlCount random relays other than target.
func newAuditRoute(route *apiv1.StreamRoute, target protocol.RelayID) *apiv1.StreamRoute {
	abridged := &apiv1.StreamRoute{
		StreamId: route.GetStreamId(), SponsorId: route.GetSponsorId(), Name: route.GetName(), DeadlineMs: route.GetDeadlineMs(),
		PublisherKey: route.GetPublisherKey(), PreviousPublisherKey: route.GetPreviousPublisherKey(), DeclaredMessagesPerS: route.GetDeclaredMessagesPerS(),
	}
	for _, position := range rand.Perm(len(route.GetRelays())) {
		if relay := route.GetRelays()[position]; len(abridged.Relays) < controlCount && relay.GetRelayId() != 0 && relay.GetRelayId() != uint32(target) {
			abridged.Relays = append(abridged.Relays, relay)
		}
	}
	return abridged
}
