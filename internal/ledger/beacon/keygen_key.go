package beacon

import (
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// KeygenKeySize is the length in bytes of LedgerMember.keygen_key, an X25519 public key.
const KeygenKeySize = 32

// DeriveKeygenKey returns the LedgerMember.keygen_key of the member that holds nodeKey.
func DeriveKeygenKey(nodeKey identity.PrivateKey) []byte {
	return deriveDecryptionKey(nodeKey.Seed()).PublicKey().Bytes()
}

// ValidateKeygenKey rejects a key of the wrong length, and a low-order key, whose ciphertexts anyone can decrypt.
func ValidateKeygenKey(key []byte) error {
	publicKey, err := ecdh.X25519().NewPublicKey(key)
	if err != nil {
		return fmt.Errorf("keygen key has %d bytes, expected %d", len(key), KeygenKeySize)
	}
	// Every X25519 scalar is a multiple of the cofactor, so any private key exposes a low-order point.
	if _, err := deriveDecryptionKey([identity.SeedSize]byte{}).ECDH(publicKey); err != nil {
		return fmt.Errorf("keygen key %x is a low-order point", key)
	}
	return nil
}

func deriveDecryptionKey(seed [identity.SeedSize]byte) *ecdh.PrivateKey {
	scalar := sha256.Sum256(append([]byte("streamjury/v1/keygen-key\x00"), seed[:]...))
	key, err := ecdh.X25519().NewPrivateKey(scalar[:])
	if err != nil {
		panic(fmt.Sprintf("beacon: X25519 rejected a %d-byte scalar: %v", len(scalar), err))
	}
	return key
}
