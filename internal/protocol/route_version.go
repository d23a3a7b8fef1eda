package protocol

import apiv1 "github.com/streamjury/streamjury/api/v1"

// The ledger raises a stream's route version by 1 when it opens or closes the stream, when it fills or vacates a
// position, and for each other change of the route. Closing vacates every position.

// CountRelays returns the number of positions of route that are not vacant.
func CountRelays(route *apiv1.StreamRoute) (count int) {
	for _, relay := range route.GetRelays() {
		if relay.GetRelayId() != 0 {
			count++
		}
	}
	return count
}

// CountLaterChanges returns how often route changed again before its stream closed, with the record closed.
func CountLaterChanges(route *apiv1.StreamRoute, closed *apiv1.Stream) int64 {
	return int64(closed.GetRouteVersion() - route.GetRouteVersion() - uint64(len(route.GetRelays())) - 1)
}

// MaxEarlierKeyCount bounds StreamRoute.earlier_publisher_keys, each of which costs a signature check for an invalid proof.
const MaxEarlierKeyCount = 4
