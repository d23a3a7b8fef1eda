package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

var (
	quietStream = modelStream{frameInterval: 30 * time.Second, heartbeatCount: 9}
	fastStream  = modelStream{frameInterval: time.Millisecond}
)

func isRecord(body *apiv1.TransactionBody) bool { return body.GetSubmitSentinelRecord() != nil }

// runUntilRecord returns the first record of a sentinel that gets a report at each of reportTimes.
func (m *auditModel) runUntilRecord(end time.Duration, reportTimes ...time.Duration) *apiv1.SentinelRecord {
	m.startWatcher(NewSentinel(m.newConfig(), 1), NetworkUpdated{WatchedDeliveries: 1_000_000}, reportTimes)
	return m.runUntil(end, isRecord).GetSubmitSentinelRecord()
}

func TestSentinelAllegesTheSilenceOfQuietStreams(t *testing.T) {
	for seed := range 10 {
		model := newAuditModel([]modelPosition{{stream: quietStream, relay: modelRelay{isSilent: true}, subscriberCount: 40}}, seed)
		record := model.runUntilRecord(testEpochLength, 0, time.Second)
		require.True(t, record.GetSamples().GetHint().GetIsTotal(), "seed %d: %v", seed, record)
	}
}

func TestSentinelFindsADropperThatNobodyReports(t *testing.T) {
	for seed := range 10 {
		model := newAuditModel(newPositions(1, modelRelay{refusalRate: 1}), seed)
		model.otherRelayCount = 200
		require.NotNil(t, model.runUntilRecord(2*testEpochLength), "seed %d", seed)
	}
}

func TestSentinelAccusesATotalOutageOnlyOnceItLasts(t *testing.T) {
	for seed := range 10 {
		model := newAuditModel(newPositions(1, modelRelay{refusalRate: 1}), seed)
		require.Nil(t, model.runUntilRecord(testEpochLength/5, listTimes(0, time.Minute, time.Second)...), "seed %d", seed)
		require.True(t, model.runUntil(testEpochLength/2, isRecord).GetSubmitSentinelRecord().GetSamples().GetHint().GetIsMostlyDown(), "seed %d", seed)
	}
}

func TestOneReportConvictsADropperOfAFastStream(t *testing.T) {
	for seed := range 5 {
		model := newAuditModel([]modelPosition{{stream: fastStream, relay: modelRelay{skipRate: 0.2}, subscriberCount: 2}}, seed)
		model.otherRelayCount = 4
		require.Equal(t, apiv1.Charge_CHARGE_DROPPING, model.runUntilRecord(testEpochLength, 0).GetCharge(), "seed %d", seed)
	}
}

func TestPeerFlagsADropperOfAFastStream(t *testing.T) {
	for seed := range 5 {
		model := newAuditModel([]modelPosition{{stream: fastStream, relay: modelRelay{skipRate: 0.3}, subscriberCount: 2}}, seed)
		model.startWatcher(NewPeer(model.newConfig()), NetworkUpdated{UnwatchedDeliveries: 1_200_000}, []time.Duration{0})
		require.NotNil(t, model.runUntil(testEpochLength/2, func(body *apiv1.TransactionBody) bool { return body.GetFlagRelay() != nil }), "seed %d", seed)
	}
}

func TestStoppedPublishersRateShieldsNoDropper(t *testing.T) {
	stopped := modelPosition{stream: modelStream{frameInterval: 10 * time.Millisecond, stoppedAt: -testEpochLength}, subscriberCount: 100}
	for seed := range 3 {
		positions := append(newPositions(1, modelRelay{skipRate: 0.2}), stopped)
		require.Equal(t, apiv1.Charge_CHARGE_DROPPING, newAuditModel(positions, seed).runUntilRecord(testEpochLength, listTimes(0, time.Minute, time.Second)...).GetCharge())
		ballot, _ := newAuditModel(positions, seed).runSeat(newJuryCase(nil, rules.JurySeatMessages))
		require.Equal(t, apiv1.Finding_FINDING_GUILTY, ballot.GetFinding())
	}
}

func TestSentinelReportsOnlyAStoppedPublisherToTheLedger(t *testing.T) {
	for _, stoppedAt := range []time.Duration{-testEpochLength, 0} {
		model := newAuditModel([]modelPosition{{stream: modelStream{frameInterval: time.Second, stoppedAt: stoppedAt}, subscriberCount: 100, isRateExpired: true}}, 1)
		model.startWatcher(NewSentinel(model.newConfig(), 1), NetworkUpdated{WatchedDeliveries: 1_000_000}, nil)
		body := model.runUntil(testEpochLength, func(body *apiv1.TransactionBody) bool { return body.GetReportPublishRates() != nil })
		require.Equal(t, stoppedAt != 0, body != nil)
	}
}

