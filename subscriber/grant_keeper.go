package subscriber

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/timer"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// minGrantInterval is the first delay between two ticket requests. It doubles while they change nothing.
	minGrantInterval = 250 * time.Millisecond
	// maxUrgentGrantInterval, or T/20 as for dials of the primary, bounds that delay while delivery depends on a new grant.
	// Otherwise the bound is T/4.
	maxUrgentGrantInterval = 5 * time.Second
)

// renewalState paces the requests for grants.
type renewalState struct {
	// requestedAt is the end of the last request, and err its result.
	requestedAt time.Time
	err         error
	// startedAt is the start of the latest request, which reads the token.
	startedAt time.Time
	// attemptCount counts consecutive requests that failed, or came early and changed nothing.
	attemptCount int
	// isRefreshDue is true after a fault that a changed route or key would explain.
	isRefreshDue, isUrgent bool
	// timer is nil before the first grant, and has fired during a request.
	timer           *time.Timer
	longTicketTimer *timer.Timer
}

func (s *Subscription) requestGrant(ctx context.Context) (*apiv1.Grant, error) {
	token, err := s.request.getToken(ctx)
	if err != nil {
		return nil, err
	}
	return s.issuer.RequestGrant(ctx, token)
}

func (s *Subscription) requestFirstGrant(ctx context.Context) (*apiv1.Grant, error) {
	var lastErr error
	for attempt := 0; ; attempt++ {
		message, err := s.requestGrant(ctx)
		if err == nil || findRefusal(err) != nil {
			return message, err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := retry.Sleep(ctx, max(retry.GetDelay(attempt, minGrantInterval, maxUrgentGrantInterval), s.issuer.GetRetryDelay())); err != nil {
			return nil, fmt.Errorf("%w: no ticket: %w", err, lastErr)
		}
		s.logger.Warn("ticket request failed; retrying", "error", lastErr)
	}
}

// scheduleRenewals renews the grant until the subscription ends. No goroutine waits meanwhile.
func (s *Subscription) scheduleRenewals() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasEnded {
		s.renewal.timer = time.AfterFunc(s.getRenewalTimeLocked().Sub(s.getTime()), func() {
			s.mutex.Lock()
			s.renewal.startedAt = s.getTime()
			s.issuer.MissingKey.Store(uint64(s.queue.getAwaitedKey()))
			s.mutex.Unlock()
			s.applyGrant(s.requestGrant(s.lifetime))
			s.scheduleRenewals()
		})
	}
}

func (r *renewalState) stopTimer() (wasScheduled bool) { return r.timer != nil && r.timer.Stop() }

func (s *Subscription) getRenewalTimeLocked() time.Time {
	renewal, limit := &s.renewal, max(s.grant.epochLength/4, time.Second)
	if renewal.isUrgent {
		limit = min(max(s.grant.epochLength/20, time.Second), maxUrgentGrantInterval)
	}
	earliest := renewal.requestedAt.Add(max(retry.GetDelay(renewal.attemptCount, minGrantInterval, limit), s.issuer.GetRetryDelay()))
	if dueAt := s.grant.convertTime(s.grant.GetRenewAtMs()); !renewal.isRefreshDue && dueAt.After(earliest) {
		return dueAt
	}
	return earliest
}

// refreshGrantLocked asks for a grant before its renewal is due.
func (s *Subscription) refreshGrantLocked(isUrgent bool) {
	if renewal := &s.renewal; !renewal.isRefreshDue || isUrgent && !renewal.isUrgent {
		renewal.isRefreshDue, renewal.isUrgent = true, isUrgent
		if renewal.stopTimer() {
			renewal.timer.Reset(s.getRenewalTimeLocked().Sub(s.getTime()))
		}
	}
}

