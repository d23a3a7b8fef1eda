package audit

import (
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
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
	// A steady and a confined loss cause about these reports per epoch, until the subscribers have all reported.
	steadyReportRate   = 150.0
	confinedReportRate = 15.0
	// recentEpochs is the memory of the current rate of reports. It is shorter than a burst of them.
	recentEpochs = 0.02

	// convictionRate, in messages per epoch, proves a loss of whole samples within an epoch. convictionScore earns it.
	convictionRate  = 7000.0
	convictionScore = 8.0
	// Reports alone raise a confined score to maxSearchScore, and a steady one to rapidScore.
	maxSearchScore = 7.0
	rapidScore     = 12.0
	// convictionLoss is the estimated loss, in allowances, that earns convictionRate too.
	convictionLoss = 1.7

	// agedClearingRate is the most clean aged samples per epoch that lower a confined score.
	agedClearingRate = 30.0
	// minOutageEpochs covers the start of a short outage, which precedes its reports and so its samples.
	minOutageEpochs = 1.0 / 30
)

// suspicion directs the samples of one relay, and is never evidence. Its scores are cumulative sums of log likelihood
// ratios, and sampling rates are exponential in them. The cost of clearing a relay is then only linear in its score,
// and a cleared relay's rate falls with the inverse of the time, which holds one that behaves while it is watched.
type suspicion struct {
	// reportScores show that reports arrive faster than usual. peakScore is the recent maximum of the confined one.
	reportScores lossScores
	peakScore    float64
	reports      decayingRate
	// reportCounts is keyed by the IDs of the relay's streams. reportConcentration is the probability that two reports name the same one.
	reportCounts        map[uint32]float64
	reportConcentration float64
	// unweighedReports await the target. skippedShare sums the shares of the deliveries of those that allege skips.
	unweighedReports []*apiv1.Receipt
	skippedShare     decayingRate
	// scores and losses are indexed by sampler. Rapid samples share those of fresh ones.
	scores [rapidSampler]lossScores
	// losses estimate the allowances lost per epoch. Only time lowers them, so they hold the sampling rate between the
	// periods of an intermittent loss.
	losses [rapidSampler]decayingRate
	// countedAt is when population.suspects last counted the relay.
	countedAt time.Time
	// spareMessages is what the budget could spare at rapidSince, when samples last confirmed the relay's steady loss.
	// waveCount is the most suspects of a wave since then.
	spareMessages, waveCount float64
	rapidSince               time.Time
	// hasPartialLoss is true if the last sample with a skip also got a batch.
	hasPartialLoss bool
	// outageEpochs is the length of the one total outage that explains the last epoch's failures, or 0.
	outageEpochs float64
}

// lossScores holds one score for each way to spread a loss. Steady loss affects batches independently, so a few samples
// confirm or refute it. Confined loss affects whole subscriptions, streams or periods, so a sample is one observation.
type lossScores struct{ steady, confined float64 }

// population describes all of a sentinel's relays.
type population struct {
	// reports counts those about the average relay, and suspects the relays whose reports have reached a score's limit.
	reports, suspects decayingRate
	// outageReports counts those of reports that allege an outage.
	outageReports decayingRate
	// rapidProofs counts the relays that earn the full rate of rapid samples.
	rapidProofs decayingRate
	relayCount  int
}

// addComplaint takes a report. It counts against the relay's usual rate, which a poor link or its own liars raise, and
// against that of all relays, which liars raise when they all report at once.
func (s *suspect) addComplaint(now time.Time, isOutage bool, epochLength time.Duration) {
	epochs := s.reports.addEvents(now, 1, subscribercore.ReportIntervalEpochs, epochLength)
	if s.reportScores.confined < maxSearchScore && s.reportScores.steady < rapidScore { // Droppers must not hide each other.
		share := 1 / float64(max(1, s.population.relayCount))
		if s.population.reports.addEvents(now, share, recentEpochs, epochLength); isOutage {
			s.population.outageReports.addEvents(now, share, recentEpochs, epochLength)
		}
	}
	usualRate := 1 + max(s.reports.perEpoch, s.population.reports.perEpoch)
	addReport := func(score *float64, dropperRate, limit float64) (change float64) {
		change = math.Log1p(dropperRate/usualRate) - min(*score, dropperRate*epochs)
		*score = min(limit, *score+change)
		return change
	}
	change := addReport(&s.reportScores.steady, steadyReportRate, rapidScore)
	if isOutage { // Silence may have only one or two victims on a fast stream. Their reports suffice while such reports are rare.
		usualRate = min(usualRate, s.population.outageReports.perEpoch)
	}
	addReport(&s.reportScores.confined, confinedReportRate, maxSearchScore)

	// Only a steady loss of fresh samples is cheap to refute. The other scores follow nothing but a new peak.
	level, peak := s.reportScores.confined, max(0, s.peakScore-epochs)
	fresh, aged, rise := &s.scores[freshSampler], &s.scores[agedSampler], max(0, level-peak)
	raiseScore := func(score *float64, change, limit float64) { *score = max(0, min(*score+change, max(*score, limit))) }
	raiseScore(&fresh.confined, rise, level)
	if raiseScore(&aged.steady, rise, level-1); isOutage {
		raiseScore(&aged.confined, rise, level)
	} else {
		raiseScore(&fresh.steady, change, rapidScore)
		raiseScore(&s.scores[longSampler].steady, rise, level)
	}
	s.peakScore, s.suspectedAt = peak+rise, now
	if s.countFailed() == 0 { // Brief samples that age as backup links find an outage of old subscriptions for a quarter of the cost.
		var hint *apiv1.SamplingHint
		if isOutage {
			hint = &apiv1.SamplingHint{IsTotal: true, IsAged: true}
		}
		s.samplers[agedSampler].setHint(hint, epochLength)
	}
	isDown := isOutage && level == maxSearchScore
	if (isDown || s.reportScores.steady == rapidScore) && now.Sub(s.countedAt) > epochLength {
		s.countedAt = now
		s.population.suspects.addEvents(now, 1, rapidEpochs, epochLength)
	}
	if isDown {
		if s.addLoss(now, freshSampler, 1, epochLength); s.losses[freshSampler].perEpoch > convictionLoss { // The reports have outlasted a restart.
			s.addLoss(now, agedSampler, 1, epochLength)
		}
	}
}

