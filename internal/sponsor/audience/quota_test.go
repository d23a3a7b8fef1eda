package audience_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/audience/audiencetest"
)

// sharedRelays is a ledger with five relays of capacity 100, and sponsors that each have one stream on all of them.
type sharedRelays struct {
	t        *testing.T
	ledger   *statetest.Network
	sponsors []*sharingSponsor
}

// sharingSponsor knows its stream as stream 1.
type sharingSponsor struct {
	*audiencetest.Sponsor
	id          protocol.SponsorID
	key         identity.PrivateKey
	streamID    uint32
	subscribers []*audiencetest.Subscriber
}

func newSharedRelays(t *testing.T, pays ...uint64) *sharedRelays {
	r := &sharedRelays{t: t, ledger: statetest.NewNetwork(t, 10*time.Minute)}
	for range 5 {
		join := r.ledger.NewJoin(100_000)
		join.Capacity = 100
		r.ledger.MustSubmit(statetest.Owner, join)
	}
	for index, pay := range pays {
		s, order := &sharingSponsor{Sponsor: audiencetest.NewSponsor(1, 100), key: statetest.DeriveKey(fmt.Sprint("sharing ", index))}, statetest.NewOrder("quotes", 5, pay, 1<<30)
		order.Settings.PublisherKey = s.key.Public().Bytes()
		r.ledger.MustSubmit(statetest.Owner, &apiv1.Transfer{RecipientKey: s.key.Public().Bytes(), RecipientChecked: true, Amount: 1 << 31})
		s.id = protocol.SponsorID(r.ledger.MustSubmit(statetest.Admin, &apiv1.AdmitSponsor{SponsorKey: s.key.Public().Bytes(), Name: fmt.Sprint("sharing", index)})[0])
		r.ledger.MustSubmit(s.key, &apiv1.SponsorServices{ServiceKey: s.key.Public().Bytes(), IssuerAddresses: []string{"127.0.0.1:7005"}})
		s.streamID = uint32(r.ledger.MustSubmit(s.key, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{order}})[0])
		r.sponsors = append(r.sponsors, s)
	}
	r.ledger.Launch()
	r.ledger.AdvanceRound()
	r.runTick()
	return r
}

// runTick reports every audience and reads every quota.
func (r *sharedRelays) runTick() {
	for _, s := range r.sponsors {
		s.RunTick(s.Routes, s.Now)
		due := s.ListDueReports(1, s.Routes)
		s.MarkReported(due)
		for _, report := range due {
			report.StreamId = s.streamID
		}
		r.ledger.MustSubmit(s.key, &apiv1.ReportAudiences{Audiences: due})
	}
	for _, s := range r.sponsors {
		s.SetQuotas(figures.ListQuotas(r.ledger.State, &apiv1.ListQuotasRequest{SponsorId: uint32(s.id)}).GetQuotas(), false)
	}
}

// countCovered returns each sponsor's covered subscribers at relay 1, and requires that no relay is liable for more than 75.
func (r *sharedRelays) countCovered() (counts []int) {
	var sums [7]int
	for _, s := range r.sponsors {
		covered := countCovered(s.Sponsor, s.subscribers)
		for relay, count := range covered {
			sums[relay] += count
			require.LessOrEqual(r.t, sums[relay], 75, "relay %d", relay)
		}
		counts = append(counts, covered[1])
	}
	return counts
}

func (r *sharedRelays) renewAll() {
	for _, s := range r.sponsors {
		s.Now++
		for _, subscriber := range s.subscribers {
			s.Subscribe(subscriber)
		}
		r.runTick()
		r.countCovered()
	}
}

func TestSponsorsTogetherKeepToARelaysCapacity(t *testing.T) {
	r := newSharedRelays(t, 1000, 2000)
	for _, s := range r.sponsors {
		s.subscribers = s.AddSubscribers(500, 1, 1000)
	}
	require.Equal(t, []int{25, 50}, r.countCovered())
}

func TestQuotaFollowsDemandAndWaitsForAnotherSponsorsTickets(t *testing.T) {
	for name, withholdingLimit := range map[string]float64{"billed": 1000, "free": 0} {
		t.Run(name, func(t *testing.T) {
			r := newSharedRelays(t, 1000, 4000)
			first, second := r.sponsors[0], r.sponsors[1]
			first.subscribers = append(first.AddSubscribers(5, 1, 1000), first.AddSubscribers(495, 1, withholdingLimit)...)
			r.runTick()
			r.renewAll()
			require.GreaterOrEqual(t, r.countCovered()[0], 50, "the second sponsor's share is idle")

			second.subscribers = second.AddSubscribers(500, 1, 1000)
			r.runTick()
			second.subscribers = append(second.subscribers, second.AddSubscribers(500, 1, 1000)...)
			r.countCovered()
			for range 2 {
				r.renewAll()
			}
			require.Equal(t, []int{15, 60}, r.countCovered())
		})
	}
}

func TestQuotaPagesCoverEverySharedRelayOnce(t *testing.T) {
	r := newSharedRelays(t, 1000, 1000)
	r.ledger.JoinRelays(25, 100_000)
	for _, s := range r.sponsors {
		var orders []*apiv1.StreamOrder
		for index := range 500 {
			orders = append(orders, statetest.NewOrder(fmt.Sprint("stream", index), 30, 3000, 10_000))
			orders[index].Settings.PublisherKey = s.key.Public().Bytes()
		}
		r.ledger.MustSubmit(s.key, &apiv1.CreateStreams{Streams: orders})
	}
	r.ledger.AdvanceEpochs(1)
	request := &apiv1.ListQuotasRequest{SponsorId: uint32(r.sponsors[0].id)}
	first := figures.ListQuotas(r.ledger.State, request)
	request.FirstRelayId = first.NextRelayId
	second := figures.ListQuotas(r.ledger.State, request)
	require.Zero(t, second.NextRelayId)
	require.Len(t, slices.Concat(first.Quotas, second.Quotas), 30)
}

func TestNewCounterKeepsUnweightedSubscribersInTheQuota(t *testing.T) {
	s := audiencetest.NewSponsor(2, 8)
	subscribers := slices.Concat(s.AddSubscribers(2, 1, 1000), s.AddSubscribers(18, 2, 0))
	s.RunTick(s.Routes, s.Now)
	var records []*apiv1.Stream
	for _, report := range s.ListDueReports(1, s.Routes) {
		records = append(records, &apiv1.Stream{
			Id: report.StreamId, SubscriberCounts: report.SubscriberCounts, UnweightedCoveredCounts: report.UnweightedCoveredCounts, UnweightedSubscriberCount: report.UnweightedCount,
		})
	}
	require.NotEmpty(t, records[1].UnweightedCoveredCounts)
	s.RestartCounter(records...)
	s.RunTick(s.Routes, s.Now)
	for _, report := range s.ListDueReports(1, s.Routes) {
		require.NotEqualValues(t, 2, report.StreamId, "the ledger's audience of stream 2 is unchanged")
	}
	s.Now++
	for _, subscriber := range subscribers[:12] { // A renewal replaces an inherited subscription.
		s.Subscribe(subscriber)
	}
	s.RunTick(s.Routes, s.Now)
	subscribers = append(subscribers, s.AddSubscribers(20, 1, 1000)...)
	require.Len(t, slices.DeleteFunc(subscribers, func(subscriber *audiencetest.Subscriber) bool { return subscriber.Ticket.BestEffort }), 30)
}
