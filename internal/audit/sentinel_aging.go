package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

// maxAgedTests bounds the aged tests of one audit.
const maxAgedTests = 4

const (
	// agedWindowMessages is larger than a fresh sample's, because aging dominates the cost.
	agedWindowMessages = 20
	// agedCredit clean deliveries end an aged test.
	agedCredit = 70
	// agedMessagesPerEpoch is the most that the windows of an aged test hold in one epoch.
	agedMessagesPerEpoch = 1500
	// agedCostPerPrice is what aged tests of one relay may cost for each multiple of the price in its loss reports.
	agedCostPerPrice = 70
	// minFreshDeliveries must be sampled, over minFreshEpochFraction of an epoch, before the first aged test.
	minFreshDeliveries    = 50
	minFreshEpochFraction = 0.15
)

// isAging reports whether an aged test is running.
func (a *Audit) isAging(now protocol.Timestamp) bool {
	return len(a.lossTests) > 1 && a.lossTests[len(a.lossTests)-1].isRunning(now)
}

// chooseAge starts at the youngest reporter's age, at most a quarter of an epoch, and doubles it up to that age or
// one epoch.
func (r *watchedRelay) chooseAge(epochLength time.Duration) time.Duration {
	maxAge := min(epochLength, scaleDuration(min(epochLength, r.minLossAge), 1.1))
	if r.lastAge == 0 || r.lastAge >= maxAge {
		return min(maxAge, epochLength/4)
	}
	return min(2*r.lastAge, epochLength)
}

// startAgedTest samples old subscriptions beside the fresh ones, when those do not show the loss that reports claim.
func (s *Sentinel) startAgedTest(now protocol.Timestamp, relay *watchedRelay) {
	running, age := relay.audit, relay.chooseAge(s.epochLength)
	allowedCost := agedCostPerPrice*relay.getLossSuspicion(now, s.epochLength)/s.allocator.price - relay.agedCost.getValue(now, s.epochLength)
	if allowedCost < agedCredit+age.Seconds()*running.design.meanMessageRate/2 || age < s.epochLength/100 || len(running.lossTests) > maxAgedTests ||
		float64(running.loss.deliveredCount) < minFreshDeliveries || now.Sub(running.startedAt) < scaleDuration(s.epochLength, minFreshEpochFraction) {
		return
	}
	agingCount := age.Seconds() * running.design.meanMessageRate
	design := newSamplingDesign(s.epochLength, relay.target, s.sponsor, max(agedWindowMessages, agingCount/10))
	cost := math.Ceil(agedCredit/design.messagesPerSample) * (SampleOverhead + design.messagesPerSample + age.Seconds()*design.meanMessageRate)
	if cost > min(allowedCost, s.allocator.searchBudget.getBalance(now)) {
		return
	}
	relay.agedCost.add(now, s.epochLength, cost)
	relay.lastAge = age
	maxRate := agedMessagesPerEpoch / min(design.messagesPerSample, agedWindowMessages)
	running.addLossTest(now, lossRule{
		samplesPerEpoch: maxRate, getRates: func(protocol.Timestamp) (float64, float64) { return 0, maxRate }, age: age,
		tail: SentinelTail, tailShare: agedTailShare, initialCredit: agedCredit, creditPerMiss: 40, maxCredit: 50 * design.messagesPerSample, maxDuration: 2 * s.epochLength,
	}, &design)
}
