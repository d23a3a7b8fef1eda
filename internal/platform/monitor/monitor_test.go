package monitor_test

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/monitor"
)

func TestEndpoints(t *testing.T) {
	health := monitor.New(slog.New(slog.DiscardHandler))
	require.HTTPSuccess(t, health.ServeHTTP, http.MethodGet, "/healthz", nil)
	require.HTTPBodyContains(t, health.ServeHTTP, http.MethodGet, "/metrics", nil, "go_goroutines")
	require.HTTPStatusCode(t, health.ServeHTTP, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
	health.SetReady(true)
	require.HTTPSuccess(t, health.ServeHTTP, http.MethodGet, "/readyz", nil)
	health.SetReadinessCheck(func() error { return http.ErrServerClosed })
	require.HTTPError(t, health.ServeHTTP, http.MethodGet, "/readyz", nil)
	require.HTTPBodyContains(t, health.ServeHTTP, http.MethodGet, "/readyz", nil, http.ErrServerClosed.Error())
	health.SetReadinessCheck(func() error { return nil })
	health.SetReady(false)
	require.HTTPStatusCode(t, health.ServeHTTP, http.MethodGet, "/readyz", nil, http.StatusServiceUnavailable)
}
