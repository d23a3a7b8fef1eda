package formats_test

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
)

// The file maps a slot to its position orders for several position counts.
func TestRelayOrderMatchesVersion2Vectors(t *testing.T) {
	const path = "testdata/relay-order-v2.json"
	vectors := map[protocol.Slot][][]int{}
	for _, slot := range []protocol.Slot{0, 7, 1<<53 + 1, 0x9e3779b97f4a7c15, math.MaxUint64} {
		for _, positionCount := range []int{1, 2, 5, 8, 20} {
			vectors[slot] = append(vectors[slot], protocol.GetPositionOrder(slot, positionCount))
		}
	}
	actual, err := json.Marshal(vectors)
	require.NoError(t, err)
	requireJSONFixture(t, path, actual)
}
