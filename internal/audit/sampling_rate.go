package audit

import (
	"cmp"
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// journal/sentinel-scores.md has the ablations of these numbers.
const (
	// maxRapidMessages is the most messages per epoch that rapid samples observe. The allowed loss is then 350 of them,
	// and a third more is proof, which takes about rapidEpochs.
	maxRapidMessages = 35_000.0
	rapidEpochs      = 0.3

	// budgetedSampleMessages is the cost of a sample up to which the rates and budgets need no scaling.
	budgetedSampleMessages = firstStageMessages / 2

	// failuresPerEpoch is twice what a proof needs, and leaves few gaps in the estimate of a long outage.
	failuresPerEpoch = 40.0
	// declaredRateFactor shortens the interval of a record of declared loss, which lengthens its follow-up window.
	declaredRateFactor = 2.5
	// provedRateFactor slows the samples of downtime that is already proved.
	provedRateFactor = 0.15
	// lowFill is the part of the budget that speed may not spend.
	lowFill = 0.25
	// surplusFill is the level above which the budget would soon discard its refill.
	surplusFill = 0.9
	// The search slows down when the budget has less than searchMessages for each relay.
	searchMessages = 50
)

// getRate returns a sampler's rate in the policy's unit.
func (s *suspect) getRate(now time.Time, index int, epochLength time.Duration) (rate float64) {
	if s.policy.baseRate == 0 && (s.isTotallySilent() || s.focus.isLatestSilent && s.countFailed() == 0) {
		// Every sample fails, and only a jury can eject for that. More of them would take the other relays' budget.
		if index != freshSampler {
			return 0
		}
		return failuresPerEpoch * s.samplers[index].meanCost.messages
	}
	switch {
	case s.policy.baseRate == 0:
		rate = s.getScoreRate(now, index, epochLength)
	case index != freshSampler:
	case s.smallBudget != nil: // A failed sample proves more at a lower rate, so the budget lasts for the whole duration.
		rate = cmp.Or(s.getPacedRate(now, epochLength), 1)
	default:
		rate = max(s.policy.baseRate*math.Sqrt(s.budget.getFill()), s.getPacedRate(now, epochLength))
	}
	if now.Before(s.provedUntil) {
		rate *= provedRateFactor
	} else if s.policy.baseRate == 0 && index == freshSampler && 2*s.failedCounts[classDeclared] > max(s.countFailed(), 2*minConclusiveCount) {
		rate *= declaredRateFactor
	}
	return rate
}

// getCostFactor returns how many times as much a fresh sample costs as the one for which rates and budgets were chosen.
func (s *suspect) getCostFactor() float64 {
	return max(1, s.samplers[freshSampler].meanCost.messages/budgetedSampleMessages)
}

func (s *suspect) getScoreRate(now time.Time, index int, epochLength time.Duration) float64 {
	fill, freshScore := s.budget.getFill(), s.getScore(now, freshSampler, epochLength)
	switch rapidRate := s.getRapidRate(now, epochLength); {
	case index == rapidSampler:
		return rapidRate
	case rapidRate > 2*convictionRate, index != freshSampler && freshScore > convictionScore && s.samplers[freshSampler].evidence != nil:
		return 0 // Cheaper samples show a loss that explains the reports.
	}
	savings := fill * s.budget.capacity
	// An aged sample needs a score that is higher in proportion to its cost. So does a low budget, which makes many honest
	// suspects yield to those whose samples fail.
	price := math.Exp(convictionScore) * s.samplers[min(index, agedSampler)].meanCost.messages / s.samplers[freshSampler].meanCost.messages * max(1, searchMessages*float64(s.population.relayCount)/savings)
	if index == longSampler { // The reports about a poor link are spread over all of its streams.
		price /= 4 * s.reportConcentration * s.reportConcentration
	}
	// Samples prove little until the loss is well above an allowance, so no audit spends the savings in under half an epoch.
	return min(s.getCostFactor()*convictionRate*math.Sqrt(min(1, fill/lowFill/2)), 2*savings) * min(1, math.Expm1(s.getScore(now, index, epochLength))/price)
}

func (s *suspect) getScore(now time.Time, index int, epochLength time.Duration) float64 {
	lossScore := convictionScore * math.Sqrt(s.losses[index].getRate(now, 1, epochLength)/convictionLoss)
	return max(s.scores[index].steady, s.scores[index].confined, lossScore)
}

// getRapidRate spends on speed only what a slow conviction of every recent suspect would leave, and one that
// takes the whole window of P3.
func (s *suspect) getRapidRate(now time.Time, epochLength time.Duration) float64 {
	rapid, capacity, fill := &s.samplers[rapidSampler], s.budget.capacity, s.budget.getFill()
	// Reports alone earn the full rate only from a full budget.
	level := math.Exp(min(0, s.scores[freshSampler].steady-rapidScore*(1+lowFill*(1-fill))))
	reserve := max(lowFill, rules.WindowEpochs*convictionRate/capacity, s.population.suspects.getRate(now, rapidEpochs, epochLength)*rapidEpochs*convictionRate/2/capacity)
	rate := min(maxRapidMessages*rapid.meanCost.messages/rapid.meanMessages, capacity/rapidEpochs)
	return max(0, rate*level*min(1, (fill-reserve)/lowFill)-convictionRate)
}
