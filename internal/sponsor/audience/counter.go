// Package audience has both sides of counting a sponsor's subscribers, and reads no clock. Each issuer places grants with
// a Placer, which holds no subscription. One issuer's Counter takes the ticket events of all grants, and gives the placers
// their terms, the ledger its audiences, and withholding its loads.
package audience

import (
	"maps"
	"slices"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/weighting"
)

const (
	// startsPerSubscription bounds an account's new subscriptions of a stream in one Limits.CountedDuration, as a multiple
	// of its limit.
	startsPerSubscription = 16
	// heldPerSubscription bounds its unexpired ones likewise. It is what an account can start in that time after an idle
	// one, so the subscriptions of killed subscribers alone do not exceed it.
	heldPerSubscription = 2 * startsPerSubscription
)

// Routes holds a sponsor's open streams.
type Routes = map[protocol.StreamID]*apiv1.StreamRoute

// Limits configure a Counter.
type Limits struct {
	// MaxSubscriptions bounds the memory. Past it no relay has room.
	MaxSubscriptions int
	// MaxAccountSubscriptions bounds one account's subscriptions that count on one stream.
	MaxAccountSubscriptions int
	// CountedDuration is the longest time for which a subscription counts without a renewal.
	CountedDuration time.Duration
}

// Counter holds a sponsor's audiences. On standby it holds only the ledger's figures. It is safe for concurrent use.
type Counter struct {
	limits Limits

	mutex      sync.Mutex
	isCounting bool
	audiences  map[protocol.StreamID]*streamAudience
	// subscriptionCount and loads are exact at each tick, and only rise in between.
	subscriptionCount int
	loads             map[protocol.RelayID]*RelayLoad
	// quotas has the relays that the sponsor shares with another.
	quotas    map[protocol.RelayID]int
	isBilling bool
	freeLimit weighting.FreeLimit
	// maxAccessDuration is the longest on any stream, and stands for the streams without subscribers.
	maxAccessDuration time.Duration
	// meanRelayDeliveries is per epoch.
	meanRelayDeliveries float64
	// reported holds the ledger's figures for each of the sponsor's streams; nil until they are first read.
	reported map[protocol.StreamID]reportedTraffic
	changes  changeLog
	inheritance
}

// NewCounter returns a Counter on standby.
func NewCounter(limits Limits) *Counter {
	return &Counter{limits: limits, audiences: map[protocol.StreamID]*streamAudience{}, loads: map[protocol.RelayID]*RelayLoad{}}
}

func (c *Counter) openAudienceLocked(route *apiv1.StreamRoute) *streamAudience {
	stream := protocol.StreamID(route.GetStreamId())
	if c.audiences[stream] == nil {
		c.audiences[stream] = &streamAudience{subscriptions: map[identity.PublicKey]*subscription{}, accounts: map[AccountID]*account{}, changeLog: &c.changes}
	}
	c.audiences[stream].setPositionCount(len(route.GetRelays()))
	return c.audiences[stream]
}

// visitAudiences holds the mutex during each call of visit, and releases it between them, because there are millions of
// subscriptions.
func (c *Counter) visitAudiences(visit func(protocol.StreamID, *streamAudience)) {
	c.mutex.Lock()
	streams := slices.Sorted(maps.Keys(c.audiences))
	c.mutex.Unlock()
	for _, stream := range streams {
		c.mutex.Lock()
		if a := c.audiences[stream]; a != nil {
			visit(stream, a)
		}
		c.mutex.Unlock()
	}
}

// CountTicketEvents returns the terms of the streams that request names. It ignores a ticket event of a stream that is not in routes.
func (c *Counter) CountTicketEvents(request *apiv1.CountTicketEventsRequest, routes Routes) *apiv1.CountTicketEventsResponse {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	streamIDs, blocked := slices.Clone(request.GetStreamIds()), map[streamAccount]protocol.Timestamp{}
	for _, event := range request.GetEvents() {
		route := routes[protocol.StreamID(event.GetStreamId())]
		subscriber, err := identity.NewPublicKey(event.GetSubscriberKey())
		if err != nil || len(route.GetRelays()) == 0 || !c.isCounting {
			continue
		}
		if event.GetIsRelease() {
			c.openAudienceLocked(route).countRelease(subscriber, event)
			continue
		}
		streamIDs = append(streamIDs, event.GetStreamId())
		if until := c.countGrantLocked(route, subscriber, event); until > 0 {
			blocked[streamAccount{protocol.StreamID(event.GetStreamId()), AccountID(event.GetAccount())}] = until
		}
	}
	slices.Sort(streamIDs)
	response := c.listTermsLocked(slices.Compact(streamIDs), routes)
	for key, until := range blocked {
		response.BlockedAccounts = append(response.BlockedAccounts, &apiv1.BlockedAccount{StreamId: uint32(key.stream), Account: uint64(key.account), UntilMs: int64(until)})
	}
	return response
}

