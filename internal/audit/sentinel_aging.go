package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxAgedTests bounds the aged tests of one audit, which run one after another.
	maxAgedTests = 4
	// An aged window holds agedWindowMessages, or agedWindowShare of the messages before it, because aging dominates the cost.
	agedWindowMessages = 20
	agedWindowShare    = 0.05
	// agedCredit clean deliveries end an aged test, and maxAgedCreditSamples bounds what misses can add.
	agedCredit           = 70
	maxAgedCreditSamples = 50
	// An aged test takes agedSamplesPerEpoch samples that hold agedWindowMessages messages or more, and more of smaller ones.
	agedSamplesPerEpoch = 55
	// The aged tests of one relay may cost agedCostPerWeight times the weight of its loss reports, over the square root of
	// the price. Liars raise the price, and must not price out the only test that finds this dropper.
	agedCostPerWeight = 35
	// minFreshDeliveries must be sampled, over minFreshEpochFraction of an epoch, before the first aged test.
	minFreshDeliveries    = 50
	minFreshEpochFraction = 0.15
	// An aged test that has lost less than minAgedLoss of minAgedDeliveries gives way to one of a greater age.
	minAgedLoss       = 0.04
	minAgedDeliveries = 300
)

func (p *sentinelPolicy) getAgedRate() float64 {
	// A result takes so long that, after heavy loss, samples open whatever is in flight.
	if !p.isAging || (p.aged.getFreeCredit() < 1 && p.aged.credit < 2*sustainedCredit) {
		return 0
	}
	return agedSamplesPerEpoch * max(1, agedWindowMessages/p.aged.design.messagesPerSample)
}

// reviewAgedTest ends an aged test that is clean, or that sees too little loss to convict.
func (p *sentinelPolicy) reviewAgedTest() {
	if test := p.aged; p.isAging {
		isSlow := test.deliveredCount >= minAgedDeliveries && float64(test.missingCount) < minAgedLoss*float64(test.deliveredCount)
		p.isAging = !isSlow && (test.credit >= 1 || test.pendingCount > 0)
	}
}

// chooseAge starts just above the youngest reporter's age, and then doubles from a quarter of an epoch on, because
// that reporter may lie. It starts again after an epoch, or after half of one if the reporter was younger.
func (r *watchedRelay) chooseAge(epochLength time.Duration) time.Duration {
	reportedAge := min(epochLength, r.minLossAge)*5/4 + epochLength/60
	if r.lastAge == 0 || r.lastAge >= min(epochLength, max(reportedAge, epochLength/2)) {
		return min(reportedAge, epochLength/4)
	}
	return min(max(2*r.lastAge, epochLength/4), epochLength)
}

// startAgedTest samples old subscriptions beside the fresh ones, when those do not show the loss that reports claim.
func (p *sentinelPolicy) startAgedTest(now protocol.Timestamp) {
	relay, allocator, epochLength := p.relay, &p.sentinel.allocator, p.sentinel.epochLength
	if p.agedTestCount == maxAgedTests || p.fresh.deliveredCount < minFreshDeliveries || p.fresh.getElapsedEpochs(now) < minFreshEpochFraction {
		return
	}
	allowedCost := agedCostPerWeight*relay.getLossSuspicion(now, epochLength)/math.Sqrt(allocator.price) - relay.agedCost.getValue(now, epochLength)
	age := relay.chooseAge(epochLength)
	agingCount := age.Seconds() * p.fresh.design.meanMessageRate
	if allowedCost = min(allowedCost, allocator.getSearchBalance(now)); allowedCost < agedCredit+agingCount/2 {
		return
	}
	design := newSamplingDesign(epochLength, p.target, p.sentinel.sponsor, max(agedWindowMessages, agedWindowShare*agingCount))
	cost := math.Ceil(agedCredit/design.messagesPerSample) * (SampleOverhead + design.messagesPerSample + age.Seconds()*design.meanMessageRate)
	if cost > allowedCost {
		return
	}
	relay.agedCost.add(now, epochLength, cost)
	relay.lastAge, p.agedTestCount, p.isAging = age, p.agedTestCount+1, true
	p.aged = &lossTest{
		epochLength: epochLength, design: &design, startedAt: now, age: age, tailShare: agedTailShare,
		credit: agedCredit, maxCredit: max(2*sustainedCredit, maxAgedCreditSamples*design.messagesPerSample),
	}
}
