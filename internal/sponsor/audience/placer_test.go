package audience_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/audience/audiencetest"
)

// countCovered returns, by relay ID, the subscribers for which a relay of the current route is liable.
func countCovered(s *audiencetest.Sponsor, subscribers []*audiencetest.Subscriber) (counts [7]int) {
	for _, subscriber := range subscribers {
		if !subscriber.Ticket.BestEffort {
			counts[audience.FindLiableRelay(s.Routes[subscriber.Stream], protocol.Slot(subscriber.Ticket.Slot), false)]++
		}
	}
	return counts
}

func TestOtherAccountsTicketsDoNotMoveAPrimary(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	for range 2000 {
		subscriber := s.NewSubscriber(1, 0)
		subscriber.KeyedSlot = 3
		require.EqualValues(t, 4, s.Subscribe(subscriber).Holder)
	}
}

func TestSubscribersPastTheQuotaAreBestEffortWithoutRightsOrWeight(t *testing.T) {
	s := audiencetest.NewSponsor(1, 100)
	subscribers := s.AddSubscribers(1000, 1, 10)
	require.Equal(t, [7]int{0, 75, 75, 75, 75, 75}, countCovered(s, subscribers))
	require.EqualValues(t, 375, countSubscribers(s, 1))
	require.EqualValues(t, 625, getReport(s, 1).UnweightedCount)
	last := subscribers[999]
	s.Now += 1000
	_, err := claimTime(s, last, time.Second)
	require.ErrorContains(t, err, "no covered ticket")
	slot := protocol.Slot(last.Ticket.Slot)
	require.Equal(t, audience.Placement{Slot: slot, DrawnSlot: slot, Holder: 1, LiableRelay: 1, IsBestEffort: true}, s.Subscribe(last))

	s.Now = s.Now.Add(audiencetest.CountedDuration - time.Second)
	s.RunTick(s.Routes, s.Now)
	require.False(t, s.Subscribe(last).IsBestEffort, "the others have expired")
}

func TestFreeAccountsLeaveRoomToBilledOnes(t *testing.T) {
	s := audiencetest.NewSponsor(1, 100)
	s.AddSubscribers(1, 1, 10)
	countAdmitted := func(withholdingLimit float64) (coveredCount int) {
		for range 500 {
			subscriber := s.NewSubscriber(1, withholdingLimit)
			if !s.Subscribe(subscriber).IsBestEffort {
				coveredCount++
			}
			s.Release(subscriber) // A relay still accepts a released ticket.
			s.RunTick(s.Routes, s.Now)
		}
		return coveredCount
	}
	require.Equal(t, 249, countAdmitted(0))
	require.Equal(t, 125, countAdmitted(10))
}

func TestIssuersFillTheQuotaWhicheverOfThemRun(t *testing.T) {
	const issuerCount = 8
	for _, runningCount := range []int{1, issuerCount / 2, issuerCount} {
		for _, joinsPerExchange := range []int{1, 1000} {
			s := audiencetest.NewSponsor(1, 100)
			s.Routes[1].IssuerAddresses = make([]string, issuerCount)
			var issuers []*audiencetest.Issuer
			for range runningCount {
				issuers = append(issuers, s.NewIssuer())
			}
			var subscribers []*audiencetest.Subscriber
			for len(subscribers) < 40_000 {
				for _, issuer := range issuers {
					for range joinsPerExchange {
						subscribers = append(subscribers, s.NewSubscriber(1, 0))
						issuer.SignGrant(subscribers[len(subscribers)-1])
					}
				}
				for _, issuer := range issuers {
					issuer.SendEvents()
				}
			}
			counts := countCovered(s, subscribers)
			require.GreaterOrEqual(t, slices.Min(counts[1:6]), 75, "%d issuers, %d joins", runningCount, joinsPerExchange)
			require.LessOrEqual(t, slices.Max(counts[1:6]), 100, "%d issuers, %d joins", runningCount, joinsPerExchange)
		}
	}
}

