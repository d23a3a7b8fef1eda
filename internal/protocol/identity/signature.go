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

// BatchVerifier verifies many signatures at a lower cost per signature. It is not safe for concurrent use.
type BatchVerifier struct {
	batch *ed25519.BatchVerifier
	keys  KeyCache
	// first is held back, because a batch of one signature costs more than its own verification.
	first *heldSignature
}

type heldSignature struct {
	key                PublicKey
	message, signature []byte
	// addedCount counts the calls of Add since the last Verify.
	addedCount int
}

// NewBatchVerifier returns an empty batch that decompresses public keys through keys.
func NewBatchVerifier(keys KeyCache) BatchVerifier {
	return BatchVerifier{batch: ed25519.NewBatchVerifier(), keys: keys, first: new(heldSignature)}
}

// Add appends one signature to the batch.
func (v BatchVerifier) Add(key PublicKey, domain Domain, network protocol.NetworkID, payload, signature []byte) {
	first, message := v.first, encodeSignedBytes(domain, network, payload)
	switch first.addedCount++; first.addedCount {
	case 1:
		first.key, first.message, first.signature = key, message, append(first.signature[:0], signature...)
		return
	case 2:
		v.keys.verifier.Add(v.batch, first.key[:], first.message, first.signature)
	}
	v.keys.verifier.Add(v.batch, key[:], message, signature)
}

// Verify returns the validity of each signature in the order of Add, and empties the batch.
func (v BatchVerifier) Verify() []bool {
	first, isSingle := v.first, v.first.addedCount == 1
	if first.addedCount = 0; isSingle {
		return []bool{v.keys.verifier.Verify(first.key[:], first.message, first.signature)}
	}
	_, valid := v.batch.Verify(nil)
	v.batch.Reset()
	return valid
}
