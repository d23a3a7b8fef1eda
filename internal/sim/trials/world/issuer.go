package world

import (
	"encoding/binary"
	"log/slog"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/claims"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
)

const (
	// A counter with more than maxEveryTickCount subscriptions runs only every traffic.ReadTicks, or it would triple a run's time.
	maxEveryTickCount = 100_000
	// The audiences grow in joinPassCount equal steps.
	joinPassCount = 4
	// subscribersPerIssuer is the sizing of docs/benchmarks.md.
	subscribersPerIssuer = 200_000
)

// issuer connects the cores of the sponsor's counter, as package issuer does on a real network.
type issuer struct {
	serviceKey identity.PublicKey
	planner    *granting.Planner
	counter    *audience.Counter
	claims     *claims.Store
	routes     audience.Routes
	// events have not reached the counter.
	events      []*apiv1.TicketEvent
	holderCount uint64
}

// holder is the latest grant of an account's one subscription. It is renewed only when it is due and its rights are needed,
// so the counter is told that each grant outlasts the run.
type holder struct {
	id                                               uint64
	slot                                             protocol.Slot
	renewAt, expiry                                  protocol.Timestamp
	relay                                            protocol.RelayID
	minReceiptMillionths                             uint32
	isBilled, usesWebSocket, isBestEffort, mayReport bool
}

func (h *holder) getKey() (key identity.PublicKey) {
	binary.BigEndian.PutUint64(key[:], h.id)
	return key
}

func (h *holder) getTicket(of *stream) *apiv1.Ticket {
	return &apiv1.Ticket{
		StreamId: uint32(of.id), SubscriberKey: h.getKey().Bytes(), Slot: uint64(h.slot), ExpiresAtMs: int64(h.expiry), RelayId: uint32(h.relay), BestEffort: h.isBestEffort,
	}
}

func (w *world) countIssuers() int { return max(1, w.scenario.Subscribers.Count/subscribersPerIssuer) }

func (w *world) createIssuer() {
	serviceKey := identity.NewKeyFromSeed(deriveKey("service", int(w.seed)))
	counter := audience.NewCounter(audience.Limits{
		MaxSubscriptions: granting.DefaultMaxSubscriptions, MaxAccountSubscriptions: granting.DefaultMaxAccountSubscriptions, CountedDuration: genesis.GetMaxLeaseDuration(w.epochLength),
	})
	w.issuer = issuer{
		serviceKey: serviceKey.Public(), counter: counter, routes: audience.Routes{},
		planner: granting.NewPlanner(granting.Config{ServiceKey: serviceKey, EpochLength: w.epochLength, Counter: counter, Random: w.seed.DeriveNamed("issuer").NewRandom()}),
		claims:  claims.NewStore(claims.Config{Parameters: genesis.NewParameters(w.epochLength), MaxReceipts: granting.DefaultMaxSubscriptions, Logger: slog.New(slog.DiscardHandler)}),
	}
}

// joinAudiences lets the issuer place every regular subscriber. As on real processes, all streams fill at once and before any rate
// is reported, so the rights of the first leases are those of a small and idle audience.
func (w *world) joinAudiences() {
	w.issuer.counter.SetCounting(true, w.getTimestamp())
	w.readTraffic()
	for pass := range joinPassCount {
		for index := range w.streams {
			joined := &w.streams[index]
			for range (joined.SubscriberCount + (pass+index)%joinPassCount) / joinPassCount {
				added := w.newHolder(w.random.Float64() < w.scenario.Subscribers.BilledFraction)
				w.planGrant(joined, &added, nil)
				held := &joined.positions[protocol.GetPrimaryPosition(added.slot, len(joined.positions))]
				held.holders = append(held.holders, added)
			}
			w.sendEvents()
		}
	}
}

func (w *world) newHolder(isBilled bool) holder {
	w.issuer.holderCount++
	return holder{id: w.issuer.holderCount, isBilled: isBilled, usesWebSocket: w.random.Float64() < w.scenario.Subscribers.WebSocketFraction}
}

