package issuer

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/expectedfailure"
	"github.com/streamjury/streamjury/internal/traffic"
)

// runBriefSubscription adds a subscription that starts after offset, is not served by relay 1 for duration, and ends.
func (f *claimFixture) runBriefSubscription(offset, duration time.Duration) {
	brief := *f
	brief.request, brief.now = f.audiences.newRequest(1, 1e9), f.now.Add(offset)
	brief.request.keyedSlot, brief.request.expiresAt = 0, 1<<50
	brief.renewLease()
	brief.now = brief.now.Add(duration)
	require.NoError(f.t, brief.submitOutage(duration, duration))
	f.audiences.releaseLease(f.audiences.routes[1], brief.request.subscriber, new(apiv1.Ticket))
}

func TestSubscriptionsBetweenTwoTicksClaimAnOutageOnce(t *testing.T) {
	for startInterval, expectedMs := range map[time.Duration]uint64{0: 3000, 3 * time.Second: 9 * 3000} {
		f := newClaimFixture(t)
		f.runTicks(traffic.TicksPerEpoch + 10)
		for index := range 9 {
			f.runBriefSubscription(time.Duration(index)*startInterval, 3*time.Second)
		}
		f.runTicks(10)
		require.NoError(t, f.submitOutage(testEpochLength, 3*time.Second))
		f.runTicks(traffic.TicksPerEpoch)
		require.Equal(t, expectedMs, f.sumOutageMs(), "the subscriptions start %s apart", startInterval)
	}
}

func TestReceiptHasTheWeightThatItsEpochCounted(t *testing.T) {
	for _, c := range []struct{ firstWeight, lastWeight, laterWeight, expectedWeight float64 }{{0.25, 0.25, 1, 0.25}, {1, 0.25, 0.25, 0.625}, {0.25, 1, 1, 0.625}} {
		f := newClaimFixture(t)
		held := f.audiences.audiences[1].leases[f.request.subscriber]
		f.runTicks(traffic.TicksPerEpoch - 1)
		held.billedWeight = c.firstWeight
		f.runTicks(10)
		held.billedWeight = c.lastWeight
		f.runTicks(12)
		held.billedWeight = c.laterWeight
		f.runTicks(1)
		holder, err := f.audiences.claimTime(f.newOutageReceipt(time.Minute, time.Second), f.request.subscriber, testEpochLength)
		require.NoError(t, err)
		require.InDelta(t, c.expectedWeight, holder.billedWeight, 1e-6, "%+v", c)
	}
}

func TestAudiencesThatOverlapBetweenTwoTicksClaimAnOutageOnce(t *testing.T) {
	const outageLength = 4 * time.Second
	f := newClaimFixture(t)
	f.runTicks(traffic.TicksPerEpoch * 3 / 2)
	first := *f
	f.request = f.audiences.newRequest(1, 1e9)
	f.request.keyedSlot, f.request.expiresAt = 0, 1<<50
	f.renewLease()
	first.now = first.now.Add(outageLength)
	require.NoError(t, first.submitOutage(testEpochLength/2+outageLength, outageLength))
	f.audiences.releaseLease(f.audiences.routes[1], first.request.subscriber, new(apiv1.Ticket))
	f.audiences.measureLoad()
	f.runTicks(traffic.TicksPerEpoch / 2)
	require.NoError(t, f.submitOutage(testEpochLength/2, outageLength))
	f.runTicks(traffic.TicksPerEpoch)
	var violation error
	if claimedMs := f.sumOutageMs(); claimedMs > uint64(outageLength.Milliseconds()) {
		violation = fmt.Errorf("the receipts claim %d ms for an outage of %s", claimedMs, outageLength)
	}
	expectedfailure.Require(t, "overlapping-audiences-double-outage", violation)
}
