package audit

import (
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// recordCheck sums the ended samples of a seat on a sentinel's record.
type recordCheck struct {
	sampleCount           int
	frameCount, skipCount float64
}

func (c *recordCheck) addSample(sample *Sample) {
	c.sampleCount, c.frameCount = c.sampleCount+1, c.frameCount+sample.delivered.frames
	if sample.getLoss(classRelay) > 0 { // The ballot lists no other sample as a miss.
		c.skipCount += sample.skipCount
	}
}

// confirmRecord votes a sentinel's charge once the juror has sampled the accused. The samples decide only whether the
// accused is slashed, because a relay that recognizes jurors serves them.
func (j *Juror) confirmRecord(now time.Time, held *seat, isLastChance bool) {
	if !isLastChance {
		return
	}
	finding, summary := apiv1.Finding_FINDING_GUILTY, held.summarizeSamples(now, proof{})
	switch record := held.panel.GetRecord().GetRecord(); {
	case held.check.sampleCount == 0 && held.canSample() && !isDue(now, held.lastVoteAt):
		held.voteAt = time.Time{}
		return
	case held.check.sampleCount+held.runningCount == 0 && held.canSample():
		finding = apiv1.Finding_FINDING_ABSTAIN
	case record.GetCharge() != apiv1.Charge_CHARGE_DROPPING:
		finding, summary.Downtime = apiv1.Finding_FINDING_UNAVAILABLE, record.GetSamples().GetDowntime()
	}
	j.submitBallot(held, finding, summary)
}

// canSample is false for an accused that is off its streams, which must not void a record, and for a seat that cannot
// afford one sample, as under rules 2.
func (s *seat) canSample() bool {
	return s.target == nil || len(s.streams) > 0 && s.samplers[freshSampler].meanCost.messages+exchangeMessages <= s.budget.capacity.messages
}

// hasExcessSkips reports whether a relay that spends its whole allowance at random on the sampled stream would show as
// many skips with a probability below that of a juror's wrong vote.
func (s *seat) hasExcessSkips() bool {
	if s.check.skipCount == 0 || len(s.streams) == 0 {
		return false
	}
	streamDeliveries := max(1, float64(s.streams[0].GetMessagesPerEpoch())*float64(s.streams[0].GetSubscriberCount()))
	allowedShare := unreportedGrowth * rules.AllowedLoss * max(1, s.deliveries/streamDeliveries)
	return distuv.Poisson{Lambda: allowedShare * (s.check.frameCount + s.check.skipCount)}.Survival(s.check.skipCount-1) <= 1.0/jurorThreshold
}
