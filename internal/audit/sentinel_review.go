package audit

import (
	"cmp"
	"slices"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// An audit with less than restartEvidence gives way to a new one when it covers less than restartCoverage of the
	// relay's deliveries.
	restartCoverage = 0.6
	restartEvidence = 5
	// convictionFaultCount missed or failed samples convict at a low rate.
	convictionFaultCount = 25
	// maxCostPerFault caps the estimate of the messages that one further such sample costs.
	maxCostPerFault = 400
	// minRetainedSuspicion is the suspicion below which the record of a relay that has left the sponsor's streams is deleted.
	minRetainedSuspicion = 0.01
)

// reviewRelays divides the budget, starts and ends audits, and deletes the records of relays that nothing names any more.
func (s *Sentinel) reviewRelays(now protocol.Timestamp) {
	var suspicions []float64
	var convictions []*sentinelPolicy
	for _, relay := range s.relays {
		if relay.policy != nil && relay.policy.reviewAudit(now) {
			convictions = append(convictions, relay.policy)
		} else if suspicion := relay.getSuspicion(now, s.epochLength); suspicion > minPrice && relay.eligibleAt <= now {
			suspicions = append(suspicions, suspicion)
		}
	}
	s.allocator.divideBudget(now, suspicions, len(convictions), s.pauseConvictions(now, convictions))
	s.relays = slices.DeleteFunc(s.relays, func(relay *watchedRelay) bool {
		if policy := relay.policy; policy != nil {
			// A rate follows the price and the clock only when the audit draws an opening time.
			if policy.hadFault || policy.isAging || policy.freshRate < samplesPerLevel {
				policy.audit.reschedule(now)
			}
		}
		if relay.isSelected {
			return false
		}
		level := s.getLevel(now, relay)
		relay.credit = min(relay.credit, creditPerLevel*level)
		s.queueRelay(now, relay, level)
		isExpired := !relay.isSelected && relay.surveyAt == 0 && now.Sub(relay.eligibleAt) > 2*s.epochLength && level == 0 &&
			relay.getSuspicion(now, s.epochLength) < minRetainedSuspicion
		if isExpired {
			delete(s.relaysByID, relay.id)
		}
		return isExpired
	})
}

// pauseConvictions pauses those that the budget cannot complete, the most expensive first. Otherwise none might complete.
// It returns the remaining cost of the others.
func (s *Sentinel) pauseConvictions(now protocol.Timestamp, convictions []*sentinelPolicy) (committedCount float64) {
	slices.SortStableFunc(convictions, func(first, second *sentinelPolicy) int {
		return cmp.Compare(first.getRemainingCost(), second.getRemainingCost())
	})
	balance := s.allocator.budget.getBalance(now)
	for index, policy := range convictions {
		// The cheapest always continues, because the estimate is rough.
		if policy.isPaused = index > 0 && balance < committedCount+policy.getRemainingCost(); !policy.isPaused {
			committedCount += policy.getRemainingCost()
		}
	}
	return committedCount
}

// getRemainingCost estimates what the conviction still needs at a low rate.
func (p *sentinelPolicy) getRemainingCost() float64 {
	costPerFault := float64(p.audit.spentCount) / float64(max(1, p.audit.missCount+p.availability.failureCount))
	return convictionFaultCount * min(costPerFault, maxCostPerFault) * (1 - p.getLogEvidence()/sentinelLogEvidence)
}

// reviewAudit accounts for the audit, and ends it or adds an aged test when that is due. It returns true for a
// conviction in progress.
func (p *sentinelPolicy) reviewAudit(now protocol.Timestamp) bool {
	p.reviewAgedTest()
	if test := p.availability; test.hasExpired(now) {
		p.availability = newAvailabilityTest(test.epochLength, test.design, test.surgeRate)
	}
	running, epochLength, hasSeenFault := p.audit, p.sentinel.epochLength, p.hasSeenFault()
	owedCount := running.spentCount
	if p.isPaused, p.hadFault = false, p.hadFault || hasSeenFault; p.hadFault {
		owedCount = 0
	}
	p.sentinel.allocator.searchBudget.spend(float64(owedCount - p.chargedCount))
	p.chargedCount = owedCount
	// The fault may be intermittent, and the reporters may all have left, so the samples must keep up the level.
	cleanPeriod := now.Sub(max(p.fresh.lastMissAt, p.availability.outages.lastFailureAt, running.startedAt.Add(-epochLength)))
	if p.fresh.hasSustainedLoss() || (hasSeenFault && cleanPeriod < epochLength/10) {
		p.relay.faultSeenAt = now
	}
	isClean := !hasSeenFault && !p.isAging && p.fresh.credit < creditPerMiss/2
	isIdle := isClean && !p.availability.isRunning
	duration := now.Sub(running.startedAt)
	isCleared := isIdle && duration >= epochLength/10 && p.sentinel.getLevel(now, p.relay) == 0
	// The next audit has a new AuditTarget, and an allowance that has not grown with time.
	isStale := isIdle && duration >= epochLength && cleanPeriod > epochLength/2
	isOutgrown := running.coverage < restartCoverage && p.getStrongestLossTest().logEvidence < restartEvidence
	if isCleared || isStale || isOutgrown {
		if running.ShortenDeadline(now); p.isAging {
			p.relay.lastAge, p.relay.agedCost = 0, decayingCount{}
		}
	} else if isClean {
		p.startAgedTest(now)
	}
	return hasSeenFault
}
