package issuer

import (
	"context"
	"slices"
	"sync"
	"time"
)

// sentinelCheckTimeout leaves most of a request's timeout for its tickets.
const sentinelCheckTimeout = time.Second

// sentinelCheck remembers whether one of the sponsor's sentinels runs. It is safe for concurrent use.
type sentinelCheck struct {
	mutex     sync.Mutex
	checkedAt time.Time
	isRunning bool
}

// hasRunningSentinel calls isListening with each address until one is, unless the last result is younger than maxAge.
func (c *sentinelCheck) hasRunningSentinel(addresses []string, maxAge time.Duration, isListening func(context.Context, string) bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.checkedAt) >= maxAge {
		c.isRunning = slices.ContainsFunc(addresses, func(address string) bool {
			ctx, cancel := context.WithTimeout(context.Background(), sentinelCheckTimeout)
			defer cancel()
			return isListening(ctx, address)
		})
		c.checkedAt = time.Now()
	}
	return c.isRunning
}
