package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// announceMinorityRun sends the first heartbeat of a run without a majority, and returns the run.
func (m *model) announceMinorityRun(index int, id wire.RunID) *run {
	m.run = startRun(index, m.run.next.Previous, true)
	m.run.next.RunID = id.GetMinorityID()
	m.signFrame(wire.TypeHeartbeat, 0)
	m.advance(time.Second)
	return m.run
}

func TestRepeatedGapScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"minority_runs_of_one_generation_share_a_gap": func(t *testing.T, m *model) {
			m.subscribeInFirstRun()
			m.announceMinorityRun(2, 2)
			m.announceMinorityRun(2, 3)
			m.publishBatches(2, time.Second)
			require.Len(t, m.listActions(ActionDeliver), 2)
			require.Len(t, m.listActions(ActionGap), 1)
		},
		"lower_minority_run_repeats_no_gap": func(t *testing.T, m *model) {
			m.subscribeInFirstRun()
			lower := m.announceMinorityRun(2, 2)
			m.announceMinorityRun(3, 3)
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
		{Action{Kind: ActionGap, Until: 5, IsUncertain: true, IsRewind: true}, true},
		{newPossibleGap(10, 20), true},
		{newPossibleGap(5, 10), true},
		{Action{Kind: ActionDeliver}, true},
		{newPossibleGap(10, 20), true},
	} {
		require.Equal(t, testCase.isAdmitted, reported.admitAction(&testCase.action), "action %d", index)
	}
}
