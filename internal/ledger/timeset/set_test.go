package timeset_test

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/timeset"
)

// newSet returns the set with the millisecond i for each bit i of mask.
func newSet(mask uint16) (set timeset.Set) {
	for edges := uint32(mask) ^ uint32(mask)<<1; edges != 0; edges &= edges - 1 {
		set = append(set, int64(bits.TrailingZeros32(edges)))
	}
	return set
}

func TestOperationsMatchBitMasks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		left, right := rapid.Uint16().Draw(t, "left"), rapid.Uint16().Draw(t, "right")
		startMs, endMs := rapid.Int64Range(0, 16).Draw(t, "start"), rapid.Int64Range(0, 16).Draw(t, "end")
		interval := uint16(uint32(1)<<endMs-1) &^ uint16(uint32(1)<<startMs-1)
		require.Equal(t, newSet(left|right), newSet(left).Union(newSet(right)))
		require.Equal(t, newSet(left&right), newSet(left).Intersect(newSet(right)))
		require.Equal(t, newSet(left&^right), newSet(left).Subtract(newSet(right)))
		require.Equal(t, newSet(left&interval), newSet(left).Clip(startMs, endMs))
		require.Equal(t, newSet(left|interval), newSet(left).Add(startMs, endMs))
		require.EqualValues(t, bits.OnesCount16(left&interval), newSet(left).CountWithin(startMs, endMs))
		require.Equal(t, newSet(left).Clip(startMs, 16), newSet(left).DropBefore(startMs).Clip(startMs, 16))
		require.True(t, newSet(left).IsValid())
	})
	require.False(t, slices.ContainsFunc([]timeset.Set{{1}, {2, 1}, {-1, 1}, {1, 2, 2, 3}}, timeset.Set.IsValid))
}

func TestSlotsTileEachEpoch(t *testing.T) {
	const launchTimeMs = 1_800_000_000_123
	for _, epochLength := range []time.Duration{time.Second, 1500 * time.Millisecond, 100 * time.Second, 10 * time.Minute, 24 * time.Hour} {
		parameters := genesis.NewParameters(epochLength)
		slots, intervalMs := timeset.NewSlots(parameters, launchTimeMs), genesis.GetPresenceInterval(parameters).Milliseconds()
		timeMs := launchTimeMs - parameters.EpochMs
		for timeMs < launchTimeMs+parameters.EpochMs {
			startMs, endMs := slots.Find(timeMs)
			lastStartMs, _ := slots.Find(endMs - 1)
			require.Equal(t, []int64{timeMs, timeMs}, []int64{startMs, lastStartMs})
			require.True(t, intervalMs <= endMs-startMs && endMs-startMs < 2*intervalMs)
			timeMs = endMs
		}
		require.Equal(t, launchTimeMs+parameters.EpochMs, timeMs)
	}
}
