package audit

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// sentinelWindowMessages is the expected number of messages in a window. See journal/adaptive-sentinel.md.
	sentinelWindowMessages = 2
	// The fresh test samples samplesPerLevel times an epoch for each level of the relay, or samplesPerCredit times for
	// each unit of credit, up to a limit that follows the budget. A higher rate convicts sooner and costs more.
	samplesPerLevel            = 25
	samplesPerCredit           = 100
	maxSentinelSamplesPerEpoch = 30_000
	// maxSentinelSamplesPerSecond bounds the handshakes that one audit causes when epochs are short.
	maxSentinelSamplesPerSecond = 100
	// reportedSamplesPerEpoch is the least limit for the credit that reports have just bought.
	reportedSamplesPerEpoch = 3000
	// promisedLossFraction is the loss for which the limit is planned, unless samples show more. recentLossNoise is
	// the part of lossTest.recentLoss that chance explains.
	promisedLossFraction = 0.1
	recentLossNoise      = 0.15
	// typicalFullShare of the windows hold a message when a stream is not bursty.
	typicalFullShare = 0.8
	// maxEmptinessFactor bounds the increase of the rate that empty windows cause.
	maxEmptinessFactor = 4
	// unconfirmedFailureLimit is the number of unwitnessed unavailable samples that starts the availability test.
	unconfirmedFailureLimit = 2
	// The tests of one audit share SentinelTail.
	freshTailShare        = 0.5
	availabilityTailShare = 0.25
	agedTailShare         = 0.25 / maxAgedTests
)

// sentinelPolicy is the samplingPolicy of a sentinel. It superposes three Poisson series: fresh subscriptions, aged
// ones, and witnessed ones. Each has its own rate and evidence, and any of them can convict.
type sentinelPolicy struct {
	sentinel *Sentinel
	relay    *watchedRelay
	target   *apiv1.AuditTarget
	// audit is nil until newAudit has returned.
	audit *Audit

	fresh        lossTest
	availability *availabilityTest
	// aged is the latest aged test, or nil; see sentinel_aging.go.
	aged          *lossTest
	agedTestCount int
	isAging       bool
	// The rates are those of the last getRate.
	freshRate, agedRate, witnessedRate float64

	// isPaused is true while the budget is kept for other audits.
	isPaused bool
	// hadFault is true once hasSeenFault was. Until then the search budget pays, and chargedCount is what it has paid.
	hadFault     bool
	chargedCount int
}

// newSentinelPolicy starts an audit. It returns nil when there is nothing to sample.
func newSentinelPolicy(sentinel *Sentinel, now protocol.Timestamp, relay *watchedRelay, target *apiv1.AuditTarget) *sentinelPolicy {
	epochLength := sentinel.epochLength
	design := newSamplingDesign(epochLength, target, sentinel.sponsor, sentinelWindowMessages)
	if design.isEmpty() {
		return nil
	}
	// The credit must cover the samples in flight at the full rate.
	maxRate := getMaxSentinelRate(epochLength)
	maxCredit := max(2*sustainedCredit, 1.5*maxRate/samplesPerCredit, maxRate*design.meanWindow.Seconds()/epochLength.Seconds()*design.messagesPerSample/2)
	witnessedDesign := newCappedDesign(epochLength, target, sentinel.sponsor, sentinelWindowMessages, witnessedWindowEpochFraction)
	policy := &sentinelPolicy{
		sentinel: sentinel, relay: relay, target: target,
		fresh:        lossTest{epochLength: epochLength, design: &design, startedAt: now, tailShare: freshTailShare, credit: relay.credit, maxCredit: maxCredit},
		availability: newAvailabilityTest(epochLength, &witnessedDesign, sentinel.allocator.getSurgeRate()),
	}
	if previous := relay.availability; previous != nil && previous.failureCount > 0 && !previous.hasExpired(now) {
		policy.availability = previous
		previous.continueTest(now, &witnessedDesign)
	}
	auditPlan := plan{epochLength: epochLength, policy: policy, deadline: now.Add(maxEvidenceEpochs * epochLength)}
	policy.audit = newAudit(relay.id, auditPlan, design, &sentinel.allocator.budget, now, sentinel.random)
	policy.audit.update(now)
	return policy
}

func getMaxSentinelRate(epochLength time.Duration) float64 {
	return min(maxSentinelSamplesPerEpoch, maxSentinelSamplesPerSecond*epochLength.Seconds())
}

func (p *sentinelPolicy) getRate() float64 {
	p.freshRate, p.agedRate, p.witnessedRate = 0, 0, 0
	if p.audit != nil && !p.isPaused && p.sentinel.allocator.canSpend(p.audit.now, p.hadFault) {
		now := p.audit.now
		p.freshRate = max(samplesPerLevel*p.sentinel.getLevel(now, p.relay)*p.getEmptinessFactor(), min(samplesPerCredit*p.fresh.getFreeCredit(), p.getRateLimit(now)))
		p.agedRate, p.witnessedRate = p.getAgedRate(), p.availability.getRate(now)
	}
	return p.freshRate + p.agedRate + p.witnessedRate
}

