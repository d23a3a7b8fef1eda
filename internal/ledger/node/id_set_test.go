package node

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIDSetRoundTripsAndIsNoLongerThanABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, maxGap := range []uint32{1, 2, 3, 4, 5, 6, 8, 20, 1000, 4_000_000} {
		ids, lastID := make([]uint32, 1000), uint32(0)
		for index := range ids {
			lastID += 1 + random.Uint32N(maxGap)
			ids[index] = lastID
		}
		encoded := encodeIDSet(ids)
		require.Equal(t, ids, slices.Sorted(maps.Keys(decodeIDSet(encoded))))
		require.LessOrEqual(t, len(encoded), 1+int(lastID+7)/8)
	}
}
