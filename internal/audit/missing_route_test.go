package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func TestSentinelClaimsOnlyTheDowntimeOfSamplesWithARoute(t *testing.T) {
	outage := timeRange{0, testEpochLength / 2}
	for seed := range 10 {
		model := newAuditModel(newPositions(1, modelRelay{outages: []timeRange{outage}}), seed)
		model.failedLookupRate = 0.2
		network := NetworkUpdated{WatchedDeliveries: 1_000_000, Status: &apiv1.NetworkStatus{LaunchTimeMs: scriptStart.UnixMilli()}}
		model.startWatcher(NewSentinel(model.newConfig(), 1), network, listTimes(0, testEpochLength, time.Second))
		claim := model.runUntilClaim()
		require.Positive(t, claim.GetOutageMs(), "seed %d", seed)
		require.LessOrEqual(t, claim.GetOutageMs(), uint64(outage.end.Milliseconds()), "seed %d", seed)
		require.Zero(t, claim.GetLossMs(), "seed %d: failed lookups must not split the outage", seed)
	}
}

// runUntilClaim settles epoch 1 at its end, and returns the sentinel's claim for it, or nil.
func (m *auditModel) runUntilClaim() *apiv1.WithholdingClaim {
	m.sendEventAt(testEpochLength, NetworkUpdated{WatchedDeliveries: 1_000_000, Status: &apiv1.NetworkStatus{SettledEpoch: 1}})
	if body := m.runUntil(2*testEpochLength, func(body *apiv1.TransactionBody) bool { return body.GetWithholdPay() != nil }); body != nil {
		return body.GetWithholdPay().GetClaims()[0]
	}
	return nil
}

func TestFailedLookupVoidsNoSentinelRecord(t *testing.T) {
	model, record := newAuditModel(newPositions(1, modelRelay{}), 1), newJuryCase(nil, rules.JurySeatMessages)
	model.failedLookupRate, record.Panels[0].Task = 1, apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD
	summary := &apiv1.SampleSummary{Downtime: downtime{firstAt: scriptStart, lastAt: scriptStart}.encodePeriod()}
	record.Panels[0].Record = &apiv1.SentinelEvidence{Record: &apiv1.SentinelRecord{Charge: apiv1.Charge_CHARGE_UNAVAILABLE, Samples: summary}}
	ballot, _ := model.runSeat(record)
	require.Equal(t, apiv1.Finding_FINDING_UNAVAILABLE, ballot.GetFinding())
	require.False(t, ballot.GetSamples().GetDowntime().GetLacksRoute())
}

func TestPeerCountsAMissingRouteOnlyIfItsProbeCannotConnect(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		model := newAuditModel(newPositions(1, modelRelay{}), 1)
		if model.failedLookupRate = 1; isDown {
			model.positions[0].relay.outages = []timeRange{{0, never}}
		}
		model.startWatcher(NewPeer(model.newConfig()), NetworkUpdated{UnwatchedDeliveries: 1_000_000}, listTimes(0, testEpochLength, time.Second))
		body := model.runUntil(testEpochLength, func(*apiv1.TransactionBody) bool { return true })
		require.Equal(t, isDown, body.GetFlagRelay() != nil)
	}
}

func TestSampleNeedsARouteAtItsStartAndAtOneConfirmingDial(t *testing.T) {
	for name, test := range map[string]struct {
		failedLookups       timeRange
		outageEnd           time.Duration
		hasLoss, lacksRoute bool
	}{
		"first dial":                {timeRange{0, modelDeadline / 4}, never, true, true},
		"one confirming dial":       {timeRange{modelDeadline / 4, modelDeadline * 3 / 4}, never, true, false},
		"every confirming dial":     {timeRange{modelDeadline / 4, never}, never, true, true},
		"recovery behind a failure": {timeRange{modelDeadline / 4, modelDeadline * 3 / 4}, modelDeadline / 4, false, true},
	} {
		sample := sampleModel{
			stream: modelStream{frameInterval: time.Second}, target: modelRelay{outages: []timeRange{{0, test.outageEnd}}},
			failsLookup: func(at time.Duration) bool { return at >= test.failedLookups.start && at < test.failedLookups.end },
		}.runWindow(0, false)
		require.Equal(t, []bool{test.hasLoss, test.lacksRoute}, []bool{sample.hasLoss(), sample.LacksRoute}, name)
	}
}

func TestMissingRouteBetweenRoutedFailuresIsNotClaimed(t *testing.T) {
	const phaseLength = testEpochLength / 10
	model := newAuditModel(newPositions(1, modelRelay{outages: []timeRange{{0, never}}}), 1)
	network := NetworkUpdated{WatchedDeliveries: 1_000_000, Status: &apiv1.NetworkStatus{LaunchTimeMs: scriptStart.UnixMilli()}}
	model.startWatcher(NewSentinel(model.newConfig(), 1), network, listTimes(0, testEpochLength, time.Second))
	model.observeStep = func() { model.lacksRoute = model.now/phaseLength%2 == 1 }
	claim, routedMs := model.runUntilClaim(), uint64((testEpochLength / 2).Milliseconds())
	require.Positive(t, claim.GetOutageMs())
	require.LessOrEqual(t, claim.GetOutageMs()+claim.GetLossMs(), routedMs)
	require.LessOrEqual(t, claim.GetDeliveryLossMs(), routedMs)
}

func TestAccusationOfAMissingRouteHasNoPeriod(t *testing.T) {
	model := newAuditModel(newPositions(1, modelRelay{}), 1)
	model.failedLookupRate = 1
	record := model.runUntilRecord(testEpochLength, listTimes(0, testEpochLength, time.Second)...)
	require.True(t, record.GetHasPathFaults())
	require.Nil(t, record.GetSamples().GetDowntime())
}

func TestFailedLookupsShieldNoRefusingRelay(t *testing.T) {
	checkMissRate := func(seatMessages uint32, dialFailureRate float64) error {
		return checkRateBound(t, 0.01, 50, func(seed int) bool {
			model := newAuditModel(newPositions(1, modelRelay{}), seed)
			model.dialFailureRate, model.refusedSampleRate = dialFailureRate, 0.5
			return !model.runCase(newJuryCase(totalHint, seatMessages))
		})
	}
	for seatMessages, dialFailureRate := range map[uint32]float64{300: 0.2, 600: 0.5, 2240: 0.7} {
		require.NoError(t, checkMissRate(seatMessages, dialFailureRate))
	}
	require.NoError(t, checkMissRate(1400, 0.7))
}

func TestFailedLookupsAddNothingToAnExcusedOutage(t *testing.T) {
	for seed := range 60 {
		model := newAuditModel(newPositions(1, modelRelay{outages: []timeRange{{0, testEpochLength / 4}}}), seed)
		model.failedLookupRate = []float64{0.1, 0.5, 0.9}[seed%3]
		require.False(t, model.runCase(newJuryCase(totalHint, rules.CountingSeatMessages)), "seed %d", seed)
	}
}
