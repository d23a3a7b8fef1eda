package audit

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

var refusingRelay = modelRelay{outages: []timeRange{{0, never}}}

// newMovingModel returns a relay that takes another address in each interval. former answers at its earlier ones.
func newMovingModel(current, former modelRelay, interval time.Duration, seed int) *auditModel {
	model := newAuditModel(newPositions(1, current), seed)
	model.adjustRun = func(run *sampleModel) { run.formerTarget = former }
	model.getEndpoint = func(at time.Duration) *apiv1.RelayEndpoint {
		return &apiv1.RelayEndpoint{RelayId: uint32(scriptedTarget), Address: fmt.Sprintf("relay-%d.example:7200", at/interval)}
	}
	return model
}

// countFailedSamples runs a follow-up seat, and returns the most failures that it has held against the accused.
func (m *auditModel) countFailedSamples() (failedCount uint32) {
	m.observeStep = func() {
		if audited := m.core.(*Juror).suspects[scriptedTarget]; audited != nil {
			failedCount = max(failedCount, audited.countFailed())
		}
	}
	m.runSeat(newJuryCase(totalHint, rules.CountingSeatMessages))
	return failedCount
}

func TestFormerAddressCausesNoMiss(t *testing.T) {
	for name, test := range map[string]struct {
		former   modelRelay
		interval time.Duration
	}{
		"closed port":   {refusingRelay, testEpochLength / 5},
		"silent host":   {modelRelay{ignoresDials: true}, testEpochLength / 5},
		"silent daemon": {modelRelay{isSilent: true}, testEpochLength * 2 / 3},
	} {
		for seed := range 10 {
			require.Zero(t, newMovingModel(modelRelay{}, test.former, test.interval, seed).countFailedSamples(), "%s, seed %d", name, seed)

			unanswered := newMovingModel(modelRelay{}, test.former, test.interval, seed)
			unanswered.adjustRun = func(run *sampleModel) { run.formerTarget, run.ignoresLookups = test.former, true }
			require.Zero(t, unanswered.countFailedSamples(), "%s without an answer to LocateTarget, seed %d", name, seed)
		}
	}
}

func TestSeatStatesThatItFollowsMovesOnceTheLedgerRecordsOne(t *testing.T) {
	for _, movedAtMs := range []int64{0, scriptStart.UnixMilli()} {
		record := newJuryCase(totalHint, rules.CountingSeatMessages)
		record.Panels[0].MovedAtMs = movedAtMs
		ballot, isAdverse := newMovingModel(refusingRelay, refusingRelay, time.Second, 1).runSeat(record)
		require.True(t, isAdverse)
		require.Equal(t, movedAtMs != 0, ballot.GetFollowsMoves())
	}
}

func TestDropperGainsNothingByRotatingItsAddress(t *testing.T) {
	for name, test := range map[string]struct {
		dropper modelRelay
		hint    *apiv1.SamplingHint
	}{
		"refusal":                  {modelRelay{refusalRate: 0.3}, totalHint},
		"outage":                   {refusingRelay, totalHint},
		"silence until it resumes": {modelRelay{isSilent: true, servesResumed: true}, totalHint},
		"lateness":                 {newDelayedRelay(3 * modelDeadline), &apiv1.SamplingHint{IsLate: true}},
	} {
		for seed := range 10 {
			_, isAdverse := newMovingModel(test.dropper, test.dropper, time.Second, seed).runSeat(newJuryCase(test.hint, rules.CountingSeatMessages))
			require.True(t, isAdverse, "%s, seed %d", name, seed)
		}
	}
}
