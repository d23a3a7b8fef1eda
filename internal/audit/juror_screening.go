package audit

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// newScreeningPolicy samples for the whole voting period, so that it also sees a relay that drops only at times.
func newScreeningPolicy(epochLength time.Duration, duty Duty, now protocol.Timestamp, seatBudget float64) *checkPolicy {
	rule := checkRule{
		schedule: scheduleRule{minFastPeriod: epochLength / 50, witnessCount: checkWitnessCount},
		fastRate: 1000, duration: duty.Deadline.Sub(now), minFailureCount: 2,
	}
	sampleCount := seatBudget / TypicalSampleCost
	if duty.Case.GetPriorCaseCount() > 0 {
		// The second half of a repeat screening's budget keeps a steady rate through its longer period. An honest relay
		// loses more in that period, so the two misses must be close together.
		sampleCount /= 2
		rule.minRate, rule.minLossScore = 0.6*sampleCount, missScore-servedScore/2
	}
	rule.schedule.initialSampleCount, rule.slowRate, rule.decayingSampleCount = int(0.2*sampleCount), 1.4*sampleCount, 0.3*sampleCount
	return newCheckPolicy(rule, epochLength, now)
}
