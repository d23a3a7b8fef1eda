package history

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestEjectionForDowntimeNeeds13SeatsInTheFollowUpWindow(t *testing.T) {
	isValid := func(seatCount int, startedAtMs, endedAtMs int64) bool {
		samples := &apiv1.SampleSummary{Downtime: &apiv1.DowntimePeriod{StartedAtMs: startedAtMs, EndedAtMs: endedAtMs}}
		return hasRepeatedConfirmation(&apiv1.Case{
			RulesVersion:  4,
			PriorDowntime: []*apiv1.DowntimePeriod{{StartedAtMs: 0, EndedAtMs: 20_000}},
			Panels: []*apiv1.Panel{{
				Seats: append(slices.Repeat([]uint32{1}, seatCount), slices.Repeat([]uint32{2}, jurySize-seatCount)...),
				Votes: []*apiv1.Vote{{JurorId: 1, Ballot: &apiv1.CastVote{Finding: apiv1.Finding_FINDING_UNAVAILABLE, Samples: samples}}},
			}},
		}, 100*time.Second)
	}
	require.True(t, isValid(13, 130_000, 200_000))
	require.False(t, isValid(12, 130_000, 200_000))
	require.False(t, isValid(13, 129_999, 200_000))
	require.False(t, isValid(13, 130_000, 200_001))
}
