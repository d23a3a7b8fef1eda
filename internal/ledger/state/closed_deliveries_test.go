package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// auditSpender plays the publisher, the issuer and the sentinel of a sponsor with one stream. Both have the same ID.
type auditSpender struct {
	id                 uint32
	service, publisher identity.PrivateKey
	subscriberCount    uint32
	spentCount         int64
}

// launchTwoSponsors returns the spenders of sponsors 1 and 2. The second, whose key is the admin's, has twenty times the traffic.
func launchTwoSponsors(network *statetest.Network) (small, large *auditSpender) {
	small = &auditSpender{id: 1, service: service, publisher: publisher, subscriberCount: 100}
	large = &auditSpender{id: 2, service: statetest.DeriveKey("large service"), publisher: statetest.DeriveKey("large publisher"), subscriberCount: 2000}
	network.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: admin.Public().Bytes(), Name: "large"})
	for key, spender := range map[*identity.PrivateKey]*auditSpender{&sponsor: small, &admin: large} {
		network.MustSubmit(*key, &apiv1.SponsorServices{
			ServiceKey: spender.service.Public().Bytes(), IssuerAddresses: []string{"127.0.0.1:7003"}, SentinelAddresses: []string{"127.0.0.1:7005"},
		})
	}
	populateAndLaunch(network, 3, newOrder("prices", 3, 1000, 1<<30))
	order := newOrder("final", 3, 20_000, 1<<30)
	order.Settings.PublisherKey = large.publisher.Public().Bytes()
	network.MustSubmit(admin, &apiv1.CreateStreams{Streams: []*apiv1.StreamOrder{order}})
	return small, large
}

// spendAllowance reports the stream's traffic, and charges all that the sponsor may spend.
func (s *auditSpender) spendAllowance(network *statetest.Network) {
	counts := []uint32{s.subscriberCount, s.subscriberCount, s.subscriberCount}
	network.MustSubmit(s.publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{s.id}, MessagesPerEpoch: []uint64{10_000}})
	network.MustSubmit(s.service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: s.id, SubscriberCounts: counts}}})
	count := max(0, network.GetAuditAllowance(protocol.SponsorID(s.id)).Balance)
	network.MustSubmit(s.service, &apiv1.ChargeAuditBudget{MessageCount: uint64(count), IsSentinel: true})
	s.spentCount += count
}

// runSpenders returns what the first of spenders has spent in each epoch.
func runSpenders(network *statetest.Network, epochCount int, spenders ...*auditSpender) (spentCounts []int64) {
	for range epochCount {
		spenders[0].spentCount = 0
		for range 20 {
			for _, spender := range spenders {
				spender.spendAllowance(network)
			}
			network.AdvanceTime(epochLength / 20)
		}
		spentCounts = append(spentCounts, spenders[0].spentCount)
	}
	return spentCounts
}

func TestClosureLeavesAnotherSponsorItsAuditAllowance(t *testing.T) {
	requireFixedByRules(t, 5, func(t *testing.T, network *statetest.Network) bool {
		small, large := launchTwoSponsors(network)
		runSpenders(network, 6, small, large)
		network.MustSubmit(admin, &apiv1.CloseStream{StreamId: 2})
		network.AdvanceRound()
		spentCounts, capacity := runSpenders(network, 3, small), network.GetAuditAllowance(1).Capacity
		t.Logf("capacity %d, spent %v", capacity, spentCounts)
		require.LessOrEqual(t, spentCounts[0]+spentCounts[1]+spentCounts[2], 3*capacity)
		return min(spentCounts[0], spentCounts[1], spentCounts[2]) > capacity/2
	})
}

func TestClosureOfANewStreamErasesNoAuditCharges(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	small, large := launchTwoSponsors(network)
	runSpenders(network, 6, small)
	small.spendAllowance(network)
	before := network.GetAuditAllowance(1)
	large.spendAllowance(network)
	network.MustSubmit(admin, &apiv1.CloseStream{StreamId: 2})
	require.LessOrEqual(t, network.GetAuditAllowance(1).Balance, before.Balance)
}
