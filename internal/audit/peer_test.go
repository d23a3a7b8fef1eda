package audit

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/rules"
)

func newTestReport(relayID uint32, key int) *apiv1.Receipt {
	return &apiv1.Receipt{RelayId: relayID, Ticket: &apiv1.Ticket{SubscriberKey: []byte{byte(key), byte(key >> 8)}}}
}

func countActions[Kind Action](actions []Action) (count int) {
	for _, action := range actions {
		if _, isKind := action.(Kind); isKind {
			count++
		}
	}
	return count
}

func TestPeerForwardsEachReporterOnceAndWithinItsBudget(t *testing.T) {
	const deliveries = 30_000
	peer, now := NewPeer(newTestConfig()), scriptStart
	peer.Step(now, NetworkUpdated{Status: &apiv1.NetworkStatus{DeliveriesPerEpoch: deliveries}, WatchedDeliveries: deliveries})
	countForwarded := func(key int) int {
		return countActions[ForwardReport](peer.Step(now, LossReported{Receipt: newTestReport(uint32(scriptedTarget), key), HasSentinel: true}))
	}
	require.Equal(t, 1, countForwarded(0))
	require.Zero(t, countForwarded(0))
	forwardedCount := 1
	for key := 1; now.Sub(scriptStart) < testWindow; key++ {
		now = now.Add(time.Second)
		peer.Step(now, NetworkUpdated{Status: &apiv1.NetworkStatus{DeliveriesPerEpoch: deliveries}, WatchedDeliveries: deliveries})
		forwardedCount += countForwarded(key)
	}
	require.LessOrEqual(t, float64(forwardedCount*forwardedReportMessages), forwardingShare*deliveries*rules.WindowEpochs+forwardedReportMessages)
}

func TestPeersThatCannotAffordACheckTakeTurns(t *testing.T) {
	const peerCount, deliveries, reportCount = 2000, 2000, 20
	checkCount := 0
	for index := range uint64(peerCount) {
		peer := NewPeer(Config{EpochLength: testEpochLength, Self: 1, Random: rand.New(rand.NewPCG(index, 0))})
		peer.Step(scriptStart, NetworkUpdated{Status: &apiv1.NetworkStatus{DeliveriesPerEpoch: deliveries}, UnwatchedDeliveries: deliveries})
		for key := range reportCount {
			checkCount += countActions[FetchTarget](peer.Step(scriptStart, LossReported{Receipt: newTestReport(uint32(2+key), key)}))
		}
	}
	affordableCount := peerCount * peerPolicy.unwatchedShare * deliveries / firstStageMessages
	require.Less(t, float64(checkCount), affordableCount)
	require.Greater(t, float64(checkCount), affordableCount/2)
}

// isFlaggedAfterOutageReport gives a peer one report of an outage at the start.
func isFlaggedAfterOutageReport(model *auditModel) bool {
	model.startWatcher(NewPeer(model.newConfig()), NetworkUpdated{UnwatchedDeliveries: 120_000}, nil)
	report := newTestReport(uint32(scriptedTarget), 0)
	report.Unavailable = true
	model.sendEventAt(time.Millisecond, LossReported{Receipt: report})
	return model.runUntil(testEpochLength, func(body *apiv1.TransactionBody) bool { return body.GetFlagRelay() != nil }) != nil
}

func TestPeerFlagsPeriodicOutagesButNoRestart(t *testing.T) {
	requireRateBound(t, 0.3, 100, func(seed int) bool {
		return !isFlaggedAfterOutageReport(newAuditModel(newPositions(20, modelRelay{outages: listRecurringRanges(0, 100*time.Second, 20*time.Second)}), seed))
	})
	for seed := range 20 {
		require.False(t, isFlaggedAfterOutageReport(newAuditModel(newPositions(20, modelRelay{outages: []timeRange{{0, restartDuration}}}), seed)), "seed %d", seed)
	}
}

func TestPeerChecksNoRelayThatHasAJury(t *testing.T) {
	for _, hasJury := range []bool{false, true} {
		peer := NewPeer(newTestConfig())
		peer.Step(scriptStart, NetworkUpdated{Status: &apiv1.NetworkStatus{}, UnwatchedDeliveries: 120_000})
		balance := peer.budget.getBalance()
		peer.Step(scriptStart, LossReported{Receipt: newTestReport(uint32(scriptedTarget), 0)})
		peer.Step(scriptStart, TargetFetched{Relay: scriptedTarget, Target: &apiv1.AuditTarget{HasJury: hasJury}})
		require.Equal(t, hasJury, peer.suspects[scriptedTarget] == nil)
		require.Equal(t, hasJury, peer.budget.getBalance() >= balance-1, "only the report itself is charged")
	}
}
