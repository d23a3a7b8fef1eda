package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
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
