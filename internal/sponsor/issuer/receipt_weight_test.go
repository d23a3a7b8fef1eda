package issuer

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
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
	// The first subscription ends 5 s after a tick. The second has the same outage if it starts before that, and otherwise its own.
	for startOffset, expectedMs := range map[time.Duration]uint64{time.Second: 4000, 6 * time.Second: 8000} {
		for _, variant := range []string{"release", "expiry", "renewal", "crash"} {
			f := newClaimFixture(t)
			f.runTicks(traffic.TicksPerEpoch * 3 / 2)
			first, second := *f, *f
			first.now, second.now = f.now.Add(5*time.Second), f.now.Add(startOffset)
			second.request = f.audiences.newRequest(1, 1e9)
			second.request.keyedSlot, second.request.expiresAt = 0, 1<<50
			if second.now < first.now {
				second.renewLease()
			}
			require.NoError(t, first.submitOutage(testEpochLength/2+5*time.Second, outageLength))
			if variant == "expiry" {
				f.audiences.audiences[1].leases[first.request.subscriber].expiresAt = first.now
			} else {
				f.audiences.releaseLease(f.audiences.routes[1], first.request.subscriber, new(apiv1.Ticket))
			}
			if second.now > first.now || variant == "renewal" {
				second.now = max(second.now, first.now)
				second.renewLease()
			}
			f.request = second.request
			f.audiences.countSubscribers(1, f.now.Add(traffic.GetTickInterval(testEpochLength)))
			f.runTicks(traffic.TicksPerEpoch / 2)
			if variant == "crash" {
				f.crashIssuer()
			}
			require.NoError(t, f.submitOutage(testEpochLength/2-startOffset, outageLength))
			f.runTicks(traffic.TicksPerEpoch)
			require.InDelta(t, expectedMs, f.sumOutageMs(), 1, "%s, start offset %s", variant, startOffset)
		}
	}
}

func TestSubscriptionsBetweenTwoTicksDoNotRaiseThePeakLoad(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	counted := table.newRequest(1, 1000)
	table.requireLease(counted)
	table.measureLoad()
	require.Len(t, table.takeLoadChanges(), 1)

	brief := table.newRequest(1, 1000)
	for _, request := range []leaseRequest{brief, brief, counted, table.newRequest(1, 0)} {
		table.requireLease(request)
	}
	table.releaseLease(brief.route, brief.subscriber, nil)
	table.measureLoad()
	require.Empty(t, table.takeLoadChanges())
}

func TestReplacedLeasesOfOneAccountShareItsWeight(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	table.leaseDuration = minTicketLifetime
	table.addSubscribers(3, 1, 1000)
	for _, expiresAt := range []protocol.Timestamp{100, 1000} {
		table.takeLoadChanges()
		for range 4 {
			request := table.newRequest(1, 1000)
			request.account, request.expiresAt = 0, expiresAt
			table.requireLease(request)
		}
		table.countSubscribers(1, expiresAt/2)
	}
	var overlapWeight float64
	for _, change := range table.takeLoadChanges() {
		overlapWeight += math.Abs(change.BilledCount)
	}
	require.InDelta(t, 2, overlapWeight, 1e-9, "twice the median account's")
}

func TestChangedWeightsLeaveAnAudienceItsWholeClaim(t *testing.T) {
	for _, weights := range [][2]float64{{1, 0.2}, {0.2, 1}} {
		for _, changeTick := range []int{1, 10, traffic.TicksPerEpoch - 1} {
			f := newClaimFixture(t)
			requests := []leaseRequest{f.request}
			for range 7 {
				f.request = f.audiences.newRequest(1, 1e9)
				f.request.keyedSlot, f.request.expiresAt = 0, 1<<50
				f.renewLease()
				requests = append(requests, f.request)
			}
			setWeights := func(weight float64) {
				for _, held := range f.audiences.audiences[1].leases {
					held.billedWeight = weight
				}
			}
			setWeights(weights[0])
			f.runTicks(traffic.TicksPerEpoch - 1 + changeTick)
			setWeights(weights[1])
			f.runTicks(traffic.TicksPerEpoch + 1 - changeTick)
			for _, f.request = range requests {
				receipt := f.newOutageReceipt(testEpochLength, 0)
				receipt.LossMillionths = 10_000
				require.NoError(t, f.submitReceipt(receipt))
			}
			f.crashIssuer()
			f.runTicks(traffic.TicksPerEpoch)
			lossMs := f.issuer.receipts.listBatches()[0].Claims[0].LossMs
			require.InDelta(t, rules.WithholdingMultiplier*testEpochLength.Milliseconds()/100, lossMs, 1, "weights %v, change at tick %d", weights, changeTick)
		}
	}
}
