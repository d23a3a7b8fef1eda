package issuer

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/traffic"
	"github.com/streamjury/streamjury/internal/view"
)

// runClaimDeliveries weighs a claim of epoch 1 for an account of issuer 2 at each of three issuers, and returns their
// batches at the last tick at which the ledger accepts them. Issuer 2 takes claims from returnTick on.
func runClaimDeliveries(returnTick int) (batches []*apiv1.WithholdPay) {
	var tables [3]*receiptTable
	for index := range tables {
		tables[index] = newReceiptTable(&apiv1.Parameters{EpochMs: testEpochLength.Milliseconds()}, 10)
		tables[index].enableFailover(len(tables))
		tables[index].weighedClaims[1] = []*apiv1.AccountClaim{{Account: 2, AccountLimit: 150, RelayId: 1, OutageMs: 100, PayPerMs: 1}}
	}
	for tick := range (1 + rules.ReportEpochs) * traffic.TicksPerEpoch {
		running := tables[:2]
		if tick >= returnTick {
			running = tables[:]
		}
		for index, table := range running {
			dueEpoch := protocol.Epoch(max(0, tick-traffic.TicksPerEpoch/2) / traffic.TicksPerEpoch)
			table.advanceStages(dueEpoch, dueEpoch, index)
			for delivery, claims := range table.listDeliveries(len(tables)) {
				if delivery.issuerIndex < len(running) && tables[delivery.issuerIndex].addClaims(delivery.epoch, uint64(index+1), claims) == nil {
					table.removeDelivery(delivery)
				}
			}
		}
	}
	for _, table := range tables {
		batches = append(batches, table.listBatches()...)
	}
	return batches
}

func TestClaimsOutlastTheirAccountsIssuer(t *testing.T) {
	expectedID := runClaimDeliveries(0)[0].BatchId
	for returnTick := range 4 * traffic.TicksPerEpoch {
		batches := runClaimDeliveries(returnTick)
		require.NotEmpty(t, batches, "return at tick %d", returnTick)
		require.EqualValues(t, 150, batches[0].Claims[0].OutageMs, "return at tick %d", returnTick)
		for _, batch := range batches { // The ledger applies one batch for each ID.
			require.Equal(t, []uint64{1, expectedID}, []uint64{batch.Epoch, batch.BatchId}, "return at tick %d", returnTick)
		}
	}
}

func TestSubscriberThatReturnsToItsHomeIssuerStopsCounting(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	table.reported = map[protocol.StreamID]reportedTraffic{}
	request := table.newRequest(1, 10)
	request.previous, request.now, request.releasesAt = &apiv1.Ticket{}, 5, 200
	table.requireLease(request)
	request.now, request.releasesAt = 100, 300
	table.requireLease(request)
	require.EqualValues(t, 5, table.audiences[1].leases[request.subscriber].movedAt)
	require.EqualValues(t, 1, table.countSubscribers(1, 299))
	require.Zero(t, table.countSubscribers(1, 300))
}

func TestIssuerSeparatesItsReportFromTheOthers(t *testing.T) {
	reports := []*apiv1.IssuerAudience{{IssuerIndex: 0, SubscriberCounts: []uint32{30}}, {IssuerIndex: 1, SubscriberCounts: []uint32{100}}}
	for name, c := range map[string]struct {
		reports    []*apiv1.IssuerAudience
		totalCount uint32
		// expected holds each issuer's own count and that of the others.
		expected [2][2]uint32
	}{
		"only the home issuer": {nil, 100, [2][2]uint32{{0, 100}, {100, 0}}},
		"both":                 {reports, 130, [2][2]uint32{{30, 100}, {100, 30}}},
		"expired home report":  {reports, 100, [2][2]uint32{{30, 70}, {100, 30}}},
	} {
		for issuerIndex, expected := range c.expected {
			routes := routeTable{issuerIndex: issuerIndex, Snapshot: &view.Snapshot{
				Sponsors: map[protocol.SponsorID]*apiv1.Sponsor{1: {Services: &apiv1.SponsorServices{IssuerAddresses: []string{"a:1", "b:1"}}}},
			}}
			figures := routes.getReportedTraffic(&apiv1.Stream{Id: 1, SubscriberCounts: []uint32{c.totalCount}, IssuerAudiences: c.reports})
			require.Equal(t, expected, [2]uint32{getCount(figures.subscriberCounts, 0), figures.otherCounts[0]}, "%s, issuer %d", name, issuerIndex)
		}
	}
}
