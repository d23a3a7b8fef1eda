package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/subscribercore"
)

var (
	// failureScore is the log likelihood ratio of the ejected loss to the allowed loss for a lost batch, about 2.3, and
	// deliveryScore is the opposite for a delivered one, about 0.1.
	failureScore  = math.Log(rules.EjectedLoss / rules.AllowedLoss)
	deliveryScore = math.Log((1 - rules.AllowedLoss) / (1 - rules.EjectedLoss))
	// neutralLoss, about 4%, neither raises nor lowers a score.
	neutralLoss = deliveryScore / (failureScore + deliveryScore)
)

// journal/sentinel-scores.md has the ablations of these numbers.
const (
	// dropperReportRate is the reports per epoch that a dropper with quiet streams causes.
	dropperReportRate = 60.0
	priorRate = 2.0
	confinedCap = 0.0
	rapidFloor = 0.3
	eOffset = 0.0
	// convictionRate, in messages per epoch, proves a loss of whole samples within an epoch.
	convictionRate = 3500.0
	// The score that earns convictionRate is a price, which rises from minPrice to maxPrice as the budget empties.
	// Reports alone never earn maxPrice, so a crowd of honest suspects yields to those whose samples fail.
	minPrice = 8.0
	maxPrice = 12.0
	// maxRapidMessages is the most messages per epoch that rapid samples observe. The allowed loss is then 400 of them,
	// and a third more is proof.
	maxRapidMessages = 40_000.0
	// rapidEpochs is the duration of such a proof. No faster one is started than the budget can finish.
	rapidEpochs = 0.3
	// provedRateFactor slows the samples of downtime that is already proved.
	provedRateFactor = 0.15
)

// suspicion directs the samples of one relay, and is never evidence. Its scores are cumulative sums of log likelihood
// ratios, and sampling rates are exponential in them. The cost of clearing a relay is then only linear in its score,
// and a cleared relay's rate falls with the inverse of the time, which holds one that behaves while it is watched.
type suspicion struct {
	// reportScore shows that reports arrive faster than the relay's usual reportRate, which is per epoch. peakScore is
	// the part of it that the other scores already have.
	reportScore, peakScore, reportRate float64
	reportedAt                         time.Time
	// scores is indexed by sampler. Rapid samples share the scores of fresh ones.
	scores [rapidSampler]lossScores
}

// lossScores holds one score for each way to spread a loss. Steady loss strikes batches independently, so a few samples
// confirm or refute it. Confined loss strikes whole subscriptions, streams or periods, so a sample is one observation.
type lossScores struct{ steady, confined float64 }

func (s *suspicion) getScores(index int) *lossScores { return &s.scores[index%rapidSampler] }

// addComplaint takes a report. Liars and poor links raise a relay's usual rate, which discounts each of their reports.
func (s *suspect) addComplaint(now time.Time, isOutage bool, epochLength time.Duration) {
	const memoryEpochs = subscribercore.ReportIntervalEpochs
	epochs := now.Sub(s.reportedAt).Seconds() / epochLength.Seconds()
	s.reportRate, s.reportedAt, s.suspectedAt = s.reportRate*math.Exp(-epochs/memoryEpochs)+1.0/memoryEpochs, now, now
	change := math.Log1p(dropperReportRate/(priorRate+s.reportRate)) - min(s.reportScore, dropperReportRate*epochs)
	s.reportScore, s.peakScore = min(maxPrice, s.reportScore+change), max(0, s.peakScore-epochs*(maxPrice-minPrice)/rules.WindowEpochs)
	rise := max(0, s.reportScore-s.peakScore)
	s.peakScore += rise
	raiseScore := func(score *float64, limit float64) { *score = max(*score, min(*score+rise, s.reportScore, limit)) }
	fresh, aged := &s.scores[freshSampler], &s.scores[agedSampler]
	raiseScore(&fresh.confined, minPrice+confinedCap)
	raiseScore(&aged.confined, minPrice+confinedCap)
	if !isOutage {
		raiseScore(&aged.steady, maxPrice)
		// This score is cheap to refute, so it follows every change and not only a new peak.
		fresh.steady = max(0, min(fresh.steady+change, max(fresh.steady, maxPrice)))
	}
}

// addSampleScore applies the part of a sample's result that it has not applied before.
func (s *suspect) addSampleScore(sample *Sample) {
	scores, frameCount := s.getScores(sample.sampler.index), sample.delivered.frames-sample.counted.frameCount
	if !sample.window.isRapid && !sample.isProgress {
		// An empty sample counts as a part of a batch, so that the audit of a relay without traffic ends.
		frameCount = max(frameCount, 1/windowClasses[freshSampler].meanMessages)
		lostCount := sample.getLoss(classRelay) + sample.getDowntimeLoss()
		lostShare := lostCount / max(1, lostCount+sample.delivered.messages)
		scores.confined = min(maxPrice+failureScore, max(0, scores.confined+lostShare-neutralLoss*min(1, max(frameCount, sample.delivered.frames))))
	}
	// Rapid samples are so many that a run of clean ones is common. It must not slow a conviction.
	scores.steady = min(2*maxPrice, max(0, scores.steady+failureScore*(sample.skipCount-sample.counted.skipCount)-deliveryScore*frameCount))
}

// getRate returns a sampler's rate in the policy's unit.
func (s *suspect) getRate(now time.Time, index int) (rate float64) {
	switch {
	case s.policy.baseRate == 0:
		rate = s.getScoreRate(now, index)
	case index == freshSampler:
		rate = s.policy.baseRate
	case index == agedSampler:
		rate = s.policy.baseRate * s.policy.agedShare
	}
	if now.Before(s.provedUntil) {
		rate *= provedRateFactor
	}
	return rate * math.Sqrt(s.budget.getFill(now))
}

func (s *suspect) getScoreRate(now time.Time, index int) float64 {
	fill, scores, current, fresh := s.budget.getFill(now), s.getScores(index), &s.samplers[index], &s.samplers[freshSampler]
	price := maxPrice - (maxPrice-minPrice)*fill
	getRate := func(score float64) float64 { return convictionRate * math.Expm1(score) / math.Exp(price) }
	switch {
	case index == rapidSampler:
		maxRate := min(maxRapidMessages*current.meanCost.messages/current.meanMessages, s.budget.capacity.frames/rapidEpochs)
		return max(0, min(getRate(scores.steady), maxRate*(fill-rapidFloor)/(1-rapidFloor)/math.Sqrt(fill))-convictionRate)
	case index == agedSampler && (s.scores[freshSampler].steady > maxPrice || s.scores[freshSampler].confined > minPrice+confinedCap):
		return 0 // The loss that fresh samples have confirmed explains the reports.
	default:
		score := max(scores.steady, scores.confined)
		if current.evidence != nil {
			// Clean samples do not lower the e-value, so it holds the rate between the periods of an intermittent loss.
			score = max(score, maxPrice+eOffset+current.evidence.getLogValue(classPath, &s.allowances))
		}
		// A dearer sample needs a score that is higher in proportion.
		return min(convictionRate, getRate(score)*fresh.meanCost.messages/current.meanCost.messages)
	}
}
