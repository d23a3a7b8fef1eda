package issuer

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
)

// drawPeriod is how long an account's new subscriptions of a stream get the same primary and the same chance to report.
const drawPeriod = time.Hour

// keyedHasher gives all of a sponsor's issuers the same values, which nobody else can predict.
type keyedHasher struct{ key []byte }

func newKeyedHasher(serviceKey identity.PrivateKey) keyedHasher {
	seed := serviceKey.Seed()
	key, _ := hkdf.Key(sha256.New, seed[:], nil, "streamjury/v2/issuer", sha256.Size) // It fails only for a much longer key.
	return keyedHasher{key: key}
}

func (h keyedHasher) computeHash(message []byte) []byte {
	hash := hmac.New(sha256.New, h.key)
	hash.Write(message)
	return hash.Sum(nil)
}

func (h keyedHasher) getAccountID(subject string, subscriber identity.PublicKey) audience.AccountID {
	message := []byte("subject/" + subject)
	if subject == "" {
		message = append([]byte("key/"), subscriber[:]...)
	}
	return audience.AccountID(binary.BigEndian.Uint64(h.computeHash(message)))
}

// drawForAccount returns the slot that orders the account's relays, and a number in [0, 1) that decides its report
// right. An account cannot choose either by asking again, and other accounts' tickets do not affect them.
func (h keyedHasher) drawForAccount(account audience.AccountID, scope protocol.StreamScope, now protocol.Timestamp) (protocol.Slot, float64) {
	message := binary.BigEndian.AppendUint64(append([]byte("draw/"), scope[:]...), uint64(account))
	hash := h.computeHash(binary.BigEndian.AppendUint64(message, uint64(int64(now)/drawPeriod.Milliseconds())))
	return protocol.Slot(binary.BigEndian.Uint64(hash)), float64(binary.BigEndian.Uint32(hash[8:])) / (1 << 32)
}

// drawReceiptRight returns a number in [0, 1). It is the same on every stream, or an account could search for a right.
func (h keyedHasher) drawReceiptRight(account audience.AccountID, now protocol.Timestamp) float64 {
	_, draw := h.drawForAccount(account, protocol.StreamScope{}, now)
	return draw
}
