// Package keyescrow passes payload secrets from a replaced service key to its successor through the ledger, for the case
// that no issuer and no publisher has kept them.
//
// An issuer encrypts its agreement key for the sponsor key. After a replacement, the sponsor derives the secrets from
// it and encrypts those for the new service key. The new key never gets the old one: the ledger's history is public, so
// each service key would then decrypt the one before it, back to the first.
package keyescrow

import (
	"bytes"
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

// MinRulesVersion is the first version of the ledger rules with a key escrow.
const MinRulesVersion = 3

// The HPKE info of each ciphertext is its label.
const (
	serviceKeyLabel = "streamjury/v3/escrowed-service-key"
	secretsLabel    = "streamjury/v3/replaced-secrets"
)

const (
	publicKeySize = len(identity.PublicKey{})
	// An entry is a publisher key and its shared key.
	entrySize = publicKeySize + payloadkey.KeySize
	// maxEntryCount keeps a ciphertext within half of a transaction's size limit.
	maxEntryCount = 4000
)

// EncryptServiceKey returns EscrowServiceKey.ciphertext.
func EncryptServiceKey(serviceKey identity.PrivateKey, sponsorKey identity.PublicKey) ([]byte, error) {
	agreementKey := payloadkey.NewAgreementKey(serviceKey)
	return encryptBytes(sponsorKey, serviceKeyLabel, agreementKey[:])
}

// DecryptServiceKey returns the agreement key of serviceKey.
func DecryptServiceKey(ciphertext []byte, sponsorKey identity.PrivateKey, serviceKey identity.PublicKey) (payloadkey.Key, error) {
	plaintext, err := decryptBytes(sponsorKey, serviceKeyLabel, ciphertext)
	if err != nil {
		return payloadkey.Key{}, fmt.Errorf("decrypt the escrow of service key %s: %w", serviceKey, err)
	}
	expected, _ := x25519.EdPublicKeyToX25519(serviceKey[:]) // It is nil for an invalid key.
	if actual, err := x25519.X25519(plaintext, x25519.Basepoint); err != nil || !bytes.Equal(actual, expected) {
		return payloadkey.Key{}, fmt.Errorf("the escrow of service key %s holds another key", serviceKey)
	}
	return payloadkey.Key(plaintext), nil
}

// EncryptSecrets returns each StoreReplacedSecrets.ciphertext for the secrets of replacedKey with publisherKeys.
func EncryptSecrets(
	agreementKey payloadkey.Key, replacedKey identity.PublicKey, publisherKeys []identity.PublicKey, recipient identity.PublicKey,
) (ciphertexts [][]byte, err error) {
	for batch := range slices.Chunk(publisherKeys, maxEntryCount) {
		plaintext := replacedKey.Bytes()
		for _, publisherKey := range batch {
			// A key without a secret cannot sign a batch either.
			if secret, err := payloadkey.RecomputeSecret(agreementKey, publisherKey, replacedKey); err == nil {
				sharedKey := secret.GetSharedKey()
				plaintext = append(append(plaintext, publisherKey[:]...), sharedKey[:]...)
			}
		}
		ciphertext, err := encryptBytes(recipient, secretsLabel, plaintext)
		if err != nil {
			return nil, err
		}
		ciphertexts = append(ciphertexts, ciphertext)
	}
	return ciphertexts, nil
}

// DecryptSecrets returns the replaced service key of a ciphertext of EncryptSecrets, and the shared key of each publisher key.
func DecryptSecrets(ciphertext []byte, recipient identity.PrivateKey) (identity.PublicKey, map[identity.PublicKey]payloadkey.Key, error) {
	plaintext, err := decryptBytes(recipient, secretsLabel, ciphertext)
	if err != nil {
		return identity.PublicKey{}, nil, fmt.Errorf("decrypt replaced secrets: %w", err)
	}
	if len(plaintext)%entrySize != publicKeySize {
		return identity.PublicKey{}, nil, fmt.Errorf("replaced secrets have %d bytes, expected %d and a multiple of %d", len(plaintext), publicKeySize, entrySize)
	}
	sharedKeys := map[identity.PublicKey]payloadkey.Key{}
	for entry := range slices.Chunk(plaintext[publicKeySize:], entrySize) {
		sharedKeys[identity.PublicKey(entry)] = payloadkey.Key(entry[publicKeySize:])
	}
	return identity.PublicKey(plaintext), sharedKeys, nil
}

func encryptBytes(recipient identity.PublicKey, label string, plaintext []byte) ([]byte, error) {
	point, _ := x25519.EdPublicKeyToX25519(recipient[:]) // NewPublicKey refuses the nil of an invalid key.
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(point)
	if err != nil {
		return nil, fmt.Errorf("encrypt for public key %s: %w", recipient, err)
	}
	return hpke.Seal(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(label), plaintext)
}

func decryptBytes(recipient identity.PrivateKey, label string, ciphertext []byte) ([]byte, error) {
	agreementKey := payloadkey.NewAgreementKey(recipient)
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(agreementKey[:])
	if err != nil {
		return nil, err
	}
	return hpke.Open(key, hpke.HKDFSHA256(), hpke.AES256GCM(), []byte(label), ciphertext)
}
