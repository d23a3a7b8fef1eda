package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// decayingCount is a count that falls exponentially with time.
type decayingCount struct {
	value     float64
	updatedAt protocol.Timestamp
}

func (c *decayingCount) getValue(now protocol.Timestamp, timeConstant time.Duration) float64 {
	if c.value == 0 || now <= c.updatedAt {
		return c.value
	}
	return c.value * math.Exp(-float64(now.Sub(c.updatedAt))/float64(timeConstant))
}

func (c *decayingCount) add(now protocol.Timestamp, timeConstant time.Duration, increment float64) {
	c.value, c.updatedAt = c.getValue(now, timeConstant)+increment, max(now, c.updatedAt)
}