// joinPosition tries new accounts until one draws held, as an attacker can.
func (w *world) joinPosition(held *position, isBilled bool) holder {
	added, positions := w.newHolder(isBilled), held.stream.positions
	for ; ; added.id = w.issuer.holderCount {
		slot, _ := w.issuer.planner.DrawForAccount(audience.AccountID(added.id), held.stream.scope, w.getTimestamp())
		if &positions[protocol.GetPrimaryPosition(slot, len(positions))] == held {
			break
		}
		w.issuer.holderCount++
	}
	w.sendEvents(uint32(held.stream.id))
	w.planGrant(held.stream, &added, nil)
	return added
}

func (w *world) releaseTicket(held *position, leaver *holder) {
	w.issuer.events = append(w.issuer.events, audience.NewRelease(leaver.getTicket(held.stream), w.getTimestamp()))
}

// renewIfDue returns renewed.
func (w *world) renewIfDue(held *position, renewed *holder) *holder {
	if w.getTimestamp() >= renewed.renewAt {
		w.sendEvents(uint32(held.stream.id))
		w.planGrant(held.stream, renewed, renewed.getTicket(held.stream))
	}
	return renewed
}

func (w *world) planGrant(granted *stream, receiver *holder, previous *apiv1.Ticket) {
	request := granting.Request{
		Route: w.issuer.routes[granted.id], Scope: granted.scope, Subscriber: receiver.getKey(), Account: audience.AccountID(receiver.id),
		AccessDuration: granting.MaxTicketLifetime, UsesWebSocket: receiver.usesWebSocket, Previous: previous, Now: w.getTimestamp(),
	}
	if receiver.isBilled {
		request.WithholdingLimit = w.withholdingLimit
	}
	plan := w.issuer.planner.PlanGrant(request)
	receiver.slot, receiver.relay, receiver.isBestEffort = plan.Terms.Slot, plan.Terms.Relay, plan.Terms.IsBestEffort
	receiver.renewAt, receiver.expiry, receiver.mayReport, receiver.minReceiptMillionths = plan.RenewAt, plan.Terms.LongExpiry, plan.MayReport, plan.MinReceiptMillionths
	plan.Event.ExpiresAtMs = int64(receiver.expiry)
	w.issuer.events = append(w.issuer.events, plan.Event)
}

// sendEvents exchanges the events for the terms of their streams and of streamIDs.
func (w *world) sendEvents(streamIDs ...uint32) {
	i := &w.issuer
	i.planner.ApplyTerms(i.counter.CountTicketEvents(&apiv1.CountTicketEventsRequest{Events: i.events, StreamIds: streamIDs}, i.routes), nil, 1)
	i.events = i.events[:0]
}

func (w *world) readTraffic() {
	records := make([]*apiv1.Stream, len(w.streams))
	for index := range records {
		records[index] = figures.GetStream(w.ledger, w.streams[index].id)
	}
	w.issuer.counter.SetReported(records, w.issuer.routes)
}

// startIssuer reports the audiences now, and then runs the ticks.
func (w *world) startIssuer() {
	interval, tick, tickStep := traffic.GetTickInterval(w.epochLength), 0, 1
	if w.audience.CountSubscriptions() > maxEveryTickCount {
		tickStep = traffic.ReadTicks
	}
	w.runIssuerTick(tick)
	w.scheduleEvery(w.now+interval*3/2, interval*time.Duration(tickStep), func() {
		if tick%traffic.ReadTicks == 0 {
			w.readTraffic()
		}
		tick += tickStep
		w.runIssuerTick(tick)
	})
}

func (w *world) runIssuerTick(tick int) {
	i, now := &w.issuer, w.getTimestamp()
	w.sendEvents()
	i.planner.RunTick(i.routes, now)
	i.claims.RunTick(i.counter, i.routes, w.ledger.GetStatus(), now)
	for batch := range slices.Chunk(i.counter.ListDueReports(tick, i.routes), traffic.MaxReportSize) {
		w.applyRequired(w.sponsorKey, transaction.NewBody(&apiv1.ReportAudiences{Audiences: batch}))
		i.counter.MarkReported(batch)
		for _, report := range batch {
			for index, count := range report.SubscriberCounts {
				w.streams[report.StreamId-1].positions[index].reportedCount = int(count)
			}
		}
	}
	for _, batch := range i.claims.ListBatches() {
		body := transaction.NewBody(batch)
		w.countAudit(SpenderWithholding, 2, float64(body.SizeVT()))
		w.applyRequired(w.sponsorKey, body)
		i.claims.RemoveBatch(batch)
	}
}

