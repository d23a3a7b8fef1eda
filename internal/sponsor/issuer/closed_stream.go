package issuer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxViewDelay is the time within which a view that is in contact with the ledger has a change.
const maxViewDelay = time.Second

// closedStream is a stream that has left the view. Its relays still serve their history for the retention time.
type closedStream struct {
	id protocol.StreamID
	// route is nil if the issuer did not see the stream open.
	route *apiv1.StreamRoute
	// removedAt is when the stream left the view, or 0.
	removedAt protocol.Timestamp
	// record is nil until the ledger has confirmed the closure.
	record atomic.Pointer[apiv1.Stream]
	// requeriedAt is the Unix time, in seconds, of the last query for the end of the last run.
	requeriedAt atomic.Int64
	// isQueried belongs to confirmClosures.
	isQueried bool
}

// getPromptRemovalTime returns Grant.closure_seen_at_ms. A later removal than the closure's round explains may have been delayed by
// a partition, during which this issuer still granted the stream.
func (c *closedStream) getPromptRemovalTime(sealedAtMs, roundMs int64) int64 {
	if delayMs := int64(c.removedAt) - sealedAtMs; delayMs > 0 && delayMs <= roundMs+maxViewDelay.Milliseconds() {
		return int64(c.removedAt)
	}
	return 0
}

func (i *Issuer) recordClosure(closed *closedStream) {
	i.closedStreams.Store(closed.id, closed)
	time.AfterFunc(wire.GetRetentionTime(i.epochLength), func() { i.closedStreams.CompareAndDelete(closed.id, closed) })
}

// followRoutes reads every snapshot, so that recordClosure gets a stream's last route.
func (i *Issuer) followRoutes(ctx context.Context) {
	for range i.config.View.Follow(ctx) {
		i.getRoutes()
	}
}

// confirmClosures queries each stream that leaves the view, one at a time, so that a later outage of the ledger does not
// keep its subscriptions from ending.
func (i *Issuer) confirmClosures(ctx context.Context) {
	for range i.config.View.Follow(ctx) {
		i.getRoutes()
		for _, value := range i.closedStreams.Range {
			if closed := value.(*closedStream); !closed.isQueried && closed.record.Load() == nil {
				if _, err := i.queryClosedRecord(ctx, closed); err != nil {
					break // The next snapshot repeats it.
				}
				closed.isQueried = true
			}
		}
	}
}

// checkClosure refuses the renewal of a subscription whose stream has closed. If the issuer or the request has a route of
// the stream, it also returns a grant, with which the subscriber reads the remaining messages.
func (i *Issuer) checkClosure(ctx context.Context, routes *routeTable, request *apiv1.IssueTicketRequest, claims Claims, now protocol.Timestamp) (*apiv1.Grant, error) {
	closed := i.findClosedStream(routes, request)
	if closed == nil {
		return nil, nil
	}
	record, err := i.getClosedRecord(ctx, closed)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("stream %q has left this issuer's view of the ledger: %w", request.GetStreamName(), err))
	}
	if record == nil || record.GetSponsorId() != cmp.Or(closed.route.GetSponsorId(), routes.GetOwnSponsor().GetId()) || record.GetSettings().GetName() != request.GetStreamName() {
		return nil, nil
	}
	refusal := connect.NewError(connect.CodeNotFound, fmt.Errorf("sponsor %q has closed stream %q", routes.GetOwnSponsor().GetName(), request.GetStreamName()))
	known := closed.route
	if held := request.GetPreviousRoute(); len(held.GetRelays()) > 0 && held.GetRouteVersion() >= known.GetRouteVersion() {
		known = held
	}
	if known == nil {
		return nil, refusal
	}
	route, isFinal := applyLastKeys(known, record, routes.GetOwnSponsor())
	if grant := i.issueFinalGrant(request, claims, route, now); grant != nil && (isFinal || request.GetPreviousRoute() != nil) {
		grant.LaunchTimeMs, grant.Stale = routes.Status.GetLaunchTimeMs(), !isFinal
		grant.ClosureSeenAtMs = closed.getPromptRemovalTime(route.GetClosedAtMs(), routes.Parameters.GetRoundMs())
		return grant, refusal
	}
	return nil, refusal
}

// findClosedStream returns nil unless the stream of the request's previous ticket may have closed.
func (i *Issuer) findClosedStream(routes *routeTable, request *apiv1.IssueTicketRequest) *closedStream {
	id := protocol.StreamID(request.GetPreviousTicket().GetStreamId())
	if id == 0 || routes.Routes[id] != nil {
		return nil
	}
	if value, exists := i.closedStreams.Load(id); exists {
		if closed := value.(*closedStream); closed.route == nil || closed.route.GetName() == request.GetStreamName() {
			return closed
		}
	} else if request.GetPreviousRoute() != nil {
		return &closedStream{id: id}
	}
	return nil
}

// findLastRoute is findTicketRoute, except that it returns the last route of a stream whose closure this issuer saw.
func (i *Issuer) findLastRoute(held *apiv1.Ticket) (*apiv1.StreamRoute, error) {
	route, err := i.findTicketRoute(held)
	if value, exists := i.closedStreams.Load(protocol.StreamID(held.GetStreamId())); err != nil && exists && value.(*closedStream).route != nil {
		return value.(*closedStream).route, nil
	}
	return route, err
}

