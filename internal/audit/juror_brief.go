package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// The windows of the re-audit that accompanies a record of dropping hold briefMessageCount messages. Each is
	// briefWindowFactor times the design's, unless that is too long.
	briefMessageCount = 70
	briefWindowFactor = 2
	// briefPeriodCount times its planned duration is allowed to it, because tickets may be slow or streams silent.
	briefPeriodCount = 5
)

// briefPolicy is the samplingPolicy of a juror that looks for first-hand confirmation of evidence that is already on
// the ledger. The ejection waits for it, so it opens its samples almost at once and shortens long windows.
type briefPolicy struct {
	isDropping      bool
	endAt           protocol.Timestamp
	samplesPerEpoch float64
	maxWindow       time.Duration
	// remainingCount counts messages for a record of dropping, and otherwise samples, which then decide nothing.
	remainingCount float64
	// witnessCount further samples have a witness, because one without it failed.
	witnessCount int
	// emptyRun counts consecutive windows without a message.
	emptyRun     int
	missCount    int
	failureCount int
}

func newBriefPolicy(epochLength time.Duration, finding apiv1.Finding, now protocol.Timestamp) *briefPolicy {
	duration := max(epochLength/200, 1500*time.Millisecond)
	policy := &briefPolicy{
		isDropping: finding == apiv1.Finding_FINDING_GUILTY, endAt: now.Add(briefPeriodCount * duration),
		maxWindow: max(epochLength/50, time.Second), remainingCount: briefMessageCount,
	}
	if !policy.isDropping {
		policy.remainingCount = minAnsweredCount
	}
	policy.samplesPerEpoch = policy.remainingCount * 0.6 * float64(epochLength) / float64(duration)
	return policy
}

// getDeadline leaves the last sample its window and an exchange.
func (b *briefPolicy) getDeadline() protocol.Timestamp {
	return b.endAt.Add(b.maxWindow + 2*time.Second)
}

func (b *briefPolicy) getRate() float64 {
	if b.remainingCount <= 0 {
		return 0
	} else if b.emptyRun >= emptyRunLimit {
		return b.samplesPerEpoch / briefPeriodCount
	}
	return b.samplesPerEpoch
}

func (b *briefPolicy) getEndTime() protocol.Timestamp { return b.endAt }

func (b *briefPolicy) prepareSample(audit *Audit, request *SampleRequest) {
	request.windowFactor = min(briefWindowFactor, float64(b.maxWindow)/float64(request.Duration))
	b.remainingCount -= b.getSampleWeight(*request)
	request.Witnessed = !b.isDropping || b.witnessCount > 0
	request.CrossChecked, b.witnessCount = !request.Witnessed && audit.needsCrossCheck(), b.witnessCount-1
}

func (b *briefPolicy) getSampleWeight(request SampleRequest) float64 {
	if b.isDropping {
		return request.windowFactor
	}
	return 1
}

func (b *briefPolicy) recordSample(_ *Audit, _ protocol.Timestamp, request SampleRequest, result SampleResult) {
	switch {
	case result.Outcome == OutcomeMissed:
		b.missCount++
	case result.Outcome == OutcomeServed && b.isDropping:
		if b.emptyRun++; result.DeliveredCount > 0 {
			b.emptyRun = 0
		}
		// One window that a burst fills is still only one observation.
		b.remainingCount += request.windowFactor - min(float64(result.DeliveredCount), briefWindowFactor)
	case result.Outcome == OutcomeUnavailable && request.Witnessed:
		b.failureCount++
	case result.Outcome == OutcomeUnavailable:
		b.witnessCount = outageRun
	case result.Outcome == OutcomeInconclusive:
		b.remainingCount += b.getSampleWeight(request)
	}
}

func (b *briefPolicy) getCharge() apiv1.Charge {
	switch {
	case b.missCount >= observedLossMissCount:
		return apiv1.Charge_CHARGE_DROPPING
	case b.failureCount >= outageRun:
		return apiv1.Charge_CHARGE_UNAVAILABLE
	default:
		return apiv1.Charge_CHARGE_UNSPECIFIED
	}
}

func (b *briefPolicy) discardFailures() { b.failureCount = 0 }

func (b *briefPolicy) completeSummary(summary *apiv1.SampleSummary) {
	summary.MissCount, summary.UnavailableCount = uint32(b.missCount), uint32(b.failureCount)
}