// applyGrant takes the result of a request. After a refusal of the token the present tickets serve until they expire,
// and only the refusal of a token that was read after that is final.
func (s *Subscription) applyGrant(message *apiv1.Grant, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasEnded {
		return
	}
	now := s.getTime()
	if err == nil && s.renewal.err != nil {
		s.renewal.attemptCount = 0 // Routes change again when a partition ends.
	}
	s.renewal.requestedAt, s.renewal.err = now, err
	s.renewal.attemptCount++
	if err != nil && !errors.Is(err, ErrUnknownStream) {
		s.queue.missingKeySince = now // An issuer that returns needs time to obtain the secret of a replaced service key.
	}
	s.queue.notify()
	closed, hasFinalGrant := errors.AsType[*issuerclient.ClosedStreamError](err)
	switch {
	case err == nil:
		s.replaceGrantLocked(newGrant(message, now), nil)
	case hasFinalGrant:
		s.replaceGrantLocked(newGrant(closed.Grant, now), err)
	case errors.Is(err, ErrUnknownStream):
		s.endErr = cmp.Or(s.endErr, err)
		s.stepLocked(subscribercore.Event{Kind: subscribercore.EventStreamClosed})
	case errors.Is(err, issuerclient.ErrRevoked), errors.Is(err, ErrDenied) && s.renewal.startedAt.After(s.grant.getExpiry()), errors.Is(err, ErrUntrusted) && now.After(s.grant.getExpiry()):
		s.endErr = err // A closure's error would state that the remaining messages were delivered.
		s.stepLocked(subscribercore.Event{Kind: subscribercore.EventClose})
	default:
		s.logger.Warn("ticket renewal failed; retrying", "error", err, "access_ends_in", max(s.grant.getExpiry().Sub(now), 0).Round(time.Second))
	}
}

// replaceGrantLocked takes the refusal that came with the grant of a closed stream, or nil.
func (s *Subscription) replaceGrantLocked(next *grant, closure error) {
	previous, renewal := s.grant, &s.renewal
	if previous != nil {
		if next.inheritPayloadKeys(previous); closure != nil {
			next.MinReceiptMillionths = previous.GetMinReceiptMillionths()
		} else {
			next.inheritRelays(previous)
		}
		if next.GetKeepsPreviousTickets() {
			next.keepLastTicket(previous)
		}
		s.updateLastTicketsLocked(previous, next)
	}
	if !renewal.isRefreshDue || next.GetRoute().GetRouteVersion() != previous.GetRoute().GetRouteVersion() {
		renewal.attemptCount = 0
	}
	s.grant, s.endErr, renewal.isRefreshDue, renewal.isUrgent = next, closure, false, false
	s.stats.Grants++
	if previous == nil || !next.inheritTicket(previous) {
		s.showTicketLocked(next.GetTicket())
	}
	if previous == nil && s.request.AfterSequence == 0 && s.request.Since.IsZero() && !s.request.StartAtLatest { // A backlog would exceed the limits.
		s.series.Tickets, next.LimitedTickets = append(next.GetLimitedTickets(), next.GetTicket()), nil
		s.ticket = s.series.GetTicket()
	}
	renewal.longTicketTimer.Reset(next.getLongTicketTime().Sub(next.receivedAt))
	route := next.newCoreRoute(previous, s.request)
	if route.HasNewPublisherKey {
		for _, link := range s.links {
			link.hasReplacedKey = true
		}
	}
	if closure == nil || route.LastRun != nil || route.HasNewKeys || !next.hasSameRelays(previous) { // Any other route would restart the drain.
		s.setRouteLocked(route, previous)
	}
	if route.LastRun != nil && !route.LastRun.HasEnd {
		s.refreshGrantLocked(true) // A running publisher records its end when it learns of the closure.
	}
	if closure != nil {
		s.stepLocked(subscribercore.Event{Kind: subscribercore.EventStreamClosed})
	}
}

