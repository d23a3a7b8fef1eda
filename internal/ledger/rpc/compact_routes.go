package rpc

import (
	"bytes"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// RouteCompactor removes from the routes of one update what an earlier one has stated, or restores it, as
// WatchRequest.accepts_compact_routes defines. The zero value is ready for the first part.
type RouteCompactor struct {
	// previous has the publisher's and the sponsor's fields of the last route.
	previous  *apiv1.StreamRoute
	endpoints map[uint32]*apiv1.RelayEndpoint
}

// CompactRoutes modifies the routes of part, but no value that they refer to except their lists of relays.
func (c *RouteCompactor) CompactRoutes(part *apiv1.WatchUpdate) {
	part.HasCompactRoutes = len(part.Routes) > 0
	if c.previous == nil && part.HasCompactRoutes {
		c.previous = new(apiv1.StreamRoute)
	}
	for _, route := range part.Routes {
		if bytes.Equal(route.PublisherKey, c.previous.PublisherKey) {
			route.PublisherKey = nil
		} else {
			c.previous.PublisherKey = route.PublisherKey
		}
		if hasEqualSponsorFields(route, c.previous) {
			copySponsorFields(route, nil)
		} else {
			copySponsorFields(c.previous, route)
		}
		for position, endpoint := range route.Relays {
			if endpoint.EqualVT(c.endpoints[endpoint.GetRelayId()]) {
				route.Relays[position] = &apiv1.RelayEndpoint{RelayId: endpoint.GetRelayId()}
			} else {
				c.addEndpoint(endpoint)
			}
		}
	}
}

// ExpandRoutes reverses CompactRoutes in place. The routes then share the repeated values.
func (c *RouteCompactor) ExpandRoutes(part *apiv1.WatchUpdate) error {
	if !part.HasCompactRoutes {
		return nil
	}
	part.HasCompactRoutes = false
	for _, route := range part.Routes {
		if len(route.PublisherKey) == 0 {
			route.PublisherKey = c.previous.GetPublisherKey()
		}
		if len(route.SponsorKey) == 0 && c.previous != nil {
			copySponsorFields(route, c.previous)
		}
		for position, endpoint := range route.Relays {
			if endpoint.RelayId == 0 || len(endpoint.NodeKey) > 0 {
				c.addEndpoint(endpoint)
			} else if route.Relays[position] = c.endpoints[endpoint.RelayId]; route.Relays[position] == nil {
				return fmt.Errorf("route of stream %d refers to relay %d, which no earlier route has", route.StreamId, endpoint.RelayId)
			}
		}
		c.previous = route
	}
	return nil
}

func (c *RouteCompactor) addEndpoint(endpoint *apiv1.RelayEndpoint) {
	if c.endpoints == nil {
		c.endpoints = map[uint32]*apiv1.RelayEndpoint{}
	}
	c.endpoints[endpoint.GetRelayId()] = endpoint
}

func hasEqualSponsorFields(a, b *apiv1.StreamRoute) bool {
	return bytes.Equal(a.GetSponsorKey(), b.GetSponsorKey()) && bytes.Equal(a.GetServiceKey(), b.GetServiceKey()) &&
		bytes.Equal(a.GetServiceKeyEndorsement(), b.GetServiceKeyEndorsement()) &&
		bytes.Equal(a.GetPreviousServiceKey(), b.GetPreviousServiceKey()) && slices.Equal(a.GetIssuerAddresses(), b.GetIssuerAddresses())
}

func copySponsorFields(destination, source *apiv1.StreamRoute) {
	destination.SponsorKey, destination.IssuerAddresses = source.GetSponsorKey(), source.GetIssuerAddresses()
	destination.ServiceKey, destination.PreviousServiceKey = source.GetServiceKey(), source.GetPreviousServiceKey()
	destination.ServiceKeyEndorsement = source.GetServiceKeyEndorsement()
}
