package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ticket"
)

func TestReportIsWeighedByTheTrafficWhenItArrives(t *testing.T) {
	for messagesPerEpoch, expectedShare := range map[uint64]float64{100: 0.002, 9900: 0.051} {
		sentinel := NewSentinel(newTestConfig(), 1)
		sentinel.Step(scriptStart, NetworkUpdated{Status: &apiv1.NetworkStatus{DeliveriesPerEpoch: 1e6}, WatchedDeliveries: 1e6})
		sentinel.Step(scriptStart, LossReported{Receipt: &apiv1.Receipt{
			RelayId: uint32(scriptedTarget), Ticket: &apiv1.Ticket{StreamId: 1}, ReportRight: &apiv1.ReportRight{ProbabilityMillionths: ticket.Million / 2},
		}})
		sentinel.Step(scriptStart, TargetFetched{Relay: scriptedTarget, Target: &apiv1.AuditTarget{Streams: []*apiv1.AuditStream{
			{StreamId: 1, SponsorId: 1, SubscriberCount: 10, MessagesPerEpoch: messagesPerEpoch},
			{StreamId: 2, SponsorId: 1, SubscriberCount: 990, MessagesPerEpoch: 100},
		}}})
		require.InDelta(t, min(expectedShare, maxReportShare), sentinel.suspects[scriptedTarget].share, 1e-9)
		require.Empty(t, sentinel.unweighedReports)
	}
}
