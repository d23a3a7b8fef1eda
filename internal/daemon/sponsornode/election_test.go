package sponsornode_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

// readMetric returns the sum of the series of a gauge or counter that have labelValue, or of all for "".
func readMetric(t *testing.T, registry *prometheus.Registry, name, labelValue string) (sum float64) {
	families, err := registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if family.GetName() == name && (labelValue == "" || metric.GetLabel()[0].GetValue() == labelValue) {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
		}
	}
	return sum
}

func TestCounterBehindASaturatedLinkKeepsItsRoleAndGetsEveryGrant(t *testing.T) {
	n := startSponsorNetwork(t)
	var isSaturated atomic.Bool
	var lostStatusCount atomic.Int32
	registry := prometheus.NewRegistry()
	n.adjustConfig = func(config *sponsornode.Config) {
		if config.IssuerIndex == 1 {
			config.Metrics = registry
			return
		}
		config.WrapHandler = func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if !isSaturated.Load() {
					next.ServeHTTP(writer, request)
					return
				}
				if request.URL.Path != apiv1connect.IssuerServiceGetIssuerStatusProcedure || lostStatusCount.Add(1) == 2 {
					panic(http.ErrAbortHandler) // A saturated link also breaks connections.
				}
				_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)) // It saves the wait.
			})
		}
	}
	n.restartIssuers()
	read := func(name string) float64 { return readMetric(t, registry, "streamjury_issuer_"+name, "") }
	joinAtSecondIssuer := func() {
		pool := issuerclient.NewPool(nil)
		defer pool.Close()
		n.requireGrant(pool.NewSession(n.addresses[1], n.sponsor.Key.Public(), "quotes", identity.GenerateKey()), n.newToken(time.Hour, 0))
	}
	joinAtSecondIssuer()
	n.WaitUntil("issuer 0 has the first grant", func() bool { return read("uncounted_events") == 0 && read("is_counter") == 0 })

	isSaturated.Store(true)
	joinAtSecondIssuer()
	n.WaitUntil("three elections have missed the counter", func() bool { return lostStatusCount.Load() >= 3 || read("is_counter") == 1 })
	require.Zero(t, read("is_counter"))
	require.EqualValues(t, 1, read("uncounted_events"))
	isSaturated.Store(false)
	n.WaitUntil("issuer 0 has the second grant", func() bool { return read("uncounted_events") == 0 })
	require.Zero(t, read("is_counter"))

	n.stopIssuer[0]()
	joinAtSecondIssuer()
	n.WaitUntil("issuer 1 replaces a counter that has stopped", func() bool { return read("is_counter") == 1 })
}
