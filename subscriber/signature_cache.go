package subscriber

import (
	"crypto/sha256"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/wire"
)

const (
	// signatureCacheSize covers the spread in arrival time of one batch over a client's subscriptions. The widest is
	// the backlog after a frozen relay: 3 s of up to 20,000 batches a second.
	signatureCacheSize = 1 << 16
	// verifierCacheSize bounds the streams for which later subscriptions share the checks of earlier ones.
	verifierCacheSize = 1 << 16
)

// streamKeys is everything that decides whether a frame verifies.
type streamKeys struct {
	scope                        protocol.StreamScope
	publisher, previousPublisher identity.PublicKey
}

type checkKey struct {
	verifier *wire.Verifier
	frame    protocol.Hash
}

type signatureCheck struct {
	// pending releases all waiters at once. A sync.Once would pass its mutex from one to the next.
	pending sync.WaitGroup
	header  wire.Header
	err     error
}

// signatureCache verifies a frame once for all links of a client's subscriptions to the same stream.
type signatureCache struct {
	verifiers *lru.Cache[streamKeys, *wire.Verifier]
	checks    *lru.Cache[checkKey, *signatureCheck]
}

func newSignatureCache() *signatureCache {
	// New fails only for a size below 1.
	verifiers, _ := lru.New[streamKeys, *wire.Verifier](verifierCacheSize)
	checks, _ := lru.New[checkKey, *signatureCheck](signatureCacheSize)
	return &signatureCache{verifiers: verifiers, checks: checks}
}

func (c *signatureCache) getVerifier(stream ticket.Stream, keys streamKeys) cachingVerifier {
	verifier := wire.NewVerifier(stream.Network, stream.Scope, stream.ID, keys.publisher, keys.previousPublisher)
	if existing, exists, _ := c.verifiers.PeekOrAdd(keys, verifier); exists {
		verifier = existing
	}
	return cachingVerifier{Verifier: verifier, checks: c.checks}
}

type cachingVerifier struct {
	*wire.Verifier
	checks *lru.Cache[checkKey, *signatureCheck]
}

func (v cachingVerifier) VerifyFrame(frame wire.Frame) (header wire.Header, err error) {
	key := checkKey{verifier: v.Verifier, frame: sha256.Sum256(frame)}
	check, exists := v.checks.Peek(key)
	if !exists {
		created := new(signatureCheck)
		created.pending.Add(1)
		if check, exists, _ = v.checks.PeekOrAdd(key, created); !exists {
			defer created.pending.Done()
			created.header, created.err = v.Verifier.VerifyFrame(frame)
			return created.header, created.err
		}
	}
	check.pending.Wait()
	return check.header, check.err
}
