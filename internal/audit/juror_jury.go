package audit

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Rates are samples per epoch. journal/peers-and-juries.md has the measurements behind them.
const (
	// The fast rate is fastRatePerMessage for each message of the budget above slowBudget, within the two limits.
	fastRatePerMessage       = 0.85
	slowBudget               = 400
	minFastRate, maxFastRate = 150, 1400
	// minJuryRate applies during an outage that is still excused, and is the least rate at any time.
	minJuryRate = 40
	// outageWatchRate applies between outages, and maxSteadyRate bounds every other rate but the fast one.
	outageWatchRate = 250
	maxSteadyRate   = 600
	// cleanSampleCount sets the decaying rate of a juror that has seen no fault.
	cleanSampleCount = 60
	// A window of longWindowFactor times the design's costs a third less for each message. It lasts at most
	// longWindowEpochFraction, because it delays the result.
	longWindowFactor        = 2.5
	longWindowEpochFraction = 0.02
	// A subscription that is cut off loses its whole window, which therefore needs only one message.
	cutOffWindowFactor = 1.8
	// After a failure, recheckFraction of the samples, and maxRecheckCount in all, test whether its outage has ended.
	recheckFraction = 0.5
	maxRecheckCount = 24
	// suspiciousLogEvidence is more than an honest relay reaches in most audits. lossyLogEvidence is too, when it
	// comes from lossyMissCount misses or more.
	suspiciousLogEvidence = -3
	lossyLogEvidence      = -6
	lossyMissCount        = 4
)

// juryPolicy is the samplingPolicy of a juror that has no evidence but its own. jurorEvidence is sound at any rate,
// so the rates decide only how soon, and for how many messages, a dropper is convicted.
type juryPolicy struct {
	schedule
	endAt protocol.Timestamp
	// minDuration is how long an audit without faults lasts.
	minDuration             time.Duration
	messageBudget, fastRate float64
	evidence                jurorEvidence
	// requiredLogEvidence is ln(1/p) for the juror's tail. lossLogEvidence and failureLogEvidence are the highest
	// values so far, for misses and for unexcused failures.
	requiredLogEvidence, lossLogEvidence, failureLogEvidence float64
	isRechecking                                             bool
	recheckCredit                                            int
}

func newJuryPolicy(epochLength time.Duration, duty Duty, design *samplingDesign, now protocol.Timestamp, seatBudget float64) *juryPolicy {
	seatCount := float64(min(duty.SeatCount, maxTailExponent))
	messageBudget := seatBudget * seatCount
	fastRate := min(max(fastRatePerMessage*(messageBudget-slowBudget), minFastRate), maxFastRate*seatCount)
	rule := scheduleRule{initialSampleCount: int(messageBudget / 70), minFastPeriod: scaleDuration(epochLength, 12/fastRate), witnessCount: 100}
	// The best scale grows with the rate. Unavailability often takes two epochs, each of which subtracts the scale.
	scale, witnessCredit := min(5+seatBudget/220, 14), 0
	if duty.Case.GetCharge() == apiv1.Charge_CHARGE_UNAVAILABLE {
		scale, witnessCredit, rule.initialSampleCount = min(scale, 10), 40, 1
	}
	policy := &juryPolicy{
		schedule: newSchedule(rule, epochLength, now), endAt: duty.Deadline, messageBudget: messageBudget, fastRate: fastRate,
		minDuration:         epochLength + time.Duration(duty.Case.GetPriorCaseCount())*epochLength/2,
		evidence:            newJurorEvidence(epochLength, design, scale*math.Sqrt(seatCount), now),
		requiredLogEvidence: -math.Log(GetJurorTail(duty.SeatCount)), lossLogEvidence: math.Inf(-1), failureLogEvidence: math.Inf(-1),
	}
	policy.rate, policy.witnessCredit = fastRate, witnessCredit
	return policy
}

func (j *juryPolicy) getEndTime() protocol.Timestamp { return j.endAt }

func (j *juryPolicy) getCharge() apiv1.Charge {
	return selectCharge(j.lossLogEvidence, j.failureLogEvidence, j.requiredLogEvidence)
}

// isSuspicious reports whether the faults are too many for an acquittal.
func (j *juryPolicy) isSuspicious() bool {
	return max(j.lossLogEvidence, j.failureLogEvidence) > suspiciousLogEvidence || (j.missCount >= lossyMissCount && j.lossLogEvidence > lossyLogEvidence)
}

// isUnavailableNow reports whether the last samples failed, with a witness.
func (j *juryPolicy) isUnavailableNow() bool { return j.isInOutage() && j.failureCount >= outageRun }