// countGrantLocked returns the time before which the account may start no further subscription of the stream, or 0.
func (c *Counter) countGrantLocked(route *apiv1.StreamRoute, subscriber identity.PublicKey, event *apiv1.TicketEvent) (blockedUntil protocol.Timestamp) {
	a, seen := c.openAudienceLocked(route), newSubscription(event)
	held, previous := a.subscriptions[subscriber], event.GetPreviousTicket()
	switch {
	case held == nil && c.subscriptionCount >= c.limits.MaxSubscriptions:
		return 0
	case held == nil:
	case seen.seenAt < held.seenAt || seen.seenAt == held.seenAt && (held.isReleased || seen.expiresAt == held.expiresAt && seen.slot == held.slot):
		return 0
	case held.account != seen.account && previous == nil && held.expiresAt > seen.seenAt:
		return 0 // A relay sees its subscribers' keys, and could otherwise void their right to withhold with a free account.
	}
	if a.accounts[seen.account] == nil {
		a.accounts[seen.account] = new(account)
	}
	if previous != nil {
		seen.followTicket(previous, held)
		seen.isResumed = seen.isResumed || held == nil && seen.coveredSince == 0 && (!c.hasInherited || a.removeInherited(protocol.Slot(previous.GetSlot())))
	}
	holder := a.accounts[seen.account]
	if held != nil && held.account == seen.account {
		seen.inheritState(held)
	} else if held != nil || previous == nil || seen.coveredSince > 0 { // An earlier counter has charged the others.
		holder.startsPaidAt = max(holder.startsPaidAt, seen.seenAt.Time().UnixNano()) + int64(c.getStartInterval()) // It may pass the limit: the ticket is signed.
	}
	if held != nil { // The time that the key has claimed is gone, whichever account it has.
		seen.claims = held.claims
	}
	c.moveLoadLocked(a, route, held, seen)
	c.isBilling = c.isBilling || seen.isBilled()
	a.addSubscription(subscriber, seen, c.limits.MaxAccountSubscriptions)
	if held == nil {
		c.subscriptionCount++
	}
	return c.getBlockEnd(holder, seen.seenAt)
}

func newSubscription(event *apiv1.TicketEvent) *subscription {
	seenAt, expiresAt := protocol.Timestamp(event.GetTimeMs()), protocol.Timestamp(event.GetExpiresAtMs())
	return &subscription{
		slot: protocol.Slot(event.GetSlot()), drawnSlot: protocol.Slot(event.GetDrawnSlot()), account: AccountID(event.GetAccount()),
		withholdingLimit: event.GetWithholdingLimit(), seenAt: seenAt, expiresAt: expiresAt, accessDuration: time.Duration(event.GetAccessMs()) * time.Millisecond,
		isBestEffort: event.GetBestEffort(), usesWebSocket: event.GetWebsocket(), receiptRightProbability: event.GetReceiptRightProbability(),
		primaries: primaries{primary: protocol.RelayID(event.GetRelayId()), primarySince: seenAt, ticketExpiresAt: expiresAt},
	}
}

// followTicket continues the history of held, which is nil if the counter has not seen the grant of previous.
func (s *subscription) followTicket(previous *apiv1.Ticket, held *subscription) {
	var history primaries
	previousExpiry := protocol.Timestamp(previous.GetExpiresAtMs())
	if held != nil {
		history, s.coveredSince, s.isResumed = held.primaries, held.coveredSince, held.isResumed
		history.observeTicket(previousExpiry)
	}
	history.setPrimary(s.primary, s.seenAt)
	if history.ticketExpiresAt = s.expiresAt; s.expiresAt == previousExpiry {
		history.ticketExpiresAt = 0
	}
	if s.primaries = history; previous.GetBestEffort() || previousExpiry <= s.seenAt {
		s.coveredSince = s.seenAt
	}
}

// inheritState takes the earlier ticket event of the same key and account.
func (s *subscription) inheritState(held *subscription) {
	s.billedWeight, held.successor = held.billedWeight, s
	if s.receiptRightProbability == 0 { // A receipt may follow the renewal that ends its right.
		s.receiptRightProbability = held.receiptRightProbability
	}
	if s.slot == held.slot && s.isBestEffort == held.isBestEffort { // The earlier ticket stays valid when a shorter token renews it.
		s.drawnSlot, s.expiresAt = held.drawnSlot, max(held.expiresAt, s.expiresAt)
	}
}

// getStartInterval returns the time in which an account earns one new subscription of a stream. It can save those of Limits.CountedDuration.
func (c *Counter) getStartInterval() time.Duration {
	return c.limits.CountedDuration / time.Duration(startsPerSubscription*c.limits.MaxAccountSubscriptions)
}

// getBlockEnd returns 0 if holder may start another subscription.
func (c *Counter) getBlockEnd(holder *account, now protocol.Timestamp) protocol.Timestamp {
	delay := time.Duration(holder.startsPaidAt-now.Time().UnixNano()) + c.getStartInterval() - c.limits.CountedDuration
	if holder.heldCount >= heldPerSubscription*c.limits.MaxAccountSubscriptions {
		delay = max(delay, c.limits.CountedDuration) // By then one has expired, or a renewal has extended the block.
	}
	if delay <= 0 {
		return 0
	}
	return now.Add(delay)
}

// countRelease stops counting the holder of a genuine ticket.
func (a *streamAudience) countRelease(subscriber identity.PublicKey, event *apiv1.TicketEvent) {
	slot, seenAt := protocol.Slot(event.GetSlot()), protocol.Timestamp(event.GetTimeMs())
	if held := a.subscriptions[subscriber]; held != nil {
		held.seenAt = max(held.seenAt, seenAt)
		a.releaseSubscription(held)
	} else if !event.GetBestEffort() && a.removeInherited(slot) { // The released subscription makes a repeated release harmless.
		a.subscriptions[subscriber] = &subscription{slot: slot, seenAt: seenAt, expiresAt: protocol.Timestamp(event.GetExpiresAtMs()), isReleased: true}
		a.getPosition(slot).ReleasedCount++
	}
}
