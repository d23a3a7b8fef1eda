package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/distuv"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func runObservingSeat(positions []modelPosition, seed int) *apiv1.CastVote {
	record := newJuryCase(nil, rules.ObservingSeatMessages)
	record.RulesVersion, record.Panels[0].Task = 5, apiv1.PanelTask_PANEL_TASK_CONFIRM_RECORD
	record.Panels[0].Record = &apiv1.SentinelEvidence{Record: &apiv1.SentinelRecord{Charge: apiv1.Charge_CHARGE_DROPPING}}
	ballot, _ := newAuditModel(positions, seed).runSeat(record)
	return ballot
}

// newRecordPositions returns streamCount streams with two batches a second.
func newRecordPositions(streamCount int, relay modelRelay) []modelPosition {
	return changePositions(newPositions(streamCount, relay), 1, func(position *modelPosition) { position.stream = modelStream{frameInterval: 500 * time.Millisecond} })
}

func TestObservingSeatsAreAsRarelyWrongAsAMajority(t *testing.T) {
	computeError := func(seatCount int, seatError float64) float64 {
		const colludingShare = rules.ColludingStakePercent / 100.0
		return distuv.Binomial{N: court.JurySize, P: colludingShare + (1-colludingShare)*seatError}.Survival(float64(seatCount - 1))
	}
	require.LessOrEqual(t, computeError(rules.ObservingSeats, rules.ObservationError), computeError(court.JurySize/2+1, 1.0/jurorThreshold))
}

func TestSeatKeepsItsObservationErrorAtTheFullAllowance(t *testing.T) {
	for name, positions := range map[string][]modelPosition{
		"independent loss":              newRecordPositions(5, modelRelay{skipRate: rules.AllowedLoss}),
		"half of one in fifty streams":  changePositions(newRecordPositions(50, modelRelay{}), 50, func(position *modelPosition) { position.relay.skipRate = 0.5 }),
		"a batch for all subscriptions": newRecordPositions(1, modelRelay{skips: listRecurringRanges(4*time.Second, 50*time.Second, 500*time.Millisecond)}),
		"a burst as the seat starts":    newRecordPositions(3, modelRelay{skips: []timeRange{{3 * time.Second, 3*time.Second + allowedDuration}}}),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireRateBound(t, rules.ObservationError, 300, func(seed int) bool { return runObservingSeat(positions, seed).GetObservedLoss() })
		})
	}
}

func TestSeatObservesTheEjectedLoss(t *testing.T) {
	for _, streamCount := range []int{1, 10} {
		positions := newRecordPositions(streamCount, modelRelay{skipRate: rules.EjectedLoss})
		requireRateBound(t, 0.15, 200, func(seed int) bool { return !runObservingSeat(positions, seed).GetObservedLoss() })
	}
}

func TestSeatThatIsServedVotesEarly(t *testing.T) {
	for seed := range 20 {
		samples := runObservingSeat(newRecordPositions(5, modelRelay{}), seed).GetSamples()
		require.Less(t, time.Duration(samples.GetEndedAtMs()-samples.GetStartedAtMs())*time.Millisecond, testEpochLength/20, "seed %d", seed)
	}
}
