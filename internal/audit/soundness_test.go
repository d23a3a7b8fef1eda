package audit

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const (
	// Evidence bounds every tail, so the tests compare it with testTail, at which few trials show a violation.
	testTail = 0.02
	// refutationProbability is the binomial tail below which a count of exceedances refutes a bound.
	refutationProbability = 1e-3
	// allowedDuration is the time for which a relay may fail everybody in each epoch.
	allowedDuration = testEpochLength * rules.AllowedLossPercent / 100
	restartDuration = testEpochLength / 25

	sentinelTrialCount = 10
	jurorTrialCount    = 30
)

// samplingHints holds no hint, and one for each way in which a hint changes a juror's samples.
var samplingHints = []*apiv1.SamplingHint{nil, {IsTotal: true}, {}, {IsLate: true}, {IsTotal: true, IsAged: true}}

func requireRateBound(t *testing.T, bound float64, trialCount int, isExceeded func(seed int) bool) {
	t.Helper()
	require.NoError(t, checkRateBound(t, bound, trialCount, isExceeded))
}

// checkRateBound returns an error if the trials refute bound.
func checkRateBound(t *testing.T, bound float64, trialCount int, isExceeded func(seed int) bool) error {
	t.Helper()
	exceedanceCount := 0
	for seed := range trialCount {
		if isExceeded(seed) {
			exceedanceCount++
		}
	}
	t.Logf("%d of %d", exceedanceCount, trialCount)
	if (distuv.Binomial{N: float64(trialCount), P: bound}).Survival(float64(exceedanceCount-1)) > refutationProbability {
		return nil
	}
	return fmt.Errorf("%d of %d trials, expected a rate of at most %g", exceedanceCount, trialCount, bound)
}

// listRecurringRanges returns one range of the given duration in each interval, from start on.
func listRecurringRanges(start, interval, duration time.Duration) (ranges []timeRange) {
	for _, at := range listTimes(start, 2*testWindow, interval) {
		ranges = append(ranges, timeRange{at, at + duration})
	}
	return ranges
}

// changePositions applies change to each position whose index is a multiple of stride.
func changePositions(positions []modelPosition, stride int, change func(*modelPosition)) []modelPosition {
	for index := 0; index < len(positions); index += stride {
		change(&positions[index])
	}
	return positions
}

func speedUpStreams(positions []modelPosition, at time.Duration, factor int) []modelPosition {
	return changePositions(positions, 1, func(position *modelPosition) { position.stream.speedUpAt, position.stream.speedUpFactor = at, factor })
}

// addPartition cuts the relay off from a fifth of its publishers for an epoch.
func addPartition(positions []modelPosition, start time.Duration) []modelPosition {
	return changePositions(positions, 5, func(position *modelPosition) { position.relay.stalls = []timeRange{{start, start + testEpochLength}} })
}

// addQuietStream adds a stream with 1% of the deliveries of newPositions, and far under one message in a window.
func addQuietStream(relay modelRelay) []modelPosition {
	return append(newPositions(5, modelRelay{}), modelPosition{stream: quietStream, relay: relay, subscriberCount: 150})
}

var lateRelay = modelRelay{lateRate: rules.AllowedLoss, lateDelay: modelDeadline * 3 / 2}

