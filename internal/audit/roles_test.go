package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const testEpochLength = 600 * time.Second

func newTestConfig() Config {
	return Config{EpochLength: testEpochLength, Self: 2, Random: rand.New(rand.NewPCG(1, 2))}
}

// runSeat returns the ballots of a juror whose ledger reads fail.
func runSeat(panel *apiv1.Panel) (ballots []*apiv1.CastVote) {
	panel.Kind, panel.Seats, panel.SeatMessageBudget = apiv1.PanelKind_PANEL_KIND_FIRST_JURY, []uint32{2, 3}, 120
	update := CaseUpdated{
		Case:     &apiv1.Case{Id: 1, AccusedId: uint32(scriptedTarget), Status: apiv1.CaseStatus_CASE_STATUS_VOTING, Panels: []*apiv1.Panel{panel}},
		Deadline: scriptStart.Add(testEpochLength),
	}
	juror := NewJuror(newTestConfig())
	for now := scriptStart; now.Before(update.Deadline); now = now.Add(time.Second) {
		for events := []Event{update}; len(events) > 0; events = events[1:] {
			for _, action := range juror.Step(now, events[0]) {
				switch action := action.(type) {
				case FetchTarget:
					events = append(events, TargetFetched{Relay: action.Relay})
				case Submit:
					ballots = append(ballots, action.Body.GetCastVote())
				}
			}
		}
	}
	return ballots
}

func TestJurorWithoutSamplesAbstainsOnce(t *testing.T) {
	record := &apiv1.SentinelEvidence{Record: &apiv1.SentinelRecord{Charge: apiv1.Charge_CHARGE_DROPPING}}
	for _, panel := range []*apiv1.Panel{{Task: apiv1.PanelTask_PANEL_TASK_SAMPLE}, {Task: apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD, Record: record}} {
		ballots := runSeat(panel)
		require.Len(t, ballots, 1, panel.Task)
		require.Equal(t, apiv1.Finding_FINDING_ABSTAIN, ballots[0].GetFinding(), panel.Task)
		require.False(t, ballots[0].GetObservedLoss(), panel.Task)
	}
	require.Empty(t, runSeat(&apiv1.Panel{Task: apiv1.PanelTask_PANEL_TASK_SAMPLE, Votes: []*apiv1.Vote{{JurorId: 2}}}))
}
