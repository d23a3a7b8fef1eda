package issuer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/wire"
)

// closedStream is a stream that has left the view. Its relays still serve their history for the retention time.
type closedStream struct {
	route *apiv1.StreamRoute
	// record is nil until the ledger has confirmed the closure.
	record atomic.Pointer[apiv1.Stream]
	// isQueried belongs to confirmClosures.
	isQueried bool
}

func (i *Issuer) recordClosure(route *apiv1.StreamRoute) {
	id, closed := protocol.StreamID(route.GetStreamId()), &closedStream{route: route}
	i.closedStreams.Store(id, closed)
	time.AfterFunc(wire.GetRetentionTime(i.epochLength), func() { i.closedStreams.CompareAndDelete(id, closed) })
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

// checkClosure refuses the renewal of a subscription whose stream has closed recently. If the issuer knows the stream's
// last route, the error has a Grant of it as its detail, with which the subscriber reads the remaining messages.
func (i *Issuer) checkClosure(ctx context.Context, routes *routeTable, request *apiv1.IssueTicketRequest, claims Claims, now protocol.Timestamp) error {
	id := protocol.StreamID(request.GetPreviousTicket().GetStreamId())
	value, _ := i.closedStreams.Load(id)
	closed, exists := value.(*closedStream)
	if !exists || routes.Routes[id] != nil || closed.route.GetName() != request.GetStreamName() {
		return nil
	}
	record, err := i.getClosedRecord(ctx, closed)
	if err != nil {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("stream %q has left this issuer's view of the ledger: %w", request.GetStreamName(), err))
	}
	if record == nil {
		return nil
	}
	refusal := connect.NewError(connect.CodeNotFound, fmt.Errorf("sponsor %q has closed stream %q", routes.GetOwnSponsor().GetName(), request.GetStreamName()))
	if grant := i.issueFinalGrant(request, claims, closed.route, now); grant != nil && protocol.IsFinalRoute(closed.route, record) {
		grant.LaunchTimeMs = routes.Status.GetLaunchTimeMs()
		detail, err := connect.NewErrorDetail(grant)
		if err != nil {
			return connect.NewError(connect.CodeInternal, err)
		}
		refusal.AddDetail(detail)
	}
	return refusal
}

// getClosedRecord returns nil unless the ledger shows the stream as closed. A restored ledger may not.
func (i *Issuer) getClosedRecord(ctx context.Context, closed *closedStream) (*apiv1.Stream, error) {
	if record := closed.record.Load(); record != nil {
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
	record, err := i.config.Ledger.GetStream(ctx, protocol.StreamID(closed.route.GetStreamId()))
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	if record == nil || record.GetStatus() == apiv1.StreamStatus_STREAM_STATUS_OPEN {
		return nil, nil
	}
	closed.record.Store(record)
	return record, nil
}

// issueFinalGrant renews the previous ticket without counting an audience. It returns nil if that ticket is invalid, or
// if the relays of route would refuse this issuer's key.
func (i *Issuer) issueFinalGrant(request *apiv1.IssueTicketRequest, claims Claims, route *apiv1.StreamRoute, now protocol.Timestamp) *apiv1.Grant {
	stream, previous := ticket.NewStream(i.network, route), request.GetPreviousTicket()
	subscriber, err := i.withPreviousKey(stream, route).Authenticate(previous)
	if err != nil || !bytes.Equal(subscriber[:], request.GetSubscriberKey()) || !bytes.Equal(route.GetServiceKey(), i.config.ServiceKey.Public().Bytes()) {
		return nil
	}
	duration := min(claims.Expiry.Sub(now.Time()), i.config.TicketLifetime, wire.GetRetentionTime(i.epochLength))
	grant := &apiv1.Grant{
		NetworkId: i.network[:], EpochMs: i.epochLength.Milliseconds(), Route: route,
		Ticket: stream.Issue(i.config.ServiceKey, protocol.Slot(previous.GetSlot()), subscriber, now.Add(duration)),
		TimeMs: int64(now), RenewAtMs: int64(now.Add(duration * 3 / 4)), PayloadKeys: i.derivePayloadKeys(route, stream.Scope, now, 0),
	}
	if request.GetWebsocket() {
		stream.SignGrantKeys(i.config.ServiceKey, grant)
	}
	return grant
}
