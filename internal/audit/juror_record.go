package audit

import (
	"time"

	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// recordTask votes a sentinel's charge once the juror has sampled the accused. The samples decide only whether the
// accused is slashed, because a relay that recognizes jurors serves them.
type recordTask struct {
	*seat
	// These sum the ended samples.
	endedCount            int
	frameCount, skipCount float64
}

func (t *recordTask) handleEvent(now time.Time, event Event) {
	ended, isEnded := event.(SampleEnded)
	if !isEnded || ended.Sample.sampler.suspect != t.suspect {
		return
	}
	t.endedCount, t.frameCount = t.endedCount+1, t.frameCount+ended.Sample.delivered.frames
	if ended.Sample.getLoss(classRelay) > 0 { // The ballot lists no other sample as a miss.
		t.skipCount += ended.Sample.skipCount
	}
	if t.voteAt.IsZero() || t.hasExcessSkips() {
		t.voteAt = now
	}
}

func (t *recordTask) selectBallot(now time.Time) *apiv1.CastVote {
	if !isDue(now, t.getVoteTime()) {
		return nil
	}
	ballot := t.newBallot(now, apiv1.Finding_FINDING_GUILTY, proof{})
	switch record := t.panel.GetRecord().GetRecord(); {
	case t.endedCount == 0 && t.canSample() && !isDue(now, t.lastVoteAt):
		t.voteAt = time.Time{}
		return nil
	case t.endedCount+t.runningCount == 0 && t.canSample():
		ballot.Finding = apiv1.Finding_FINDING_ABSTAIN
	case record.GetCharge() != apiv1.Charge_CHARGE_DROPPING:
		ballot.Finding, ballot.Samples.Downtime = apiv1.Finding_FINDING_UNAVAILABLE, record.GetSamples().GetDowntime()
	}
	ballot.ObservedLoss = ballot.Finding == apiv1.Finding_FINDING_GUILTY && t.hasExcessSkips()
	return ballot
}

// canSample is false for an accused that is off its streams, which must not void a record, and for a seat that cannot
// afford one sample.
func (t *recordTask) canSample() bool {
	return t.target == nil || len(t.streams) > 0 && t.samplers[freshSampler].meanCost.messages+exchangeMessages <= t.budget.capacity
}

// hasExcessSkips reports whether a relay that spends its whole allowance at random on the sampled stream would show as
// many skips with a probability below that of a juror's wrong vote.
func (t *recordTask) hasExcessSkips() bool {
	if t.skipCount == 0 || len(t.streams) == 0 {
		return false
	}
	streamDeliveries := max(1, float64(t.streams[0].GetMessagesPerEpoch())*float64(t.streams[0].GetSubscriberCount()))
	allowedShare := unreportedGrowth * rules.AllowedLoss * max(1, t.deliveries/streamDeliveries)
	return distuv.Poisson{Lambda: allowedShare * (t.frameCount + t.skipCount)}.Survival(t.skipCount-1) <= 1.0/jurorThreshold
}
