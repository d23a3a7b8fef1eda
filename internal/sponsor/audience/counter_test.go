package audience_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/audience/audiencetest"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

var schedule = protocol.EpochSchedule{LaunchTime: 1, Length: 10 * time.Minute}

// getReport returns the audience of stream after a tick. The figures that it marks as reported make every report due.
func getReport(s *audiencetest.Sponsor, stream protocol.StreamID) *apiv1.Audience {
	s.RunTick(s.Routes, s.Now)
	s.MarkReported([]*apiv1.Audience{{StreamId: uint32(stream), UnweightedCount: math.MaxUint32}})
	for _, report := range s.ListDueReports(1, s.Routes) {
		if report.StreamId == uint32(stream) {
			return report
		}
	}
	return nil
}

func countSubscribers(s *audiencetest.Sponsor, stream protocol.StreamID) (total uint32) {
	for _, count := range getReport(s, stream).GetSubscriberCounts() {
		total += count
	}
	return total
}

// measureLoads returns stream 1's load, and the changes since the last call.
func measureLoads(s *audiencetest.Sponsor) (withholding.StreamLoad, []withholding.LoadChange) {
	tick, loads, _ := s.MeasureLoads(audience.Routes{1: s.Routes[1]}, nil, 1, s.Now)
	return loads[0], tick.Changes
}

func sumBilled(s *audiencetest.Sponsor) (count float64) {
	load, _ := measureLoads(s)
	for _, position := range load.Positions {
		count += position.BilledCount
	}
	return count
}

func claimTime(s *audiencetest.Sponsor, subscriber *audiencetest.Subscriber, duration time.Duration) (time.Duration, error) {
	receipt := &apiv1.WithholdingReceipt{Ticket: subscriber.Ticket, Epoch: uint64(schedule.GetEpoch(s.Now)), DurationMs: duration.Milliseconds()}
	_, err := s.ClaimTime(receipt, subscriber.Key, schedule, s.Now)
	return time.Duration(receipt.DurationMs) * time.Millisecond, err
}

func TestSubscriptionCountsOnceAtAnyIssuerUntilItEnds(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	moving := s.AddSubscribers(15, 1, 0)[0]
	slot, other := moving.Ticket.Slot, s.NewIssuer()
	s.Now = s.Now.Add(audiencetest.CountedDuration - time.Second)
	require.EqualValues(t, slot, other.SignGrant(moving).Slot)
	renewal := other.SendEvents()
	require.EqualValues(t, 15, countSubscribers(s, 1))
	s.Now = s.Now.Add(time.Second)
	require.EqualValues(t, 1, countSubscribers(s, 1))
	for range 2 {
		s.Release(moving)
		s.CountTicketEvents(renewal, s.Routes) // The issuer repeats a request whose answer was lost.
		require.Zero(t, countSubscribers(s, 1))
	}
}

func TestOnlyTheKeyHolderChangesASubscriptionsAccount(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	victim, impostor := s.AddSubscribers(1, 1, 10)[0], s.NewSubscriber(1, 0)
	impostor.Key, s.Now = victim.Key, s.Now+10
	s.Subscribe(impostor)
	_, err := claimTime(s, victim, time.Millisecond)
	require.NoError(t, err)
	victim.Account, victim.WithholdingLimit, s.Now = impostor.Account, 0, s.Now+10
	s.Subscribe(victim)
	_, err = claimTime(s, victim, time.Millisecond)
	require.ErrorContains(t, err, "no covered ticket of a billed account")
}

func TestSubscribersThatNeverReleaseDoNotLockTheirAccountOut(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	subscribe := func() protocol.Timestamp {
		subscriber := s.NewSubscriber(1, 0)
		subscriber.Account = 1
		return s.Subscribe(subscriber).BlockedUntil
	}
	for range 16 * audiencetest.MaxAccountSubscriptions {
		require.Zero(t, subscribe())
	}
	require.EqualValues(t, audiencetest.MaxAccountSubscriptions, countSubscribers(s, 1))
	blockedUntil := subscribe()
	require.Equal(t, s.Now.Add(audiencetest.CountedDuration/64), blockedUntil)
	s.Now = blockedUntil
	require.Zero(t, subscribe())
}

