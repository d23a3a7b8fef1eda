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

// HasCommonMajorityRelay reports whether each majority of relayCount relays shares one with each majority of maxRelayCount
// relays that include them.
func HasCommonMajorityRelay(relayCount, maxRelayCount int) bool {
	return relayCount/2+1+maxRelayCount/2+1 > maxRelayCount
}

// HasOriginalMajority reports whether the route has changed too rarely to have lost a majority of its first relays.
func HasOriginalMajority(route *apiv1.StreamRoute) bool {
	relayCount := uint64(CountRelays(route))
	return route.GetRouteVersion() <= 1+relayCount+relayCount/2
}

// CountLaterChanges returns how often route changed again before its stream closed, with the record closed.
func CountLaterChanges(route *apiv1.StreamRoute, closed *apiv1.Stream) int64 {
	return int64(closed.GetRouteVersion() - route.GetRouteVersion() - uint64(len(route.GetRelays())) - 1)
}

// MaxEarlierKeyCount bounds StreamRoute.earlier_publisher_keys, each of which costs a signature check for an invalid proof.
const MaxEarlierKeyCount = 4