// applyLastKeys returns known with the keys that the stream had at its closure, and whether it has the last relays.
// known may come from a subscriber, so it supplies nothing that selects a payload key.
func applyLastKeys(known *apiv1.StreamRoute, record *apiv1.Stream, sponsor *apiv1.Sponsor) (route *apiv1.StreamRoute, isFinal bool) {
	route = known.CloneVT()
	route.StreamId, route.SponsorId, route.Name = record.GetId(), record.GetSponsorId(), record.GetSettings().GetName()
	route.PublisherKey, route.PreviousPublisherKey = record.GetSettings().GetPublisherKey(), record.GetPreviousPublisherKey()
	route.SponsorKey, route.PreviousServiceKey, route.ServiceKeyEndorsement = sponsor.GetKey(), sponsor.GetPreviousServiceKey(), sponsor.GetServices().GetEndorsement()
	changeCount := protocol.CountLaterChanges(known, record)
	if !bytes.Equal(route.GetPublisherKey(), known.GetPublisherKey()) {
		changeCount--
	}
	// The relays have not learned of a service key that came after the closure.
	serviceKey := sponsor.GetServices().GetServiceKey()
	followsClosure := sponsor.GetServiceKeyChange().GetTimeMs() > record.GetLastKeyChange().GetTimeMs()
	if changeCount > 0 && !followsClosure && !bytes.Equal(serviceKey, known.GetServiceKey()) && !record.GetLastKeyChange().EqualVT(known.GetKeyChange()) {
		route.ServiceKey = serviceKey
		changeCount--
	}
	last := record.GetLastRoute().CloneVT()
	if route.FormerPublishers, route.LastRun = last.GetFormerPublishers(), last.GetLastRun(); last != nil {
		route.Relays, route.ClosedAtMs = last.GetRelays(), last.GetClosedAtMs()
		route.RouteVersion += uint64(protocol.CountLaterChanges(route, record))
		return route, true
	}
	return route, changeCount == 0
}

// getClosedRecord returns nil unless the ledger shows the stream as closed. A restored ledger may not.
func (i *Issuer) getClosedRecord(ctx context.Context, closed *closedStream) (*apiv1.Stream, error) {
	if record := closed.record.Load(); record != nil {
		last, second := record.GetLastRoute().GetLastRun(), time.Now().Unix()
		if last != nil && last.GetEnd() == nil && closed.requeriedAt.Swap(second) != second && i.auditors.ledgerQueries.Allow() {
			updated, _ := i.queryClosedRecord(ctx, closed) // The subscriber asks again.
			return cmp.Or(updated, record), nil
		}
		return record, nil
	}
	if !i.auditors.ledgerQueries.Allow() {
		return nil, fmt.Errorf("more than %d ledger queries a second", maxLedgerQueryRate)
	}
	return i.queryClosedRecord(ctx, closed)
}

func (i *Issuer) queryClosedRecord(ctx context.Context, closed *closedStream) (*apiv1.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	record, err := i.config.Ledger.GetStream(ctx, closed.id)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	if record == nil || record.GetStatus() == apiv1.StreamStatus_STREAM_STATUS_OPEN {
		return nil, nil
	}
	if closed.record.Store(record); closed.route == nil && record.GetSponsorId() == i.getRoutes().GetOwnSponsor().GetId() {
		i.recordClosure(closed) // The stream's other subscribers need no query.
	}
	return record, nil
}

// issueFinalGrant renews the previous ticket without counting an audience. It returns nil if that ticket is invalid, or
// if this issuer's key is neither that of route nor its replacement.
func (i *Issuer) issueFinalGrant(request *apiv1.IssueTicketRequest, claims Claims, route *apiv1.StreamRoute, now protocol.Timestamp) *apiv1.Grant {
	stream, previous := ticket.NewStream(i.network, route), request.GetPreviousTicket()
	subscriber, err := i.withPreviousKey(stream, route).Authenticate(previous)
	serviceKey := i.config.ServiceKey.Public().Bytes()
	isKeyUnknownToRelays := !bytes.Equal(route.GetServiceKey(), serviceKey)
	if err != nil || !bytes.Equal(subscriber[:], request.GetSubscriberKey()) || isKeyUnknownToRelays && !bytes.Equal(route.GetServiceKey(), route.GetPreviousServiceKey()) {
		return nil
	}
	route.ServiceKey = serviceKey // It authenticates the grant.
	duration := min(claims.Expiry.Sub(now.Time()), i.config.TicketLifetime, wire.GetRetentionTime(i.epochLength))
	grant := &apiv1.Grant{
		NetworkId: i.network[:], EpochMs: i.epochLength.Milliseconds(), Route: route, KeepsPreviousTickets: isKeyUnknownToRelays,
		Ticket: stream.Issue(i.config.ServiceKey, protocol.Slot(previous.GetSlot()), subscriber, now.Add(duration)),
		TimeMs: int64(now), RenewAtMs: int64(now.Add(duration * 3 / 4)), PayloadKeys: i.derivePayloadKeys(route, stream.Scope, now, 0),
	}
	if request.GetWebsocket() {
		stream.SignGrantKeys(i.config.ServiceKey, grant)
	}
	return grant
}
