package audit

import (
	"math"
	"testing"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// newSmallJuryCase returns a case whose seats afford about 5 to 40 samples of a slow stream. Even seeds have no hint.
func newSmallJuryCase(seed int) *apiv1.Case {
	return newJuryCase(samplingHints[seed%2*seed%len(samplingHints)], []uint32{40, 120, 300}[seed%3])
}

func TestSmallSeatKeepsItsTailAtTheFullLossAllowance(t *testing.T) {
	for name, positions := range listFullAllowanceRelays() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, testTail, 10*jurorTrialCount, func(seed int) bool {
				model := newAuditModel(positions, seed)
				highest := model.trackLogEvidence(func() *engine { return &model.core.(*Juror).engine })
				model.runSeat(newSmallJuryCase(seed))
				return *highest >= -math.Log(testTail)
			})
		})
	}
}
