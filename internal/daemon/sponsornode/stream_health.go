package sponsornode

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

// maxLoggedNames bounds a log line about any number of streams.
const maxLoggedNames = 10

// listWatchedProblems returns the problems that a sponsor must act on. The ledger fills a vacancy by itself.
func listWatchedProblems() []apiv1.StreamProblem {
	return []apiv1.StreamProblem{
		apiv1.StreamProblem_STREAM_PROBLEM_UNFUNDED, apiv1.StreamProblem_STREAM_PROBLEM_LOW_RUNWAY,
		apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER, apiv1.StreamProblem_STREAM_PROBLEM_NO_RELAY,
	}
}

// hasProblem takes a publisher for missing only if it has run, and subscribers wait for it.
func hasProblem(stream *apiv1.Stream, problem apiv1.StreamProblem, budget *apiv1.Budget) bool {
	isAboutDeposit := problem == apiv1.StreamProblem_STREAM_PROBLEM_UNFUNDED || problem == apiv1.StreamProblem_STREAM_PROBLEM_LOW_RUNWAY
	return slices.Contains(stream.GetStanding().GetProblems(), problem) && (!isAboutDeposit || !awaitsBudget(stream, budget)) &&
		(problem != apiv1.StreamProblem_STREAM_PROBLEM_NO_PUBLISHER || stream.GetRateReportedAtMs() != 0 && stream.GetStanding().GetSubscriberCount() > 0)
}

// streamHealth exports and logs what the ledger says about the sponsor's streams. No label names a stream.
type streamHealth struct {
	logger                                    *slog.Logger
	streamCount, shortestRunway, budgetRunway prometheus.Gauge
	problemCounts                             *prometheus.GaugeVec
	// affected has the IDs of the streams with each problem.
	affected map[apiv1.StreamProblem]map[uint32]bool
}

func newStreamHealth(registerer prometheus.Registerer, logger *slog.Logger, isConnected func() bool) *streamHealth {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("streamjury_sponsor_", registerer))
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ledger_connected", Help: "1 while the daemon follows the ledger. The figures of the streams are otherwise old."},
		func() float64 { return map[bool]float64{true: 1}[isConnected()] })
	h := &streamHealth{
		logger: logger, affected: map[apiv1.StreamProblem]map[uint32]bool{},
		streamCount:    factory.NewGauge(prometheus.GaugeOpts{Name: "streams", Help: "Open streams."}),
		shortestRunway: factory.NewGauge(prometheus.GaugeOpts{Name: "shortest_runway_seconds", Help: "Time until the first deposit is spent."}),
		budgetRunway:   factory.NewGauge(prometheus.GaugeOpts{Name: "budget_runway_seconds", Help: "The runway to which the budget refills the deposits; 0 without a budget."}),
		problemCounts: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "unhealthy_streams", Help: "Open streams by problem: unfunded, low_runway, no_relay, or no_publisher for one that has had a publisher and has subscribers.",
		}, []string{"problem"}),
	}
	h.observeStreams(nil, nil)
	return h
}

// awaitsBudget reports whether no settlement has charged the stream yet. The first one fills its deposit from the budget.
func awaitsBudget(stream *apiv1.Stream, budget *apiv1.Budget) bool {
	return budget.GetMonthlyLimit() > 0 && stream.GetTotalPaid() == 0 && stream.GetTotalShortfall() == 0
}

// observeStreams logs the streams whose problem is new.
func (h *streamHealth) observeStreams(streams []*apiv1.Stream, budget *apiv1.Budget) {
	shortestRunway := math.Inf(1)
	for _, stream := range streams {
		if !awaitsBudget(stream, budget) {
			shortestRunway = min(shortestRunway, float64(stream.GetStanding().GetRunwayMs())/1000)
		}
	}
	h.budgetRunway.Set(float64(budget.GetRunwayMs()) / 1000 * min(1, float64(budget.GetMonthlyLimit())))
	h.streamCount.Set(float64(len(streams)))
	h.shortestRunway.Set(shortestRunway)
	for _, problem := range listWatchedProblems() {
		affected, label := map[uint32]bool{}, strings.ToLower(strings.TrimPrefix(problem.String(), "STREAM_PROBLEM_"))
		var newNames []string
		for _, stream := range streams {
			if hasProblem(stream, problem, budget) {
				if affected[stream.GetId()] = true; !h.affected[problem][stream.GetId()] {
					newNames = append(newNames, stream.GetSettings().GetName())
				}
			}
		}
		h.affected[problem] = affected
		if h.problemCounts.WithLabelValues(label).Set(float64(len(affected))); len(newNames) > 0 {
			h.logger.Warn("streams have a new problem; `stream list --unhealthy` shows all", "problem", label, "meaning", figures.ExplainProblem(problem),
				"count", len(newNames), "streams", newNames[:min(len(newNames), maxLoggedNames)])
		}
	}
}

// followStreams uses the list that the issuer or the sentinel has read anyway, until ctx ends.
func (h *streamHealth) followStreams(ctx context.Context, sponsorView *view.View, ledger *client.Client) {
	epochLength := protocol.GetEpochLength(ledger.Genesis().GetParameters())
	tickInterval := traffic.GetTickInterval(epochLength)
	var observed *view.StreamList
	for range traffic.IterateTicks(ctx, epochLength) {
		readContext, cancel := context.WithTimeout(ctx, max(tickInterval, 5*time.Second))
		if list, err := sponsorView.ListOwnStreams(readContext, (traffic.ReadTicks+2)*tickInterval); err == nil && list != observed { // A later tick retries.
			if sponsor, err := ledger.GetSponsor(readContext, protocol.SponsorID(sponsorView.GetSnapshot().GetOwnSponsor().GetId())); err == nil {
				h.observeStreams(list.Streams, sponsor.GetBudget())
				observed = list
			}
		}
		cancel()
	}
}
