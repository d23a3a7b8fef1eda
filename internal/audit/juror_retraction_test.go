package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
)

// newUnreachableCase returns a case against relay 9 in which relay 1 has voted with seatCount of 21 seats.
func newUnreachableCase(rulesVersion, seatCount uint32) *apiv1.Case {
	return &apiv1.Case{Id: 1, AccusedId: 9, RulesVersion: rulesVersion, Status: apiv1.CaseStatus_CASE_STATUS_VOTING, Panels: []*apiv1.Panel{{
		Kind: apiv1.PanelKind_PANEL_KIND_FIRST_JURY, Task: apiv1.PanelTask_PANEL_TASK_SAMPLE, Seats: make([]uint32, court.JurySize),
		Votes: []*apiv1.Vote{{JurorId: 1, SeatCount: seatCount, Ballot: &apiv1.CastVote{CaseId: 1, Finding: apiv1.Finding_FINDING_UNAVAILABLE, IsUnreachable: true}}},
	}}}
}

func TestJurorRetractsItsVoteOnceItReachesTheAccused(t *testing.T) {
	juror, record := NewJuror(Config{EpochLength: time.Minute, Self: 1}), newUnreachableCase(3, 11)
	now, attempt := time.Unix(1, 0), []Action{AttemptHandshake{Relay: 9}}
	require.Equal(t, attempt, juror.Step(now, CaseUpdated{Case: record}))
	require.Empty(t, juror.Step(now, HandshakeEnded{Relay: 9}))
	require.Empty(t, juror.Step(now, CaseUpdated{Case: record}))
	now = juror.GetWakeTime()
	require.Equal(t, attempt, juror.Step(now, Tick{}))
	actions := juror.Step(now, HandshakeEnded{Relay: 9, IsReachable: true})
	require.Len(t, actions, 1)
	require.True(t, court.IsRetraction(record, 1, actions[0].(Submit).Body.GetCastVote()))
	require.Empty(t, juror.Step(now, CaseUpdated{Case: record}))
	require.Zero(t, juror.GetWakeTime())
}

func TestJurorTriesTheAccusedAgainOnlyWhileASuspensionIsPending(t *testing.T) {
	now, closed := time.Unix(1, 0), newUnreachableCase(3, 11)
	closed.Status = apiv1.CaseStatus_CASE_STATUS_CLOSED
	for name, event := range map[string]Event{
		"minority": CaseUpdated{Case: newUnreachableCase(3, 10)}, "rules 2": CaseUpdated{Case: newUnreachableCase(2, 11)},
		"closed": CaseUpdated{Case: closed}, "ledger outage": LedgerStalled{Since: now},
	} {
		juror := NewJuror(Config{EpochLength: time.Minute, Self: 1})
		juror.Step(now, CaseUpdated{Case: newUnreachableCase(3, 11)})
		juror.Step(now, HandshakeEnded{Relay: 9})
		require.Empty(t, juror.Step(now, event), name)
		require.Zero(t, juror.GetWakeTime(), name)
	}
}
