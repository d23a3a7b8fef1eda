package issuer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/streamjury/streamjury/internal/platform/retry"
)

const (
	// minKeyFetchInterval bounds the fetches that unverifiable tokens cause. It is below keyWaitTimeout.
	minKeyFetchInterval = time.Second
	// maxKeyFetchInterval bounds the time for which a key that the login provider has removed still admits.
	maxKeyFetchInterval = 5 * time.Minute
	// keyWaitTimeout is below a subscriber's request timeout, so that the subscriber learns the cause.
	keyWaitTimeout = 3 * time.Second
	// maxUnverifiedTokens bounds TokenKeys.firstFetchIndexes. A token that leaves it waits for one more fetch.
	maxUnverifiedTokens = 1 << 14
)

// TokenKeys follows a login provider's JSON Web Key Set. Issuer.Run fetches it, so no request owns or cancels a fetch.
type TokenKeys struct {
	fetchKeys func(context.Context, *slog.Logger) ([]jwkset.JWK, error)
	latest    atomic.Pointer[keyFetch]
	// fetchRequests holds a token while a request waits for the next fetch.
	fetchRequests chan struct{}
	// startedCount counts the fetches, which are numbered from 1.
	startedCount atomic.Uint64
	// firstFetchIndexes maps the hash of a token that did not verify to the first fetch after its first request.
	firstFetchIndexes *lru.Cache[[sha256.Size]byte, uint64]
}

// keyFetch is the immutable result of one fetch. A failed fetch keeps the keys of the one before.
type keyFetch struct {
	keys       []jwkset.JWK
	index      uint64
	err        error
	superseded chan struct{}
}

// NewTokenKeys validates location, and opens no connection.
func NewTokenKeys(location string) (*TokenKeys, error) {
	parsed, err := url.Parse(location)
	if err != nil || (parsed.Scheme != "https" && !isLoopbackURL(parsed)) {
		return nil, fmt.Errorf("token_jwks_url is %q, expected an https URL", location)
	}
	firstFetchIndexes, _ := lru.New[[sha256.Size]byte, uint64](maxUnverifiedTokens) // It fails only for a size below 1.
	keys := &TokenKeys{fetchRequests: make(chan struct{}, 1), firstFetchIndexes: firstFetchIndexes}
	keys.fetchKeys = func(ctx context.Context, logger *slog.Logger) ([]jwkset.JWK, error) {
		return fetchJWKS(ctx, location, logger)
	}
	keys.latest.Store(&keyFetch{err: errors.New("the first fetch has not ended"), superseded: make(chan struct{})})
	return keys, nil
}

// followKeys fetches the keys periodically and on demand, until ctx ends.
func (k *TokenKeys) followKeys(ctx context.Context, logger *slog.Logger) {
	for failureCount := 0; ; {
		previous, next := k.latest.Load(), &keyFetch{index: k.startedCount.Add(1), superseded: make(chan struct{})}
		startedAt, delay := time.Now(), maxKeyFetchInterval
		if next.keys, next.err = k.fetchKeys(ctx, logger); next.err == nil {
			failureCount = 0
		} else if ctx.Err() == nil {
			logger.Warn("cannot fetch token_jwks_url; the keys of the last fetch apply", "key_count", len(previous.keys), "error", next.err)
			next.keys, delay = previous.keys, retry.GetDelay(failureCount, minKeyFetchInterval, maxKeyFetchInterval)
			failureCount++
		} else {
			return
		}
		k.latest.Store(next)
		close(previous.superseded)
		select {
		case <-k.fetchRequests:
		case <-time.After(delay):
		case <-ctx.Done():
		}
		if retry.Sleep(ctx, minKeyFetchInterval-time.Since(startedAt)) != nil {
			return
		}
	}
}

// refreshKeys returns nil once the keys are newer than token, so that they decide whether it is valid.
func (k *TokenKeys) refreshKeys(ctx context.Context, token string) error {
	nextIndex := k.startedCount.Load() + 1
	firstIndex, _, _ := k.firstFetchIndexes.PeekOrAdd(sha256.Sum256([]byte(token)), nextIndex)
	ctx, cancel := context.WithTimeout(ctx, keyWaitTimeout)
	defer cancel()
	select {
	case k.fetchRequests <- struct{}{}:
	default:
	}
	latest := k.latest.Load()
	for ; latest.index < nextIndex && ctx.Err() == nil; latest = k.latest.Load() {
		select {
		case <-latest.superseded:
		case <-ctx.Done():
		}
	}
	// No request outlasts the fetch from a slow provider, so one that started after the token's first request counts.
	if latest.err == nil && latest.index < cmp.Or(firstIndex, nextIndex) {
		return errors.New("the fetch has not ended")
	}
	return latest.err
}

// findKeys returns the keys that may have signed token. Its kid and their kid and alg are all optional.
func (k *TokenKeys) findKeys(token *jwt.Token) (found jwt.VerificationKeySet) {
	keyID, _ := token.Header[jwkset.HeaderKID].(string)
	for _, key := range k.latest.Load().keys {
		listed := key.Marshal()
		if (keyID == "" || listed.KID == "" || listed.KID == keyID) && (listed.ALG == "" || listed.ALG.String() == token.Method.Alg()) {
			found.Keys = append(found.Keys, key.Key())
		}
	}
	return found
}
