// Package payloadkey derives the keys that encrypt a stream's batches.
//
// A publisher and its sponsor's issuers compute the same Secret by X25519 between the publisher key and the service
// key, so it needs no configuration, and replacing either key replaces it. Subscribers get only the Keys of their
// stream for the hours of their grant. Relays and auditors get none.
package payloadkey

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// KeySize is the length of a Key in bytes.
const KeySize = 32

// The HKDF info of each derivation starts with its label.
const (
	keyLabel    = "streamjury/v2/payload-key"
	cipherLabel = "streamjury/v2/run-key"
)

// Hour counts hours of network time since the Unix epoch.
type Hour uint32

// GetHour returns the hour that contains networkTime.
func GetHour(networkTime time.Time) Hour { return Hour(max(0, networkTime.Unix()) / 3600) }

// ID names a Key within its stream: the secret's version in the high 32 bits, then the Hour.
type ID uint64

// GetHour returns the hour in which the key encrypts.
func (id ID) GetHour() Hour { return Hour(id) }

func (id ID) String() string { return fmt.Sprintf("%08x/%d", uint32(id>>32), id.GetHour()) }

// Key decrypts one stream's batches of one hour.
type Key [KeySize]byte

// String keeps the key out of logs.
func (Key) String() string { return "payload key" }

// NewCipher returns AES-256-GCM under a key that is derived for context.
func (k Key) NewCipher(context []byte) cipher.AEAD {
	derived := deriveKey(k[:], nil, cipherLabel+string(context))
	block, _ := aes.NewCipher(derived[:]) // Fails only for another key size.
	aead, _ := cipher.NewGCM(block)       // Fails only for another block size.
	return aead
}

// Secret is shared by one publisher key and one service key.
type Secret struct {
	shared Key
	// salt is the SHA-256 of the publisher key and the service key. Its first 4 bytes are the secret's version.
	salt [sha256.Size]byte
}

// String keeps the secret out of logs.
func (s Secret) String() string { return fmt.Sprintf("payload secret %x", s.salt[:4]) }

// NewPublisherSecret computes the secret on the publisher's side.
func NewPublisherSecret(publisherKey identity.PrivateKey, serviceKey identity.PublicKey) (Secret, error) {
	return newSecret(NewAgreementKey(publisherKey), serviceKey, hashKeys(publisherKey.Public(), serviceKey))
}

// NewIssuerSecret computes the secret on the issuer's side.
func NewIssuerSecret(serviceKey identity.PrivateKey, publisherKey identity.PublicKey) (Secret, error) {
	return RecomputeSecret(NewAgreementKey(serviceKey), publisherKey, serviceKey.Public())
}

// NewAgreementKey returns the X25519 private key of key. It is as confidential as key: its holder can sign too.
func NewAgreementKey(key identity.PrivateKey) Key {
	seed := key.Seed()
	return Key(x25519.EdPrivateKeyToX25519(ed25519.NewKeyFromSeed(seed[:])))
}

// RecomputeSecret computes the secret on the issuer's side from the agreement key of serviceKey.
func RecomputeSecret(agreementKey Key, publisherKey, serviceKey identity.PublicKey) (Secret, error) {
	return newSecret(agreementKey, publisherKey, hashKeys(publisherKey, serviceKey))
}

// RestoreSecret returns the secret whose GetSharedKey is sharedKey.
func RestoreSecret(sharedKey Key, publisherKey, serviceKey identity.PublicKey) Secret {
	return Secret{shared: sharedKey, salt: hashKeys(publisherKey, serviceKey)}
}

// GetSharedKey returns the X25519 result, from which every Key of the two keys' streams derives.
func (s Secret) GetSharedKey() Key { return s.shared }

func hashKeys(publisherKey, serviceKey identity.PublicKey) [sha256.Size]byte {
	return sha256.Sum256(append(publisherKey.Bytes(), serviceKey[:]...))
}

func newSecret(agreementKey Key, other identity.PublicKey, salt [sha256.Size]byte) (Secret, error) {
	point, isValid := x25519.EdPublicKeyToX25519(other[:])
	if !isValid {
		return Secret{}, fmt.Errorf("derive payload secret: public key %s is not a curve point", other)
	}
	shared, err := x25519.X25519(agreementKey[:], point)
	if err != nil {
		return Secret{}, fmt.Errorf("derive payload secret with public key %s: %w", other, err)
	}
	return Secret{shared: Key(shared), salt: salt}, nil
}

// DeriveKey returns the key of the stream with the given scope for hour.
func (s Secret) DeriveKey(scope protocol.StreamScope, hour Hour) (ID, Key) {
	id, keys := s.DeriveKeys(scope, hour, hour)
	return id, keys[0]
}

// DeriveKeys returns the keys of the hours from first to last, and the ID of the first. Each is one block of HKDF-Expand,
// which is written out because crypto/hkdf would repeat the extraction and the HMAC's key schedule, at five times the cost.
func (s Secret) DeriveKeys(scope protocol.StreamScope, first, last Hour) (firstID ID, keys []Key) {
	extracted, _ := hkdf.Extract(sha256.New, s.shared[:], s.salt[:]) // Fails only for a short secret in FIPS mode.
	expander, info := hmac.New(sha256.New, extracted), append(append(make([]byte, 0, 64), keyLabel...), scope[:]...)
	keys = make([]Key, max(0, int64(last)-int64(first)+1))
	for index := range keys {
		expander.Reset()
		expander.Write(append(binary.BigEndian.AppendUint32(info, uint32(first)+uint32(index)), 1))
		expander.Sum(keys[index][:0])
	}
	return s.GetKeyID(first), keys
}

// GetKeyID returns the ID of each stream's key for hour.
func (s Secret) GetKeyID(hour Hour) ID { return ID(binary.BigEndian.Uint32(s.salt[:]))<<32 | ID(hour) }

func deriveKey(secret, salt []byte, info string) Key {
	derived, _ := hkdf.Key(sha256.New, secret, salt, info, KeySize) // Fails only for a much longer output.
	return Key(derived)
}
