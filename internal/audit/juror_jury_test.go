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
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// seatError is the probability of a wrong count or a wrong proof of skips.
const seatError = rules.SeatError + 1.0/jurorThreshold

var totalHint = &apiv1.SamplingHint{IsTotal: true}

// computeJuryError returns the probability of a confirmation if each seat is wrong with probability wrongShare.
func computeJuryError(wrongShare float64) float64 {
	return distuv.Binomial{N: court.JurySize, P: wrongShare}.Survival(rules.ConfirmingSeats - 1)
}

func TestConfirmingSeatsKeepTheBoundsOfP2(t *testing.T) {
	const colludingShare = rules.ColludingStakePercent / 100.0
	juryError := computeJuryError(colludingShare + (1-colludingShare)*seatError)
	require.InEpsilon(t, 1.3e-5, juryError, 0.01)
	require.Less(t, juryError, court.MaxJuryError)
}

func TestJuryKeepsItsBoundWithBadPaths(t *testing.T) {
	checkError := func(badPathShare float64) error {
		wrongShare := rules.ColludingStakePercent/100.0 + badPathShare
		if juryError := computeJuryError(wrongShare + (1-wrongShare)*seatError); juryError > court.MaxJuryError {
			return fmt.Errorf("jury error is %.1e with badPathShare %v, expected at most %v", juryError, badPathShare, court.MaxJuryError)
		}
		return nil
	}
	require.NoError(t, checkError(0.035))
	expectedfailure.Require(t, "bad-paths-exceed-jury-error", checkError(0.05), "jury error is 1.7e-04")
}

func TestMissCountKeepsItsErrorForAnyBudget(t *testing.T) {
	for _, seatCount := range []float64{1, 2, 9} {
		for _, lossCount := range []float64{0, 0.2, 3.7, 40} {
			count := newMissCount(lossCount, seatCount)
			tail := distuv.Poisson{Lambda: count.mean}.Survival(float64(count.neededCount - 1))
			require.InEpsilon(t, math.Pow(rules.SeatError, min(seatCount, maxThresholdSeats)), tail, 1e-3)
		}
	}
}

func TestSeatKeepsItsErrorAtTheFullLossAllowance(t *testing.T) {
	for name, positions := range listFullAllowanceRelays() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, seatError, 10*jurorTrialCount, func(seed int) bool {
				seatMessages := []uint32{rules.LeastCountingSeatMessages, 250, rules.CountingSeatMessages}[seed%3]
				_, isAdverse := newAuditModel(positions, seed).runSeat(newJuryCase(samplingHints[seed%len(samplingHints)], seatMessages))
				return isAdverse
			})
		})
	}
}

// The outage may supply either confirmation, and the other is then an error of its seat.
func TestTwoJuriesEjectNoRelayForPermittedFaults(t *testing.T) {
	forEachExcusedRelay(t, seatError, 2*jurorTrialCount, func(model *auditModel, seed int) bool {
		return model.runCase(newJuryCase(samplingHints[seed%len(samplingHints)], []uint32{120, rules.CountingSeatMessages}[seed/2%2]))
	})
}

func TestTwoJuriesEjectForLastingLoss(t *testing.T) {
	silenceTenth := func(positions []modelPosition) []modelPosition {
		return changePositions(positions, 10, func(position *modelPosition) { position.relay.isSilent = true })
	}
	for name, positions := range map[string][]modelPosition{
		"silence on 1 of 10 streams": silenceTenth(newPositions(10, modelRelay{})),
		"silence on 7 of 70 streams": silenceTenth(newPositions(70, modelRelay{})),
		"refusals on all 10 streams": newPositions(10, modelRelay{refusalRate: rules.EjectedLoss}),
		"refusals on all 70 streams": newPositions(70, modelRelay{refusalRate: rules.EjectedLoss}),
		"six outages in every epoch": newPositions(20, modelRelay{outages: listRecurringRanges(0, testEpochLength/6, testEpochLength/30)}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, 0.1, jurorTrialCount, func(seed int) bool {
				return !newAuditModel(positions, seed).runCase(newJuryCase(totalHint, rules.CountingSeatMessages))
			})
		})
	}
}

