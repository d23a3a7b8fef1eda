package audit

import (
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/subscribercore"
)

// scoreDrift is what one delivered batch takes from a score, about 0.04, when a lost one adds 1. The score is then the
// CUSUM of the log likelihood ratio of the ejected loss to the allowed loss.
var scoreDrift = math.Log((1-rules.AllowedLoss)/(1-rules.EjectedLoss)) / math.Log(rules.EjectedLoss/rules.AllowedLoss)

const (
	// reportScore is the score of reports from all of a relay's subscribers. An ordinary report then counts as 1.6 lost
	// batches. One from a large subscriber stands for at most maxReportShare, because it may lie.
	reportScore    = 400
	maxReportShare = 0.03
	// A score stops at maxScoreRatio times the full one, so that a run of clean samples does not slow a conviction.
	maxScoreRatio = 2.5
	// scoreDecay is the decay of the sentinel's scores per epoch. It keeps the reports of a relay at the allowed loss
	// from adding up to a full score.
	scoreDecay = 10

	// fullShare is the complaint share that earns policy.shareRate. A lost batch in a sample adds faultShare.
	fullShare  = 0.4
	faultShare = 0.02
	// shareDrift is the loss below which samples lower the share.
	shareDrift = 3 * rules.AllowedLoss
	// searchShare is what a relay that fails a tenth of its subscribers gets. It earns searchRatePart of the share rate,
	// which exposes about 50 subscriptions before it decays.
	searchShare    = 0.065
	searchRatePart = 0.08
	// provedRateFactor slows the samples of downtime that is already proved, or that only a jury can act on.
	provedRateFactor = 0.15
)

// suspicion directs the samples of one relay, and is never evidence. Reports, probes and samples feed it on two time
// scales. The scores react within seconds, and find steady loss quickly. The share lasts until a subscriber may report
// again, and keeps sampling a relay whose loss is intermittent, or that behaves while it is watched.
type suspicion struct {
	scores    [len(windowClasses)]float64
	share     float64
	updatedAt time.Time
}

// decaySuspicion leaves the scores of a role without a share rate, whose samples are too sparse to renew them.
func (s *suspect) decaySuspicion(now time.Time, epochLength time.Duration) {
	epochs := now.Sub(s.updatedAt).Seconds() / epochLength.Seconds()
	s.share, s.updatedAt = s.share*math.Exp(-epochs/subscribercore.ReportIntervalEpochs), now
	for index := 0; index < len(s.scores) && s.policy.shareRate > 0; index++ {
		s.scores[index] *= math.Exp(-scoreDecay * epochs)
	}
}

func (s *suspect) addScore(index int, increment float64) {
	s.scores[index] = min(maxScoreRatio*s.policy.fullScore, max(0, s.scores[index]+increment))
}

// addComplaint takes a report that stands for share of the relay's service. It adds less to the scores when the budget
// is short, so that a crowd of honest suspects yields to those whose samples fail, and when it is no news.
func (s *suspect) addComplaint(now time.Time, share float64, isOutage bool, epochLength time.Duration) {
	s.decaySuspicion(now, epochLength)
	share, s.suspectedAt = min(share, maxReportShare), now
	if isOutage && s.policy.shareRate > 0 {
		// Every subscriber reports a restart, and mostly after it has ended. Half of them get a report through.
		s.share = max(s.share, min(0.7*fullShare, s.share+2*share))
		return
	}
	s.share = min(1, s.share+share)
	for index := range s.scores {
		s.addScore(index, reportScore*share*(1-s.share)*(1-s.share)*math.Pow(s.budget.getFill(now), s.policy.reserveExponent))
	}
}

// addSampleScore applies the result of one sample.
func (s *suspect) addSampleScore(now time.Time, sample *Sample, epochLength time.Duration) {
	s.decaySuspicion(now, epochLength)
	batchSize := max(1, sample.delivered.messages) / max(1, sample.delivered.frames)
	lostCount := (sample.getLoss(classRelay) + sample.getDowntimeLoss()) / batchSize
	// An empty sample counts as a part of a batch, so that the audit of a relay without traffic ends.
	deliveredCount := max(sample.delivered.frames, 1/windowClasses[freshSampler].meanMessages)
	s.share = min(1, max(0, s.share+min(fullShare/2, faultShare*(lostCount-shareDrift*sample.delivered.frames))))
	s.addScore(sample.sampler.index, lostCount-scoreDrift*deliveredCount)
}

// getScoreLevel returns the part of policy.scoreRate that a sampler has earned.
func (s *suspect) getScoreLevel(index int) float64 {
	if s.scores[index] == 0 {
		return 0
	}
	return math.Pow(min(1, s.scores[index]/s.policy.fullScore), s.policy.scoreExponent)
}

// getRate returns a sampler's rate in the policy's unit, and whether its score makes most of that.
func (s *suspect) getRate(now time.Time, index int) (rate float64, isUrgent bool) {
	fill, searchLevel, level := s.budget.getFill(now), min(1, s.share/searchShare), min(1, s.share/fullShare)
	// A full budget searches in proportion to the complaints. A short one uses their square, which leaves little to a
	// relay about which only liars complain, and gives up speed first.
	searchLevel *= max(searchLevel, math.Pow(fill, s.policy.reserveExponent))
	shareRate := s.policy.baseRate + s.policy.shareRate*(searchRatePart*searchLevel+(1-searchRatePart)*level*level)*math.Sqrt(fill)
	scoreRate := s.policy.scoreRate * s.getScoreLevel(index)
	switch {
	case now.Before(s.provedUntil):
		shareRate, scoreRate = provedRateFactor*shareRate, 0
	case s.policy.shareRate == 0:
	case s.showsOnlyPathFaults(): // They eject nobody on the sentinel's word, so speed gains little.
		scoreRate *= provedRateFactor * fill * fill * fill
	default:
		scoreRate *= fill * fill
	}
	if rate = shareRate + scoreRate; index == agedSampler {
		return rate * s.policy.agedShare * (1 - s.getScoreLevel(freshSampler)), false
	}
	return rate, s.policy.shareRate > 0 && scoreRate > s.policy.shareRate
}
