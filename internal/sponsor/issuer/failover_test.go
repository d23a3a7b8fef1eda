package issuer

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/rules"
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

func TestNewHomeIssuerInheritsTheAudience(t *testing.T) {
	table, reader := newTestAudiences(t, 1, 0), new(trafficReader)
	list := &view.StreamList{Streams: []*apiv1.Stream{{Id: 1, SubscriberCounts: []uint32{20, 20, 20, 20, 20}}}}
	for _, c := range []struct {
		addresses     []string
		expectedCount uint32
	}{{[]string{"a:1", "b:1"}, 0}, {[]string{"a:1"}, 100}} {
		reader.applyTraffic(list, &routeTable{Snapshot: &view.Snapshot{
			Routes: table.routes, Sponsors: map[protocol.SponsorID]*apiv1.Sponsor{1: {Services: &apiv1.SponsorServices{IssuerAddresses: c.addresses}}},
		}}, table.audienceTable)
		require.Equal(t, c.expectedCount, table.countSubscribers(1, 0))
	}
}

func TestLateClaimsGetTheRestOfTheirAccountsLimit(t *testing.T) {
	for crashTick := range traffic.TicksPerEpoch {
		f := newClaimFixture(t)
		addBatch := func(id uint64) {
			require.NoError(t, f.issuer.receipts.addClaims(2, id, []*apiv1.AccountClaim{{AccountLimit: 150, RelayId: 1, OutageMs: 100, PayPerMs: 1}}))
		}
		addBatch(1 << 32)
		for f.issuer.receipts.limitedEpoch < 2 {
			f.runTicks(1)
		}
		for tick := range 2 * traffic.TicksPerEpoch {
			if tick == crashTick {
				f.crashIssuer()
			}
			if tick == 5 || tick == 10 {
				require.ErrorContains(t, f.issuer.receipts.addClaims(2, 1<<32, nil), "already submitted")
				addBatch(2 << 32)
			}
			f.runTicks(1)
		}
		batches := f.issuer.receipts.listBatches()
		require.EqualValues(t, 150, f.sumOutageMs(), "crash at tick %d", crashTick)
		require.EqualValues(t, 2, batches[1].Epoch)
		require.NotEqual(t, batches[0].BatchId, batches[1].BatchId)
	}
}

func TestRestartKeepsTheBilledCountOfInheritedSubscribers(t *testing.T) {
	f := newClaimFixture(t)
	reported := map[protocol.StreamID]reportedTraffic{1: {subscriberCounts: []uint32{8}}} // Seven of them are free.
	f.audiences.setReported(reported, nil)
	f.runTicks(2)
	f.crashIssuer()
	restarted := newTestAudiences(t, 1, 0)
	restarted.setReported(reported, []inheritedAudience{{restarted.routes[1], []uint32{8, 0, 0, 0, 0}}})
	countBilled := func() float64 {
		restarted.countSubscribers(1, f.now)
		load, _ := restarted.measureStreamLoad(restarted.routes[1], true)
		return load.Positions[0].BilledCount
	}
	require.InDelta(t, 8, countBilled(), 0, "without the log any of them may be billed")
	restarted.setPreviousLoads(f.issuer.receipts.takeLastLoggedTick(), f.now)
	for _, withholdingLimit := range []float64{0, 10, 0} {
		request := restarted.newRequest(1, withholdingLimit)
		request.previous, request.expiresAt = &apiv1.Ticket{}, 1<<50
		restarted.requireLease(request)
		require.InDelta(t, 1, countBilled(), 0)
	}
}

func TestReceiptThatTwoIssuersHaveStoredCountsOnce(t *testing.T) {
	weighReceipt := func() (*claimFixture, []*apiv1.AccountClaim) {
		f := newClaimFixture(t)
		f.runTicks(2*traffic.TicksPerEpoch + 2)
		receipt := f.newOutageReceipt(testEpochLength, 0)
		receipt.LossMillionths, receipt.LostMessageCount = 7000, 4
		require.NoError(t, f.submitReceipt(receipt))
		f.runTicks(traffic.TicksPerEpoch / 2)
		return f, f.issuer.receipts.claims[2]
	}
	for _, delayTicks := range []int{0, traffic.TicksPerEpoch / 2} { // The second copy arrives in time, and late.
		f, _ := weighReceipt()
		_, repeated := weighReceipt()
		f.runTicks(delayTicks)
		f.crashIssuer()
		require.NoError(t, f.issuer.receipts.addClaims(2, 2<<32, repeated))
		f.runTicks(2 * traffic.TicksPerEpoch)
		batches := f.issuer.receipts.listBatches()
		require.Len(t, batches, 1)
		require.EqualValues(t, 1, batches[0].Claims[0].ReceiptCount)
	}
}
