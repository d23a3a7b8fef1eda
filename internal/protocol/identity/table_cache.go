package identity

import (
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"filippo.io/edwards25519"
	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/streamjury/streamjury/internal/protocol"
)

// tableThreshold valid signatures earn a key its table. They take six times as long as building it, which bounds what any
// sequence of keys can waste (journal/signature-tables.md).
const tableThreshold = 512

var getBaseTable = sync.OnceValue(func() *pointTable { return newPointTable(edwards25519.NewGeneratorPoint()) })

// TableCache verifies the signatures of busy keys in half of the time. It never changes a result, and is safe for
// concurrent use.
type TableCache struct {
	keys *lru.Cache[PublicKey, *tabledKey]
	// tableOwners is never read, so it evicts the oldest table. A key that is still busy soon earns another. It is nil for a tableCount of 0.
	tableOwners *lru.Cache[*tabledKey, struct{}]
}

// tabledKey gets a table only after valid signatures, so such a key is canonical and not of small order.
type tabledKey struct {
	key        PublicKey
	expanded   *ed25519.ExpandedPublicKey
	validCount atomic.Int64
	// negatedTable is nil below tableThreshold.
	negatedTable atomic.Pointer[pointTable]
}

// NewTableCache returns an empty cache for keyCount keys of 1.5 KB, of which tableCount have a table. keyCount must be positive.
func NewTableCache(keyCount, tableCount int) (c TableCache) {
	c.keys, _ = lru.New[PublicKey, *tabledKey](keyCount)
	if tableCount == 0 {
		return c
	}
	c.tableOwners, _ = lru.NewWithEvict(tableCount, func(owner *tabledKey, _ struct{}) {
		owner.negatedTable.Store(nil)
		owner.validCount.Store(1)
	})
	return c
}

// Verify is PublicKey.Verify. A table only accepts; every other signature takes the general path.
func (c TableCache) Verify(key PublicKey, domain Domain, network protocol.NetworkID, payload, signature []byte) bool {
	known := c.expandKey(key)
	if known == nil {
		return false
	}
	if known.isExactSignature(domain, network, payload, signature) {
		return true
	}
	isValid := ed25519.VerifyExpanded(known.expanded, encodeSignedBytes(domain, network, payload), signature)
	if isValid {
		c.countValidSignature(known)
	}
	return isValid
}

// expandKey returns nil if key is no point. The cache holds the result only after its first valid signature.
func (c TableCache) expandKey(key PublicKey) *tabledKey {
	if known, isKnown := c.keys.Get(key); isKnown {
		return known
	}
	expanded, err := ed25519.NewExpandedPublicKey(key[:])
	if err != nil {
		return nil
	}
	return &tabledKey{key: key, expanded: expanded}
}

func (c TableCache) countValidSignature(known *tabledKey) {
	switch known.validCount.Add(1) {
	case 1:
		c.keys.ContainsOrAdd(known.key, known)
	case 1 + tableThreshold:
		if point, err := new(edwards25519.Point).SetBytes(known.key[:]); err == nil && c.tableOwners != nil {
			known.negatedTable.Store(newPointTable(point.Negate(point)))
			c.tableOwners.Add(known, struct{}{})
		}
	}
}

// isExactSignature reports whether k has a table, S is reduced, and R is the canonical encoding of [S]B - [h]A. That
// implies the cofactored equation, and every signature of PrivateKey.Sign satisfies it.
func (k *tabledKey) isExactSignature(domain Domain, network protocol.NetworkID, payload, signature []byte) bool {
	table := k.negatedTable.Load()
	if table == nil || len(signature) != SignatureSize {
		return false
	}
	var response, challenge edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	hashed := append(append(make([]byte, 0, 320), signature[:32]...), k.key[:]...) // It stays on the stack.
	digest := sha512.Sum512(appendSignedBytes(hashed, domain, network, payload))
	_, _ = challenge.SetUniformBytes(digest[:]) // It fails only for another length.
	terms := termBuffers.Get().(*[2 * rowCount]term)
	defer termBuffers.Put(terms)
	return encodeSum(table.appendTerms(getBaseTable().appendTerms(terms[:0], &response), &challenge)) == [32]byte(signature)
}

// termBuffers keeps 6 KiB off the stack of each goroutine that reads a connection.
var termBuffers = sync.Pool{New: func() any { return new([2 * rowCount]term) }}
