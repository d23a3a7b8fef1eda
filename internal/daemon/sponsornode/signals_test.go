package sponsornode_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/daemon/sponsornode"
)

// sumMetric adds up a gauge or a counter of all registries. seriesCount is 0 until one exports it.
func sumMetric(t *testing.T, name string, registries ...*prometheus.Registry) (sum float64, seriesCount int) {
	for _, registry := range registries {
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			if family.GetName() == name {
				sum, seriesCount = sum+family.Metric[0].Gauge.GetValue()+family.Metric[0].Counter.GetValue(), seriesCount+1
			}
		}
	}
	return sum, seriesCount
}

func TestIssuerReportsTheLossOfItsAddress(t *testing.T) {
	n := startSponsorNetwork(t)
	var registries []*prometheus.Registry
	var isBlocked atomic.Bool
	var blockedCount atomic.Int32
	isBlocked.Store(true)
	n.adjustConfig = func(config *sponsornode.Config) {
		registries = append(registries, prometheus.NewRegistry())
		if config.Metrics = registries[len(registries)-1]; config.IssuerIndex == 0 {
			config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if address == n.addresses[0] && isBlocked.Load() {
					blockedCount.Add(1)
					return nil, errors.New("blocked")
				}
				return new(net.Dialer).DialContext(ctx, network, address)
			}
		}
	}
	n.restartIssuers()
	waitForValue := func(description string, expected float64) {
		n.WaitUntil(description, func() bool {
			value, seriesCount := sumMetric(t, "streamjury_sponsor_address_reachable", registries[0])
			return seriesCount == 1 && value == expected
		})
	}
	n.WaitUntil("two probes have failed", func() bool { return blockedCount.Load() >= 2 })
	_, seriesCount := sumMetric(t, "streamjury_sponsor_address_reachable", registries[0])
	require.Zero(t, seriesCount, "a host need not reach its own public address")

	isBlocked.Store(false)
	waitForValue("the address is reached", 1)
	isBlocked.Store(true)
	waitForValue("the address is lost", 0)
	isBlocked.Store(false)
	waitForValue("the address is reached again", 1)
}

func TestRetriesOfOneDeniedTokenCountOnce(t *testing.T) {
	n := startSponsorNetwork(t)
	var registries []*prometheus.Registry
	n.adjustConfig = func(config *sponsornode.Config) {
		registries = append(registries, prometheus.NewRegistry())
		config.Metrics = registries[len(registries)-1]
	}
	n.restartIssuers()
	session := n.newSession(n.sponsor.ServiceKey)
	for tokenCount, token := range []string{n.newToken(-time.Hour, 0), n.newToken(-2*time.Hour, 0)} {
		for range 10 {
			_, err := session.RequestGrant(n.NewContext(), token)
			require.Error(t, err)
		}
		count, _ := sumMetric(t, "streamjury_issuer_denied_tokens_total", registries...)
		require.GreaterOrEqual(t, count, float64(tokenCount+1))
		require.LessOrEqual(t, count, float64(len(registries)*(tokenCount+1)))
	}
}