// sendWithholdingReceipt ignores a refusal, as a subscriber does.
func (w *world) sendWithholdingReceipt(held *position, sender *holder, loss ticket.EpochLoss, relay protocol.RelayID, epochIndex int, duration time.Duration) {
	if loss.LossCount+loss.OutageCount == 0 {
		return
	}
	receipt := loss.DrawReceipt(w.renewIfDue(held, sender).minReceiptMillionths, w.random.Float64())
	if receipt == nil {
		return
	}
	callCount := 1
	if w.random.IntN(w.countIssuers()) > 0 { // Another issuer passes it on to the counter.
		callCount++
	}
	w.countAudit(SpenderWithholding, 2*callCount, float64(callCount*receiptSize))
	w.unchargedReceiptCount += uint64(callCount)
	receipt.Ticket, receipt.RelayId, receipt.Epoch, receipt.DurationMs = sender.getTicket(held.stream), uint32(relay), uint64(epochIndex+1), duration.Milliseconds()
	if len(w.issuer.events) > 0 {
		w.sendEvents()
	}
	_ = w.issuer.claims.AcceptReceipt(w.issuer.counter, receipt, sender.getKey(), w.issuer.routes[held.stream.id], launchTime, w.getTimestamp())
}

// issueTickets treats a juror outside the court as the sponsor, which has no budget at the issuer.
func (w *world) issueTickets(caller *auditor, fetch audit.FetchTickets) audit.TicketsFetched {
	fetched := audit.TicketsFetched{Request: fetch, Tickets: make([]audit.Ticket, len(fetch.Orders))}
	sender := granting.Auditor{Key: w.issuer.serviceKey, StartPeerCheck: func() bool { return len(w.sentinels) > 0 }}
	if caller.host != nil && caller.handleBody == nil {
		var isSeated bool
		sender.Key = caller.host.nodeKey
		if sender.SeatBudget, isSeated = granting.GetSeatBudget(w.ledger.GetCourt().GetCase(fetch.Case), caller.host.id, fetch.Relay); fetch.Case != 0 && !isSeated {
			return fetched
		}
	}
	for index, order := range fetch.Orders {
		subscriberID := w.random.Uint64()
		if plan := w.planAuditTicket(sender, fetch, order, subscriberID); len(plan.Terms) > 0 {
			fetched.Tickets[index] = audit.Ticket{Credential: subscriberID, Series: listUnsignedTickets(plan.Terms), ControlTickets: listUnsignedTickets(plan.ControlTerms)}
			for _, control := range plan.Route.Relays {
				fetched.Tickets[index].Controls = append(fetched.Tickets[index].Controls, protocol.RelayID(control.RelayId))
			}
		}
	}
	return fetched
}

func listUnsignedTickets(chains []ticket.Terms) (tickets []*apiv1.Ticket) {
	for _, terms := range chains {
		for _, stage := range terms.ListStages() {
			tickets = append(tickets, &apiv1.Ticket{RelayId: uint32(terms.Relay), BatchLimit: stage.BatchLimit})
		}
	}
	return tickets
}

func (w *world) planAuditTicket(sender granting.Auditor, fetch audit.FetchTickets, order audit.TicketOrder, subscriberID uint64) granting.AuditPlan {
	var subscriberKey identity.PublicKey
	binary.BigEndian.PutUint64(subscriberKey[:], subscriberID)
	ordered := &apiv1.AuditTicketOrder{
		StreamId: order.Stream.StreamId, Backup: order.IsBackup, BatchCount: order.GetBatchCount(), IsPaired: order.IsPaired(), SubscriberKeys: [][]byte{subscriberKey.Bytes()},
	}
	if sender.Key == w.issuer.serviceKey {
		ordered.BatchCount = math.MaxUint32
	}
	request := &apiv1.IssueAuditTicketsRequest{RelayId: uint32(fetch.Relay), CaseId: uint64(fetch.Case), Orders: []*apiv1.AuditTicketOrder{ordered}}
	plans, err := w.issuer.planner.PlanAuditTickets(sender, request, w.issuer.routes, w.getTimestamp())
	if w.recordFailure(err); err != nil {
		return granting.AuditPlan{}
	}
	return plans[0]
}