func TestAccountCannotAccumulateSubscriptionsByRenewingThem(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	var held []*audiencetest.Subscriber
	for range 10 {
		s.Now = s.Now.Add(audiencetest.CountedDuration / 2)
		for _, subscriber := range held {
			require.False(t, s.Subscribe(subscriber).IsBestEffort)
		}
		for {
			subscriber := s.NewSubscriber(1, 0)
			if subscriber.Account = 1; s.Subscribe(subscriber).BlockedUntil != 0 {
				break
			}
			held = append(held, subscriber)
		}
	}
	require.Len(t, held, 32*audiencetest.MaxAccountSubscriptions)
	s.Now = s.Now.Add(audiencetest.CountedDuration)
	s.RunTick(s.Routes, s.Now)
	held[0].Ticket = nil
	require.Zero(t, s.Subscribe(held[0]).BlockedUntil)
}

func TestFreeAccountsDoNotSetWeightsWhereTheSponsorBills(t *testing.T) {
	s := audiencetest.NewSponsor(3, 0)
	s.AddSubscribers(10_000, 1, 0)
	require.EqualValues(t, 10_000, countSubscribers(s, 1))
	for stream := range s.Routes {
		s.AddSubscribers(50, stream, 10)
	}
	require.EqualValues(t, 50, countSubscribers(s, 1))
	require.InDelta(t, 1, s.Subscribe(s.NewSubscriber(2, 10)).ReportProbability, 1e-9)
	require.Zero(t, s.Subscribe(s.NewSubscriber(1, 0)).ReportProbability)
}

func TestNewCounterDoesNotInflateAnAudience(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	subscribers := s.AddSubscribers(15, 1, 0)
	s.RestartCounter(&apiv1.Stream{Id: 1, SubscriberCounts: getReport(s, 1).SubscriberCounts})
	s.Now = s.Now.Add(time.Minute)
	s.Subscribe(subscribers[0])
	require.EqualValues(t, 15, countSubscribers(s, 1))
	s.AddSubscribers(2, 1, 0)
	for range 2 {
		s.Release(subscribers[1])
	}
	require.EqualValues(t, 16, countSubscribers(s, 1))
	s.Now = s.Now.Add(audiencetest.CountedDuration - time.Second)
	require.EqualValues(t, 3, countSubscribers(s, 1))
}

func TestTicketEventsBeforeTheLedgersCountsAreCountedOnce(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	subscribers := s.AddSubscribers(15, 1, 0)
	reported := &apiv1.Stream{Id: 1, SubscriberCounts: getReport(s, 1).SubscriberCounts}
	s.SetCounting(false, s.Now)
	s.SetCounting(true, s.Now)
	s.Subscribe(subscribers[0])
	s.AddSubscribers(2, 1, 0)
	require.Nil(t, getReport(s, 1))
	s.SetReported([]*apiv1.Stream{reported}, s.Routes)
	require.EqualValues(t, 17, countSubscribers(s, 1))
}

func TestNewRelayCountKeepsTheInheritedAudience(t *testing.T) {
	for _, reportedCounts := range [][]uint32{{20, 20, 20, 20, 20}, {16, 16, 17, 17, 17, 17}} {
		s := audiencetest.NewSponsor(1, 0)
		s.RestartCounter(&apiv1.Stream{Id: 1, SubscriberCounts: reportedCounts})
		s.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: 6}) })
		require.EqualValues(t, 100, countSubscribers(s, 1))
	}
}

func TestRestartKeepsTheBilledCountOfInheritedSubscribers(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	s.RestartCounter(&apiv1.Stream{Id: 1, SubscriberCounts: []uint32{8, 0, 0, 0, 0}})
	require.InDelta(t, 8, sumBilled(s), 0, "without the log any of them may be billed")
	s.SetPreviousLoads([]withholding.StreamLoad{{Stream: 1, Positions: []withholding.PositionLoad{{Relay: 1, SubscriberCount: 8, BilledCount: 1}}}})
	for _, withholdingLimit := range []float64{0, 10, 0} {
		subscriber := s.NewSubscriber(1, withholdingLimit)
		subscriber.Ticket = &apiv1.Ticket{RelayId: 1, ExpiresAtMs: 1000}
		s.Subscribe(subscriber)
		s.RunTick(s.Routes, s.Now)
		require.InDelta(t, 1, sumBilled(s), 0)
	}
}

