package claims

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sponsor/audience/audiencetest"
)

// runBriefSubscription adds a subscription that starts after offset, is not served by relay 1 for duration, and ends.
func (f *claimFixture) runBriefSubscription(offset, duration time.Duration) {
	tickTime, brief := f.Now, *f
	f.Now = f.Now.Add(offset)
	brief.subscriber = f.addSubscriber()
	f.Now = f.Now.Add(duration)
	require.NoError(f.t, brief.submitOutage(duration, duration))
	f.Release(brief.subscriber)
	f.Now = tickTime
}

// addMedianAccounts returns a function that gives the accounts of addSubscriber a weight, through the limits of more
// accounts on other relays.
func (f *claimFixture) addMedianAccounts() (setWeight func(weight float64)) {
	f.Routes[2] = &apiv1.StreamRoute{StreamId: 2, Relays: []*apiv1.RelayEndpoint{{RelayId: 20}}}
	others := f.AddSubscribers(20, 2, testLimit)
	return func(weight float64) {
		f.Now++
		for _, other := range others {
			other.WithholdingLimit, other.Lifetime = 2*testLimit/weight, 1000*time.Hour
			f.Subscribe(other)
		}
	}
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
		setWeight := f.addMedianAccounts()
		setWeight(c.firstWeight)
		f.runTicks(traffic.TicksPerEpoch - 1 + 10)
		setWeight(c.lastWeight)
		f.runTicks(12)
		setWeight(c.laterWeight)
		f.runTicks(1)
		sender, err := f.ClaimTime(f.newOutageReceipt(time.Minute, time.Second), f.subscriber.Key, f.store.getSchedule(1), f.Now)
		require.NoError(t, err)
		require.InDelta(t, c.expectedWeight, sender.BilledCount, 1e-6, "%+v", c)
	}
}

func TestAudiencesThatOverlapBetweenTwoTicksClaimAnOutageOnce(t *testing.T) {
	const outageLength = 4 * time.Second
	// The first subscription ends 5 s after a tick. The second has the same outage if it starts before that, and otherwise its own.
	for startOffset, expectedMs := range map[time.Duration]uint64{time.Second: 4000, 6 * time.Second: 8000} {
		for _, variant := range []string{"release", "expiry", "renewal", "crash"} {
			f := newClaimFixture(t)
			f.runTicks(traffic.TicksPerEpoch * 3 / 2)
			tickTime, endTime := f.Now, f.Now.Add(5*time.Second)
			if variant == "expiry" {
				f.RestartCounter(testRates...)
				f.subscriber.Lifetime, f.subscriber.AccessDuration, f.Now = endTime.Sub(tickTime-1), time.Hour, tickTime-1
				f.Subscribe(f.subscriber)
				f.runTickAt(tickTime)
			}
			var second *audiencetest.Subscriber
			if f.Now = tickTime.Add(startOffset); f.Now < endTime {
				second = f.addSubscriber()
			}
			f.Now = endTime
			require.NoError(t, f.submitOutage(testEpochLength/2+5*time.Second, outageLength))
			if variant != "expiry" {
				f.Release(f.subscriber)
			}
			if f.Now = max(endTime, tickTime.Add(startOffset)); second == nil {
				second = f.addSubscriber()
			} else if variant == "renewal" {
				f.Subscribe(second)
			}
			f.subscriber, f.Now = second, tickTime
			f.runTicks(traffic.TicksPerEpoch / 2)
			if variant == "crash" {
				f.crashStore()
			}
			require.NoError(t, f.submitOutage(testEpochLength/2-startOffset, outageLength))
			f.runTicks(traffic.TicksPerEpoch)
			require.InDelta(t, expectedMs, f.sumOutageMs(), 1, "%s, start offset %s", variant, startOffset)
		}
	}
}

func TestChangedWeightsLeaveAnAudienceItsWholeClaim(t *testing.T) {
	for _, weights := range [][2]float64{{1, 0.2}, {0.2, 1}} {
		for _, changeTick := range []int{1, 10, traffic.TicksPerEpoch - 1} {
			f := newClaimFixture(t)
			subscribers, setWeights := []*audiencetest.Subscriber{f.subscriber}, f.addMedianAccounts()
			for range 7 {
				subscribers = append(subscribers, f.addSubscriber())
			}
			setWeights(weights[0])
			f.runTicks(traffic.TicksPerEpoch - 1 + changeTick)
			setWeights(weights[1])
			f.runTicks(traffic.TicksPerEpoch + 1 - changeTick)
			for _, f.subscriber = range subscribers {
				receipt := f.newOutageReceipt(testEpochLength, 0)
				receipt.LossMillionths = 10_000
				require.NoError(t, f.submitReceipt(receipt))
			}
			f.crashStore()
			f.runTicks(traffic.TicksPerEpoch)
			lossMs := f.store.ListBatches()[0].Claims[0].LossMs
			require.InDelta(t, rules.WithholdingMultiplier*testEpochLength.Milliseconds()/100, lossMs, 1, "weights %v, change at tick %d", weights, changeTick)
		}
	}
}
