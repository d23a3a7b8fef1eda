package publishercore

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// statedRoute is a relay's view of the route. If it is later than the publisher's, a majority of it may follow another run.
// The relay then counts only together with enough others to intersect every such majority. A false statement therefore
// removes only its sender from the count.
type statedRoute struct {
	version uint64
	// relayIDs is sorted.
	relayIDs []uint32
}

func (f *feed) recordRoute(state *apiv1.StreamAck) {
	if len(state.GetRelayIds()) > 0 {
		f.needsStatement = f.needsStatement || len(state.GetRelayIds()) < len(f.route.relayIDs) // See activateRoute.
		f.route = statedRoute{version: state.GetRouteVersion(), relayIDs: slices.Sorted(slices.Values(state.GetRelayIds()))}
	}
}

func (s *Stream) hasLaterRoute(feed *feed) bool {
	return feed.route.version > s.routeChange.activeVersion
}

// intersectsLaterRoute reports whether the counted feeds intersect every majority of the later route of source, if it has one.
func (s *Stream) intersectsLaterRoute(source *feed, isCounted func(*feed) bool) bool {
	return !s.hasLaterRoute(source) || 2*s.countFeeds(func(feed *feed) bool {
		_, isListed := slices.BinarySearch(source.route.relayIDs, uint32(feed.relay))
		return isListed && isCounted(feed)
	}) >= len(source.route.relayIDs)
}

// getCountedHead returns the last message for which the acknowledgement of source counts.
func (s *Stream) getCountedHead(source *feed) (head protocol.Sequence) {
	if !s.hasLaterRoute(source) {
		return source.acknowledged
	}
	for _, other := range s.feeds {
		candidate := min(other.acknowledged, source.acknowledged)
		if candidate > head && s.intersectsLaterRoute(source, func(feed *feed) bool { return s.mayConfirm(feed) && feed.acknowledged >= candidate }) {
			head = candidate
		}
	}
	return head
}

// describeLaterRoutes returns a suffix for a message about missing confirmations.
func (s *Stream) describeLaterRoutes() string {
	if s.countFeeds(s.hasLaterRoute) == 0 {
		return ""
	}
	return "; a relay states a later route, of whose relays half must answer too"
}
