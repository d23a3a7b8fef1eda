package figures

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	quotaEpochLength = 10 * time.Minute
	quotaTime        = protocol.Timestamp(1e12)
)

func TestQuotasAndHeldTicketsNeverPassTheCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const capacity = 1000.0
		var usages []*sponsorUsage
		var heldSum, coveredSum, targetSum float64
		for range rapid.IntRange(2, 6).Draw(t, "sponsors") {
			held := float64(rapid.IntRange(0, int(capacity-heldSum)).Draw(t, "held"))
			heldSum += held
			usages = append(usages, &sponsorUsage{
				pay: float64(rapid.IntRange(1, 1000).Draw(t, "pay")), heldCount: held, demandCount: held + float64(rapid.IntRange(0, 2000).Draw(t, "best effort")),
				confirmedAtMs: int64(quotaTime.Add(-quotaEpochLength * time.Duration(rapid.SampledFrom([]int{0, 0, 1, 5}).Draw(t, "silent epochs")))),
			})
		}
		divideQuota(usages, capacity, quotaTime, quotaEpochLength)
		for _, usage := range usages {
			coveredSum, targetSum = coveredSum+max(usage.heldCount, usage.quota), targetSum+usage.targetCount
			require.GreaterOrEqual(t, usage.targetCount+1e-6, min(usage.demandCount, usage.shareCount))
		}
		require.LessOrEqual(t, coveredSum, capacity+1e-6)
		require.InDelta(t, capacity, targetSum, 1e-6)
	})
}

func TestSponsorWithoutTheLedgerKeepsItsTicketsUntilTheyExpire(t *testing.T) {
	for silentEpochs, expected := range map[time.Duration]float64{0: 0, 2: 0, 4: 50} {
		other := &sponsorUsage{pay: 1, demandCount: 100, confirmedAtMs: int64(quotaTime)}
		silent := &sponsorUsage{pay: 1, demandCount: 100, heldCount: 100, confirmedAtMs: int64(quotaTime.Add(-silentEpochs * quotaEpochLength))}
		divideQuota([]*sponsorUsage{silent, other}, 100, quotaTime, quotaEpochLength)
		require.Equal(t, []float64{50, expected}, []float64{silent.quota, other.quota}, "%d epochs", silentEpochs)
	}
}
