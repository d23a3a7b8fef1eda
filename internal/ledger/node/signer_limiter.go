package node

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// signerLimiterCapacity exceeds the number of signers that can be near their limit at once.
	signerLimiterCapacity = 1 << 16
	// signerBurstSeconds of a signer's rate may arrive at once.
	signerBurstSeconds = 4
	// A transaction costs one token, and one more for each bytesPerRateToken of its body.
	bytesPerRateToken = 256
	// lifetimePerRateToken bounds the memory of one signer's requests, which the state keeps until they expire.
	lifetimePerRateToken = 2 * transaction.DefaultLifetime
)

// signerLimiter limits the rate of each signer's transactions on this node.
type signerLimiter struct {
	ratePerSecond int
	mutex         sync.Mutex
	smallAccounts *rate.Limiter
	fundedSigners *simplelru.LRU[identity.PublicKey, *rate.Limiter]
}

func newSignerLimiter(ratePerSecond int) *signerLimiter {
	limiter := &signerLimiter{ratePerSecond: ratePerSecond}
	limiter.smallAccounts = limiter.newBucket()
	limiter.fundedSigners, _ = simplelru.NewLRU[identity.PublicKey, *rate.Limiter](signerLimiterCapacity, nil) // Fails only for a size below 1.
	return limiter
}

func (l *signerLimiter) newBucket() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(l.ratePerSecond), l.ratePerSecond*signerBurstSeconds)
}

// charge takes the selected transactions of batch from their signers' limits, or returns the first signer that has nothing
// left and takes nothing. A bucket may go into debt, so a refused batch wastes no tokens and a large one never starves.
func (l *signerLimiter) charge(now, ledgerClock time.Time, batch *submission) (exhausted identity.PublicKey, isAllowed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	costs := map[*rate.Limiter]int{}
	for _, index := range batch.selectedIndexes {
		checked := batch.checked[index]
		bucket := l.getBucketLocked(checked.Signer, batch.classes[index])
		if costs[bucket] == 0 && bucket.TokensAt(now) < 1 {
			return checked.Signer, false
		}
		lifetime := max(time.UnixMilli(checked.Body.ExpiresAtMs).Sub(ledgerClock), 0)
		costs[bucket] += 1 + len(batch.transactions[index].Body)/bytesPerRateToken + int(lifetime/lifetimePerRateToken)
	}
	for bucket, cost := range costs {
		bucket.ReserveN(now, min(cost, bucket.Burst()))
	}
	return identity.PublicKey{}, true
}

func (l *signerLimiter) getBucketLocked(signer identity.PublicKey, class signerClass) *rate.Limiter {
	if class < fundedSigner {
		return l.smallAccounts
	}
	bucket, exists := l.fundedSigners.Get(signer)
	if !exists {
		bucket = l.newBucket()
		l.fundedSigners.Add(signer, bucket)
	}
	return bucket
}