// listFullAllowanceRelays returns relays that fail 1% of their deliveries in every epoch.
func listFullAllowanceRelays() map[string][]modelPosition {
	newBursts := func(start time.Duration) []timeRange {
		return listRecurringRanges(start, testEpochLength, allowedDuration)
	}
	fastLateRelay := modelRelay{lateRate: rules.AllowedLoss / 2, lateDelay: modelDeadline + 300*time.Millisecond}
	return map[string][]modelPosition{
		"independent loss":                  newPositions(20, modelRelay{skipRate: rules.AllowedLoss}),
		"burst at the start of an epoch":    newPositions(1, modelRelay{skips: newBursts(2 * time.Second)}),
		"burst across a period boundary":    newPositions(20, modelRelay{skips: newBursts(testEpochLength/2 - allowedDuration/2)}),
		"loss at 3 times the reported rate": speedUpStreams(newPositions(20, modelRelay{skipRate: rules.AllowedLoss}), 0, 3),
		"burst before a rise is reported":   speedUpStreams(newPositions(5, modelRelay{skips: newBursts(2 * time.Second)}), -25*time.Second, 2),
		"burst while the windows shorten":   speedUpStreams(newPositions(5, modelRelay{skips: []timeRange{{62 * time.Second, 63 * time.Second}}}), 30*time.Second, 8),
		"quiet stream dropped":              addQuietStream(modelRelay{skipRate: 1}),
		"quiet stream refused":              addQuietStream(modelRelay{refusalRate: 1}),
		"quiet stream silent":               addQuietStream(modelRelay{isSilent: true}),
		"independent lateness":              newPositions(20, lateRelay),
		"lateness at 10 times the rate":     speedUpStreams(newPositions(20, fastLateRelay), 0, 10),
		"independent refusals":              newPositions(20, modelRelay{refusalRate: rules.AllowedLoss}),
		"ten outages in each epoch":         newPositions(70, modelRelay{outages: listRecurringRanges(time.Second, testEpochLength/10, allowedDuration/10)}),
		"one outage in each epoch":          newPositions(20, modelRelay{outages: newBursts(10 * time.Second)}),
		"stalls after the rate has grown":   speedUpStreams(newPositions(5, modelRelay{stalls: listRecurringRanges(time.Second, testEpochLength/10, allowedDuration/10)}), 0, 3),
	}
}

// listExcusedRelays returns relays with an outage or a partition that begins at start, among other permitted faults.
func listExcusedRelays(start time.Duration) map[string][]modelPosition {
	outage, restart := timeRange{start, start + testEpochLength}, timeRange{start + testEpochLength/2, start + testEpochLength/2 + restartDuration}
	earlyRestart, laterRestart := timeRange{time.Second, restartDuration}, timeRange{outage.end + testEpochLength*2/5, outage.end + testEpochLength*2/5 + restartDuration}
	addFaults := func(relay modelRelay, stalls []timeRange, outages ...timeRange) modelRelay {
		relay.stalls, relay.outages = stalls, outages
		return relay
	}
	stallingRelay := modelRelay{stalls: listRecurringRanges(time.Second, testEpochLength/2, allowedDuration/2)}
	return map[string][]modelPosition{
		"lateness and a stall":                    newPositions(70, addFaults(lateRelay, []timeRange{outage})),
		"restart and a later outage":              newPositions(70, addFaults(modelRelay{}, nil, earlyRestart, outage)),
		"lateness, an outage and a later restart": newPositions(20, addFaults(lateRelay, nil, outage, laterRestart)),
		"partition":                          addPartition(newPositions(20, modelRelay{}), start),
		"partition and lateness, 5 streams":  addPartition(newPositions(5, lateRelay), start),
		"partition and lateness, 70 streams": addPartition(newPositions(70, lateRelay), start),
		"partition and refusals":             addPartition(newPositions(20, modelRelay{refusalRate: rules.AllowedLoss}), start),
		"partition and short stalls":         addPartition(newPositions(20, stallingRelay), start),
		"restart during a partition":         addPartition(newPositions(20, addFaults(modelRelay{}, nil, restart)), start),
		"restart before a partition":         addPartition(newPositions(20, addFaults(modelRelay{}, nil, earlyRestart)), start),
		"restart after a partition":          addPartition(newPositions(20, addFaults(modelRelay{}, nil, laterRestart)), start),
		"restart between two outages":        newPositions(20, addFaults(modelRelay{}, nil, timeRange{outage.start - testWindow/2, outage.end - testWindow/2}, restart, timeRange{outage.start + testWindow/2, outage.end + testWindow/2})),
	}
}

