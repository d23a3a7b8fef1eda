package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSavedStatesThinToOneADayAndEndWithTheRetention(t *testing.T) {
	const intervalMs, dayMs, retainedDayCount = 1000, statesPerDay * 1000, 30
	var timesMs []int64
	for timeMs := int64(1); timeMs < 100*dayMs; timeMs += intervalMs {
		timesMs = append(timesMs, timeMs)
		expiredMs := listExpiredStates(timesMs, intervalMs, retainedDayCount*dayMs)
		timesMs = slices.DeleteFunc(timesMs, func(timeMs int64) bool { return slices.Contains(expiredMs, timeMs) })
		require.LessOrEqual(t, len(timesMs), statesPerDay+retainedDayCount+1)
	}
	require.EqualValues(t, (100-retainedDayCount)*dayMs+1, timesMs[0])
	require.Len(t, timesMs, statesPerDay+retainedDayCount)
}
