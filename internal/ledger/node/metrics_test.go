package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestReplayedSettlementKeepsItsOriginalDelay(t *testing.T) {
	observed, registry := newMetrics(nil), prometheus.NewRegistry()
	registry.MustRegister(observed.settlementDelay)
	observed.observeEvents([]*apiv1.Event{{Kind: &apiv1.Event_EpochSettled{EpochSettled: &apiv1.Settlement{EpochEndMs: 1000, SettledAtMs: 1250}}}})
	families, err := registry.Gather()
	require.NoError(t, err)
	require.InDelta(t, 0.25, families[0].Metric[0].Gauge.GetValue(), 1e-9)
}
