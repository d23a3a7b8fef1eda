// Package revocation lets a sponsor end one account's access through the public ledger, without naming the account.
//
// Each ticket has a tag that only a key of its account and day recognizes. A revocation publishes those keys, for relays,
// and a keyed hash of the account, for issuers. The sponsor key and the service key derive the daily keys from their
// shared secret. The hash's key must outlast the service key, so it derives from the sponsor key alone, and the ledger
// holds it encrypted for the service key. The package reads no clock.
package revocation

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

const (
	// MinRulesVersion is the first version of the ledger rules with revocations.
	MinRulesVersion = 4
	// MaxCount bounds a sponsor's revocations in force. A relay tests each new connection against their keys.
	MaxCount = 4096
	// KeySize is the length of an account's hash and of a daily key.
	KeySize = 16
	// SecretSize is the length of SponsorServices.account_secret.
	SecretSize = sha256.Size
	// MaxTicketKeyCount covers three days of a service key and of the one before.
	MaxTicketKeyCount = 6
	// KeyPeriod is the time for which tickets get one key. No ticket lasts longer.
	KeyPeriod = 24 * time.Hour
)

// Secret is shared by a sponsor key and a service key.
type Secret [SecretSize]byte

// AccountSecret keys the hashes of a sponsor's accounts.
type AccountSecret [SecretSize]byte

// AccountHash identifies an account to the holders of the AccountSecret.
type AccountHash [KeySize]byte

func computeMAC(key []byte, label string, message []byte) (digest [sha256.Size]byte) {
	mac := hmac.New(sha256.New, key)
	mac.Write(append(append([]byte("streamjury/v3/"), label...), message...))
	mac.Sum(digest[:0])
	return digest
}

// NewSponsorSecret computes the secret on the sponsor's side.
func NewSponsorSecret(sponsorKey identity.PrivateKey, serviceKey identity.PublicKey) (Secret, error) {
	return deriveSecret(payloadkey.NewPublisherSecret(sponsorKey, serviceKey))
}

// NewIssuerSecret computes the secret on the issuer's side.
func NewIssuerSecret(serviceKey identity.PrivateKey, sponsorKey identity.PublicKey) (Secret, error) {
	return deriveSecret(payloadkey.NewIssuerSecret(serviceKey, sponsorKey))
}

func deriveSecret(agreed payloadkey.Secret, err error) (Secret, error) {
	sharedKey := agreed.GetSharedKey()
	return computeMAC(sharedKey[:], "revocation", nil), err
}

// NewAccountSecret returns the same secret for every service key.
func NewAccountSecret(sponsorKey identity.PrivateKey) AccountSecret {
	seed := sponsorKey.Seed()
	return computeMAC(seed[:], "account-secret", nil)
}

// EncryptAccountSecret returns SponsorServices.account_secret. Each Secret encrypts one value, so a pad suffices.
func (s Secret) EncryptAccountSecret(secret AccountSecret) []byte {
	pad := computeMAC(s[:], "account-secret-pad", nil)
	subtle.XORBytes(pad[:], pad[:], secret[:])
	return pad[:]
}

// NewEncryptedAccountSecret returns SponsorServices.account_secret for serviceKey.
func NewEncryptedAccountSecret(sponsorKey identity.PrivateKey, serviceKey identity.PublicKey) ([]byte, error) {
	secret, err := NewSponsorSecret(sponsorKey, serviceKey)
	if err != nil {
		return nil, err
	}
	return secret.EncryptAccountSecret(NewAccountSecret(sponsorKey)), nil
}

// DecryptAccountSecret reverses EncryptAccountSecret.
func (s Secret) DecryptAccountSecret(encrypted []byte) (AccountSecret, error) {
	if len(encrypted) != SecretSize {
		return AccountSecret{}, fmt.Errorf("account_secret has %d bytes, expected %d", len(encrypted), SecretSize)
	}
	return AccountSecret(s.EncryptAccountSecret(AccountSecret(encrypted))), nil
}

// HashAccount takes a token's subject.
func (s AccountSecret) HashAccount(account string) AccountHash {
	digest := computeMAC(s[:], "account/", []byte(account))
	return AccountHash(digest[:KeySize])
}

func (s Secret) deriveTicketKey(account string, issuedAt protocol.Timestamp) []byte {
	day := binary.BigEndian.AppendUint64(nil, uint64(int64(issuedAt)/KeyPeriod.Milliseconds()))
	digest := computeMAC(s[:], "ticket-key/", append(day, account...))
	return digest[:KeySize]
}

// Tagger keeps the key of its latest tag, which the tickets of a watchlist share. The zero value is ready for use.
type Tagger struct {
	secret  Secret
	account string
	day     int64
	key     cipher.Block
	buffer  [aes.BlockSize]byte
}

// ComputeTag returns Ticket.revocation_tag.
func (t *Tagger) ComputeTag(secret Secret, account string, subscriber identity.PublicKey, issuedAt protocol.Timestamp) uint64 {
	if day := int64(issuedAt) / KeyPeriod.Milliseconds(); t.key == nil || t.secret != secret || t.account != account || t.day != day {
		t.secret, t.account, t.day = secret, account, day
		t.key, _ = aes.NewCipher(secret.deriveTicketKey(account, issuedAt)) // It fails only for another key size.
	}
	return computeTag(t.key, subscriber[:], t.buffer[:])
}

// computeTag returns the first 8 bytes of the AES encryption of the first half of the subscriber key.
func computeTag(key cipher.Block, subscriberKey, buffer []byte) uint64 {
	key.Encrypt(buffer, subscriberKey)
	return binary.BigEndian.Uint64(buffer)
}

// NewRevocation ends the tickets that account has at now under each of secrets, and those that an issuer without the
// ledger signs in the next day. It denies the account until deniedUntil.
func NewRevocation(account string, accountSecret AccountSecret, secrets []Secret, now, deniedUntil protocol.Timestamp) *apiv1.Revocation {
	hash := accountSecret.HashAccount(account)
	revoked := &apiv1.Revocation{AccountHash: hash[:], DeniedUntilMs: int64(deniedUntil), KeysUntilMs: int64(min(deniedUntil, now.Add(3*KeyPeriod)))}
	for _, secret := range secrets {
		for _, offset := range []time.Duration{-KeyPeriod, 0, KeyPeriod} {
			revoked.TicketKeys = append(revoked.TicketKeys, secret.deriveTicketKey(account, now.Add(offset)))
		}
	}
	return revoked
}
