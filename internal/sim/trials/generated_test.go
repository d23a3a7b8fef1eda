package trials

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGeneratedWorkloadsDifferAndHaveTheDeliveredLoad(t *testing.T) {
	hotCounts := map[int]bool{}
	for _, generated := range listGeneratedExperiments() {
		run, err := loadWorkload(generated.workload)
		require.NoError(t, err, generated.name)
		var deliveriesPerS float64
		for _, tier := range run.Tiers {
			deliveriesPerS += float64(tier.Count) * tier.SubscribersPerStream * tier.MessagesPerS
		}
		require.InEpsilon(t, generatedDeliveriesPerS, deliveriesPerS, 0.01, generated.name)
		hotCounts[run.Tiers[0].Count] = true
	}
	require.Greater(t, len(hotCounts), generatedWorkloadCount/2)
}
