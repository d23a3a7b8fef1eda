package wire

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	routeDomain identity.Domain = "stream-route.3"
	// routeOffset is the length of the signature that precedes a Route message.
	routeOffset = streamOffset
)

// DatedRoute is an *apiv1.Route, or the route of a grant.
type DatedRoute interface {
	GetLedgerTimeMs() int64
	GetRouteVersion() uint64
	GetLaunchTimeMs() int64
}

// IsLaterRoute orders two routes of one stream by the ledger's time first, because a restore of the ledger repeats versions.
func IsLaterRoute(route, other DatedRoute) bool {
	return cmp.Or(cmp.Compare(route.GetLedgerTimeMs(), other.GetLedgerTimeMs()), cmp.Compare(route.GetRouteVersion(), other.GetRouteVersion()),
		cmp.Compare(route.GetLaunchTimeMs(), other.GetLaunchTimeMs())) > 0
}

// IsNextRoute is IsLaterRoute, except that it is false for a route that is dated further ahead than a generation may be.
func IsNextRoute(route, held DatedRoute, networkTime time.Time) bool {
	return IsLaterRoute(route, held) && route.GetLedgerTimeMs() <= networkTime.Add(maxGenerationLead).UnixMilli()
}

// SignRoute returns the Route frame of route.
func SignRoute(key identity.PrivateKey, network protocol.NetworkID, scope protocol.StreamScope, route *apiv1.Route) (Frame, error) {
	bodySize := routeOffset + route.SizeVT()
	if bodySize > MaxBodySize {
		return nil, fmt.Errorf("the route of %d relays has %d bytes, limit is %d", len(route.GetRelays()), bodySize, MaxBodySize)
	}
	frame := newFrame(TypeRoute, bodySize)
	message := frame.Body()[routeOffset:]
	_, _ = route.MarshalToSizedBufferVT(message) // Marshaling into a buffer of SizeVT bytes cannot fail.
	copy(frame.Body(), key.Sign(routeDomain, network, slices.Concat(scope[:], message)))
	return frame, nil
}

// DecodeRoute decodes a Route frame without verifying its signature.
func (f Frame) DecodeRoute() (*apiv1.Route, error) {
	if len(f.Body()) < routeOffset {
		return nil, fmt.Errorf("%w: Route has %d bytes, expected at least %d", ErrMalformedFrame, len(f.Body()), routeOffset)
	}
	route := new(apiv1.Route)
	if err := route.UnmarshalVT(f.Body()[routeOffset:]); err != nil {
		return nil, fmt.Errorf("%w: Route: %w", ErrMalformedFrame, err)
	}
	if len(route.GetRelays()) == 0 {
		return nil, fmt.Errorf("%w: Route has no position", ErrMalformedFrame)
	}
	return route, nil
}

// IsRouteSigned reports whether the current publisher key has signed frame, which DecodeRoute accepts.
func (v *Verifier) IsRouteSigned(frame Frame) bool {
	return publisherKeys.Verify(v.key, routeDomain, v.network, slices.Concat(v.scope[:], frame.Body()[routeOffset:]), frame.Body()[:routeOffset])
}

// IsRouteSigned is Verifier.IsRouteSigned.
func (v *SharedVerifier) IsRouteSigned(frame Frame) bool { return v.verifier.IsRouteSigned(frame) }
