package ticket

import (
	"encoding/binary"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const endorsementDomain identity.Domain = "service-key"

// The signed payload is the service key (32) | serial (8, big-endian).
func encodeEndorsement(serviceKey identity.PublicKey, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(serviceKey.Bytes(), serial)
}

// EndorseServiceKey returns SponsorServices.endorsement. serial must exceed that of every earlier service key.
func EndorseServiceKey(sponsorKey identity.PrivateKey, network protocol.NetworkID, serviceKey identity.PublicKey, serial uint64) []byte {
	encoded, _ := (&apiv1.ServiceKeyEndorsement{ // Encoding a message without nested messages cannot fail.
		NetworkId: network[:], Serial: serial, Signature: sponsorKey.Sign(endorsementDomain, network, encodeEndorsement(serviceKey, serial)),
	}).MarshalVT()
	return encoded
}

// VerifyEndorsement checks the result of EndorseServiceKey, and returns its serial.
func VerifyEndorsement(encoded []byte, sponsorKey, serviceKey identity.PublicKey) (uint64, error) {
	endorsement := new(apiv1.ServiceKeyEndorsement)
	if err := endorsement.UnmarshalVT(encoded); err != nil {
		return 0, fmt.Errorf("%w: endorsement: %w", ErrInvalid, err)
	}
	network, err := protocol.NewHash(endorsement.GetNetworkId())
	if err != nil || !sponsorKey.Verify(endorsementDomain, network, encodeEndorsement(serviceKey, endorsement.GetSerial()), endorsement.GetSignature()) {
		return 0, fmt.Errorf("%w: sponsor key %s did not endorse service key %s", ErrInvalid, sponsorKey, serviceKey)
	}
	return endorsement.GetSerial(), nil
}
