package dashboard

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestFormats(t *testing.T) {
	require.Equal(t, "18,446,744,073,709,551,615", formatNumber(uint64(math.MaxUint64)))
	require.Equal(t, []string{"0", "0.05", "999", "1k", "12.3M"},
		[]string{formatCompact(0), formatCompact(0.05), formatCompact(999), formatCompact(999.9), formatCompact(12_345_678)})
	require.Equal(t, []string{"250 ms", "94.1 s", "10 min", "3.5 h", "1,000 days"},
		[]string{formatDuration(250), formatDuration(94_100), formatDuration(600_000), formatDuration(12_600_000), formatDuration(86_400_000_000)})
	require.Equal(t, "Ejected and slashed", formatEnum(apiv1.Verdict_VERDICT_EJECTED_AND_SLASHED))
	require.Equal(t, "99", formatEnum(apiv1.Verdict(99)))
}

func TestRunwayIsNeverOverstated(t *testing.T) {
	for runwayMs, expected := range map[int64]string{0: "Empty", 8099: "8 s", 599_999: "9.9 min", 172_799_999: "47.9 h", math.MaxInt64: "Over 10 years"} {
		require.Equal(t, expected, formatRunway(runwayMs))
	}
}

func TestSeatsAreCountedRatherThanVotes(t *testing.T) {
	panel := &apiv1.Panel{Seats: []uint32{4, 9, 4, 2}, Votes: []*apiv1.Vote{
		{JurorId: 4, SeatCount: 2, Ballot: &apiv1.CastVote{Finding: apiv1.Finding_FINDING_GUILTY}},
		{JurorId: 2, SeatCount: 1, Ballot: &apiv1.CastVote{Finding: apiv1.Finding_FINDING_INNOCENT}},
	}}
	require.Equal(t, []seatCount{{"Guilty", classBad, 2}, {"Innocent", classGood, 1}, {"No vote", classNeutral, 1}}, countSeatsByFinding(panel))
}

func TestChartIncludesEpochsThatPaidNothing(t *testing.T) {
	summaries := []*apiv1.EpochSummary{{Epoch: 1, TotalPaid: 7}, {Epoch: 3, TotalPaid: 9}}
	for kind, missing := range map[chartKind]string{barChart: "0", lineChart: "not recorded"} {
		plotted := newChart("", kind, classGood, getEpochsEndingAt(5, chartEpochCount), summaries, (*apiv1.EpochSummary).GetTotalPaid)
		var values []string
		for _, point := range plotted.Columns {
			values = append(values, point.Value)
		}
		require.Equal(t, []string{"7", missing, "9", missing, missing}, values)
		require.Equal(t, "5", plotted.GetLastColumn().Epoch)
	}
}

func TestChartStaysWithinItsPlotArea(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var summaries []*apiv1.EpochSummary
		epoch := rapid.Uint64Range(0, 1e9).Draw(t, "firstEpoch")
		for _, value := range rapid.SliceOfN(rapid.Uint64(), 1, chartEpochCount).Draw(t, "values") {
			epoch += rapid.Uint64Range(1, 3).Draw(t, "step")
			summaries = append(summaries, &apiv1.EpochSummary{Epoch: epoch, TotalPaid: value})
		}
		plotted := newChart("", barChart, classGood, &apiv1.EpochRange{FirstEpoch: summaries[0].Epoch, LastEpoch: epoch}, summaries, (*apiv1.EpochSummary).GetTotalPaid)
		require.NotEmpty(t, plotted.XTicks)
		require.LessOrEqual(t, len(plotted.YTicks), maxYIntervalCount+1)
		for _, bar := range plotted.Columns {
			require.True(t, bar.BarLeft >= plotLeft && bar.Center <= plotRight && bar.BarTop >= plotTop && bar.BarTop <= plotBottom, "%+v", bar)
		}
	})
}

func TestLargeNumberWrapsOnlyBetweenGroups(t *testing.T) {
	require.EqualValues(t, "999,999,999", formatWrappableNumber(999_999_999))
	require.EqualValues(t, "2,<wbr>000,<wbr>000,<wbr>000", formatWrappableNumber(uint64(2e9)))
}
