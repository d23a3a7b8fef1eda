package audit

import (
	"math"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// sentinelWindowMessages is the expected number of messages in a window. See journal/adaptive-sentinel.md.
	sentinelWindowMessages = 2
	// samplesPerLevel is the rate, per epoch, that each level of suspicion buys.
	samplesPerLevel = 25
	// An audit samples sentinelSamplesPerCredit times an epoch for each unit of credit, up to a limit between these
	// that follows the budget. A higher rate convicts sooner, toward the floor of a tenth of an epoch, and costs more.
	sentinelSamplesPerCredit = 100
	// minConvictionCost is what an audit may plan to spend however little budget is spare.
	minConvictionCost   = 2000
	lookSamplesPerEpoch = 3000
	// sustainedLossLevel is the level of a relay whose samples show sustained loss.
	sustainedLossLevel         = 8
	sustainedCredit            = 150
	maxSentinelSamplesPerEpoch = 30000
	witnessedPerEpoch          = 2500
)

const (
	// maxSentinelSamplesPerSecond bounds the handshakes that one audit causes when epochs are short.
	maxSentinelSamplesPerSecond = 100
	// The tests of one audit share SentinelTail.
	freshTailShare        = 0.5
	availabilityTailShare = 0.25
	agedTailShare         = 0.25 / maxAgedTests
	promisedLossFraction  = 0.1
	// restartGrowth is the growth of a relay's traffic at which a new audit, which covers the new streams, is faster.
	restartGrowth = 1.6
)

// startAudit returns false when there is nothing to sample.
func (s *Sentinel) startAudit(now protocol.Timestamp, relay *watchedRelay, target *apiv1.AuditTarget) bool {
	design := newSamplingDesign(s.epochLength, target, s.sponsor, sentinelWindowMessages)
	if design.isEmpty() {
		return false
	}
	maxRate, maxDuration := min(maxSentinelSamplesPerEpoch, maxSentinelSamplesPerSecond*s.epochLength.Seconds()), maxEvidenceEpochs*s.epochLength
	getRates := func(now protocol.Timestamp) (float64, float64) {
		messageCount, lossFraction, minLimit := s.allocator.spareShare, promisedLossFraction, 0.0
		if running := relay.audit; running != nil {
			messageCount += min(float64(running.spentCount), 2*messageCount)
			lossFraction = max(lossFraction, (running.loss.recentLoss-0.15)/0.85)
			if now < relay.lookUntil {
				minLimit = lookSamplesPerEpoch
			}
		}
		return samplesPerLevel * s.getLevel(now, relay), min(maxRate, max(minLimit, getAffordableRate(&design, max(messageCount, minConvictionCost), lossFraction)))
	}
	audit := newAudit(relay.id, plan{
		epochLength: s.epochLength, deadline: now.Add(maxDuration), expectsConcealment: relay.isConcealmentLikely(now, s.epochLength),
		loss: lossRule{
			samplesPerEpoch: sentinelSamplesPerCredit, getRates: getRates, tail: SentinelTail, tailShare: freshTailShare,
			initialCredit: relay.credit, creditPerMiss: 40, maxCredit: max(2*sustainedCredit, 1.5*maxRate/sentinelSamplesPerCredit),
			quietPeriod: maxDuration, maxDuration: maxDuration,
		},
		availability: availabilityRule{
			samplesPerEpoch: min(max(350, s.allocator.budget.allowance/40), witnessedPerEpoch), idleSamplesPerEpoch: 120,
			tail: SentinelTail, tailShare: availabilityTailShare, quietPeriod: s.epochLength / 2, maxDuration: maxDuration,
		},
	}, design, &s.allocator.budget, now, s.random)
	audit.getReserve = func() float64 {
		if audit.hasSeenFault() {
			return inFlightShare * s.allocator.budget.allowance
		}
		return finalShare * s.allocator.budget.allowance
	}
	relay.audit, relay.target, relay.credit, relay.chargedCount, relay.hadFault = audit, target, 0, 0, false
	return true
}

// getAffordableRate returns the samples per epoch at which messageCount messages convict a relay that drops
// lossFraction at random. At an honest mean m, a conviction takes about m + 6 sqrt(m) + 10 misses.
func getAffordableRate(design *samplingDesign, messageCount, lossFraction float64) float64 {
	missCount := messageCount / (TypicalSampleCost - 1 + design.messagesPerSample) * lossFraction * design.messagesPerSample
	root := math.Sqrt(max(9, missCount-1)) - 3
	return root * root / (HonestLossFraction * weightMargin * design.exposedPerSample)
}

// hasSustainedLoss reports whether recent samples show far more loss than an honest relay averages.
func (t *lossTest) hasSustainedLoss() bool { return t.missCount >= 3 && t.credit >= sustainedCredit }

// hasSeenFault reports whether a sentinel's audit is more likely than not to end in a record.
func (a *Audit) hasSeenFault() bool {
	for _, test := range a.lossTests {
		if test.hasSustainedLoss() || test.logEvidence > 0 {
			return true
		}
	}
	return len(a.availability.excusedCounts) >= excusedOutageCount || a.availability.logEvidence > 0
}

// reviewAudit accounts for the relay's audit, and ends it or adds an aged test when that is due. It returns true
// for a conviction in progress.
func (s *Sentinel) reviewAudit(now protocol.Timestamp, relay *watchedRelay) bool {
	running := relay.audit
	hasSeenFault, loss := running.hasSeenFault(), &running.loss
	// The search pays for an audit only while it has seen no fault.
	owedCount := running.spentCount
	if relay.hadFault = relay.hadFault || hasSeenFault; relay.hadFault {
		owedCount = 0
	}
	s.allocator.searchBudget.spend(float64(owedCount - relay.chargedCount))
	relay.chargedCount = owedCount
	// The loss may be intermittent, and the reporters may all have left, so the samples must keep up the suspicion.
	if loss.hasSustainedLoss() || (hasSeenFault && now.Sub(max(loss.lastMissAt, running.availability.lastFailureAt)) < s.epochLength/10) {
		relay.faultSeenAt = now
	}
	isAging := running.isAging(now)
	isIdle := !hasSeenFault && !isAging && loss.credit < loss.rule.creditPerMiss/2 && !running.availability.isRunning(now)
	switch level, age := s.getLevel(now, relay), now.Sub(running.startedAt); {
	// A new audit has a new AuditTarget, and an allowance that has not grown with time.
	case isIdle && ((level == 0 && age >= s.epochLength/10) || (age >= s.epochLength && now.Sub(max(loss.lastMissAt, running.availability.lastFailureAt)) > s.epochLength/2)),
		loss.trafficGrowth >= restartGrowth && running.getStrongestLossTest().logEvidence < 5 && !running.availability.isRunning(now) && !isAging:
		running.ShortenDeadline(now)
		running.reschedule(now)
	case isIdle:
		s.startAgedTest(now, relay)
	}
	running.plan.expectsConcealment = relay.isConcealmentLikely(now, s.epochLength)
	if loss.arrivals.ratePerMs == 0 && running.pausedUntil <= now {
		running.reschedule(now)
	}
	return hasSeenFault
}
