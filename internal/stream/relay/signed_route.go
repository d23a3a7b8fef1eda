package relay

import (
	"bytes"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// signedRoute is an immutable Route frame of the current publisher key.
type signedRoute struct{ frame wire.Frame }

func (r *signedRoute) decodeRoute() *apiv1.Route {
	decoded, _ := r.frame.DecodeRoute() // receiveRoute has decoded it.
	return decoded
}

// isRepeatedBy reports whether route differs only in its time, as after each start of a publisher.
func (r *signedRoute) isRepeatedBy(route *apiv1.Route) bool {
	if r == nil {
		return false
	}
	held := r.decodeRoute()
	return held.GetRouteVersion() == route.GetRouteVersion() && held.GetLaunchTimeMs() == route.GetLaunchTimeMs() &&
		slices.EqualFunc(held.GetRelays(), route.GetRelays(), isSameEndpoint)
}

// receiveRoute ignores the route of a stream that the link's key does not publish, as the publisher's next Ack shows.
func (l *publisherLink) receiveRoute(frame wire.Frame) error {
	received, err := frame.DecodeRoute()
	if err != nil {
		return err
	}
	st := l.authorizeStream(protocol.StreamID(received.GetStreamId()))
	if st == nil {
		return nil
	}
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if !st.signedRoute.isRepeatedBy(received) && st.route.Load().verifier.IsRouteSigned(frame) {
		st.pendingRoute = &signedRoute{frame: bytes.Clone(frame)}
		st.acceptPendingRouteLocked()
	}
	return nil
}

// acceptPendingRouteLocked passes a route on to subscribers once the relay's view of the ledger agrees with it, so that a stolen
// key cannot divert them. A relay that has left the stream has no view of it.
func (st *stream) acceptPendingRouteLocked() {
	if st.pendingRoute == nil {
		return
	}
	if !st.unassignedAt.IsZero() || slices.EqualFunc(st.pendingRoute.decodeRoute().GetRelays(), st.route.Load().GetRelays(), isSameEndpoint) {
		st.signedRoute, st.pendingRoute = st.pendingRoute, nil
		st.scheduleFanOutsLocked()
	}
}

func isSameEndpoint(left, right *apiv1.RelayEndpoint) bool {
	return left.GetRelayId() == right.GetRelayId() && bytes.Equal(left.GetNodeKey(), right.GetNodeKey()) &&
		left.GetAddress() == right.GetAddress() && left.GetWebsocketUrl() == right.GetWebsocketUrl()
}
