package sponsornode_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

func TestNewerReplicaBehindAnIssuersAddressExits(t *testing.T) {
	n := startSponsorNetwork(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var dialCount atomic.Int32
	require.ErrorIs(t, sponsornode.Run(n.NewContext(), sponsornode.Config{
		Genesis: n.Genesis, ServiceKey: n.sponsor.ServiceKey, DataDirectory: t.TempDir(), IssuerListener: listener,
		Access: issuer.Access{IsPublic: true}, Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == n.addresses[0] && dialCount.Add(1)%2 == 1 {
				address = listener.Addr().String()
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}), sponsornode.ErrSharedAddress)

	response, err := transport.NewHTTPClient(nil, transport.NewClientConfig(n.sponsor.ServiceKey.Public())).Head("https://" + n.addresses[0] + "/instance")
	require.NoError(t, err, "the older replica still runs")
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode, "an anonymous caller learns no start time")
}

func TestIssuerWithTheIndexOfAnotherReportsItAndKeepsRunning(t *testing.T) {
	n := startSponsorNetwork(t)
	var registries []*prometheus.Registry
	n.adjustConfig = func(config *sponsornode.Config) {
		registries = append(registries, prometheus.NewRegistry())
		config.IssuerIndex, config.Metrics = 0, registries[len(registries)-1]
	}
	n.restartIssuers()
	for index, registry := range registries {
		n.WaitUntil("only the second issuer has a conflict", func() bool {
			value, seriesCount := sumMetric(t, "streamjury_sponsor_index_conflict", registry)
			return seriesCount == 1 && value == float64(index)
		})
	}
}
