package granting

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
)

// drawPeriod is how long an account's new subscriptions of a stream get the same primary and the same chance to report.
const drawPeriod = time.Hour

// Hasher gives all of a sponsor's issuers the same values, which nobody else can predict.
type Hasher struct{ key []byte }

// NewHasher derives the Hasher of serviceKey.
func NewHasher(serviceKey identity.PrivateKey) Hasher {
	seed := serviceKey.Seed()
	key, _ := hkdf.Key(sha256.New, seed[:], nil, "streamjury/v2/issuer", sha256.Size) // It fails only for a much longer key.
	return Hasher{key: key}
}

// GetAccountID takes a token's subject, which is empty for public access. The ID carries the account's limits, so it is
// keyed with accountSecret, which outlasts service keys. That is nil if the sponsor has stored none.
func (h Hasher) GetAccountID(accountSecret *revocation.AccountSecret, subject string, subscriber identity.PublicKey) audience.AccountID {
	message := []byte("subject/" + subject)
	if subject == "" {
		message = append([]byte("key/"), subscriber[:]...)
	}
	key := h.key
	if accountSecret != nil {
		key = accountSecret[:] // The messages of its other uses start with "streamjury/".
	}
	hash := hmac.New(sha256.New, key)
	hash.Write(message)
	return audience.AccountID(binary.BigEndian.Uint64(hash.Sum(nil)))
}

// hashFixedFields needs no HMAC, which takes six times as long, because its input has one length.
func (h Hasher) hashFixedFields(label byte, scope protocol.StreamScope, account audience.AccountID, period int64) [sha256.Size]byte {
	message := append(append(append(make([]byte, 0, 96), h.key...), label), scope[:]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(message, uint64(account)), uint64(period)))
}

// DrawForAccount returns the slot that orders the account's relays, and a number in [0, 1) that decides a right. An account
// cannot choose either by asking again, and other accounts' tickets do not affect them.
func (h Hasher) DrawForAccount(account audience.AccountID, scope protocol.StreamScope, now protocol.Timestamp) (protocol.Slot, float64) {
	hash := h.hashFixedFields('d', scope, account, int64(now)/drawPeriod.Milliseconds())
	return protocol.Slot(binary.BigEndian.Uint64(hash[:])), float64(binary.BigEndian.Uint32(hash[8:])) / (1 << 32)
}