func TestIssuerWithoutTheCounterCoversOnlyItsPartOfTheRoom(t *testing.T) {
	s := audiencetest.NewSponsor(1, 100)
	s.Routes[1].IssuerAddresses = make([]string, 3)
	subscribers := make([]*audiencetest.Subscriber, 1000)
	for index := range subscribers {
		subscribers[index] = s.NewSubscriber(1, 0)
		s.SignGrant(subscribers[index])
	}
	require.Equal(t, [7]int{0, 15, 15, 15, 15, 15}, countCovered(s, subscribers))
	require.True(t, audience.NewPlacer().PlaceGrant(audience.Request{Route: s.Routes[1], IsUncounted: true}).IsBestEffort)
}

func TestEarlierTicketsDoNotExceedTheQuota(t *testing.T) {
	s := audiencetest.NewSponsor(1, 100)
	subscribers := make([]*audiencetest.Subscriber, 200)
	for index := range subscribers {
		subscribers[index] = s.NewSubscriber(1, 0)
		subscribers[index].Ticket = &apiv1.Ticket{Slot: 0, RelayId: 1}
		s.Subscribe(subscribers[index])
	}
	require.Equal(t, 75, countCovered(s, subscribers)[1])
}

func TestVacancyMakesNoOtherRelayLiable(t *testing.T) {
	s := audiencetest.NewSponsor(1, 20)
	s.Routes[1].Relays[4].Capacity = 200
	subscribers, filled := s.AddSubscribers(160, 1, 1000), s.Routes[1]
	renewAll := func() [7]int {
		s.Now += 1000
		s.RunTick(s.Routes, s.Now)
		for _, subscriber := range subscribers {
			s.Subscribe(subscriber)
		}
		return countCovered(s, subscribers)
	}
	s.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays[4] = new(apiv1.RelayEndpoint) })
	require.Equal(t, [7]int{100, 15, 15, 15, 15}, renewAll())
	require.True(t, s.Subscribe(s.NewSubscriber(1, 1000)).IsBestEffort)
	s.Routes[1] = filled
	require.Equal(t, [7]int{0, 15, 15, 15, 15, 100}, renewAll())
}

func TestStreamWithoutRelaysCoversItsSubscribers(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	s.Routes[1].Relays = []*apiv1.RelayEndpoint{{}, {}}
	s.AddSubscribers(2, 1, 0)
	require.EqualValues(t, 2, countSubscribers(s, 1))
}

func TestRenewalsAfterARouteChangeKeepToTheQuota(t *testing.T) {
	for name, changeRoute := range map[string]func(*apiv1.StreamRoute){
		"smaller successor": func(route *apiv1.StreamRoute) { route.Relays[0] = &apiv1.RelayEndpoint{RelayId: 6, Capacity: 40} },
		"new relay count": func(route *apiv1.StreamRoute) {
			route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: 6, Capacity: 40})
		},
	} {
		for _, renewalsPerTick := range []int{1, 100, 1000} {
			s := audiencetest.NewSponsor(1, 0)
			s.Routes[1].Relays[4].Capacity = 40
			subscribers := s.AddSubscribers(600, 1, 0)
			s.RunTick(s.Routes, s.Now)
			s.ChangeRoute(1, changeRoute)
			for index, subscriber := range subscribers {
				if s.Now++; s.Subscribe(subscriber).IsBestEffort || (index+1)%renewalsPerTick == 0 {
					s.RunTick(s.Routes, s.Now)
				}
			}
			counts := countCovered(s, subscribers)
			require.Subset(t, []int{29, 30}, counts[5:], "%s, %d renewals in a tick", name, renewalsPerTick) // A tick may count a renewal's own ticket against it.
			require.EqualValues(t, 600, countSubscribers(s, 1))
		}
	}
}

