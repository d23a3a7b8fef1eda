package node

import (
	"context"
	"math"
	"sync"

	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// quotaLimits divide one resource of a node. A caller that proves a key takes from that key's reserve first, so
// anonymous callers cannot starve it.
type quotaLimits struct {
	// shared is open to every caller.
	shared int
	// perFundedKey is the reserve of a fundedSigner. Anyone with enough money has many such keys, so allFundedKeys
	// bounds their sum.
	perFundedKey, allFundedKeys int
	// perTrustedKey is the reserve of a trustedSigner.
	perTrustedKey int
}

// getWatcherLimits lets a relay reconnect while the node still holds its dead watches, and does the same for 1,000
// shards of a sponsor's daemon, which share one key.
func getWatcherLimits(limits Limits) quotaLimits {
	return quotaLimits{shared: limits.MaxWatchers, perFundedKey: 4, allFundedKeys: math.MaxInt, perTrustedKey: 4096}
}

// getConnectionLimits gives each key as many connections that no other displaces as it has watches.
func getConnectionLimits() quotaLimits { return getWatcherLimits(Limits{}) }

// getDownloadLimits bounds the disk bandwidth that exports and backups take from the log.
func getDownloadLimits() quotaLimits {
	return quotaLimits{shared: 4, perFundedKey: 1, allFundedKeys: 4, perTrustedKey: 2}
}

// getLargeRequestLimits bounds what the calls in progress hold beyond smallRequestBytes each.
func getLargeRequestLimits() quotaLimits {
	return quotaLimits{
		shared: 16 * rpc.MaxRequestBytes, perFundedKey: 256 << 10, allFundedKeys: 16 * rpc.MaxRequestBytes, perTrustedKey: 4 * rpc.MaxRequestBytes,
	}
}

// quotaHolder is a caller as a quota sees it. The zero value is an anonymous one.
type quotaHolder struct {
	key   identity.PublicKey
	class signerClass
}

// identifyCaller classifies the key of the caller's TLS client certificate.
func (s *service) identifyCaller(ctx context.Context) (holder quotaHolder) {
	if key, err := getCaller(ctx).getKey(); err == nil {
		s.ledger.read(func(ledger *state.State) { holder = quotaHolder{key: key, class: classifySigner(ledger, key)} })
	}
	return holder
}

// quota counts the use of one resource.
type quota struct {
	limits quotaLimits

	mutex                             sync.Mutex
	totalUsed, sharedUsed, fundedUsed int
	usedByKey                         map[identity.PublicKey]int
}

func newQuota(limits quotaLimits) *quota {
	return &quota{limits: limits, usedByKey: map[identity.PublicKey]int{}}
}

// acquire returns nil when neither the holder's reserve nor the shared part has amount left.
func (q *quota) acquire(holder quotaHolder, amount int) (release func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasReserveLocked(holder, amount) {
		if holder = (quotaHolder{}); q.sharedUsed+amount > q.limits.shared {
			return nil
		}
	}
	q.addLocked(holder, amount)
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.addLocked(holder, -amount)
	}
}

func (q *quota) hasReserveLocked(holder quotaHolder, amount int) bool {
	keyUsed := q.usedByKey[holder.key] + amount
	return holder.class == trustedSigner && keyUsed <= q.limits.perTrustedKey ||
		holder.class == fundedSigner && keyUsed <= q.limits.perFundedKey && q.fundedUsed+amount <= q.limits.allFundedKeys
}

func (q *quota) addLocked(holder quotaHolder, delta int) {
	q.totalUsed += delta
	if holder.class == fundedSigner {
		q.fundedUsed += delta
	}
	if holder.class < fundedSigner {
		q.sharedUsed += delta
	} else if q.usedByKey[holder.key] += delta; q.usedByKey[holder.key] == 0 {
		delete(q.usedByKey, holder.key)
	}
}

func (q *quota) getUsed() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.totalUsed
}
