package ticket

import (
	"cmp"
	"encoding/binary"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const grantKeysDomain identity.Domain = "grant-keys"

// SignGrantKeys sets grant.KeysSignature, which web/subscriber verifies. The signed payload is the ticket's payload
// (80) | time (8) | and, for each key and the endorsement, length (4) | bytes, with big-endian integers.
func (s Stream) SignGrantKeys(serviceKey identity.PrivateKey, grant *apiv1.Grant) {
	route, payload := grant.GetRoute(), binary.BigEndian.AppendUint64(s.encodeTicket(grant.GetTicket()), uint64(grant.GetTimeMs()))
	for _, field := range [][]byte{route.GetPublisherKey(), route.GetPreviousPublisherKey(), route.GetSponsorKey(), route.GetServiceKeyEndorsement()} {
		payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(field))), field...)
	}
	grant.KeysSignature = serviceKey.Sign(grantKeysDomain, s.Network, payload)
}

// CompareRoute returns a positive number if route is newer than the given version of a stream of the same name, and a
// negative one if it is older. A stream that reuses a name has a greater ID.
func CompareRoute(route *apiv1.StreamRoute, streamID uint32, routeVersion uint64) int {
	return cmp.Or(cmp.Compare(route.GetStreamId(), streamID), cmp.Compare(route.GetRouteVersion(), routeVersion))
}
