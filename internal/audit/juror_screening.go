package audit

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
)

// screeningTask decides only whether a jury is worth its audit traffic. Its ballot's hint selects that jury's samples.
type screeningTask struct{ *seat }

// newScreeningTask takes brief samples if most of the flags' weight alleges the loss of whole subscriptions.
func newScreeningTask(held *seat) *screeningTask {
	if court.HasBackingFor(held.record, (*apiv1.SamplingHint).GetIsTotal) {
		held.samplers[freshSampler].setHint(&apiv1.SamplingHint{IsTotal: true}, held.juror.config.EpochLength)
	}
	return &screeningTask{held}
}

func (t *screeningTask) handleEvent(_ time.Time, event Event) {
	if sample, isSample := event.(verifiedSample); isSample && sample.hasLoss() {
		t.adaptSamplers(t.juror.config.EpochLength)
	}
}

func (t *screeningTask) selectBallot(now time.Time) *apiv1.CastVote {
	switch found, isProved := t.findProof(now, classRelay, screeningPolicy.logThreshold, t.juror.config.EpochLength); {
	case isProved && found.class == classRelay:
		return t.newBallot(now, apiv1.Finding_FINDING_GUILTY, found)
	case isProved:
		return t.newBallot(now, apiv1.Finding_FINDING_UNAVAILABLE, found)
	case isDue(now, t.getVoteTime()):
		return t.selectLastBallot(now, false)
	}
	return nil
}
