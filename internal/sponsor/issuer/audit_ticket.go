package issuer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// controlCount is the number of relays in a batch's route. A whole route is as large as a dozen tickets.
const controlCount = 3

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
	if index := int(binary.BigEndian.Uint16(caller[:])) % max(1, len(addresses)); len(addresses) > 1 && index != i.config.ShardIndex && !i.budgets.hasKeeperFailed(addresses[index], i.epochLength) {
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
		i.budgets.keeperFailures.Store(addresses[index], time.Now())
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
	target, isSeated, isSponsor := protocol.RelayID(request.GetRelayId()), request.GetCaseId() != 0, caller == i.config.ServiceKey.Public()
	var budget auditBudget
	var err error
	if isSeated {
		if budget, err = i.auditors.findSeatBudget(ctx, caller, protocol.CaseID(request.GetCaseId()), target); err != nil {
			i.tickets.WithLabelValues("refused").Inc()
			return nil, err
		}
	}
	routes, response := i.getRoutes(), new(apiv1.IssueAuditTicketsResponse)
	for _, order := range request.GetOrders() {
		route, batch := routes.Routes[protocol.StreamID(order.GetStreamId())], new(apiv1.AuditTicketBatch)
		response.Batches = append(response.Batches, batch)
		position := slices.IndexFunc(route.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return target != 0 && relay.GetRelayId() == uint32(target) })
		callerPosition := slices.IndexFunc(route.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return bytes.Equal(relay.GetNodeKey(), caller[:]) })
		if isAuditor := callerPosition >= 0 || isSeated || isSponsor; position < 0 || !isAuditor {
			continue
		}
		if !isSponsor && budget.relay == 0 {
			budget = i.getPeerBudget(routes, protocol.RelayID(route.GetRelays()[callerPosition].GetRelayId()))
			if i.config.OnPeerCheck != nil {
				i.config.OnPeerCheck(target)
			}
		}
		batch.Route = newAuditRoute(route, target)
		if batch.Tickets, err = i.signAuditTickets(caller, budget, order, route, position); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
	}
	return response, nil
}

func (i *Issuer) signAuditTickets(caller identity.PublicKey, budget auditBudget, order *apiv1.AuditTicketOrder, route *apiv1.StreamRoute, position int) (tickets []*apiv1.Ticket, err error) {
	stream, now, isSponsor := ticket.NewStream(i.network, route), i.getTime(), caller == i.config.ServiceKey.Public()
	target, capacity := protocol.RelayID(route.GetRelays()[position].GetRelayId()), protocol.GetRelayCapacity(route.GetRelays()[position].GetCapacity())
	keyLimit := int(capacity) * (100 - rules.SubscriberCapacityPercent) / 100 / max(1, len(route.GetIssuerAddresses()))
	batchLimits, isCovered := ticket.ListBatchLimits(order.GetBatchCount())
	price := i.getTicketPrice(stream.ID, slices.Max(batchLimits))
	// Where tokens are short, so are subscribers' tickets. The sentinel renews its own with a quarter of their life left.
	accessDuration := max(cmp.Or(i.placer.GetAccessDuration(stream.ID), MaxTicketLifetime), 4*minTicketLifetime)
	if !isSponsor { // A relay keeps a ticket for up to half an epoch, and its sample needs up to another.
		accessDuration = max(accessDuration, i.epochLength*3/2+minTicketLifetime)
	}
	for _, key := range order.GetSubscriberKeys() {
		subscriber, err := identity.NewPublicKey(key)
		if err != nil {
			return nil, fmt.Errorf("subscriber_keys of stream %d: %w", stream.ID, err)
		}
		slot, expiry := drawAuditSlot(position, len(route.GetRelays()), order.GetBackup()), now.Add(min(accessDuration, drawLeaseDuration(i.epochLength)))
		admitTicket := func() bool {
			return i.auditTickets.admitTicket(target, keyLimit, auditKey{auditorStream{caller, stream.ID}, subscriber}, expiry)
		}
		if !isSponsor && !i.budgets.chargeTicket(budget, price, now, admitTicket) {
			i.tickets.WithLabelValues("refused").Inc()
			continue
		}
		terms := ticket.Terms{Slot: slot, Subscriber: subscriber, Relay: target, Limits: batchLimits, IsUnlimited: isSponsor && !isCovered, Expiry: expiry}
		if terms.IsUnlimited { // A subscriber's ticket names the holder of its position, also at a backup.
			terms.Relay = audience.FindLiableRelay(route, slot, false)
		}
		tickets = append(tickets, stream.IssueChain(i.config.ServiceKey, terms)...)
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
	return audience.NewSlot(position, positionCount, rand.Uint64())
}

// newAuditRoute returns what verifies the frames of route, with up to controlCount random relays other than target.
func newAuditRoute(route *apiv1.StreamRoute, target protocol.RelayID) *apiv1.StreamRoute {
	abridged := &apiv1.StreamRoute{
		StreamId: route.GetStreamId(), SponsorId: route.GetSponsorId(), Name: route.GetName(), DeadlineMs: route.GetDeadlineMs(),
		PublisherKey: route.GetPublisherKey(), FormerPublishers: route.GetFormerPublishers(), DeclaredMessagesPerS: route.GetDeclaredMessagesPerS(),
	}
	for _, position := range rand.Perm(len(route.GetRelays())) {
		if relay := route.GetRelays()[position]; len(abridged.Relays) < controlCount && relay.GetRelayId() != 0 && relay.GetRelayId() != uint32(target) {
			abridged.Relays = append(abridged.Relays, relay)
		}
	}
	return abridged
}
