package recount

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// newJury has seatCount seats of a juror that votes finding for the time from startMs to endMs.
func newJury(seatCount int, finding apiv1.Finding, startMs, endMs int64) *apiv1.Panel {
	samples := &apiv1.SampleSummary{Downtime: &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: endMs}}
	return &apiv1.Panel{
		Seats: append(slices.Repeat([]uint32{1}, seatCount), slices.Repeat([]uint32{2}, JurySize-seatCount)...),
		Votes: []*apiv1.Vote{{JurorId: 1, CastAtMs: endMs, ExceedsExcusedDowntime: true, Ballot: &apiv1.CastVote{Finding: finding, Samples: samples}}},
	}
}

func TestEjectionForDowntimeNeedsTwoConfirmations(t *testing.T) {
	isProved := func(modify func(first, last *apiv1.Case)) bool {
		const unavailable = apiv1.Finding_FINDING_UNAVAILABLE
		first := &apiv1.Case{RulesVersion: 4, Panels: []*apiv1.Panel{newJury(13, unavailable, 0, 20_000)}}
		last := &apiv1.Case{RulesVersion: 4, Panels: []*apiv1.Panel{newJury(13, unavailable, 130_001, 189_999)}}
		last.PriorDowntime = []*apiv1.DowntimePeriod{{EndedAtMs: 20_000}} // The ledger's word counts for nothing.
		modify(first, last)
		return IsEjectionProved([]*apiv1.Case{first, last}, 100*time.Second)
	}
	getPeriod := func(heard *apiv1.Case) *apiv1.DowntimePeriod { return heard.Panels[0].Votes[0].Ballot.Samples.Downtime }
	require.True(t, isProved(func(_, _ *apiv1.Case) {}))
	require.True(t, isProved(func(first, last *apiv1.Case) {
		first.Panels, getPeriod(last).EndedAtMs = append(first.Panels, newJury(13, apiv1.Finding_FINDING_UNAVAILABLE, 50_000, 60_000)), 239_999
	}), "a later confirmation of the outage lengthens the window")
	for name, modify := range map[string]func(first, last *apiv1.Case){
		"12 seats at first":       func(first, _ *apiv1.Case) { first.Panels[0].Seats[0] = 2 },
		"12 seats at last":        func(_, last *apiv1.Case) { last.Panels[0].Seats[0] = 2 },
		"a screening at first":    func(first, _ *apiv1.Case) { first.Panels[0].Seats = first.Panels[0].Seats[:13] },
		"another relay at first":  func(first, _ *apiv1.Case) { first.AccusedId++ },
		"rules 3 at first":        func(first, _ *apiv1.Case) { first.RulesVersion = 3 },
		"no route at first":       func(first, _ *apiv1.Case) { getPeriod(first).LacksRoute = true },
		"no route at last":        func(_, last *apiv1.Case) { getPeriod(last).LacksRoute = true },
		"start before the window": func(_, last *apiv1.Case) { getPeriod(last).StartedAtMs-- },
		"end after the window":    func(_, last *apiv1.Case) { getPeriod(last).EndedAtMs++ },
		"no last panel":           func(_, last *apiv1.Case) { last.Panels = nil },
	} {
		require.False(t, isProved(modify), name)
	}
}

func TestEjectionForGuiltNeeds14SeatsOrTwoMajorities(t *testing.T) {
	isProved := func(seatCounts ...int) bool {
		closed := &apiv1.Case{RulesVersion: 4}
		for _, seatCount := range seatCounts {
			closed.Panels = append(closed.Panels, newJury(seatCount, apiv1.Finding_FINDING_GUILTY, 0, 0))
		}
		return IsEjectionProved([]*apiv1.Case{closed}, time.Minute)
	}
	require.Equal(t, []bool{true, true, false, false, false}, []bool{isProved(14), isProved(11, 11), isProved(13), isProved(11, 10), isProved(10, 13)})
}
