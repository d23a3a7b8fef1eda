package audit

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// smallSeatBudgets afford about 5 to 40 samples of a slow stream.
var smallSeatBudgets = []uint32{40, 120, 300}

func TestSmallSeatKeepsItsTailAtTheFullLossAllowance(t *testing.T) {
	for name, positions := range listFullAllowanceRelays() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, testTail, 10*jurorTrialCount, func(seed int) bool {
				model := newAuditModel(positions, seed)
				highest := model.trackLogEvidence(func() *engine { return &model.core.(*Juror).engine })
				model.runSeat(newJuryCase(nil, smallSeatBudgets[seed%len(smallSeatBudgets)]))
				require.NotNil(t, model.core.(*Juror).seats[0].smallBudget)
				return *highest >= -math.Log(testTail)
			})
		})
	}
}

func TestSmallSeatEjectsNoRelayForPermittedFaults(t *testing.T) {
	forEachExcusedRelay(t, 1.0/jurorThreshold, jurorTrialCount, func(model *auditModel, seed int) bool {
		_, isEjecting := model.runSeat(newJuryCase(nil, smallSeatBudgets[seed%len(smallSeatBudgets)]))
		return isEjecting
	})
}
