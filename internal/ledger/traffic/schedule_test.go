package traffic_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/traffic"
)

func TestReportIsDueOnMaterialChange(t *testing.T) {
	const routineTick, otherTick = 10, 11
	for _, c := range []struct {
		tick              int
		reported, current uint64
		expected          bool
	}{
		{otherTick, 0, 1, true},
		{otherTick, 100, 160, true},
		{otherTick, 160, 100, true},
		{otherTick, 100, 120, false},
		{otherTick, 1000, 1110, true},
		{otherTick, 1110, 1000, false},
		{otherTick, 2, 8, false},
		{routineTick, 100, 120, true},
		{routineTick, 100, 105, false},
		{routineTick, 1, 0, true},
		{routineTick, 0, 0, false},
	} {
		require.Equal(t, c.expected, traffic.IsReportDue(c.tick, c.reported, c.current), "%+v", c)
	}
}