func TestLeastSeatEjectsARelayThatServesNobody(t *testing.T) {
	for name, position := range map[string]modelPosition{
		"silent":                     {stream: quietStream, relay: modelRelay{isSilent: true}},
		"silent on a busy stream":    {stream: modelStream{frameInterval: 100 * time.Millisecond}, relay: modelRelay{isSilent: true}},
		"slow handshakes":            {stream: quietStream, relay: modelRelay{isSilent: true, handshakeDelay: time.Second}},
		"closes silent connections":  {stream: quietStream, relay: modelRelay{isSilent: true, connectionTimeout: time.Minute}},
		"refuses every subscription": {stream: quietStream, relay: modelRelay{refusalRate: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			position.subscriberCount = 40
			requireRateBound(t, 0.05, jurorTrialCount, func(seed int) bool {
				return !newAuditModel([]modelPosition{position}, seed).runCase(newJuryCase(totalHint, rules.LeastCountingSeatMessages))
			})
		})
	}
}

func TestSeatCountsNoMissOfAnAnnouncedRestart(t *testing.T) {
	for duration, expected := range map[time.Duration]apiv1.Finding{restartDuration: apiv1.Finding_FINDING_INNOCENT, 3 * restartDuration: apiv1.Finding_FINDING_UNAVAILABLE} {
		for seed := range 10 {
			positions := newPositions(20, modelRelay{outages: []timeRange{{time.Minute, time.Minute + duration}}})
			ballot, _ := newAuditModel(positions, seed).runSeat(newJuryCase(totalHint, rules.CountingSeatMessages))
			require.Equal(t, expected, ballot.GetFinding(), "%s, seed %d", duration, seed)
		}
	}
}

func TestSeatCountsOnlyWithinItsEpoch(t *testing.T) {
	model, record := newAuditModel(newPositions(20, modelRelay{refusalRate: 1}), 1), newJuryCase(totalHint, rules.CountingSeatMessages)
	record.Panels[0].CountsFromMs = scriptStart.Add(-testEpochLength).UnixMilli() // The juror has restarted.
	model.core = NewJuror(model.newConfig())
	model.sendEventAt(0, CaseUpdated{Case: record, Deadline: scriptStart.Add(testEpochLength)})
	ballot := model.runUntil(testEpochLength, func(*apiv1.TransactionBody) bool { return true }).GetCastVote()
	require.Equal(t, apiv1.Finding_FINDING_ABSTAIN, ballot.GetFinding())
}

func TestSeatReportsAFlappingOutageAsShared(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		model := newAuditModel(newPositions(20, modelRelay{outages: listRecurringRanges(0, 2*time.Minute, time.Minute)}), 1)
		record := newJuryCase(totalHint, rules.CountingSeatMessages)
		model.isOutageShared = isShared
		ballot, isAdverse := model.runSeat(record)
		require.True(t, isAdverse)
		require.EqualValues(t, rules.ControlRelayCount, ballot.GetControlCount())
		require.Equal(t, isShared, ballot.GetUnreachableControlCount() > 0)
	}
}

func TestSentinelFollowsUpItsRecordOfDeclaredLoss(t *testing.T) {
	for seed := range 5 {
		model := newAuditModel(newPositions(20, modelRelay{stalls: listRecurringRanges(0, time.Minute, 20*time.Second)}), seed)
		model.startSuspiciousSentinel()
		getPeriod := func() *apiv1.DowntimePeriod {
			return model.runUntil(testWindow, func(body *apiv1.TransactionBody) bool {
				return isRecord(body) && !body.GetSubmitSentinelRecord().GetHasPathFaults()
			}).GetSubmitSentinelRecord().GetSamples().GetDowntime()
		}
		var confirmations []*apiv1.DowntimePeriod
		for period := getPeriod(); ; period = getPeriod() {
			require.NotNil(t, period, "seed %d: %v", seed, confirmations)
			if court.ExceedsExcusedOutages(confirmations, period, testEpochLength) {
				break
			}
			confirmations = append(confirmations, period)
		}
	}
}
