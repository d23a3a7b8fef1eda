package auditnode

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/ledger/view"
)

func TestReportWaitsForARestartedSentinelWhileThePeerChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, failureCount := newSentinelGroup(), 0
		own := &apiv1.AuditTarget{Streams: []*apiv1.AuditStream{{SponsorId: 1, MessagesPerEpoch: 10, SubscriberCount: 10}}}
		group.isDown = [3]bool{true, true, true}
		restartAt := time.Now().Add(testEpochLength)
		getSnapshot := func() *view.Snapshot {
			if group.isDown[0] && time.Now().After(restartAt) {
				group.isDown[0], group.services[0].startedAt = false, time.Now()
			}
			return group.snapshot
		}
		group.relay.deliverReport(t.Context(), getSnapshot, group.newReport(), func() {
			failureCount++
			require.Equal(t, audit.NetworkUpdated{UnwatchedDeliveries: 100, UnansweredDeliveries: 100}, sumDeliveries(group.snapshot, own, group.relay))
		})
		require.Equal(t, 1, failureCount)
		require.Equal(t, [3]int{1, 0, 0}, group.reportCounts)
		require.Equal(t, audit.NetworkUpdated{WatchedDeliveries: 100}, sumDeliveries(group.snapshot, own, group.relay))

		saved := group.newReport()
		time.Sleep(testEpochLength / 2)
		group.relay.deliverReport(t.Context(), getSnapshot, saved, func() { failureCount++ })
		require.Equal(t, [3]int{1, 0, 0}, group.reportCounts, "a sentinel that was running refuses an old report")
	})
}
