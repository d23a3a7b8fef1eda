package node

import (
	"context"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const metricPrefix = "streamjury_ledger_"

type metrics struct {
	factory           promauto.Factory
	callDurations     *prometheus.HistogramVec
	callErrors        *prometheus.CounterVec
	refusals          *prometheus.CounterVec
	transactions      *prometheus.CounterVec
	verdicts          *prometheus.CounterVec
	forgedBatches     *prometheus.CounterVec
	watchUpdates      prometheus.Counter
	historyScrubs     prometheus.Counter
	historyRepairs    prometheus.Counter
	settlementDelay   prometheus.Gauge
	offeredStateRound prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + name, Help: help}, labels)
	}
	return &metrics{
		factory: factory,
		callDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "call_duration_seconds", Help: "Duration of unary API calls.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 4, 9),
		}, []string{"method"}),
		callErrors:     newCounters("call_errors_total", "Unary API calls that failed.", "method", "code"),
		refusals:       newCounters("refusals_total", "Connections and calls refused by a limit.", "limit"),
		transactions:   newCounters("transactions_total", "Transactions that this node answered.", "result"),
		verdicts:       newCounters("verdicts_total", "Cases closed by the entries applied since this node started.", "verdict"),
		forgedBatches:  newCounters("forged_batches_total", "Batches of the log with a forged entry, by proposer; 0 if it is not known.", "member"),
		watchUpdates:   newCounters("watch_updates_total", "Updates and heartbeats sent to watchers.").WithLabelValues(),
		historyScrubs:  newCounters("history_scrubs_total", "Complete checks of the stored history.").WithLabelValues(),
		historyRepairs: newCounters("history_repairs_total", "Damaged parts of the history that were rewritten.").WithLabelValues(),
		offeredStateRound: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "signed_state_round", Help: "Round of the newest state, attested by a majority, from which this node starts an empty one.",
		}),
		settlementDelay: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "settlement_delay_seconds", Help: "Time from the last settled epoch's end until the round that settled it.",
		}),
	}
}

// registerGauges exports the node's status. getConnectionCount and getStatus are called on every scrape.
func (m *metrics) registerGauges(getStatus func() *apiv1.NodeStatus, getConnectionCount func() int) {
	register := func(name, help string, read func(*apiv1.NodeStatus) float64) {
		m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return read(getStatus()) })
	}
	type status = *apiv1.NodeStatus
	register("serving", "1 while the node is in contact with a majority.", func(s status) float64 { return convertBool(s.Serving) })
	register("beacon_ready", "1 once key generation has finished.", func(s status) float64 { return convertBool(s.BeaconReady) })
	register("history_damaged", "1 while damage to the history awaits repair.", func(s status) float64 { return convertBool(s.HistoryDamaged) })
	register("membership_file_unwritable", "1 while the node cannot write its membership file.", func(s status) float64 { return convertBool(s.MembershipFileUnwritable) })
	register("equivocation_seen", "1 once the node has seen two checkpoints of one round.", func(s status) float64 { return convertBool(s.Equivocation != nil) })
	register("clock_offset_seconds", "This host's clock minus the median of the members' clocks.", func(s status) float64 { return float64(s.ClockOffsetMs) / 1000 })
	register("connections", "Open API connections.", func(status) float64 { return float64(getConnectionCount()) })
	register("watchers", "Open watches.", func(s status) float64 { return float64(s.WatcherCount) })
	register("time_seconds", "Ledger time: that of the last sealed round.", func(s status) float64 { return float64(s.NetworkStatus.TimeMs) / 1000 })
	register("sealed_round", "Last sealed round.", func(s status) float64 { return float64(s.NetworkStatus.SealedRound) })
	register("revealed_round", "Last revealed round.", func(s status) float64 { return float64(s.NetworkStatus.RevealedRound) })
	register("settled_epoch", "Last settled epoch.", func(s status) float64 { return float64(s.NetworkStatus.SettledEpoch) })
	register("active_relays", "Active relays.", func(s status) float64 { return float64(s.NetworkStatus.ActiveRelayCount) })
	register("absent_relays", "Relays that no node hears from.", func(s status) float64 { return float64(s.NetworkStatus.AbsentRelayCount) })
	register("open_streams", "Open streams.", func(s status) float64 { return float64(s.NetworkStatus.OpenStreamCount) })
	register("open_cases", "Open cases.", func(s status) float64 { return float64(s.NetworkStatus.OpenCaseCount) })
	register("shared_outage", "1 while over 15% of stake is absent.", func(s status) float64 { return convertBool(s.NetworkStatus.SharedOutage) })
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func (m *metrics) newInterceptor() connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			method, start := path.Base(request.Spec().Procedure), time.Now()
			response, err := next(ctx, request)
			m.callDurations.WithLabelValues(method).Observe(time.Since(start).Seconds())
			if err != nil {
				m.callErrors.WithLabelValues(method, connect.CodeOf(err).String()).Inc()
			}
			return response, err
		}
	}
}

func (m *metrics) countTransactions(acknowledgements []*apiv1.Acknowledgement) {
	appliedCount := 0
	for _, acknowledgement := range acknowledgements {
		if code := acknowledgement.Result.GetRejectionCode(); code == apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED {
			appliedCount++
		} else {
			m.transactions.WithLabelValues(strings.ToLower(strings.TrimPrefix(code.String(), "REJECTION_CODE_"))).Inc()
		}
	}
	m.transactions.WithLabelValues("applied").Add(float64(appliedCount))
}

func (m *metrics) observeEvents(events []*apiv1.Event) {
	for _, event := range events {
		if closed := event.GetCaseClosed(); closed != nil {
			m.verdicts.WithLabelValues(strings.ToLower(strings.TrimPrefix(closed.Verdict.String(), "VERDICT_"))).Inc()
		} else if settlement := event.GetEpochSettled(); settlement != nil {
			// Both times are in the history, so replaying it after a restart gives the same delay.
			m.settlementDelay.Set(float64(settlement.SettledAtMs-settlement.EpochEndMs) / 1000)
		}
	}
}
