package ticket

import (
	"cmp"
	"encoding/binary"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const grantKeysDomain identity.Domain = "grant-keys.3"

// SignGrantKeys sets grant.KeysSignature, which web/subscriber verifies. The signed payload is the ticket's payload
// (80) | time (8) | and, for each key and the endorsement, length (4) | bytes. Each former publisher follows as
// key length (4) | key | last generation (8), after their count (4), and then the last run as ID (8) | has an end (1) |
// last sequence (8) | uncertain before (8). Integers are big-endian.
func (s Stream) SignGrantKeys(serviceKey identity.PrivateKey, grant *apiv1.Grant) {
	route, payload := grant.GetRoute(), binary.BigEndian.AppendUint64(s.encodeTicket(grant.GetTicket()), uint64(grant.GetTimeMs()))
	for _, field := range [][]byte{route.GetPublisherKey(), route.GetSponsorKey(), route.GetServiceKeyEndorsement()} {
		payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(field))), field...)
	}
	payload = binary.BigEndian.AppendUint32(payload, uint32(len(route.GetFormerPublishers())))
	for _, former := range route.GetFormerPublishers() {
		payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(former.GetKey()))), former.GetKey()...)
		payload = binary.BigEndian.AppendUint64(payload, former.GetLastGeneration())
	}
	end, hasEnd := route.GetLastRun().GetEnd(), byte(0)
	if end != nil {
		hasEnd = 1
	}
	payload = append(binary.BigEndian.AppendUint64(payload, route.GetLastRun().GetId()), hasEnd)
	payload = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(payload, end.GetLastSequence()), end.GetUncertainBefore())
	grant.KeysSignature = serviceKey.Sign(grantKeysDomain, s.Network, payload)
}

// CompareRoute returns a positive number if route is newer than the given version of a stream of the same name, and a
// negative one if it is older. A stream that reuses a name has a greater ID.
func CompareRoute(route *apiv1.StreamRoute, streamID uint32, routeVersion uint64) int {
	return cmp.Or(cmp.Compare(route.GetStreamId(), streamID), cmp.Compare(route.GetRouteVersion(), routeVersion))
}
