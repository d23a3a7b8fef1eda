package issuer

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// routeTable is one immutable snapshot of the sponsor's view, indexed by stream name.
type routeTable struct {
	*view.Snapshot
	streamsByName map[string]protocol.StreamID
	// listNames returns the sorted keys of streamsByName.
	listNames     func() []string
	publisherKeys map[identity.PublicKey]bool
	revocations   revocationState
}

func hasSponsor(snapshot *view.Snapshot) bool { return snapshot.GetOwnSponsor() != nil }

func (r *routeTable) getIssuerAddresses() []string {
	return r.GetOwnSponsor().GetServices().GetIssuerAddresses()
}

// getRoutes returns the table of the view's latest snapshot.
func (i *Issuer) getRoutes() *routeTable {
	if routes := i.routes.Load(); routes.Snapshot == i.config.View.GetSnapshot() {
		return routes
	}
	i.routesMutex.Lock()
	defer i.routesMutex.Unlock()
	previous := i.routes.Load()
	routes := &routeTable{Snapshot: i.config.View.GetSnapshot(), streamsByName: previous.streamsByName, listNames: previous.listNames, publisherKeys: previous.publisherKeys}
	routes.revocations = previous.revocations.update(routes.GetOwnSponsor(), i.config.ServiceKey)
	if changed, removed := routes.DiffRoutes(previous.Snapshot); len(changed)+len(removed) > 0 {
		routes.streamsByName = maps.Clone(previous.streamsByName)
		for _, stream := range removed {
			delete(routes.streamsByName, previous.Routes[stream].GetName())
			i.recordClosure(&closedStream{id: stream, route: previous.Routes[stream], removedAt: i.getTime()})
		}
		for _, route := range changed {
			routes.streamsByName[route.GetName()] = protocol.StreamID(route.GetStreamId())
		}
		routes.listNames = newNameLister(routes.streamsByName)
		routes.publisherKeys = map[identity.PublicKey]bool{}
		for _, route := range routes.Routes {
			if key, err := identity.NewPublicKey(route.GetPublisherKey()); err == nil {
				routes.publisherKeys[key] = true
			}
		}
	}
	i.routes.Store(routes)
	return routes
}

// findRoute distinguishes a stream that does not exist from one that the view has yet to receive.
func (i *Issuer) findRoute(ctx context.Context, routes *routeTable, name string) (*apiv1.StreamRoute, error) {
	// After a restore of the ledger, the ID may belong to a stream of another name.
	if route := routes.Routes[routes.streamsByName[name]]; route != nil && route.GetName() == name {
		return route, nil
	}
	if sponsor := routes.GetOwnSponsor(); sponsor != nil && i.auditors.ledgerQueries.Allow() {
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		stream, err := i.config.Ledger.GetStreamByName(ctx, protocol.SponsorID(sponsor.GetId()), name)
		if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalidRequest) ||
			(err == nil && stream.GetStatus() != apiv1.StreamStatus_STREAM_STATUS_OPEN) {
			return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("sponsor %q has no open stream %q", sponsor.GetName(), name))
		}
	}
	return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("stream %q is not in this issuer's view of the ledger", name))
}

// findTicketRoute returns the route of the stream that held names.
func (i *Issuer) findTicketRoute(held *apiv1.Ticket) (*apiv1.StreamRoute, error) {
	route := i.getRoutes().Routes[protocol.StreamID(held.GetStreamId())]
	if route == nil {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("the sponsor has no open stream %d", held.GetStreamId()))
	}
	return route, nil
}
