package audit

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// Never is later than every real time.
const Never = protocol.Timestamp(math.MaxInt64)

// maxArrivalLag is the most that an arrival may be overdue. Older ones are skipped: a paused auditor that opened
// them all at once would exceed the rate that its threshold assumes.
const maxArrivalLag = 100 * time.Millisecond

// arrivals is a Poisson process whose rate may change at any time.
type arrivals struct {
	ratePerMs float64
	nextAtMs  float64
}

func (a *arrivals) setRate(now protocol.Timestamp, epochLength time.Duration, samplesPerEpoch float64, random *rand.Rand) {
	if ratePerMs := samplesPerEpoch / float64(epochLength.Milliseconds()); ratePerMs != a.ratePerMs {
		a.ratePerMs, a.nextAtMs = ratePerMs, float64(now)
		a.advance(now, random)
	}
}

func (a *arrivals) advance(now protocol.Timestamp, random *rand.Rand) {
	if a.ratePerMs > 0 {
		a.nextAtMs = max(a.nextAtMs, float64(now.Add(-maxArrivalLag))) + random.ExpFloat64()/a.ratePerMs
	}
}

func (a *arrivals) getSamplesPerEpoch(epochLength time.Duration) float64 {
	return a.ratePerMs * float64(epochLength.Milliseconds())
}

func (a *arrivals) getNextTime() protocol.Timestamp {
	if a.ratePerMs == 0 {
		return Never
	}
	return protocol.Timestamp(math.Ceil(a.nextAtMs))
}
