package rules

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestMergedOutagePartsKeepTheTotal(t *testing.T) {
	const minLimitMs, limitRangeMs = 50_000, 10_000
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		parts := make([]*apiv1.OutagePart, random.IntN(4*MaxOutageParts))
		for index := range parts {
			parts[index] = &apiv1.OutagePart{OutageMs: random.Uint64N(8000), MaxTotalMs: minLimitMs + random.Uint64N(limitRangeMs)}
		}
		_, expectedMs := MergeOutageParts(parts)
		first, _ := MergeOutageParts(parts[:len(parts)/2])
		second, _ := MergeOutageParts(parts[len(parts)/2:])
		merged, totalMs := MergeOutageParts(slices.Concat(first, second))
		require.LessOrEqual(t, len(merged), MaxOutageParts)
		require.GreaterOrEqual(t, totalMs, expectedMs)
		require.Less(t, totalMs, uint64(minLimitMs+limitRangeMs))
		if len(parts) <= 2*MaxOutageParts {
			require.Equal(t, expectedMs, totalMs)
		}
	}
}
