package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const testEpochLength = 600 * time.Second

func newTestConfig() Config {
	return Config{EpochLength: testEpochLength, Self: 2, Random: rand.New(rand.NewPCG(1, 2))}
}

// runSeat returns the ballots of a juror whose ledger reads fail, and whose handshakes end as handshake.
func runSeat(panel *apiv1.Panel, handshake HandshakeEnded) (ballots []*apiv1.CastVote) {
	panel.Kind, panel.Seats, panel.SeatMessageBudget, handshake.Relay = apiv1.PanelKind_PANEL_KIND_FIRST_JURY, []uint32{2, 3}, 120, scriptedTarget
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
				case AttemptHandshake:
					events = append(events, handshake)
				case SurveyRelays:
					events = append(events, SurveyEnded{Accused: action.Accused, AttemptCount: action.Count, FailedCount: 1})
				case Submit:
					ballots = append(ballots, action.Body.GetCastVote())
				}
			}
		}
	}
	return ballots
}

func TestJurorVotesOnceOnWhatItSaw(t *testing.T) {
	const connect = apiv1.PanelTask_PANEL_TASK_CONNECT
	record := &apiv1.SentinelEvidence{Record: &apiv1.SentinelRecord{Charge: apiv1.Charge_CHARGE_DROPPING}}
	for name, c := range map[string]struct {
		panel     *apiv1.Panel
		handshake HandshakeEnded
		expected  apiv1.Finding
	}{
		"isolated":    {&apiv1.Panel{Task: connect}, HandshakeEnded{}, apiv1.Finding_FINDING_ABSTAIN},
		"no samples":  {&apiv1.Panel{Task: apiv1.PanelTask_PANEL_TASK_SAMPLE}, HandshakeEnded{}, apiv1.Finding_FINDING_ABSTAIN},
		"reachable":   {&apiv1.Panel{Task: connect}, HandshakeEnded{IsReachable: true}, apiv1.Finding_FINDING_INNOCENT},
		"unreachable": {&apiv1.Panel{Task: connect}, HandshakeEnded{IsControlReachable: true}, apiv1.Finding_FINDING_UNAVAILABLE},
		"record":      {&apiv1.Panel{Task: apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD, Record: record}, HandshakeEnded{}, apiv1.Finding_FINDING_ABSTAIN},
	} {
		ballots := runSeat(c.panel, c.handshake)
		require.Len(t, ballots, 1, name)
		require.Equal(t, c.expected, ballots[0].GetFinding(), name)
		require.False(t, ballots[0].GetObservedLoss(), name)
		if c.expected == apiv1.Finding_FINDING_UNAVAILABLE {
			require.Equal(t, rules.GetDowntimeWatch(testEpochLength).Milliseconds(), ballots[0].GetSamples().GetDowntime().GetDownMs())
			require.EqualValues(t, rules.ControlRelayCount, ballots[0].GetControlCount())
		}
	}
	require.Empty(t, runSeat(&apiv1.Panel{Task: connect, Votes: []*apiv1.Vote{{JurorId: 2}}}, HandshakeEnded{IsReachable: true}))
}
