package issuer

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/ticket"
)

func TestReceiptsWithholdTheirPartWithinTheAccountsLimit(t *testing.T) {
	table, routes := newReceiptTable(100), newTestAudiences(t, 2, 0).routes
	for _, billedCount := range []float64{5, 15} { // Each part is 100.
		table.recordAudience(7, routes[1], billedCount, math.MaxUint64)
		table.recordAudience(7, routes[2], billedCount, math.MaxUint64)
	}
	addReceipt := func(stream, relay uint32, holder lease, epochShare float64) error {
		return table.addReceipt(&apiv1.WithholdingReceipt{
			Ticket: &apiv1.Ticket{StreamId: stream}, Epoch: 7, RelayId: relay, LossMillionths: 750_000, OutageMillionths: 250_000,
		}, holder, epochShare)
	}
	generous, limited := lease{slot: 0, account: 1, withholdingLimit: 1000}, lease{slot: 1, account: 2, withholdingLimit: 40}
	require.NoError(t, addReceipt(1, 1, generous, 0.8))
	require.NoError(t, addReceipt(1, 2, limited, 1))
	require.NoError(t, addReceipt(2, 2, limited, 1))
	require.ErrorContains(t, addReceipt(1, 3, generous, 1), "not the subscription's primary")

	require.Empty(t, table.priceReceipts(6))
	claims := table.priceReceipts(7)[7]
	require.ErrorContains(t, addReceipt(1, 1, generous, 1), "takes no receipts")
	require.NoError(t, table.addClaims(7, claims))
	require.Equal(t, []*apiv1.WithholdingClaim{
		{RelayId: 1, LossAmount: 60, OutageAmount: 20, ReceiptCount: 1}, {RelayId: 2, LossAmount: 30, OutageAmount: 10, ReceiptCount: 2},
	}, table.limitClaims(7)[7])
	require.ErrorContains(t, table.addClaims(7, claims), "already submitted")
	require.Zero(t, table.claimCount)
}

func TestOneAccountsIdleSubscriptionsDoNotDiluteOthersParts(t *testing.T) {
	table, receipts := newTestAudiences(t, 40, 0), newReceiptTable(100)
	for stream := range table.routes {
		table.addSubscribers(1, stream, 1000)
		for range table.maxAccountLeases {
			idle := table.newRequest(stream, 1000)
			idle.account = 0
			table.requireLease(idle)
		}
	}
	request := table.newRequest(1, 1000)
	request.keyedSlot = 0
	table.requireLease(request)
	table.countSubscribers(1, 0)
	receipts.recordAudience(1, request.route, table.countBilled(request.route), math.MaxUint64)
	receipt := &apiv1.WithholdingReceipt{Ticket: &apiv1.Ticket{StreamId: 1}, Epoch: 1, RelayId: 1, DurationMs: 600, LossMillionths: 1_000_000}
	holder, _, err := table.claimTime(receipt, request.subscriber, 0, 600)
	require.NoError(t, err)
	require.NoError(t, receipts.addReceipt(receipt, holder, 1))
	require.InDelta(t, 490, receipts.priceReceipts(1)[1][0].GetLossAmount(), 10, "two subscriptions share a pay of 1,000")
}

func addHalfEpochOutage(table *receiptTable, epoch uint64) error {
	receipt := &apiv1.WithholdingReceipt{Ticket: &apiv1.Ticket{StreamId: 1}, Epoch: epoch, RelayId: 1, OutageMillionths: 500_000}
	return table.addReceipt(receipt, lease{withholdingLimit: 1e6}, 1)
}

func TestOutageCostsAtMostThePositionsFundedPayForThatTime(t *testing.T) {
	for deposit, expectedAmount := range map[uint64]uint64{5000: 100, 100: 10, 0: 0} {
		table := newReceiptTable(100)
		table.recordAudience(7, newTestAudiences(t, 1, 0).routes[1], 2, deposit)
		for range 2 { // One relay of five has both subscribers of a stream that pays 1,000.
			require.NoError(t, addHalfEpochOutage(table, 7))
		}
		require.Equal(t, expectedAmount, sumClaims(table.priceReceipts(7)[7])[0].OutageAmount)
	}
}

func TestRelayThatServedNothingLosesItsSubscribersWholeParts(t *testing.T) {
	table := newReceiptTable(100)
	table.recordAudience(7, newTestAudiences(t, 1, 0).routes[1], 2, math.MaxUint64)
	receipt := &apiv1.WithholdingReceipt{Ticket: &apiv1.Ticket{StreamId: 1}, Epoch: 7, RelayId: 1, OutageMillionths: ticket.Million}
	require.NoError(t, table.addReceipt(receipt, lease{withholdingLimit: 1e6}, 1))
	require.EqualValues(t, 500, sumClaims(table.priceReceipts(7)[7])[0].OutageAmount)
}

func TestEpochsAroundAKeyReplacementTakeNoReceipts(t *testing.T) {
	original := newTestAudiences(t, 1, 0).routes[1]
	withServiceKey, withPublisherKey := original.CloneVT(), original.CloneVT()
	withServiceKey.PreviousServiceKey, withPublisherKey.PreviousPublisherKey = []byte{1}, []byte{1}
	for _, replaced := range []*apiv1.StreamRoute{withServiceKey, withPublisherKey} {
		table := newReceiptTable(100)
		table.recordAudience(6, original, 1, math.MaxUint64)
		table.recordAudience(7, original, 1, math.MaxUint64)
		for _, epoch := range []protocol.Epoch{7, 8, 9} {
			table.recordAudience(epoch, replaced, 1, math.MaxUint64)
		}
		for epoch, isAccepted := range map[uint64]bool{6: true, 7: false, 8: false, 9: true} {
			require.Equal(t, isAccepted, addHalfEpochOutage(table, epoch) == nil, "epoch %d", epoch)
		}
	}
}
