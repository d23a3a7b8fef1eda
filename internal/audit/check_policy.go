package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// The loss score is the log-likelihood ratio of 10% against 1% loss, restarted at 0 and capped at its threshold.
	// A missing message adds missScore, and a delivered one servedScore.
	missScore   = 2.25
	servedScore = -0.085
	// minCleanMessages keeps a silence of the accused's streams from ending a check.
	minCleanMessages = 20
	// checkWitnessCount is the number of samples after a failure that have a witness.
	checkWitnessCount = 20
)

// checkRule parameterizes a checkPolicy.
type checkRule struct {
	schedule scheduleRule
	// The samples per epoch are fastRate during a fault and slowRate after one. Without faults they are the schedule's
	// decaying rate for decayingSampleCount, between minRate and slowRate.
	fastRate, slowRate, minRate, decayingSampleCount float64
	duration                                         time.Duration
	// A charge of dropping needs minLossScore, and two misses at least minMissSpan apart.
	minLossScore float64
	minMissSpan  time.Duration
	// A charge of unavailability needs minFailureCount failures, of which one may lack a witness, and two of them at
	// least minFailureSpan apart.
	minFailureCount int
	minFailureSpan  time.Duration
	// endsOnOutage ends the check when its first result is a failure.
	endsOnOutage bool
	// endsWhenClean ends it when its initial samples show no fault.
	endsWhenClean bool
}

// checkPolicy is the samplingPolicy of a peer's check and of a screening seat. They decide only whether a jury is
// worth its traffic, so they need no small tail.
type checkPolicy struct {
	schedule
	check            checkRule
	lossScore        float64
	deliveredCount   int
	misses, failures faultSpan
	charge           apiv1.Charge
}

// faultSpan measures the time that certainly lies between the first and the last of several faults.
type faultSpan struct{ firstEndAt, lastOpenedAt protocol.Timestamp }

// addSample returns the span so far.
func (f *faultSpan) addSample(request SampleRequest) time.Duration {
	if endAt := request.OpenedAt.Add(request.Duration); f.firstEndAt == 0 || endAt < f.firstEndAt {
		f.firstEndAt = endAt
	}
	f.lastOpenedAt = max(f.lastOpenedAt, request.OpenedAt)
	return max(0, f.lastOpenedAt.Sub(f.firstEndAt))
}

func newCheckPolicy(rule checkRule, epochLength time.Duration, now protocol.Timestamp) *checkPolicy {
	policy := &checkPolicy{schedule: newSchedule(rule.schedule, epochLength, now), check: rule}
	policy.rate = rule.fastRate
	return policy
}

func (c *checkPolicy) getEndTime() protocol.Timestamp { return c.startedAt.Add(c.check.duration) }

func (c *checkPolicy) getCharge() apiv1.Charge { return c.charge }

func (c *checkPolicy) prepareSample(audit *Audit, request *SampleRequest) {
	c.prepareVariant(audit, request)
	c.updateRate(request.OpenedAt)
}

func (c *checkPolicy) recordSample(_ *Audit, now protocol.Timestamp, request SampleRequest, result SampleResult) {
	c.recordOutcome(now, request, result)
	switch result.Outcome {
	case OutcomeMissed:
		// A window that a burst fills is still only one observation, so it counts for few messages.
		c.lossScore = min(c.lossScore+missScore*min(float64(result.MissedCount), 2), c.check.minLossScore)
		if c.misses.addSample(request) >= c.check.minMissSpan && c.missCount >= observedLossMissCount && c.lossScore >= c.check.minLossScore {
			c.charge = apiv1.Charge_CHARGE_DROPPING
		}
	case OutcomeUnavailable:
		if c.failures.addSample(request) >= c.check.minFailureSpan && request.Witnessed && c.failureCount+min(1, c.unwitnessedFailureCount) >= c.check.minFailureCount {
			c.charge = apiv1.Charge_CHARGE_UNAVAILABLE
		}
	case OutcomeServed:
		c.deliveredCount += result.DeliveredCount
		c.lossScore = max(0, c.lossScore+servedScore*float64(min(result.DeliveredCount, 4)))
	case OutcomeInconclusive:
	}
	c.updateRate(now)
}

func (c *checkPolicy) updateRate(now protocol.Timestamp) {
	cleanRate := min(c.check.slowRate, max(c.check.minRate, c.getDecayingRate(now, c.check.decayingSampleCount)))
	// More failures prove nothing until the span has passed.
	needsFailure := c.failureCount < c.check.minFailureCount || now.Sub(c.failures.firstEndAt) >= c.check.minFailureSpan
	switch {
	case c.check.endsOnOutage && c.lastFailureAt > 0 && c.lastServedAt == 0:
		c.rate, c.check.duration = 0, 0
	case c.check.endsWhenClean && c.deliveredCount >= minCleanMessages && !c.isLosing(now) && c.missCount == 0 && c.lastFailureAt == 0:
		c.rate = 0 // A sample in flight may still resume it.
	case c.isInOutage() && !needsFailure:
		c.rate = cleanRate / 2
	case c.hasJustFailed(now) && needsFailure, c.isLosing(now):
		c.rate = c.check.fastRate
	case c.missCount+c.lateCount > 0 && now.Sub(max(c.lastMissAt, c.lastFailureAt)) < c.epochLength/2:
		c.rate = c.check.slowRate
	default:
		c.rate = cleanRate
	}
}

func (c *checkPolicy) discardFailures() {
	c.schedule.discardFailures()
	c.failures = faultSpan{}
}
