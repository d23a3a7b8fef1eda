package identity

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/streamjury/streamjury/internal/protocol"
)

// SignatureSize is the length in bytes of a signature.
const SignatureSize = ed25519.SignatureSize

// Domain separates the kinds of signed values, so that a signature of one kind is never valid as another.
// Each package declares the domains of the values that it signs.
type Domain string

const signedPrefix = "streamjury/v1/"

// The signed bytes are signedPrefix || domain || 0x00 || network ID || payload.
func encodeSignedBytes(domain Domain, network protocol.NetworkID, payload []byte) []byte {
	return appendSignedBytes(make([]byte, 0, len(signedPrefix)+len(domain)+1+len(network)+len(payload)), domain, network, payload)
}

func appendSignedBytes(encoded []byte, domain Domain, network protocol.NetworkID, payload []byte) []byte {
	encoded = append(append(append(encoded, signedPrefix...), domain...), 0)
	return append(append(encoded, network[:]...), payload...)
}

// Sign signs payload for domain on network.
func (k PrivateKey) Sign(domain Domain, network protocol.NetworkID, payload []byte) []byte {
	return ed25519.Sign(k.key, encodeSignedBytes(domain, network, payload))
}

// Verify reports whether signature is k's signature of payload for domain on network. Verification is
// cofactored and rejects small-order keys and non-canonical scalars, so it agrees with BatchVerifier.
func (k PublicKey) Verify(domain Domain, network protocol.NetworkID, payload, signature []byte) bool {
	return ed25519.Verify(k[:], encodeSignedBytes(domain, network, payload), signature)
}