func TestRelayWithoutARouteIsAccusedButNeverEjected(t *testing.T) {
	newModel := func() *auditModel {
		model := newAuditModel(newPositions(1, modelRelay{outages: []timeRange{{0, never}}}), 1)
		model.lacksRoute = true
		return model
	}
	model := newModel()
	record := model.runUntilRecord(testEpochLength, listTimes(0, time.Minute, time.Second)...)
	require.True(t, record.GetHasPathFaults())
	for _, epoch := range model.core.(*Sentinel).epochs {
		require.Empty(t, epoch.unclaimed, "the sentinel must withhold nothing")
		require.Zero(t, epoch.quality[scriptedTarget].GetFailedSampleCount(), "the sentinel must report no failed sample")
	}

	ballot, _ := newModel().runSeat(newJuryCase(record.GetSamples().GetHint(), rules.CountingSeatMessages))
	require.True(t, ballot.GetSamples().GetDowntime().GetLacksRoute())

	model = newModel()
	model.startWatcher(NewPeer(model.newConfig()), NetworkUpdated{UnwatchedDeliveries: 1_000_000}, listTimes(0, testEpochLength, time.Second))
	require.Nil(t, model.runUntil(testEpochLength, func(*apiv1.TransactionBody) bool { return true }), "a peer must risk no deposit")
}

func TestSentinelClaimsNoDowntimeThatIncludesAMissingRoute(t *testing.T) {
	for _, lacksRouteFirst := range []bool{false, true} {
		model := newAuditModel(newPositions(1, modelRelay{outages: []timeRange{{0, never}}}), 1)
		network := NetworkUpdated{WatchedDeliveries: 1_000_000, Status: &apiv1.NetworkStatus{LaunchTimeMs: scriptStart.UnixMilli()}}
		model.startWatcher(NewSentinel(model.newConfig(), 1), network, listTimes(0, testEpochLength, time.Second))
		for index, lacksRoute := range []bool{lacksRouteFirst, !lacksRouteFirst} {
			model.lacksRoute = lacksRoute
			model.runUntil(time.Duration(index+1)*testEpochLength/3, func(*apiv1.TransactionBody) bool { return false })
		}
		model.lacksRoute = true
		claim := model.runUntilClaim()
		require.NotNil(t, claim, "lacksRouteFirst %t", lacksRouteFirst)
		require.LessOrEqual(t, claim.GetOutageMs()+claim.GetLossMs(), uint64((testEpochLength / 3).Milliseconds()), "lacksRouteFirst %t", lacksRouteFirst)
	}
}

func TestRateOfAPublisherWithoutALedgerStillCounts(t *testing.T) {
	running := modelPosition{stream: modelStream{frameInterval: 10 * time.Millisecond}, subscriberCount: 100, isRateExpired: true}
	model := newAuditModel(append(newPositions(1, modelRelay{skipRate: 1}), running), 1)
	require.Nil(t, model.runUntilRecord(2*testEpochLength, listTimes(0, testEpochLength, 10*time.Second)...))
	require.InEpsilon(t, 100*(300+60_000), model.core.(*Sentinel).suspects[scriptedTarget].deliveries, 0.01)
}

func TestSubscribersNextReportIsNoDuplicate(t *testing.T) {
	peer, now := NewPeer(newTestConfig()), scriptStart
	peer.Step(now, NetworkUpdated{WatchedDeliveries: 1_000_000})
	isForwarded := func(relayID uint32, delay time.Duration) bool {
		now = now.Add(delay)
		return countActions[ForwardReport](peer.Step(now, LossReported{Receipt: newTestReport(relayID, 1), HasSentinel: true})) == 1
	}
	require.True(t, isForwarded(1, 0))
	require.True(t, isForwarded(3, 0), "the next relay at the same position")
	require.True(t, isForwarded(1, subscribercore.ReportIntervalEpochs*testEpochLength), "the subscriber's next report")
	require.False(t, isForwarded(1, testEpochLength*3/2))
	require.False(t, isForwarded(1, testEpochLength*3/2), "a subscriber that reports too often")
	require.True(t, isForwarded(1, 10*subscribercore.ReportIntervalEpochs*testEpochLength), "after a time without reports")
}

func TestPeerOnQuietStreamsForwardsReports(t *testing.T) {
	peer := NewPeer(newTestConfig())
	peer.Step(scriptStart, NetworkUpdated{Status: &apiv1.NetworkStatus{DeliveriesPerEpoch: 1_000_000, ActiveRelayCount: 80}, WatchedDeliveries: 80})
	require.Equal(t, 1, countActions[ForwardReport](peer.Step(scriptStart, LossReported{Receipt: newTestReport(1, 1), HasSentinel: true})))
}

