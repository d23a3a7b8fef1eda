package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverrunAtAnOutdatedRateLeavesLaterSamplesAffordable(t *testing.T) {
	quiet, busy := window{duration: time.Second, meanMessages: 0.3}, window{duration: time.Second, meanMessages: 1500}
	due := &sampler{suspect: &suspect{runningCount: 1}}
	for range 200 {
		due.overrun.addSample(&Sample{window: quiet, cost: busy.estimateCost()}, 10_000)
	}
	require.InDelta(t, busy.estimateCost().messages, due.getReservedCost(quiet).messages, 1)
	require.Less(t, due.getReservedCost(busy).messages, 2*busy.estimateCost().messages)
	due.suspect.runningCount = 0
	require.Equal(t, busy.estimateCost(), due.getReservedCost(busy))
}
