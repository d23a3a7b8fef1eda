package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

const stratumStreamCount = 10

// newConfinedPositions returns a relay that fails everybody on stream 1, which has a tenth of its deliveries.
func newConfinedPositions() []modelPosition {
	positions := newPositions(stratumStreamCount, modelRelay{})
	positions[0].relay.outages = []timeRange{{0, never}}
	return positions
}

// listStreamIDs returns the IDs of the modelled streams, without omittedIDs.
func listStreamIDs(omittedIDs ...uint32) (ids []uint32) {
	for id := uint32(1); id <= stratumStreamCount; id++ {
		if !slices.Contains(omittedIDs, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// newStratumCase returns a case with one accusation for each of clearedLists.
func newStratumCase(clearedLists ...[]uint32) *apiv1.Case {
	record := newJuryCase(totalHint, rules.CountingSeatMessages)
	for index, ids := range clearedLists {
		record.SentinelEvidence = append(record.SentinelEvidence, &apiv1.SentinelEvidence{
			SponsorId: uint32(1 + index), Record: &apiv1.SentinelRecord{HasPathFaults: true, Stratum: &apiv1.Stratum{ClearedStreamIds: ids}},
		})
	}
	return record
}

// measureSeats returns the adverse votes of seatCount seats on newConfinedPositions, and their messages.
func measureSeats(record *apiv1.Case, seatCount int) (adverseCount int, messageCount uint32) {
	for seed := range seatCount {
		ballot, isAdverse := newAuditModel(newConfinedPositions(), seed).runSeat(record)
		if messageCount += ballot.GetSamples().GetMessageCount(); isAdverse {
			adverseCount++
		}
	}
	return adverseCount, messageCount
}

func TestTrueStratumHalvesTheCostOfASeat(t *testing.T) {
	const seatCount = 50
	plainCount, plainMessages := measureSeats(newStratumCase(), seatCount)
	adverseCount, messageCount := measureSeats(newStratumCase(listStreamIDs(1)), seatCount)
	require.Equal(t, []int{seatCount, seatCount}, []int{plainCount, adverseCount})
	require.Less(t, messageCount, plainMessages*6/10)
}

func TestFalseStratumShieldsNoDropper(t *testing.T) {
	const seatCount = 50
	for name, record := range map[string]*apiv1.Case{
		"every stream":         newStratumCase(listStreamIDs()),
		"the lossy stream":     newStratumCase([]uint32{1}),
		"half of the streams":  newStratumCase([]uint32{1, 2, 3, 4, 5, 6}),
		"all but a served one": newStratumCase(listStreamIDs(2)),
		"a second sponsor":     newStratumCase(nil, listStreamIDs(2)),
	} {
		adverseCount, _ := measureSeats(record, seatCount)
		require.Equal(t, seatCount, adverseCount, name)
	}
}

func TestSeatKeepsItsErrorWithAnyStratum(t *testing.T) {
	positions := newPositions(stratumStreamCount, modelRelay{})
	positions[0].relay.outages = []timeRange{{testEpochLength / 10, testEpochLength / 5}} // That is the whole allowance.
	requireRateBound(t, seatError, 10*jurorTrialCount, func(seed int) bool {
		_, isAdverse := newAuditModel(positions, seed).runSeat(newStratumCase(listStreamIDs([]uint32{1, 2, 3, 4}[:1+seed%4]...)))
		return isAdverse
	})
}

func TestSentinelStatesAStratumOnlyUnderRules5(t *testing.T) {
	for _, version := range []uint32{4, 5} {
		model := newAuditModel(newConfinedPositions(), 1)
		network := NetworkUpdated{WatchedDeliveries: 3_000_000, Status: &apiv1.NetworkStatus{RulesVersion: version}}
		model.startWatcher(NewSentinel(model.newConfig(), 1), network, listTimes(0, testEpochLength, 4*time.Second))
		record := model.runUntil(testWindow, isRecord).GetSubmitSentinelRecord()
		require.True(t, record.GetHasPathFaults())
		require.Equal(t, version == 5, len(record.GetStratum().GetClearedStreamIds()) > 0)
		require.Equal(t, version == 5, record.SuspectCount > 0)
		require.NotContains(t, record.GetStratum().GetClearedStreamIds(), uint32(1))
	}
}
