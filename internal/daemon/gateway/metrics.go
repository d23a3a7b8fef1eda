package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics are the metrics of one gateway.
type Metrics struct {
	// started is nil until clients can connect.
	started atomic.Pointer[gateway]

	failedMessages, slowHTTPClients, slowNATSClients, subscriptions, latestSubscriptions prometheus.Counter
	forwardedEvents                                                                      *prometheus.CounterVec
	failedSubscriptions                                                                  prometheus.Gauge
}

// NewMetrics registers a gateway's metrics.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "streamjury_gateway_" + name + "_total", Help: help}
	}
	metrics := &Metrics{
		failedMessages:      factory.NewCounter(describe("publish_errors", "Errors reported to publishing clients.")),
		slowHTTPClients:     factory.NewCounter(describe("slow_http_clients", "HTTP clients that were disconnected for reading too slowly.")),
		slowNATSClients:     factory.NewCounter(describe("slow_nats_clients", "Clients of the embedded server that were disconnected with too many bytes waiting.")),
		subscriptions:       factory.NewCounter(describe("nats_subscriptions", "Subscriptions that were opened for the NATS output.")),
		latestSubscriptions: factory.NewCounter(describe("latest_subscriptions", "Subscriptions that were opened to answer NATS requests for last values.")),
		forwardedEvents:     factory.NewCounterVec(describe("nats_events", "Messages, gaps and errors that were sent to NATS."), []string{"kind"}),
		failedSubscriptions: factory.NewGauge(prometheus.GaugeOpts{
			Name: "streamjury_gateway_failed_subscriptions", Help: "Streams of the NATS output whose subscription has failed, and is being retried.",
		}),
	}
	registerer.MustRegister(statusCollector{metrics})
	return metrics
}

var (
	readyDescription = prometheus.NewDesc("streamjury_gateway_ready", "1 while /readyz answers 200.", nil, nil)
	// delayDescription has the name of the publish command's metric, so that one alert covers both.
	delayDescription = prometheus.NewDesc("streamjury_publish_confirmation_delay_seconds",
		"Time for which a message has waited for its confirmation; absent for none.", []string{"stream"}, nil)
)

// statusCollector computes its metrics at each scrape.
type statusCollector struct{ *Metrics }

// Describe implements prometheus.Collector.
func (statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- readyDescription
	descriptions <- delayDescription
}

// Collect implements prometheus.Collector.
func (c statusCollector) Collect(samples chan<- prometheus.Metric) {
	g, ready := c.started.Load(), 0.0
	if g != nil && g.checkReadiness() == nil {
		ready = 1
	}
	if samples <- prometheus.MustNewConstMetric(readyDescription, prometheus.GaugeValue, ready); g == nil || g.sender == nil {
		return
	}
	delays := map[string]time.Duration{} // Two sponsors' streams can have one name.
	for id, name := range g.sender.publisher.ListStreams() {
		if delay := g.sender.getDelay(id); delay > delays[name] {
			delays[name] = delay
		}
	}
	for name, delay := range delays {
		samples <- prometheus.MustNewConstMetric(delayDescription, prometheus.GaugeValue, delay.Seconds(), name)
	}
}
