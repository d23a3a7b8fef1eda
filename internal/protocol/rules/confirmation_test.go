package rules_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

// All times are multiples of stepMs, so a search of that grid is exact.
const (
	stepMs         = 10_000
	gridEpoch      = 40 * time.Second
	outageMs       = 50_000
	outagePeriodMs = 120_000
)

// hasSchedule tries every start of an outage from minStartMs on.
func hasSchedule(confirmations []*apiv1.DowntimePeriod, minStartMs int64) bool {
	for startMs := minStartMs; slices.ContainsFunc(confirmations, func(period *apiv1.DowntimePeriod) bool { return startMs <= period.EndedAtMs }); startMs += stepMs {
		missed := slices.DeleteFunc(slices.Clone(confirmations), func(period *apiv1.DowntimePeriod) bool {
			return period.StartedAtMs <= startMs+outageMs && startMs <= period.EndedAtMs
		})
		if hasSchedule(missed, startMs+outagePeriodMs) {
			return true
		}
	}
	return len(confirmations) == 0
}

func TestFollowUpWindowAgreesWithASearchOfAllSchedules(t *testing.T) {
	random, excusedCount := rand.New(rand.NewPCG(1, 2)), 0
	const trialCount = 3000
	for range trialCount {
		confirmations := make([]*apiv1.DowntimePeriod, 1+random.IntN(5))
		for index := range confirmations {
			startMs := stepMs * random.Int64N(24)
			confirmations[index] = &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: startMs + stepMs*random.Int64N(5)}
		}
		window, isExcused := rules.FindFollowUpWindow(confirmations, gridEpoch)
		require.Equal(t, hasSchedule(confirmations, -outageMs), isExcused, "%v", confirmations)
		if !isExcused {
			continue
		}
		excusedCount++
		if inside := (&apiv1.DowntimePeriod{StartedAtMs: window.FromMs + 1, EndedAtMs: window.UntilMs - 1}); window.GetLength() > 0 {
			require.False(t, hasSchedule(append(confirmations, inside), -outageMs), "%v, %v", confirmations, window)
		}
	}
	require.Greater(t, excusedCount, trialCount/10)
	require.Less(t, excusedCount, trialCount*19/20)
}

func TestLaterConfirmationOfAnOutageLengthensTheWindow(t *testing.T) {
	confirmations := []*apiv1.DowntimePeriod{{StartedAtMs: 100_000, EndedAtMs: 300_000}}
	window, _ := rules.FindFollowUpWindow(confirmations, 600*time.Second)
	require.Equal(t, rules.FollowUpWindow{FromMs: 910_000, UntilMs: 1_290_000}, window)
	window, _ = rules.FindFollowUpWindow(append(confirmations, &apiv1.DowntimePeriod{StartedAtMs: 400_000, EndedAtMs: 600_000}), 600*time.Second)
	require.Equal(t, rules.FollowUpWindow{FromMs: 910_000, UntilMs: 1_590_000}, window)
}
