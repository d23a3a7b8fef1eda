package sponsornode

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestProblemsAreCountedAndLoggedOnceWithAFixedNumberOfSeries(t *testing.T) {
	registry, log := prometheus.NewRegistry(), new(bytes.Buffer)
	health := newStreamHealth(registry, slog.New(slog.NewTextHandler(log, nil)), func() bool { return true })
	readGauges := func() map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		values := map[string]float64{}
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				name := strings.TrimPrefix(family.GetName(), "streamjury_sponsor_")
				for _, label := range metric.GetLabel() {
					name = label.GetValue()
				}
				values[name] = metric.GetGauge().GetValue()
			}
		}
		return values
	}
	var streams []*apiv1.Stream
	addStreams := func(count int, runwayMs, rateReportedAtMs int64, subscriberCount uint64, problems ...apiv1.StreamProblem) {
		for range count {
			streams = append(streams, &apiv1.Stream{
				Id: uint32(len(streams) + 1), Settings: &apiv1.StreamSettings{Name: fmt.Sprint("stream-", len(streams)+1)}, RateReportedAtMs: rateReportedAtMs,
				Standing: &apiv1.StreamStanding{RunwayMs: runwayMs, SubscriberCount: subscriberCount, Problems: problems},
			})
		}
	}
	addStreams(1, 9000, 0, 5, apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER)
	addStreams(1, 7000, 1, 0, apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER)
	health.observeStreams(streams, nil)
	require.EqualValues(t, 7, readGauges()["shortest_runway_seconds"])
	require.Empty(t, log.String(), "one has never been published, and nobody waits for the other")

	addStreams(1000, 0, 1, 5, apiv1.StreamProblem_STREAM_PROBLEM_UNFUNDED)
	addStreams(1, 9000, 1, 5, apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER)
	health.observeStreams(streams, nil)
	health.observeStreams(streams, nil)
	require.Equal(t, map[string]float64{
		"ledger_connected": 1, "streams": 1003, "shortest_runway_seconds": 0, "budget_runway_seconds": 0, "unfunded": 1000, "low_runway": 0, "no_publisher": 1, "no_relay": 0,
	}, readGauges())
	require.Equal(t, 2, strings.Count(log.String(), "\n"))
	require.Regexp(t, `problem=unfunded .* count=1000 streams="\[stream-3 .* stream-12\]"`, log.String())

	health.observeStreams(streams[:2], nil)
	require.Zero(t, readGauges()["unfunded"])
	health.observeStreams(streams[:3], nil)
	require.Contains(t, log.String(), "count=1 streams=[stream-3]", "a problem that returns is logged again")

	budget := &apiv1.Budget{MonthlyLimit: 1000, RunwayMs: 60_000}
	streams[0].TotalPaid = 1
	health.observeStreams(streams[:3], budget)
	require.Subset(t, readGauges(), map[string]float64{"unfunded": 0, "shortest_runway_seconds": 9, "budget_runway_seconds": 60}, "the first settlement funds a new stream")
	streams[2].TotalShortfall = 1
	health.observeStreams(streams[:3], budget)
	require.Subset(t, readGauges(), map[string]float64{"unfunded": 1, "shortest_runway_seconds": 0}, "the budget is used up")
}
