package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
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

func TestOpeningReservesTheMeanOverrun(t *testing.T) {
	const excessMessages = 500
	planned, stream := window{duration: time.Second, meanMessages: 4, weightSum: 1}, &apiv1.AuditStream{StreamId: 1}
	opener := &engine{config: newTestConfig(), sponsor: 1}
	audited := opener.addSuspect(scriptStart, scriptedTarget, &sentinelPolicy, newTestBudget())
	audited.streams, audited.runningCount = []*apiv1.AuditStream{stream}, 1
	due := &audited.samplers[freshSampler]
	due.overrun = costOverrun{excessMessages: excessMessages, sampleCount: 1}
	opener.openSample(scriptStart, due, plannedSample{order: TicketOrder{Stream: stream, window: planned}, ticket: Ticket{Credential: true}}, 1)
	require.InDelta(t, planned.estimateCost().messages+excessMessages, (1-audited.budget.fill)*testCapacity, 0.01)
}
