package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// announceProvisionalRun sends the first heartbeat of a run without the ledger, and returns the run.
func (m *model) announceProvisionalRun(index int, id wire.RunID) *run {
	m.run = startRun(index, m.run.next.Previous, true)
	m.run.next.RunID, m.run.next.IsProvisional = id, true
	m.signFrame(wire.TypeHeartbeat, 0)
	m.advance(time.Second)
	return m.run
}

func TestRepeatedGapScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"provisional_runs_of_one_generation_share_a_gap": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.subscribe(Config{})
			m.announceProvisionalRun(2, 2)
			m.announceProvisionalRun(2, 3)
			m.publishBatches(2, time.Second)
			require.Len(t, m.listActions(ActionDeliver), 2)
			require.Len(t, m.listActions(ActionGap), 1)
		},
		"lower_provisional_run_repeats_no_gap": func(t *testing.T, m *model) {
			m.publishBatches(1, time.Second)
			m.subscribe(Config{})
			lower := m.announceProvisionalRun(2, 2)
			m.announceProvisionalRun(3, 3)
			m.run = lower
			m.publishBatches(2, time.Second)
			require.Len(t, m.listActions(ActionDeliver), 2)
			require.Len(t, m.listActions(ActionGap), 2)
		},
	})
}

func TestOnlyACoveredPossibleGapIsOmitted(t *testing.T) {
	newPossibleGap := func(after, until protocol.Sequence) Action {
		return Action{Kind: ActionGap, After: after, Until: until, IsUncertain: true}
	}
	var reported reportedGap
	for index, testCase := range []struct {
		action     Action
		isAdmitted bool
	}{
		{newPossibleGap(10, 20), true},
		{newPossibleGap(10, 20), false},
		{newPossibleGap(0, 15), true},
		{newPossibleGap(10, 30), true},
		{newPossibleGap(0, 15), false},
		{Action{Kind: ActionGap, After: 10, Until: 20}, true},
		{newPossibleGap(40, 50), true},
		{newPossibleGap(10, 20), true},
		{Action{Kind: ActionDeliver}, true},
		{newPossibleGap(10, 20), true},
	} {
		require.Equal(t, testCase.isAdmitted, reported.admitAction(&testCase.action), "action %d", index)
	}
}
