package issuer

import (
	"hash/maphash"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
)

const (
	// deniedTokenWindow is the range over which the alert IssuerDeniesTokens sums the counter.
	deniedTokenWindow = 5 * time.Minute
	maxDeniedTokens   = 4096
)

// deniedTokenCounter counts a token once in each window, so that one client's retries do not look like many clients.
type deniedTokenCounter struct {
	counter   prometheus.Counter
	seed      maphash.Seed
	countedAt *lru.Cache[uint64, time.Time]
}

func newDeniedTokenCounter(counter prometheus.Counter) deniedTokenCounter {
	countedAt, _ := lru.New[uint64, time.Time](maxDeniedTokens) // It fails only for a size below 1.
	return deniedTokenCounter{counter: counter, seed: maphash.MakeSeed(), countedAt: countedAt}
}

func (c deniedTokenCounter) countToken(token string, now time.Time) {
	key := maphash.String(c.seed, token)
	if countedAt, isKnown := c.countedAt.Get(key); !isKnown || now.Sub(countedAt) >= deniedTokenWindow {
		c.countedAt.Add(key, now)
		c.counter.Inc()
	}
}
