package audit

import (
	"math"
	"time"
)

// decayingRate estimates the rate of recent events.
type decayingRate struct {
	perEpoch  float64
	updatedAt time.Time
}

func (r *decayingRate) getRate(now time.Time, memoryEpochs float64, epochLength time.Duration) float64 {
	return r.perEpoch * math.Exp(-now.Sub(r.updatedAt).Seconds()/epochLength.Seconds()/memoryEpochs)
}

// addEvents returns the time since its last call, in epochs.
func (r *decayingRate) addEvents(now time.Time, count, memoryEpochs float64, epochLength time.Duration) float64 {
	epochs := now.Sub(r.updatedAt).Seconds() / epochLength.Seconds()
	r.perEpoch, r.updatedAt = r.getRate(now, memoryEpochs, epochLength)+count/memoryEpochs, now
	return epochs
}
