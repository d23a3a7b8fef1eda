package revocation

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

type listedKey struct {
	encoded [KeySize]byte
	cipher  cipher.Block
	until   protocol.Timestamp
	// version is that of the first List that had the key.
	version uint64
}

// List is an immutable index of one sponsor's revocations. A nil List is empty.
type List struct {
	source  []*apiv1.Revocation
	version uint64
	// keys is ordered by version.
	keys        []listedKey
	deniedUntil map[AccountHash]protocol.Timestamp
}

// Update returns the List of revocations, which is l if they are unchanged. The caller must not modify them.
func (l *List) Update(revocations []*apiv1.Revocation) *List {
	if l == nil {
		l = new(List)
	}
	if len(revocations) == len(l.source) && (len(revocations) == 0 || &revocations[0] == &l.source[0]) {
		return l
	}
	next := &List{source: revocations, version: l.version + 1, deniedUntil: map[AccountHash]protocol.Timestamp{}}
	untilByKey := map[[KeySize]byte]protocol.Timestamp{}
	for _, revoked := range revocations {
		if len(revoked.GetAccountHash()) == KeySize {
			next.deniedUntil[AccountHash(revoked.GetAccountHash())] = protocol.Timestamp(revoked.GetDeniedUntilMs())
		}
		for _, key := range revoked.GetTicketKeys() {
			if len(key) == KeySize {
				untilByKey[[KeySize]byte(key)] = protocol.Timestamp(revoked.GetKeysUntilMs())
			}
		}
	}
	for _, known := range l.keys {
		if until, exists := untilByKey[known.encoded]; exists && until <= known.until { // An extended key may match a ticket that was admitted meanwhile.
			next.keys = append(next.keys, listedKey{known.encoded, known.cipher, until, known.version})
			delete(untilByKey, known.encoded)
		}
	}
	for encoded, until := range untilByKey {
		block, _ := aes.NewCipher(encoded[:]) // It fails only for another key size.
		next.keys = append(next.keys, listedKey{encoded, block, until, next.version})
	}
	return next
}

// GetVersion rises with each change.
func (l *List) GetVersion() uint64 {
	if l == nil {
		return 0
	}
	return l.version
}

// IsDenied reports whether an issuer must refuse account at now.
func (l *List) IsDenied(account AccountHash, now protocol.Timestamp) bool {
	return l != nil && now < l.deniedUntil[account]
}

// IsTicketRevoked tests the tag of a genuine ticket against the keys that came after checkedVersion, which is 0 for a new ticket.
func (l *List) IsTicketRevoked(subscriber identity.PublicKey, tag, checkedVersion uint64, now protocol.Timestamp) bool {
	if l.GetVersion() <= checkedVersion || len(l.keys) == 0 {
		return false
	}
	input, buffer := subscriber.Bytes(), make([]byte, aes.BlockSize)
	for _, key := range slices.Backward(l.keys) {
		if key.version <= checkedVersion {
			break
		}
		if now < key.until && computeTag(key.cipher, input, buffer) == tag {
			return true
		}
	}
	return false
}