func (s *Subscription) setRouteLocked(route *subscribercore.Route, previous *grant) {
	if s.stats.PrimaryRelay = 0; len(route.Relays) > 0 {
		s.stats.PrimaryRelay = route.Relays[0]
	} else {
		s.linkErr = errors.New("no relay is assigned to the stream")
		s.refreshGrantLocked(true)
	}
	if previous != nil {
		s.formerRelays = append(previous.listRelays(), s.formerRelays...)
	}
	s.stepLocked(subscribercore.Event{Kind: subscribercore.EventRoute, Route: route})
	s.formerRelays = append([]*apiv1.RelayEndpoint(nil), slices.DeleteFunc(s.formerRelays, func(relay *apiv1.RelayEndpoint) bool {
		return !s.core.IsFormerBackup(RelayID(relay.GetRelayId()))
	})...)
}

// handleRoute follows the publisher's Route frame. It keeps a primary that remains until the next grant, because every subscriber
// gets the frame at once. A frame that does not verify is no fault: the grant may lack its key.
func (s *Subscription) handleRoute(frame wire.Frame) {
	signed, err := frame.DecodeRoute()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.grant
	if err != nil || s.endErr != nil || !wire.IsNextRoute(signed, previous, s.getTime().Add(previous.clockOffset)) || !s.client.getVerifier(previous).IsRouteSigned(frame) {
		return
	}
	if s.grant = previous.replaceRelays(signed); s.grant.hasSameRelays(previous) && signed.GetLaunchTimeMs() == previous.GetLaunchTimeMs() {
		return
	}
	s.updateLastTicketsLocked(previous, s.grant)
	route := s.grant.newCoreRoute(previous, s.request)
	if index := slices.Index(route.Relays, s.stats.PrimaryRelay); index > 0 {
		route.Relays = slices.Insert(slices.Delete(route.Relays, index, index+1), 0, s.stats.PrimaryRelay)
	} else if index < 0 {
		s.refreshGrantLocked(false) // The counter learns of the new primary, and a grant corrects a route that a stolen key has signed.
	}
	s.setRouteLocked(route, previous)
}

func (s *Subscription) showDueLongTicket() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.getTime().Before(s.grant.getLongTicketTime()) {
		s.showTicketLocked(s.grant.GetLongTicket())
	}
}

// showTicketLocked makes shown, unless it is nil, the ticket of present and future links.
func (s *Subscription) showTicketLocked(shown *apiv1.Ticket) {
	if shown == nil || shown.EqualVT(s.ticket) {
		return
	}
	s.ticket, s.series.Tickets = shown, nil
	for _, link := range s.links {
		if link.lastTicket == nil {
			link.RenewTicket(shown)
		}
	}
}

func (s *Subscription) updateLastTicketsLocked(previous, next *grant) {
	hasNewServiceKey := !slices.Equal(previous.stream.ServiceKeys, next.stream.ServiceKeys)
	for relay, link := range s.links {
		switch {
		case link.lastTicket != nil && next.findRelay(relay) != nil:
			link.lastTicket = nil
			link.RenewTicket(next.GetTicket())
		case link.lastTicket == nil && hasNewServiceKey && previous.findRelay(relay) == nil && next.findRelay(relay) == nil:
			link.lastTicket = cmp.Or(previous.GetLongTicket(), previous.GetTicket())
			link.RenewTicket(link.lastTicket)
		}
	}
}

func (s *Subscription) getTicketLocked(relay RelayID) *apiv1.Ticket {
	if link := s.links[relay]; link != nil && link.lastTicket != nil {
		return link.lastTicket
	}
	if s.ticket.GetBatchLimit() > 0 && RelayID(s.ticket.GetRelayId()) != relay {
		return s.grant.GetTicket()
	}
	return s.ticket
}

func (s *Subscription) advanceTicketLocked(header wire.Header) {
	if !s.series.ObserveHeader(header) {
		return
	}
	primary := s.links[RelayID(s.ticket.GetRelayId())]
	if s.ticket = s.series.GetTicket(); primary != nil {
		primary.RenewTicket(s.ticket)
	}
}
