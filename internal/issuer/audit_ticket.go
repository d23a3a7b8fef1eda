package issuer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuerclient"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/transport"
)

// witnessCount is the number of relays in a batch's route. A whole route is as large as a dozen tickets. When 40% of
// the relays collude, 2.6% of the batches hold no honest witness.
const witnessCount = 4

// IssueAuditTickets implements the RPC of that name. Audit tickets take no lease and are not part of an audience, so
// every shard issues them for all of the sponsor's streams.
func (i *Issuer) IssueAuditTickets(ctx context.Context, request *apiv1.IssueAuditTicketsRequest) (*apiv1.IssueAuditTicketsResponse, error) {
	caller, err := transport.GetCallerKey(ctx)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	// An order without keys still costs a route in the response.
	ticketCount := 0
	for _, order := range request.GetOrders() {
		ticketCount += max(len(order.GetSubscriberKeys()), 1)
	}
	if ticketCount > issuerclient.MaxAuditTicketsPerRequest {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("request has %d tickets, limit is %d", ticketCount, issuerclient.MaxAuditTicketsPerRequest))
	}
	if caller != i.config.ServiceKey.Public() {
		if err := i.auditors.admitRequest(ctx, caller, ticketCount); err != nil {
			i.tickets.WithLabelValues("refused").Inc()
			return nil, err
		}
	}
	response := new(apiv1.IssueAuditTicketsResponse)
	accused := protocol.RelayID(request.GetRelayId())
	for _, order := range request.GetOrders() {
		route, position := i.findPosition(protocol.StreamID(order.GetStreamId()), accused)
		if position < 0 {
			continue
		}
		batch := &apiv1.AuditTicketBatch{Route: &apiv1.StreamRoute{StreamId: order.GetStreamId()}}
		if !order.GetOmitRoute() {
			batch.Route.PublisherKey, batch.Route.Relays = route.GetPublisherKey(), drawWitnesses(route, accused)
		}
		for _, key := range order.GetSubscriberKeys() {
			subscriber, err := identity.NewPublicKey(key)
			if err != nil {
				return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("subscriber_keys of stream %d: %w", order.GetStreamId(), err))
			}
			batch.Tickets = append(batch.Tickets, i.signAuditTicket(route, position, subscriber))
		}
		response.Batches = append(response.Batches, batch)
	}
	return response, nil
}

// IssueAuditTicket serves a sentinel in the issuer's own process. It returns nil when accused does not carry stream.
func (i *Issuer) IssueAuditTicket(stream protocol.StreamID, accused protocol.RelayID, subscriber identity.PublicKey) (*apiv1.Ticket, *apiv1.StreamRoute) {
	route, position := i.findPosition(stream, accused)
	if position < 0 {
		return nil, nil
	}
	return i.signAuditTicket(route, position, subscriber), route
}

// findPosition returns position -1 when relay does not carry stream.
func (i *Issuer) findPosition(stream protocol.StreamID, relay protocol.RelayID) (route *apiv1.StreamRoute, position int) {
	route = i.getSnapshot().Routes[stream]
	return route, slices.IndexFunc(route.GetRelays(), func(endpoint *apiv1.RelayEndpoint) bool { return endpoint.GetRelayId() == uint32(relay) })
}

func (i *Issuer) signAuditTicket(route *apiv1.StreamRoute, position int, subscriber identity.PublicKey) *apiv1.Ticket {
	signed, _ := i.signTicket(protocol.StreamID(route.GetStreamId()), drawSlot(position, len(route.GetRelays())), subscriber)
	i.tickets.WithLabelValues("audit").Inc()
	return signed
}

// drawWitnesses returns up to witnessCount random relays of route other than accused.
func drawWitnesses(route *apiv1.StreamRoute, accused protocol.RelayID) []*apiv1.RelayEndpoint {
	var witnesses []*apiv1.RelayEndpoint
	for _, position := range rand.Perm(len(route.GetRelays())) {
		if relay := route.GetRelays()[position]; len(witnesses) < witnessCount && relay.GetRelayId() != 0 && relay.GetRelayId() != uint32(accused) {
			witnesses = append(witnesses, relay)
		}
	}
	return witnesses
}
