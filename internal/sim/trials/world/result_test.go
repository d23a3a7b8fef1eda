package world

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAuditShareCountsTheFundingEpochOnlyAfterAFall(t *testing.T) {
	// Each element is one epoch.
	getShare := func(deliveries, auditMessages []float64) float64 {
		var result Result
		for index := range deliveries {
			result.Seconds = append(result.Seconds, SecondResult{Deliveries: deliveries[index], AuditMessages: auditMessages[index]})
		}
		share, _ := result.GetAuditShares(3 * time.Second)
		return share
	}
	require.InDelta(t, 0.0105, getShare([]float64{1000, 1000, 1000, 1000}, []float64{0, 10, 10, 11.5}), 1e-9, "steady load")
	require.InDelta(t, 0.0105, getShare([]float64{1000, 0, 0, 0}, []float64{0, 10.5, 0, 0}), 1e-9, "after a fall")
	require.InDelta(t, 1.0/3, getShare([]float64{1000, 10, 10, 10, 10}, []float64{0, 0, 0, 0, 10}), 1e-9, "long after a fall")
}
