package issuer

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/streamjury/streamjury/internal/platform/overload"
)

// metrics name no stream and no account, so their number is fixed.
type metrics struct {
	tickets      *prometheus.CounterVec
	deniedTokens deniedTokenCounter
	datagrams    prometheus.Counter
}

func (i *Issuer) getMetricFactory() promauto.Factory {
	return promauto.With(prometheus.WrapRegistererWithPrefix("streamjury_issuer_", i.config.Metrics))
}

func (i *Issuer) registerMetrics() metrics {
	factory := i.getMetricFactory()
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "is_counter", Help: "1 while this issuer counts the sponsor's audiences."},
		func() float64 { return map[bool]float64{true: 1}[i.counter.IsCounting()] })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "uncounted_events", Help: "Grants and releases that the counter has not taken."},
		func() float64 { return float64(i.events.getLength()) })
	registered := metrics{
		tickets:      factory.NewCounterVec(prometheus.CounterOpts{Name: "tickets_total", Help: "Tickets by outcome: issued, best_effort, audit or refused."}, []string{"outcome"}),
		deniedTokens: newDeniedTokenCounter(factory.NewCounter(prometheus.CounterOpts{Name: "denied_tokens_total", Help: "Tokens that are invalid, or do not admit to the requested stream. Each counts once in 5 minutes."})),
		datagrams:    factory.NewCounter(prometheus.CounterOpts{Name: "datagram_requests_total", Help: "Ticket requests that came over UDP."}),
	}
	for _, outcome := range []string{"issued", "best_effort", "audit", "refused"} { // A rate needs the series before its first increase.
		registered.tickets.WithLabelValues(outcome)
	}
	return registered
}

func (i *Issuer) registerGateMetrics(gate *overload.Gate) {
	factory := i.getMetricFactory()
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "queue_wait_seconds", Help: "Expected wait in the longest queue."},
		func() float64 { wait, _ := gate.GetLoad(); return wait.Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "overload_refusals_total", Help: "Callers that got a retry delay."},
		func() float64 { _, refusedCount := gate.GetLoad(); return float64(refusedCount) })
}
