package ticket

import (
	"encoding/binary"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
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