// countReport forgets the counts once most of them are of streams that the relay has left.
func (s *suspect) countReport(streamID uint32, epochLength time.Duration) {
	if s.reportCounts == nil || len(s.reportCounts) > 2*len(s.streams)+1 {
		s.reportCounts = map[uint32]float64{}
	}
	s.reportCounts[streamID]++
	s.samplers[longSampler].planStreams(epochLength)
	var count, pairCount float64
	for _, streamCount := range s.reportCounts {
		count, pairCount = count+streamCount, pairCount+streamCount*(streamCount-1)
	}
	s.reportConcentration = pairCount / (count * count)
}

// addLoss adds at most an allowance, and at most the ejected loss since its last call.
func (s *suspicion) addLoss(now time.Time, index int, allowanceCount float64, epochLength time.Duration) {
	epochs := max(0, now.Sub(s.losses[index].updatedAt).Seconds()/epochLength.Seconds())
	allowanceCount = min(allowanceCount, 1, rules.EjectedLoss/rules.AllowedLoss*epochs)
	s.losses[index].addEvents(now, allowanceCount, 1, epochLength)
}

// detectOutage follows a failed sample. However many samples one total outage fails, it is one observation, and explains its reports.
func (s *suspect) detectOutage(now time.Time, sample *Sample, epochLength time.Duration) {
	recent := s.samplers[freshSampler].history.estimateDowntime(classPath, now.Add(-epochLength), now, epochLength)
	spanEpochs := recent.getSpan().Seconds() / epochLength.Seconds() // One lost batch fails all samples that wait for it at once.
	isTotal := recent.failedCount >= minConclusiveCount && recent.servedCount == 0 && spanEpochs >= minOutageEpochs/2
	if s.outageEpochs = 0; isTotal && sample.sampler.index != agedSampler && 2*s.failedCounts[classRelay] < s.countFailed() {
		s.outageEpochs = max(spanEpochs, minOutageEpochs)
		s.scores[freshSampler].confined, s.losses[freshSampler].perEpoch = 0, 0
		if s.samplers[agedSampler].evidence == nil {
			s.scores[agedSampler], s.losses[agedSampler].perEpoch = lossScores{}, 0
		}
	}
}

// addSampleScore applies the part of a sample's result that it has not applied before.
func (s *suspect) addSampleScore(sample *Sample) {
	index, epochLength := sample.sampler.index%rapidSampler, sample.timing.EpochLength
	scores, frameCount := &s.scores[index], sample.delivered.frames-sample.counted.frameCount
	if !sample.window.isRapid && !sample.isProgress {
		// An empty sample counts as a part of a batch, so that the audit of a relay without traffic ends.
		frameCount = max(frameCount, 1/windowClasses[freshSampler].meanMessages)
		lostCount := sample.getLoss(classRelay) + sample.getDowntimeLoss()
		lostShare, clearedShare := lostCount/max(1, lostCount+sample.delivered.messages), neutralLoss*min(1, max(frameCount, sample.delivered.frames))
		if aged := &s.scores[agedSampler]; index == freshSampler { // The loss explains the reports.
			aged.confined = max(0, aged.confined-lostShare)
		} else { // An aged sample must be open before an intermittent loss returns.
			clearedShare *= min(1, agedClearingRate/sample.sampler.samplesPerS/epochLength.Seconds())
		}
		rise := lostShare / 2
		if sample.delivered.frames == 0 { // An honest link's loss is rarely of that kind.
			rise = lostShare * failureScore
		}
		scores.confined = min(convictionScore+failureScore, max(0, scores.confined+rise-clearedShare))
		if index == longSampler && lostShare > rules.EjectedLoss { // One long run is as significant as many skips.
			scores.steady += failureScore * lostCount
		}
		// The steady score follows the loss of single batches. No restart causes skips, so a burst of them counts in full.
		if allowanceCount := lostShare * min(1, lostCount/sample.exposure/max(1, rules.AllowedLoss*s.deliveries)); sample.getDowntimeLoss() > 0 {
			s.addLoss(sample.endedAt, index, allowanceCount, epochLength)
		} else if lostCount > 0 {
			s.losses[index].addEvents(sample.endedAt, allowanceCount, 1, epochLength)
		}
	}
	if sample.skipCount > 0 {
		s.hasPartialLoss = sample.delivered.frames > 0
	}
	// Rapid samples are so many that a run of clean ones is common. It must not slow a conviction. Each open sample
	// has passed on its skips, and holds back about ten clean frames until it ends.
	scores.steady = min(2*rapidScore+float64(s.runningCount), max(0, scores.steady+failureScore*(sample.skipCount-sample.counted.skipCount)-deliveryScore*frameCount))
}
