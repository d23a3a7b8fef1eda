package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func TestJuryOnARecordSlashesOnlyWithItsObservingSeats(t *testing.T) {
	for name, test := range map[string]struct {
		rulesVersion, observingSeats, minSeatMessages uint32
		expected                                      apiv1.Verdict
	}{
		"a majority under rules 4": {4, 11, rules.RecordSeatMessages, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED},
		"a majority":               {state.MaxRulesVersion, 11, rules.ObservingSeatMessages, apiv1.Verdict_VERDICT_EJECTED},
		"enough seats":             {state.MaxRulesVersion, rules.ObservingSeats, rules.ObservingSeatMessages, apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED},
	} {
		t.Run(name, func(t *testing.T) {
			n := newCourtNetwork(t, test.rulesVersion)
			n.AdvanceTime(epochLength / 10)
			require.Empty(t, n.submitRecord(n.accusedID, nil).RejectionReason)
			for n.getOpenCase().Status != apiv1.CaseStatus_CASE_STATUS_VOTING {
				n.AdvanceRound()
			}
			require.GreaterOrEqual(t, court.GetCurrentPanel(n.getOpenCase()).SeatMessageBudget, test.minSeatMessages)
			ballot := newBallot(n.getOpenCase(), apiv1.Finding_FINDING_GUILTY)
			ballot.ObservedLoss = true
			n.castSeats(n.getOpenCase(), test.observingSeats, ballot)
			require.EqualValues(t, test.observingSeats, court.CountVotes(court.GetCurrentPanel(n.getOpenCase())).ObservedLoss)
			ballot.ObservedLoss = false
			n.castSeats(n.getOpenCase(), court.JurySize, ballot)
			require.Equal(t, []apiv1.Verdict{test.expected}, n.listVerdicts())
		})
	}
}
