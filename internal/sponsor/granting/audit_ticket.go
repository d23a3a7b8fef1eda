package granting

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
)

// controlCount is the number of relays in a plan's route. A whole route is as large as a dozen tickets.
const controlCount = 3

// Auditor is the authenticated sender of a request for audit tickets.
type Auditor struct {
	// Key is the service key, or a relay's node key.
	Key identity.PublicKey
	// SeatBudget is a result of GetSeatBudget, or zero.
	SeatBudget AuditBudget
	// StartPeerCheck is called once if the auditor asks as a stream peer. It reports whether a sentinel watches the streams.
	StartPeerCheck func() (isWatched bool)
}

// AuditPlan answers one order. It is zero if the target does not carry the stream, or the auditor may not audit it.
type AuditPlan struct {
	// Route has what verifies the stream's frames, and up to three random relays other than the target.
	Route *apiv1.StreamRoute
	// Terms omits the RefusedCount keys that the auditor's budget does not cover.
	Terms []ticket.Terms
	// ControlTerms are those of the tickets that name a control, for the keys of a paired order that have only limited ones.
	ControlTerms []ticket.Terms
	RefusedCount int
}

// PlanAuditTickets returns a plan for each order. Audit tickets are not part of an audience.
func (p *Planner) PlanAuditTickets(auditor Auditor, request *apiv1.IssueAuditTicketsRequest, routes audience.Routes, now protocol.Timestamp) (plans []AuditPlan, err error) {
	budget, target, isSponsor := auditor.SeatBudget, request.GetRelayId(), auditor.Key == p.config.ServiceKey.Public()
	plans = make([]AuditPlan, len(request.GetOrders()))
	for index, order := range request.GetOrders() {
		route := routes[protocol.StreamID(order.GetStreamId())]
		position := slices.IndexFunc(route.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return target != 0 && relay.GetRelayId() == target })
		ownPosition := slices.IndexFunc(route.GetRelays(), func(relay *apiv1.RelayEndpoint) bool { return bytes.Equal(relay.GetNodeKey(), auditor.Key[:]) })
		if isAuditor := ownPosition >= 0 || auditor.SeatBudget.relay != 0 || isSponsor; position < 0 || !isAuditor {
			continue
		}
		if !isSponsor && budget.relay == 0 {
			peer := protocol.RelayID(route.GetRelays()[ownPosition].GetRelayId())
			budget = newPeerBudget(peer, p.config.Counter.GetDeliveries(peer), auditor.StartPeerCheck(), p.config.EpochLength)
		}
		if plans[index], err = p.planOrder(auditor.Key, budget, order, route, position, now); err != nil {
			return nil, err
		}
	}
	return plans, nil
}

func (p *Planner) planOrder(auditor identity.PublicKey, budget AuditBudget, order *apiv1.AuditTicketOrder, route *apiv1.StreamRoute, position int, now protocol.Timestamp) (AuditPlan, error) {
	stream, isSponsor := protocol.StreamID(route.GetStreamId()), auditor == p.config.ServiceKey.Public()
	target := protocol.RelayID(route.GetRelays()[position].GetRelayId())
	batchLimits, isCovered := ticket.ListBatchLimits(order.GetBatchCount())
	plan, isUnlimited := AuditPlan{Route: p.newAuditRoute(route, target)}, isSponsor && !isCovered
	var pairedControls []*apiv1.RelayEndpoint
	if order.GetIsPaired() && !isUnlimited {
		pairedControls = plan.Route.Relays[:min(len(plan.Route.Relays), audit.PairedControlCount)]
	}
	batchCount := slices.Max(batchLimits) + uint32(len(pairedControls))*audit.ControlBatchLimit
	price := audit.GetTicketPrice(float64(p.config.Counter.GetMessagesPerEpoch(stream))/p.config.EpochLength.Seconds(), batchCount)
	// Where tokens are short, so are subscribers' tickets. The sentinel renews its own with a quarter of their life left.
	accessDuration := max(cmp.Or(p.placer.GetAccessDuration(stream), MaxTicketLifetime), 4*ticket.MinLifetime)
	if !isSponsor { // A relay keeps a ticket for up to half an epoch, and its sample needs up to another.
		accessDuration = max(accessDuration, p.config.EpochLength*3/2+ticket.MinLifetime)
	}
	for _, key := range order.GetSubscriberKeys() {
		subscriber, err := identity.NewPublicKey(key)
		if err != nil {
			return AuditPlan{}, fmt.Errorf("subscriber_keys of stream %d: %w", stream, err)
		}
		slot, expiry := p.drawAuditSlot(position, len(route.GetRelays()), order.GetBackup()), now.Add(p.drawLeaseDuration(accessDuration))
		if !isSponsor && !p.budgets.chargeTicket(budget, target, price, now) {
			plan.RefusedCount++
			continue
		}
		terms := ticket.Terms{Slot: slot, Subscriber: subscriber, Relay: target, Limits: batchLimits, IsUnlimited: isUnlimited, Expiry: expiry}
		if terms.IsUnlimited { // A subscriber's ticket names the holder of its position, also at a backup.
			terms.Relay = audience.FindLiableRelay(route, slot, false)
		}
		plan.Terms = append(plan.Terms, terms)
		for _, control := range pairedControls {
			terms.Relay, terms.Limits = protocol.RelayID(control.GetRelayId()), []uint32{audit.ControlBatchLimit}
			plan.ControlTerms = append(plan.ControlTerms, terms)
		}
	}
	return plan, nil
}

// drawAuditSlot returns a uniformly random slot whose primary, or whose first backup, is position.
func (p *Planner) drawAuditSlot(position, positionCount int, isBackup bool) protocol.Slot {
	for isBackup && positionCount > 1 {
		if slot := protocol.Slot(p.random.Uint64()); protocol.GetPositionOrder(slot, positionCount)[1] == position {
			return slot
		}
	}
	return audience.NewSlot(position, positionCount, p.random.Uint64())
}

func (p *Planner) newAuditRoute(route *apiv1.StreamRoute, target protocol.RelayID) *apiv1.StreamRoute {
	abridged := &apiv1.StreamRoute{
		StreamId: route.GetStreamId(), SponsorId: route.GetSponsorId(), Name: route.GetName(), DeadlineMs: route.GetDeadlineMs(),
		PublisherKey: route.GetPublisherKey(), FormerPublishers: route.GetFormerPublishers(), DeclaredMessagesPerS: route.GetDeclaredMessagesPerS(),
	}
	for _, position := range p.random.Perm(len(route.GetRelays())) {
		if relay := route.GetRelays()[position]; len(abridged.Relays) < controlCount && relay.GetRelayId() != 0 && relay.GetRelayId() != uint32(target) {
			abridged.Relays = append(abridged.Relays, relay)
		}
	}
	return abridged
}