func TestStandbyReportsNothingAndWeighsAllSubscribersAsBilled(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	s.AddSubscribers(10, 1, 0)
	s.MarkReported([]*apiv1.Audience{getReport(s, 1)})
	s.SetCounting(false, s.Now)
	s.AddSubscribers(100, 1, 0)
	s.RunTick(s.Routes, s.Now)
	require.Empty(t, s.ListDueReports(1, s.Routes))
	require.InDelta(t, 10, sumBilled(s), 0)
	require.InDelta(t, 2, s.GetDeliveries(1), 0)
}

func TestBilledSubscriptionClaimsItsCoveredTimeOnce(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	free, billed := s.AddSubscribers(1, 1, 0)[0], s.AddSubscribers(1, 1, 10)[0]
	s.Now += 200
	_, err := claimTime(s, free, time.Second)
	require.ErrorContains(t, err, "no covered ticket of a billed account")
	duration, err := claimTime(s, billed, time.Second)
	require.NoError(t, err)
	require.Equal(t, 200*time.Millisecond, duration)
	s.Subscribe(billed)
	_, err = claimTime(s, billed, time.Second)
	require.ErrorContains(t, err, "no unclaimed time")

	s.Now = s.Now.Add(audiencetest.CountedDuration + time.Minute)
	s.RunTick(s.Routes, s.Now)
	_, err = claimTime(s, billed, time.Second)
	require.ErrorIs(t, err, audience.ErrUnknownSubscriber)
	s.Subscribe(billed)
	_, err = claimTime(s, billed, time.Second)
	require.ErrorContains(t, err, "had a best-effort ticket")
	s.Now = s.Now.Add(schedule.Length)
	_, err = claimTime(s, billed, time.Second)
	require.NoError(t, err)
}

func TestOnlyDrawnAccountsMaySendReceipts(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	s.AddSubscribers(1000, 1, 1000)
	s.SetReported([]*apiv1.Stream{{Id: 1, MessagesPerEpoch: 10}}, s.Routes)
	s.RunTick(s.Routes, s.Now)
	s.Now += 1000
	for draw, hasRight := range map[float64]bool{0.01: true, 0.99: false} {
		subscriber := s.NewSubscriber(1, 1000)
		subscriber.ReceiptDraw = draw
		require.Equal(t, hasRight, s.Subscribe(subscriber).MinReceiptProbability > 0)
		_, err := claimTime(s, subscriber, time.Millisecond)
		require.Equal(t, hasRight, err == nil, err)
	}
}

func TestReportsStateTheShareOfPayThatLimitsCover(t *testing.T) {
	s := audiencetest.NewSponsor(3, 0)
	s.AddSubscribers(10, 1, 0)
	s.AddSubscribers(10, 2, 25)
	s.AddSubscribers(90, 2, 0)
	s.AddSubscribers(10, 3, 500)
	for stream, expectedPercent := range map[protocol.StreamID]uint32{1: 0, 2: 25, 3: 100} {
		require.Equal(t, expectedPercent, getReport(s, stream).CoveredPercent)
	}
}

func TestFreeAccountsAtOneRelayLeaveTheOthersWeights(t *testing.T) {
	s := audiencetest.NewSponsor(3, 0)
	for stream := range s.Routes {
		s.AddSubscribers(50, stream, 10)
		s.AddSubscribers(50, stream, 0)
	}
	for range 5000 {
		subscriber := s.NewSubscriber(1, 0)
		subscriber.KeyedSlot = 0
		s.Subscribe(subscriber)
	}
	require.Equal(t, []uint32{33, 20, 20, 20, 20}, getReport(s, 1).SubscriberCounts)
}

