package view

import (
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxUpdateDelay is how long an update may take from the ledger, beyond the age of its round.
	maxUpdateDelay = time.Second
	// laggingUpdateLimit is the number of consecutive late rounds that sets the clock back. Fewer are a delay.
	laggingUpdateLimit = 3
)

// networkClock carries the ledger's time forward on the monotonic clock, so a step of the wall clock does not move it.
// It starts at the wall clock, and jumps only when an update contradicts it.
type networkClock struct {
	roundLength time.Duration

	mutex sync.Mutex
	// The clock read anchorTime at the monotonic instant anchoredAt.
	anchorTime, anchoredAt time.Time
	latestLedgerTime       protocol.Timestamp
	laggingCount           int
	minLag                 time.Duration
}

func newNetworkClock(wallTime time.Time, roundLength time.Duration) *networkClock {
	return &networkClock{roundLength: roundLength, anchorTime: wallTime.Round(0), anchoredAt: time.Now()}
}

func (c *networkClock) getTime() (now time.Time, isSynchronized bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.anchorTime.Add(time.Since(c.anchoredAt)), c.latestLedgerTime != 0 && c.laggingCount == 0
}

// observeRound takes the time of the ledger's last sealed round, and returns the correction that it caused.
func (c *networkClock) observeRound(ledgerTime protocol.Timestamp) (correction time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ledgerTime == c.latestLedgerTime {
		return 0
	}
	c.latestLedgerTime = ledgerTime
	lag := c.anchorTime.Add(time.Since(c.anchoredAt)).Sub(ledgerTime.Time())
	if lag <= c.roundLength+maxUpdateDelay {
		correction, c.laggingCount = max(0, -lag), 0
	} else {
		if c.laggingCount++; c.laggingCount == 1 || lag < c.minLag {
			c.minLag = lag
		}
		if c.laggingCount == laggingUpdateLimit {
			correction, c.laggingCount = -c.minLag, 0
		}
	}
	c.anchorTime = c.anchorTime.Add(correction)
	return correction
}

// GetNetworkTime returns the ledger's time, to within a round. isSynchronized is false while that rests on the wall
// clock at the view's creation. The result can jump, so measure durations with time.Now.
func (v *View) GetNetworkTime() (now time.Time, isSynchronized bool) { return v.clock.getTime() }

// Now returns the time of GetNetworkTime.
func (v *View) Now() time.Time {
	now, _ := v.clock.getTime()
	return now
}

func (v *View) synchronizeClock(ledgerTime protocol.Timestamp) {
	if correction := v.clock.observeRound(ledgerTime); correction.Abs() > maxUpdateDelay {
		v.config.Logger.Warn("this machine's clock differs from the ledger's, which now applies", "correction", correction.Round(time.Millisecond))
	}
}
