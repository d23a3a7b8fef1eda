package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	failedMessages, slowHTTPClients, subscriptions prometheus.Counter
	forwardedEvents                                *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "streamjury_gateway_" + name + "_total", Help: help}
	}
	return metrics{
		failedMessages:  factory.NewCounter(describe("publish_errors", "Errors reported to publishing clients.")),
		slowHTTPClients: factory.NewCounter(describe("slow_http_clients", "HTTP clients that were disconnected for reading too slowly.")),
		subscriptions:   factory.NewCounter(describe("nats_subscriptions", "Subscriptions that were opened for the NATS output.")),
		forwardedEvents: factory.NewCounterVec(describe("nats_events", "Messages, gaps and errors that were sent to NATS."), []string{"kind"}),
	}
}
