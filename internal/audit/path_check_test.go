package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func (m *auditModel) runSentinelUntilClaim() *apiv1.WithholdingClaim {
	network := NetworkUpdated{WatchedDeliveries: 1_000_000, Status: &apiv1.NetworkStatus{LaunchTimeMs: scriptStart.UnixMilli()}}
	m.startWatcher(NewSentinel(m.newConfig(), 1), network, listTimes(0, testEpochLength, time.Second))
	return m.runUntilClaim()
}

func TestSentinelWithAFlappingUplinkClaimsNothing(t *testing.T) {
	var flaps []timeRange
	for _, start := range listTimes(0, testEpochLength, 4*time.Second) {
		flaps = append(flaps, timeRange{start, start + 13*time.Second/4})
	}
	for seed := range 10 {
		model := newAuditModel(newPositions(1, modelRelay{}), seed)
		model.adjustRun = func(run *sampleModel) { run.uplinkOutages = flaps }
		require.Nil(t, model.runSentinelUntilClaim(), "seed %d", seed)
	}
}

func TestDistantSentinelConfirmsAnOutageOfAStreamWithAShortDeadline(t *testing.T) {
	const deadline = 500 * time.Millisecond
	model := newAuditModel(newPositions(1, refusingRelay), 1)
	model.adjustRun = func(run *sampleModel) { run.control.handshakeDelay = 3 * deadline / 2 }
	model.deadline = deadline
	require.Greater(t, model.runSentinelUntilClaim().GetOutageMs(), uint64(testEpochLength.Milliseconds()/2))
}

func TestColludingControlCannotVoidAnOutageByRefusingThePathCheck(t *testing.T) {
	model := newAuditModel(newPositions(1, refusingRelay), 1)
	model.adjustRun = func(run *sampleModel) { run.refusingControl = modelControls[0] }
	require.Greater(t, model.runSentinelUntilClaim().GetOutageMs(), uint64(testEpochLength.Milliseconds()/2))
}

func TestJurorCountsNoDowntimeWhileItsOwnUplinkIsDown(t *testing.T) {
	for name, outages := range map[string][]timeRange{"isolated": {{0, never}}, "one outage": {{10 * time.Second, 7 * time.Minute}}} {
		for seed := range 5 {
			model := newAuditModel(newPositions(1, modelRelay{}), seed)
			model.adjustRun = func(run *sampleModel) { run.uplinkOutages = outages }
			ballot, isAdverse := model.runSeat(newJuryCase(totalHint, rules.CountingSeatMessages))
			require.NotNil(t, ballot)
			require.False(t, isAdverse, "%s, seed %d: %v", name, seed, ballot)

			_, isAdverse = newAuditModel(newPositions(1, modelRelay{outages: outages}), seed).runSeat(newJuryCase(totalHint, rules.CountingSeatMessages))
			require.True(t, isAdverse, "%s of the relay, seed %d", name, seed)
		}
	}
}
