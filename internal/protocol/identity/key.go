// Package identity holds Ed25519 keys and domain-separated signatures. It imports no network, disk or clock.
package identity

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// SeedSize is the length in bytes of the secret from which a PrivateKey derives.
const SeedSize = ed25519.SeedSize

// PublicKey is an Ed25519 public key. It also names a ledger account.
type PublicKey [ed25519.PublicKeySize]byte

// PrivateKey is an Ed25519 private key. Formatting it prints only the public key.
type PrivateKey struct{ key ed25519.PrivateKey }

// NewPublicKey copies a 32-byte key.
func NewPublicKey(key []byte) (PublicKey, error) {
	if len(key) != ed25519.PublicKeySize {
		return PublicKey{}, fmt.Errorf("public key has %d bytes, expected %d", len(key), ed25519.PublicKeySize)
	}
	return PublicKey(key), nil
}

// ParsePublicKey decodes 64 hexadecimal digits. Letters of both cases must be those of FormatWithChecksum.
func ParsePublicKey(text string) (PublicKey, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil {
		return PublicKey{}, fmt.Errorf("public key %q is not hexadecimal: %w", text, err)
	}
	key, err := NewPublicKey(decoded)
	if err == nil && hasMixedCase(text) && text != key.FormatWithChecksum() {
		return PublicKey{}, fmt.Errorf("public key %q fails its checksum: a digit or the case of a letter is mistyped", text)
	}
	return key, err
}

// Bytes returns a copy of the key.
func (k PublicKey) Bytes() []byte { return k[:] }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParsePublicKey(string(text))
	return err
}

// GenerateKey returns a new random key.
func GenerateKey() PrivateKey {
	var seed [SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never returns an error.
	return NewKeyFromSeed(seed)
}

// NewKeyFromSeed derives the key for seed.
func NewKeyFromSeed(seed [SeedSize]byte) PrivateKey {
	return PrivateKey{key: ed25519.NewKeyFromSeed(seed[:])}
}

// Public returns the matching public key.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[SeedSize:]) }

// Seed returns the secret from which the key derives.
func (k PrivateKey) Seed() [SeedSize]byte { return [SeedSize]byte(k.key[:SeedSize]) }

// IsZero reports whether k is the zero value, which cannot sign.
func (k PrivateKey) IsZero() bool { return k.key == nil }

func (k PrivateKey) String() string {
	if k.IsZero() {
		return "no private key"
	}
	return "private key of " + k.Public().String()
}
