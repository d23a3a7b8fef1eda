// Package monitor serves a daemon's health, readiness and Prometheus endpoints.
package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

const (
	maxConnections       = 64
	maxConcurrentScrapes = 4
)

// Monitor is an http.ServeMux with /healthz, /readyz and /metrics, to which a daemon may add paths.
type Monitor struct {
	*http.ServeMux
	Registry       *prometheus.Registry
	isReady        atomic.Bool
	checkReadiness atomic.Pointer[func() error]
	logger         *slog.Logger
}

// New returns a monitor that is healthy and not yet ready.
func New(logger *slog.Logger) *Monitor {
	m := &Monitor{ServeMux: http.NewServeMux(), Registry: prometheus.NewRegistry(), logger: logger}
	m.Registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.Handle("GET /metrics", promhttp.HandlerFor(m.Registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapes}))
	m.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	m.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if check := m.checkReadiness.Load(); check != nil {
			if err := (*check)(); err != nil {
				http.Error(writer, "not ready: "+err.Error(), http.StatusServiceUnavailable)
				return
			}
		}
		if m.isReady.Load() {
			fmt.Fprintln(writer, "ready")
		} else {
			http.Error(writer, "not ready", http.StatusServiceUnavailable)
		}
	})
	return m
}

// SetReady sets the answer of /readyz.
func (m *Monitor) SetReady(isReady bool) {
	if m.isReady.Swap(isReady) != isReady && isReady {
		m.logger.Info("daemon is ready")
	}
}

// SetReadinessCheck makes /readyz fail, with the reason, whenever check returns an error.
func (m *Monitor) SetReadinessCheck(check func() error) { m.checkReadiness.Store(&check) }

// Serve closes listener and returns nil when ctx ends.
func (m *Monitor) Serve(ctx context.Context, listener net.Listener) error {
	return transport.HTTPServer{Handler: m, MaxConnections: maxConnections, Logger: m.logger}.Serve(ctx, listener)
}