func (j *juryPolicy) prepareSample(audit *Audit, request *SampleRequest) {
	defer j.updateRate(audit, request.OpenedAt)
	if j.isRechecking {
		if audit.random.Float64() < recheckFraction {
			failure := j.evidence.outages.busiestFailure
			request.Stream, request.StreamIndex, request.Duration, request.IsRecheck = failure.Stream, failure.StreamIndex, failure.Duration, true
			j.recheckCredit--
			return
		}
		request.samplesPerEpoch *= 1 - recheckFraction
	}
	j.prepareVariant(audit, request)
	if !request.Witnessed && !j.expectsOutage() {
		factor := longWindowFactor
		if audit.concealedCount > 0 || (audit.plan.expectsConcealment && j.missCount == 0) {
			factor = cutOffWindowFactor
		}
		request.windowFactor = min(max(1, longWindowEpochFraction*float64(j.epochLength)/float64(request.Duration)), factor)
	}
}

func (j *juryPolicy) recordSample(audit *Audit, now protocol.Timestamp, request SampleRequest, result SampleResult) {
	j.evidence.addSample(request, result)
	if !request.IsRecheck {
		j.recordOutcome(now, request, result)
	}
	if result.Outcome == OutcomeMissed {
		j.lossLogEvidence = max(j.lossLogEvidence, j.evidence.getLossLogValue(now, audit.trafficGrowth))
	} else if result.Outcome == OutcomeUnavailable && request.Witnessed {
		j.failureLogEvidence = max(j.failureLogEvidence, j.evidence.getFailureLogValue(now, audit.trafficGrowth))
		j.recheckCredit = maxRecheckCount
	}
	j.updateRate(audit, now)
}

func (j *juryPolicy) updateRate(audit *Audit, now protocol.Timestamp) {
	// A second epoch brings the accused a second allowance, so it is worth only strong evidence and enough budget.
	isPromising := j.lossLogEvidence > suspiciousLogEvidence && audit.budget.getBalance(now) > j.messageBudget/3
	hasRecentFailure := j.failureCount > 0 && now.Sub(j.lastFailureAt) < j.epochLength*2/3
	if now.Sub(j.startedAt) >= j.minDuration && !hasRecentFailure && !isPromising {
		j.rate, j.endAt = 0, min(j.endAt, now)
		return
	}
	isFast := j.isFastForLoss(audit, now)
	j.rate = max(minJuryRate, j.selectRate(audit, now, isFast))
	if j.isRechecking = j.recheckCredit > 0 && !isFast && !j.isFailing() && j.evidence.outages.needsRecheck(now); j.isRechecking {
		j.rate /= 1 - recheckFraction
	}
}

// isFastForLoss reports whether loss justifies the fast rate. Fast samples convict sooner and cost more for the same
// evidence, so beyond the moment after a miss they need evidence that is ahead of the spending.
func (j *juryPolicy) isFastForLoss(audit *Audit, now protocol.Timestamp) bool {
	gathered := j.evidence.lossLogProducts[0]
	progress := gathered / (gathered + j.requiredLogEvidence - j.evidence.getLossLogValue(now, audit.trafficGrowth))
	isAhead := progress >= 1.3*(1-audit.budget.getBalance(now)/j.messageBudget)-0.2
	return audit.concealedCount == 0 && ((isAhead && j.isLosing(now)) || now.Sub(j.lastMissAt) < j.epochLength/200)
}

func (j *juryPolicy) selectRate(audit *Audit, now protocol.Timestamp, isFast bool) float64 {
	remainingSamples := audit.budget.getBalance(now) / max(TypicalSampleCost, float64(audit.spentCount)/float64(max(1, audit.finishedCount)))
	// evenRate spends the budget by the end of the first epoch.
	elapsedEpochs := j.getElapsedEpochs(now)
	evenRate := remainingSamples / max(0.15, 1.03-elapsedEpochs)
	switch {
	case j.isInOutage() && now.Sub(j.outageStartAt) > j.epochLength/12 && j.evidence.outages.isExcused(now):
		return minJuryRate
	case j.isInOutage() && !j.evidence.outages.isExcused(now):
		return max(j.fastRate, maxSteadyRate)
	// An outage does not help to convict a relay whose loss is visible.
	case j.hasJustFailed(now) && j.failureCount >= 2*j.missCount-4:
		return j.fastRate
	case isFast:
		return max(evenRate, j.fastRate)
	case j.expectsOutage() && j.missCount < j.failureCount/4:
		return min(evenRate, outageWatchRate)
	case j.lateCount > j.missCount:
		return min(remainingSamples/max(0.3, 1.3-elapsedEpochs), maxSteadyRate)
	case j.missCount > 0:
		return min(evenRate, maxSteadyRate)
	default:
		return min(evenRate, maxSteadyRate, j.getDecayingRate(now, cleanSampleCount))
	}
}

func (j *juryPolicy) discardFailures() {
	j.schedule.discardFailures()
	j.evidence.discardFailures()
	j.failureLogEvidence, j.recheckCredit, j.isRechecking = math.Inf(-1), 0, false
}

func (j *juryPolicy) completeSummary(summary *apiv1.SampleSummary) {
	j.schedule.completeSummary(summary)
	summary.LogEvidenceMillis = uint32(1000 * min(max(0, j.lossLogEvidence, j.failureLogEvidence), 1000))
}
