package member

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// slewDivisor lets the limited clock run a tenth faster than the monotonic one.
const slewDivisor = 10

// limitedClock is the wall clock with its forward steps spread over time. The ledger's time never goes back, so a wrong
// step of a majority's clocks, which a shared time server can cause, would otherwise expire every transaction for good.
type limitedClock struct {
	// ceiling was the limit at uptime. It is the zero value before the first reading.
	ceiling time.Time
	uptime  time.Duration
}

// advance returns the time. A majority's clocks have already reached agreedTime, so a step up to it is not limited.
func (c *limitedClock) advance(wallClock protocol.Timestamp, uptime time.Duration, agreedTime protocol.Timestamp) protocol.Timestamp {
	if c.ceiling.IsZero() {
		c.ceiling, c.uptime = wallClock.Time(), uptime
	}
	elapsed := uptime - c.uptime
	c.ceiling, c.uptime = c.ceiling.Add(elapsed), uptime
	c.ceiling = c.ceiling.Add(max(0, min(wallClock.Time().Sub(c.ceiling), elapsed/slewDivisor), agreedTime.Time().Sub(c.ceiling)))
	return min(wallClock, protocol.NewTimestamp(c.ceiling))
}

// lowerCeiling restarts the limit from ceiling, at the uptime of the last advance.
func (c *limitedClock) lowerCeiling(ceiling protocol.Timestamp) { c.ceiling = ceiling.Time() }
