package subscribercore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/ticket"
)

func TestOnlyTwoOutagesOfAnEpochAreExcused(t *testing.T) {
	policy := NewLossPolicy(origin, epochLength, rand.Float64)
	for _, outageLength := range []uint64{3, 10, 2, 7} {
		policy.RecordDelivery(origin, 10)
		policy.RecordLoss(origin, outageLength-1, outageLength-1, FaultDisconnected)
		policy.RecordLoss(origin, 1, 1, FaultStall)
	}
	policy.RecordLoss(origin, 20, 20, FaultSkip)
	require.Equal(t, ticket.EpochLoss{TotalCount: 82, OutageCount: 17, LossCount: 25, LostMessageCount: 42}, policy.EndEpoch())
	require.Zero(t, policy.EndEpoch())
}

func TestOutageLastsFromItsFirstLossToItsLast(t *testing.T) {
	policy := NewLossPolicy(origin, epochLength, rand.Float64)
	loseBatches := func(seconds ...time.Duration) {
		for _, second := range seconds {
			policy.RecordLoss(origin.Add(second*time.Second), 1, 1, FaultSilence)
		}
	}
	loseBatches(1, 2, 4)
	require.Equal(t, 3*time.Second, policy.EndEpoch().OutageTime)
	loseBatches(9)
	policy.RecordDelivery(origin.Add(10*time.Second), 1)
	require.Equal(t, 5*time.Second, policy.EndEpoch().OutageTime, "the outage began in the previous epoch")
	loseBatches(20, 21)
	require.Equal(t, time.Second, policy.EndEpoch().OutageTime)
}

func TestReportFollowsTheSameShareOfLossAtAnyRate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, batchesPerSecond := range []uint64{10, 1000} {
		const trialCount = 2000
		var totalDelay time.Duration
		for range trialCount {
			policy, now := NewLossPolicy(origin, epochLength, random.Float64), origin
			for ; now.Sub(origin) < epochLength; now = now.Add(time.Second) {
				policy.RecordDelivery(now, batchesPerSecond)
			}
			for ; !policy.RecordLoss(now, batchesPerSecond/10, batchesPerSecond/10, FaultSkip); now = now.Add(time.Second) {
				policy.RecordDelivery(now, batchesPerSecond*9/10)
				totalDelay += time.Second
			}
		}
		require.InEpsilon(t, epochLength/10, totalDelay/trialCount, 0.1, "%d batches a second", batchesPerSecond)
	}
}

func TestOnlyARelayFaultAfterAnOutageIsReportedWithinTwoEpochs(t *testing.T) {
	policy := NewLossPolicy(origin, epochLength, func() float64 { return 0 })
	policy.RecordDelivery(origin, 5)
	require.True(t, policy.RecordLoss(origin, 2, 2, FaultSilence))
	require.Equal(t, Service{ReceivedCount: 5, MissedCount: 2, IsUnavailable: true}, policy.TakeReport(origin))
	require.False(t, policy.RecordLoss(origin, 1, 1, FaultSilence))
	require.True(t, policy.RecordLoss(origin, 1, 1, FaultSkip), "a relay fault may follow an outage")
	policy.TakeReport(origin)
	require.False(t, policy.RecordLoss(origin.Add(2*epochLength-1), 1, 1, FaultSilence))
	require.False(t, policy.RecordLoss(origin.Add(2*epochLength-1), 1, 1, FaultSkip))
	require.True(t, policy.RecordLoss(origin.Add(2*epochLength), 1, 1, FaultSkip))
}

func TestUnauthenticatedFaultIsNotReportedAsAnOutage(t *testing.T) {
	policy := NewLossPolicy(origin, epochLength, func() float64 { return 0 })
	require.True(t, policy.RecordLoss(origin, 1, 1, FaultUnauthenticated))
	require.Equal(t, Service{MissedCount: 1}, policy.TakeReport(origin))
	require.EqualValues(t, 1, policy.EndEpoch().OutageCount)
}