// trackLogEvidence stores the highest e-value against the model's relay, over all classes and samplers of audits.
func (m *auditModel) trackLogEvidence(getEngine func() *engine) *float64 {
	highest := math.Inf(-1)
	var lastFailedCount uint32
	m.observeStep = func() {
		audited := getEngine().suspects[scriptedTarget]
		if audited == nil || audited.countFailed() == lastFailedCount {
			return
		}
		lastFailedCount = audited.countFailed()
		if found, isProved := audited.findProof(m.getTime(), classRelay, highest, testEpochLength); isProved {
			highest = found.logValue
		}
		if found, isProved := audited.findProof(m.getTime(), classPath, highest, testEpochLength); isProved {
			highest = found.logValue
		}
	}
	return &highest
}

// startSuspiciousSentinel returns a sentinel to which liars report throughout, which maximizes its sampling rates.
func (m *auditModel) startSuspiciousSentinel() *Sentinel {
	sentinel := NewSentinel(m.newConfig(), 1)
	m.otherRelayCount = 100
	m.startWatcher(sentinel, NetworkUpdated{WatchedDeliveries: 3_000_000}, listTimes(0, testWindow, 4*time.Second))
	return sentinel
}

func TestSentinelEvidenceKeepsItsTailAtTheFullLossAllowance(t *testing.T) {
	for name, positions := range listFullAllowanceRelays() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, testTail, sentinelTrialCount, func(seed int) bool {
				model := newAuditModel(positions, seed)
				sentinel := model.startSuspiciousSentinel()
				highest := model.trackLogEvidence(func() *engine { return &sentinel.engine })
				model.runUntil(testWindow, func(*apiv1.TransactionBody) bool { return false })
				return *highest >= -math.Log(testTail)
			})
		})
	}
}

func exceedsJurorTail(positions []modelPosition, seed int) bool {
	model := newAuditModel(positions, seed)
	highest := model.trackLogEvidence(func() *engine { return &model.core.(*Juror).engine })
	model.runSeat(newJuryCase(samplingHints[seed%len(samplingHints)], rules.CountingSeatMessages))
	return *highest >= -math.Log(testTail)
}

func TestJurorEvidenceKeepsItsTailAtTheFullLossAllowance(t *testing.T) {
	for name, positions := range listFullAllowanceRelays() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, testTail, 2*jurorTrialCount, func(seed int) bool { return exceedsJurorTail(positions, seed) })
		})
	}
}

// forEachExcusedRelay starts the outage at two times after a false flag has opened the case, for even and odd seeds.
func forEachExcusedRelay(t *testing.T, bound float64, trialCount int, isEjected func(*auditModel, int) bool) {
	relays := []map[string][]modelPosition{listExcusedRelays(testEpochLength / 10), listExcusedRelays(testEpochLength / 2)}
	for name := range relays[0] {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, bound, trialCount, func(seed int) bool { return isEjected(newAuditModel(relays[seed%2][name], seed), seed) })
		})
	}
}

func TestSentinelEjectsNoRelayForPermittedFaults(t *testing.T) {
	forEachExcusedRelay(t, 1/rules.RecordThreshold, sentinelTrialCount/2, func(model *auditModel, _ int) bool {
		var confirmations []*apiv1.DowntimePeriod
		model.startSuspiciousSentinel()
		return model.runUntil(testWindow, func(body *apiv1.TransactionBody) bool {
			record := body.GetSubmitSentinelRecord()
			if record == nil || record.GetHasPathFaults() {
				return false
			}
			period := record.GetSamples().GetDowntime()
			isEjecting := period == nil || court.ExceedsExcusedOutages(confirmations, period, testEpochLength)
			confirmations = append(confirmations, period)
			return isEjecting
		}) != nil
	})
}

func TestJurorEvidenceExceedsItsTailAtTheEjectedLoss(t *testing.T) {
	require.True(t, exceedsJurorTail(newPositions(20, modelRelay{skipRate: rules.EjectedLoss}), 0))
}
