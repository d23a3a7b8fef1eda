package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// measureSpentShare returns the mean part of their budget that seats with expectedFinding spent on fastStream. Its
// samples cost under their estimate, because modelRoundTrip is shorter than typicalRoundTrip.
func measureSpentShare(t *testing.T, relay modelRelay, expectedFinding apiv1.Finding) float64 {
	const seatMessages, seedCount = 4000, 40
	var spentMessages, ballotCount float64
	for seed := range seedCount {
		ballot, _ := newAuditModel([]modelPosition{{stream: fastStream, relay: relay, subscriberCount: 40}}, seed).runSeat(newJuryCase(nil, seatMessages))
		require.LessOrEqual(t, ballot.GetSamples().GetMessageCount(), uint32(seatMessages), "seed %d", seed)
		if ballot.GetFinding() == expectedFinding {
			spentMessages, ballotCount = spentMessages+float64(ballot.GetSamples().GetMessageCount()), ballotCount+1
		}
	}
	require.Greater(t, ballotCount, seedCount/2.0)
	return spentMessages / ballotCount / seatMessages
}

func TestSeatThatSawLossSpendsItsBudgetBeforeItAbstains(t *testing.T) {
	require.Greater(t, measureSpentShare(t, modelRelay{skipRate: 0.02}, apiv1.Finding_FINDING_ABSTAIN), 0.9)
}

func TestSeatThatSawNoLossKeepsThePolicyRate(t *testing.T) {
	require.Less(t, measureSpentShare(t, modelRelay{}, apiv1.Finding_FINDING_INNOCENT), 0.9)
}

func TestSeatAwaitsSamplesThatOutlastAShortEpoch(t *testing.T) {
	const epochLength = 6 * time.Second
	model, record := newAuditModel(newPositions(1, modelRelay{ignoresDials: true}), 1), newJuryCase(nil, rules.ScreeningSeatMessages)
	config := model.newConfig()
	config.EpochLength, record.Panels[0].Kind = epochLength, apiv1.PanelKind_PANEL_KIND_SCREENING
	model.core = NewJuror(config)
	model.sendEventAt(0, CaseUpdated{Case: record, Deadline: scriptStart.Add(2 * epochLength)})
	ballot := model.runUntil(2*epochLength, func(*apiv1.TransactionBody) bool { return true }).GetCastVote()
	require.Equal(t, apiv1.Finding_FINDING_UNAVAILABLE, ballot.GetFinding())
}

// newBriefSampleModel returns a relay whose brief samples cost under half of their estimate.
func newBriefSampleModel(relay modelRelay, seed int) *auditModel {
	return newAuditModel([]modelPosition{{stream: modelStream{frameInterval: 6 * time.Millisecond}, relay: relay, subscriberCount: 40}}, seed)
}

func TestSmallSeatEjectsARefusingRelayOfAFastStreamDespiteFailedLookups(t *testing.T) {
	checkMissRate := func(seatMessages uint32, dialFailureRate, maxMissRate float64) error {
		return checkRateBound(t, maxMissRate, 100, func(seed int) bool {
			model := newBriefSampleModel(modelRelay{}, seed)
			model.dialFailureRate, model.refusedSampleRate = dialFailureRate, 0.5
			return !model.runCase(newJuryCase(totalHint, seatMessages))
		})
	}
	require.NoError(t, checkMissRate(400, 0.2, 0.03))
	require.NoError(t, checkMissRate(400, 0.5, 1.0/3))
	require.NoError(t, checkMissRate(250, 0.2, 0.03))
	require.NoError(t, checkMissRate(250, 0.5, 1.0/3))
}

func TestFasterBriefSamplesEjectNoRelayForPermittedFaults(t *testing.T) {
	outage, restartAt := timeRange{0, testEpochLength / 4}, testEpochLength*3/2
	for _, seatMessages := range []uint32{250, rules.CountingSeatMessages} {
		requireRateBound(t, seatError, 100, func(seed int) bool {
			relay := modelRelay{outages: []timeRange{outage, {restartAt, restartAt + restartDuration}}, refusalRate: rules.AllowedLoss}
			return newBriefSampleModel(relay, seed).runCase(newJuryCase(totalHint, seatMessages))
		})
	}
}