func TestPeerChecksAReportThatNoSentinelTakes(t *testing.T) {
	peer := NewPeer(newTestConfig())
	peer.Step(scriptStart, NetworkUpdated{UnwatchedDeliveries: 30_000, UnansweredDeliveries: 30_000})
	require.Equal(t, 1, countActions[ForwardReport](peer.Step(scriptStart, LossReported{Receipt: newTestReport(1, 1), HasSentinel: true})))
	require.Equal(t, 1, countActions[FetchTarget](peer.Step(scriptStart, ForwardingFailed{Receipt: newTestReport(1, 1)})))
}

func runRecordSeat(model *auditModel, seatMessages uint32) *apiv1.CastVote {
	record := newJuryCase(nil, seatMessages)
	record.Panels[0].Task, record.Panels[0].Record = apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD, &apiv1.SentinelEvidence{Record: &apiv1.SentinelRecord{Charge: apiv1.Charge_CHARGE_DROPPING}}
	ballot, _ := model.runSeat(record)
	return ballot
}

func TestJurorVotesOnARecordOnlyAfterItsOwnSample(t *testing.T) {
	for seed := range 20 {
		positions := []modelPosition{{stream: quietStream, subscriberCount: 40}}
		ballot := runRecordSeat(newAuditModel(positions, seed), 10)
		require.Equal(t, apiv1.Finding_FINDING_GUILTY, ballot.GetFinding())
		require.Positive(t, ballot.GetSamples().GetSampleCount(), "seed %d", seed)

		refused := newAuditModel(positions, seed)
		refused.lacksTickets = true
		require.Equal(t, apiv1.Finding_FINDING_ABSTAIN, runRecordSeat(refused, 10).GetFinding())
	}
	require.Equal(t, apiv1.Finding_FINDING_GUILTY, runRecordSeat(newAuditModel(nil, 1), 10).GetFinding(), "a relay that has left its streams")
}

func TestAllowedLossIsNoGroundForASlash(t *testing.T) {
	const seatCount = 500
	countObservations := func(skipRate float64) (count int) {
		for seed := range seatCount {
			positions := []modelPosition{{stream: modelStream{frameInterval: 50 * time.Millisecond}, relay: modelRelay{skipRate: skipRate}, subscriberCount: 40}}
			if runRecordSeat(newAuditModel(positions, seed), rules.RecordSeatMessages).GetObservedLoss() {
				count++
			}
		}
		return count
	}
	require.LessOrEqual(t, countObservations(rules.AllowedLoss), seatCount/100)
	require.Greater(t, countObservations(0.3), seatCount*3/4)
}

func TestAgedSamplesHaveNoFixedAge(t *testing.T) {
	f, ages := newEngineFixture(1), map[time.Duration]bool{}
	for range 10 {
		age := f.suspects[scriptedTarget].samplers[agedSampler].drawOrder(testEpochLength, f.config.Random).window.age
		require.GreaterOrEqual(t, age, testEpochLength/4)
		ages[age] = true
	}
	require.Len(t, ages, 10)
}

func TestRepeatersLeaveHalfOfTheForwardingBudget(t *testing.T) {
	const liarCount = 200
	peer, forwardedCount := NewPeer(newTestConfig()), 0
	network := NetworkUpdated{WatchedDeliveries: liarCount * forwardedReportMessages / forwardingShare}
	for _, now := range []time.Time{scriptStart, scriptStart.Add(subscribercore.ReportIntervalEpochs * testEpochLength)} {
		peer.Step(now, network)
		for key := range liarCount {
			forwardedCount += countActions[ForwardReport](peer.Step(now, LossReported{Receipt: newTestReport(1, key), HasSentinel: true}))
		}
	}
	require.Greater(t, forwardedCount, liarCount)
	require.InDelta(t, repeaterFill, peer.forwarding.getFill(), 0.01)
}

func TestBallotOnARecordListsTheSamplesOfItsObservedLoss(t *testing.T) {
	observationCount := 0
	for seed := range 200 {
		// Some samples of this stream end over T/120 after the juror has read its target.
		positions := []modelPosition{{stream: modelStream{frameInterval: time.Second}, relay: modelRelay{skipRate: 0.5}, subscriberCount: 40}}
		if ballot := runRecordSeat(newAuditModel(positions, seed), rules.RecordSeatMessages); ballot.GetObservedLoss() {
			observationCount++
			require.Positive(t, ballot.GetSamples().GetMissCount(), "seed %d", seed)
		}
	}
	require.Positive(t, observationCount)
}