func TestRenewalsLeaveARelayWhoseQuotaHasShrunk(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	subscribers := s.AddSubscribers(500, 1, 0)
	s.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays[0].Capacity = 40 })
	for range 2 {
		s.Now += 1000
		s.RunTick(s.Routes, s.Now)
		for _, subscriber := range subscribers {
			require.False(t, s.Subscribe(subscriber).IsBestEffort)
		}
		require.Equal(t, 30, countCovered(s, subscribers)[1])
	}
}

func TestBrowserLeavesAPrimaryThatWithdrawsItsWebSocketURL(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	browser, relays := s.NewSubscriber(1, 0), s.Routes[1].Relays
	browser.UsesWebSocket, browser.KeyedSlot = true, 1
	relays[1].WebsocketUrl, relays[3].WebsocketUrl = "wss://two", "wss://four"
	require.EqualValues(t, 2, s.Subscribe(browser).LiableRelay)
	relays[1].WebsocketUrl = ""
	s.Now++
	require.EqualValues(t, 4, s.Subscribe(browser).LiableRelay)
	require.EqualValues(t, 1, countSubscribers(s, 1))
	relays[3].WebsocketUrl = ""
	require.Zero(t, s.Subscribe(browser).LiableRelay)
}

func TestBrowserOfAVacantPositionGetsAPrimaryWithAWebSocketURL(t *testing.T) {
	s := audiencetest.NewSponsor(1, 0)
	renewing, joining := s.NewSubscriber(1, 0), s.NewSubscriber(1, 0)
	renewing.UsesWebSocket, renewing.KeyedSlot, joining.UsesWebSocket, joining.KeyedSlot = true, 1, true, 1
	last := s.Routes[1].Relays[protocol.GetPositionOrder(1, 5)[4]]
	s.Routes[1].Relays[1].WebsocketUrl, last.WebsocketUrl = "wss://two", "wss://last"
	require.EqualValues(t, 2, s.Subscribe(renewing).LiableRelay)
	s.ChangeRoute(1, func(route *apiv1.StreamRoute) { route.Relays[1] = new(apiv1.RelayEndpoint) })
	s.Now++
	require.Zero(t, s.Subscribe(renewing).LiableRelay, "the vacant position keeps its subscribers")
	require.EqualValues(t, last.RelayId, s.Subscribe(joining).LiableRelay)
}

func TestExpiringTokenDoesNotShortenAuditTickets(t *testing.T) {
	s := audiencetest.NewSponsor(2, 0)
	for _, lifetime := range []time.Duration{time.Hour, 5 * time.Second} {
		subscriber := s.NewSubscriber(1, 0)
		subscriber.Lifetime = lifetime
		s.Subscribe(subscriber)
		require.Equal(t, time.Hour, s.Placer.GetAccessDuration(1))
		s.RunTick(s.Routes, s.Now)
		s.SendEvents(1, 2)
		require.Equal(t, time.Hour, s.Placer.GetAccessDuration(2), "a stream without subscribers")
	}
}

func TestStreamWithoutAReportedRateHasReportersOnABusyRelay(t *testing.T) {
	s := audiencetest.NewSponsor(2, 0)
	s.SetReported([]*apiv1.Stream{{Id: 1, MessagesPerEpoch: 1000}}, s.Routes)
	s.AddSubscribers(20_000, 1, 0)
	s.RunTick(s.Routes, s.Now)
	require.InDelta(t, 1, s.Subscribe(s.NewSubscriber(2, 0)).ReportProbability, 1e-9)
}

func TestReleasedFreeTicketsDoNotAccumulateReportRights(t *testing.T) {
	s, expectedRightCount := audiencetest.NewSponsor(1, 0), 0.0
	s.AddSubscribers(500, 1, 10)
	for index := range 5000 {
		if index%50 == 0 {
			s.RunTick(s.Routes, s.Now)
		}
		subscriber := s.NewSubscriber(1, 0)
		subscriber.KeyedSlot = 0
		expectedRightCount += s.Subscribe(subscriber).ReportProbability
		s.Release(subscriber)
	}
	require.Less(t, expectedRightCount, 500.0)
}
