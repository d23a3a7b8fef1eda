package identity

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// KeyCache keeps the decompressed form of recently used public keys, about 1.5 KB each, which saves a quarter of
// the cost of a batched verification. It never changes a result, and is safe for concurrent use.
type KeyCache struct{ verifier *cache.Verifier }

// NewKeyCache returns an empty cache for up to capacity keys.
func NewKeyCache(capacity int) KeyCache {
	return KeyCache{verifier: cache.NewVerifier(cache.NewLRUCache(capacity))}
}