func TestChosenPrimariesCountOnlyWithinChance(t *testing.T) {
	for _, withholdingLimit := range []float64{0, 10} {
		s := audiencetest.NewSponsor(1, 0)
		s.AddSubscribers(50, 1, withholdingLimit)
		for range 1000 {
			drawn, carried := s.NewSubscriber(1, withholdingLimit), s.NewSubscriber(1, withholdingLimit)
			drawn.KeyedSlot, carried.Ticket = 0, &apiv1.Ticket{Slot: 0}
			s.Subscribe(drawn)
			s.Subscribe(carried)
		}
		require.Equal(t, []uint32{23, 10, 10, 10, 10}, getReport(s, 1).SubscriberCounts)
	}
}

func TestAudienceOfTheOnlyWebSocketRelayCountsInFull(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	s.Routes[1].Relays[2].WebsocketUrl = "wss://relay.example"
	for range 1000 {
		subscriber := s.NewSubscriber(1, 0)
		subscriber.UsesWebSocket = true
		s.Subscribe(subscriber)
	}
	require.Equal(t, []uint32{0, 0, 1000, 0, 0}, getReport(s, 1).SubscriberCounts)
}

func TestOneAccountsSubscriptionsDoNotDiluteTheOthers(t *testing.T) {
	subscribe := func(s *audiencetest.Sponsor, stream protocol.StreamID, account audience.AccountID, lifetime time.Duration) *audiencetest.Subscriber {
		subscriber := s.NewSubscriber(stream, 1000)
		subscriber.Account, subscriber.Lifetime = account, lifetime
		s.Subscribe(subscriber)
		return subscriber
	}
	for name, addSubscriptions := range map[string]func(*audiencetest.Sponsor){
		"idle on every stream": func(s *audiencetest.Sponsor) {
			for stream := range s.Routes {
				subscribe(s, stream, 0, time.Hour)
			}
		},
		"moving between streams": func(s *audiencetest.Sponsor) {
			for stream := range s.Routes {
				if subscriber := subscribe(s, stream, 0, time.Hour); stream != 1 {
					s.Release(subscriber)
				}
			}
		},
		"with an expiring token": func(s *audiencetest.Sponsor) { subscribe(s, 1, 0, 5*time.Second) },
	} {
		s := audiencetest.NewSponsor(40, 0)
		for stream := range s.Routes {
			subscribe(s, stream, audience.AccountID(stream), time.Hour)
		}
		s.RunTick(s.Routes, s.Now)
		addSubscriptions(s)
		require.InDelta(t, 1, sumBilled(s), 0.06, name)
		s.RunTick(s.Routes, s.Now)
		require.InDelta(t, 1, sumBilled(s), 0.06, name)
	}
}

func TestSubscriptionsBetweenTwoTicksDoNotRaiseThePeakLoad(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	counted, brief := s.AddSubscribers(1, 1, 1000)[0], s.NewSubscriber(1, 1000)
	s.RunTick(s.Routes, s.Now)
	_, changes := measureLoads(s)
	require.Len(t, changes, 1)
	for _, subscriber := range []*audiencetest.Subscriber{brief, brief, counted, s.NewSubscriber(1, 0)} {
		s.Now++
		s.Subscribe(subscriber)
	}
	s.Release(brief)
	s.RunTick(s.Routes, s.Now)
	_, changes = measureLoads(s)
	require.Empty(t, changes)
}

func TestReplacedSubscriptionsOfOneAccountShareItsWeight(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	s.AddSubscribers(3, 1, 1000)
	for _, lifetime := range []time.Duration{100 * time.Millisecond, time.Second} {
		measureLoads(s)
		for range 4 {
			subscriber := s.NewSubscriber(1, 1000)
			subscriber.Account, subscriber.Lifetime, subscriber.AccessDuration = 0, lifetime, time.Hour
			s.Subscribe(subscriber)
		}
		s.RunTick(s.Routes, s.Now.Add(lifetime/2))
	}
	var overlapWeight float64
	_, changes := measureLoads(s)
	for _, change := range changes {
		overlapWeight += math.Abs(change.BilledCount)
	}
	require.InDelta(t, 2, overlapWeight, 1e-9, "twice the median account's")
}
