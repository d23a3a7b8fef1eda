package issuer

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestReceiptsWithholdTheirPartWithinTheAccountsLimit(t *testing.T) {
	table, routes := newReceiptTable(100), newTestAudiences(t, 2, 0).routes
	for _, billedCount := range []float64{5, 15} { // Each part is 100.
		table.recordAudience(7, routes[1], billedCount)
		table.recordAudience(7, routes[2], billedCount)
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
	receipts.recordAudience(1, request.route, table.countBilled(request.route))
	receipt := &apiv1.WithholdingReceipt{Ticket: &apiv1.Ticket{StreamId: 1}, Epoch: 1, RelayId: 1, DurationMs: 600, LossMillionths: 1_000_000}
	holder, _, err := table.claimTime(receipt, request.subscriber, 0, 600)
	require.NoError(t, err)
	require.NoError(t, receipts.addReceipt(receipt, holder, 1))
	require.InDelta(t, 490, receipts.priceReceipts(1)[1][0].GetLossAmount(), 10, "two subscriptions share a pay of 1,000")
}