// getEmptinessFactor makes up for empty windows once the audit has seen a fault, as far as the budget allows.
func (p *sentinelPolicy) getEmptinessFactor() float64 {
	if !p.hadFault || p.fresh.missCount < sustainedMissCount {
		return 1
	}
	factor := typicalFullShare * float64(p.fresh.fullCount+p.fresh.emptyCount) / float64(p.fresh.fullCount)
	return max(1, min(factor, maxEmptinessFactor*p.sentinel.allocator.baseShare/maxBaseShare))
}

// getRateLimit returns the rate at which the audit's share of the budget convicts a relay with the loss seen so far.
// At an honest mean m, a conviction takes about m + 6 sqrt(m) + 10 misses.
func (p *sentinelPolicy) getRateLimit(now protocol.Timestamp) float64 {
	allocator, design := &p.sentinel.allocator, p.fresh.design
	messageCount := max(allocator.baseShare, allocator.spareShare+min(float64(p.audit.spentCount), 2*allocator.spareShare))
	lossFraction := max(promisedLossFraction, (p.fresh.recentLoss-recentLossNoise)/(1-recentLossNoise))
	missCount := messageCount / (TypicalSampleCost - 1 + design.messagesPerSample) * design.messagesPerSample * lossFraction
	root := math.Sqrt(max(10, missCount-1)) - 3
	limit := root * root / design.getHonestMean(1)
	if now < p.relay.reportedUntil {
		limit = max(limit, reportedSamplesPerEpoch*allocator.baseShare/maxBaseShare)
	}
	return min(limit, getMaxSentinelRate(p.sentinel.epochLength))
}

func (p *sentinelPolicy) getEndTime() protocol.Timestamp { return Never }

func (p *sentinelPolicy) prepareSample(audit *Audit, request *SampleRequest) {
	// Rounding must not select a series whose rate is 0.
	switch point := audit.random.Float64() * request.samplesPerEpoch; {
	case point < p.witnessedRate || p.agedRate+p.freshRate == 0:
		request.setStream(p.availability.design.drawStream(audit.random))
		request.Witnessed, request.samplesPerEpoch = true, p.witnessedRate
	case point < p.witnessedRate+p.agedRate || p.freshRate == 0:
		request.setStream(p.aged.design.drawStream(audit.random))
		request.lossTest, request.Age, request.CrossChecked, request.samplesPerEpoch = p.aged, p.aged.age, true, p.agedRate
	default:
		fraction := witnessedFraction
		if p.fresh.emptyRun >= emptyRunLimit {
			fraction = emptyWitnessedFraction
		}
		audit.plan.expectsConcealment = p.relay.isConcealmentLikely(audit.now, p.sentinel.epochLength)
		request.lossTest, request.Witnessed, request.samplesPerEpoch = &p.fresh, audit.random.Float64() < fraction, p.freshRate
		request.CrossChecked = !request.Witnessed && audit.needsCrossCheck()
	}
	if request.lossTest != nil {
		request.lossTest.pendingCount++
	}
}

func (p *sentinelPolicy) recordSample(audit *Audit, now protocol.Timestamp, request SampleRequest, result SampleResult) {
	isUnavailable := result.Outcome == OutcomeUnavailable
	if request.lossTest == nil {
		if p.availability.recordSample(now, request, result); isUnavailable {
			p.availability.weighFailures(now, audit.trafficGrowth)
		}
		return
	}
	request.lossTest.recordSample(now, request, result, audit.trafficGrowth)
	switch {
	case !isUnavailable && request.Age == 0:
		p.availability.recordSuccess(now, request, result)
	case isUnavailable && (request.Witnessed || audit.unavailableCount >= unconfirmedFailureLimit):
		p.availability.start()
		p.availability.expectOutage(now)
	}
}

// getStrongestLossTest returns the loss test with the most evidence.
func (p *sentinelPolicy) getStrongestLossTest() *lossTest {
	if p.aged != nil && p.aged.logEvidence > p.fresh.logEvidence {
		return p.aged
	}
	return &p.fresh
}

func (p *sentinelPolicy) getLogEvidence() float64 {
	return max(p.getStrongestLossTest().logEvidence, p.availability.logEvidence)
}

// hasSeenFault reports whether the audit is more likely than not to end in a record.
func (p *sentinelPolicy) hasSeenFault() bool {
	return p.getLogEvidence() > 0 || p.fresh.hasSustainedLoss() || (p.isAging && p.aged.credit >= 2*sustainedCredit) ||
		(p.availability.isRecurring() && p.availability.isRunning)
}

func (p *sentinelPolicy) getCharge() apiv1.Charge {
	return selectCharge(p.getStrongestLossTest().logEvidence, p.availability.logEvidence, sentinelLogEvidence)
}

func (p *sentinelPolicy) discardFailures() { p.availability.discardFailures() }

func (p *sentinelPolicy) completeSummary(summary *apiv1.SampleSummary) {
	summary.MissCount, summary.UnavailableCount = uint32(p.audit.missCount), uint32(p.availability.failureCount)
	summary.LogEvidenceMillis = uint32(math.Ceil(1000 * min(p.getLogEvidence(), 1000)))
}
