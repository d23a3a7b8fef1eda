package issuer

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// measureLoad returns stream 1's load after a tick.
func (a *testAudiences) measureLoad() withholding.StreamLoad {
	a.reported = map[protocol.StreamID]reportedTraffic{1: {messagesPerEpoch: 600}}
	a.countSubscribers(1, 0)
	load, isKnown := a.measureStreamLoad(a.routes[1], true)
	require.True(a.t, isKnown)
	return load
}

// weighReceipts closes the epochs up to epoch to receipts, and returns that epoch's claims.
func (t *receiptTable) weighReceipts(epoch protocol.Epoch) []*apiv1.AccountClaim {
	t.advanceStages(epoch, epoch, 0)
	return t.listDeliveries(1)[claimDelivery{epoch, 0, 1}]
}

func sumBilled(load withholding.StreamLoad) (count float64) {
	for _, position := range load.Positions {
		count += position.BilledCount
	}
	return count
}

func TestReceiptPassesBothStagesOnce(t *testing.T) {
	audiences, table := newTestAudiences(t, 1, 0), newReceiptTable(&apiv1.Parameters{EpochMs: 600_000, RoundMs: 2000}, 1)
	request := audiences.newRequest(1, 1000)
	request.keyedSlot = 0
	audiences.requireLease(request)
	tick := withholding.Tick{Now: 2, Status: &apiv1.NetworkStatus{LaunchTimeMs: 1}}
	table.recordTick(1, tick, audiences.routes, []withholding.StreamLoad{audiences.measureLoad()})

	receipt := &apiv1.WithholdingReceipt{
		Ticket: &apiv1.Ticket{StreamId: 1}, Epoch: 1, RelayId: 2, DurationMs: 900_000, LossMillionths: 500_000, LostMessageCount: 30,
	}
	holder, err := audiences.claimTime(receipt, request.subscriber, time.Minute)
	require.NoError(t, err)
	require.ErrorContains(t, table.addReceipt(receipt, holder, request.route, 0), "not the subscription's primary")
	receipt.RelayId = 1
	require.NoError(t, table.addReceipt(receipt, holder, request.route, 0))
	require.ErrorContains(t, table.addReceipt(receipt, holder, request.route, 0), "limit of 1 receipts")
	_, err = audiences.claimTime(receipt.CloneVT(), request.subscriber, time.Minute)
	require.ErrorContains(t, err, "no unclaimed time")

	require.Empty(t, table.weighReceipts(0))
	claims := table.weighReceipts(1)
	require.ErrorContains(t, table.addReceipt(receipt, holder, request.route, 0), "closed to receipts")
	require.NoError(t, table.addClaims(1, 2, claims))
	table.limitClaimsLocked(1, 0)
	// The lower bound of 30 lost messages is 18.5, of 1,000 ms each.
	require.Equal(t, []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 60_000, DeliveryLossMs: 18_472, ReceiptCount: 1}}, table.listBatches()[0].Claims)
	require.ErrorContains(t, table.addClaims(1, 2, claims), "already submitted")
	require.Empty(t, table.routes)
	require.Empty(t, table.claims)
}

func TestOneAccountsSubscriptionsDoNotDiluteTheOthers(t *testing.T) {
	newRequest := func(table *testAudiences, stream protocol.StreamID, account accountID, accessDuration time.Duration) leaseRequest {
		request := table.newRequest(stream, 1000)
		request.account, request.accessDuration = account, accessDuration
		return request
	}
	for name, addLeases := range map[string]func(*testAudiences){
		"idle on every stream": func(table *testAudiences) {
			for stream := range table.routes {
				table.requireLease(newRequest(table, stream, 0, time.Hour))
			}
		},
		"moving between streams": func(table *testAudiences) {
			for stream, route := range table.routes {
				request := newRequest(table, stream, 0, time.Hour)
				if table.requireLease(request); stream != 1 {
					table.releaseLease(route, request.subscriber, nil)
				}
			}
		},
		"with an expiring token": func(table *testAudiences) { table.requireLease(newRequest(table, 1, 0, minTicketLifetime)) },
	} {
		table := newTestAudiences(t, 40, 0)
		table.leaseDuration = 30 * time.Minute
		for stream := range table.routes {
			table.requireLease(newRequest(table, stream, accountID(stream), time.Hour))
		}
		table.measureLoad()
		addLeases(table)
		betweenTicks, _ := table.measureStreamLoad(table.routes[1], true)
		require.InDeltaSlice(t, []float64{1, 1}, []float64{sumBilled(betweenTicks), sumBilled(table.measureLoad())}, 0.06, name)
	}
}

func TestSubscribersOfAVacantPositionCountAtTheirPrimary(t *testing.T) {
	table := newTestAudiences(t, 1, 0)
	table.addSubscribers(10, 1, 1000)
	table.routes[1].Relays[0] = new(apiv1.RelayEndpoint)
	load := table.measureLoad()
	require.Zero(t, load.Positions[0].BilledCount)
	require.InDelta(t, 10, sumBilled(load), 0)
}

func TestOnlyDrawnAccountsMaySendReceipts(t *testing.T) {
	audiences := newTestAudiences(t, 1, 0)
	for range 1000 {
		audiences.requireLease(audiences.newRequest(1, 1000))
	}
	audiences.reported = map[protocol.StreamID]reportedTraffic{1: {messagesPerEpoch: 10}}
	audiences.countSubscribers(1, 0)
	for draw, hasRight := range map[float64]bool{0.01: true, 0.99: false} {
		request := audiences.newRequest(1, 1000)
		request.receiptDraw = draw
		terms, err := audiences.renewLease(request)
		require.NoError(t, err)
		require.Equal(t, hasRight, terms.minReceiptProbability > 0)
		_, err = audiences.claimTime(&apiv1.WithholdingReceipt{Ticket: &apiv1.Ticket{StreamId: 1}, Epoch: 1, DurationMs: 1}, request.subscriber, time.Minute)
		require.Equal(t, hasRight, err == nil, err)
	}
}

func TestVersion1ClaimFileOpens(t *testing.T) {
	directory, table := t.TempDir(), newReceiptTable(&apiv1.Parameters{EpochMs: 600_000}, 10)
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata")))
	table.setFiles(newClaimFiles(filepath.Join(directory, "pending-claims-v1.json"), slog.Default()))
	require.NoError(t, table.loadClaims())
	require.NoError(t, table.addClaims(3, 2, table.weighReceipts(3)))
	table.limitClaimsLocked(3, 0)
	batches := table.listBatches()
	require.Equal(t, &apiv1.WithholdPay{Epoch: 2, BatchId: 9, Cause: 1, Claims: []*apiv1.WithholdingClaim{{RelayId: 4, LossMs: 5}}}, batches[0])
	require.Equal(t, []*apiv1.WithholdingClaim{{RelayId: 1, LossMs: 100, OutageMs: 40, DeliveryLossMs: 13, ReceiptCount: 2}}, batches[1].Claims)
}

func TestReceiptCountsForTheGrantedPrimaryAfterANewRelayCount(t *testing.T) {
	const leaseCount = 100
	audiences, table := newTestAudiences(t, 1, 0), newReceiptTable(&apiv1.Parameters{EpochMs: 600_000, RoundMs: 2000}, leaseCount)
	var requests []leaseRequest
	for range leaseCount {
		request := audiences.newRequest(1, 1000)
		request.keyedSlot = 0
		audiences.requireLease(request)
		requests = append(requests, request)
	}
	route := audiences.routes[1]
	route.Relays = append(route.Relays, &apiv1.RelayEndpoint{RelayId: 6})
	load := audiences.measureLoad()
	require.InDelta(t, leaseCount, load.Positions[0].BilledCount, 1e-9, "each receipt would weigh too much")
	table.recordTick(1, withholding.Tick{Now: 2, Status: &apiv1.NetworkStatus{LaunchTimeMs: 1}}, audiences.routes, []withholding.StreamLoad{load})
	for _, request := range requests {
		receipt := &apiv1.WithholdingReceipt{
			Ticket: &apiv1.Ticket{StreamId: 1, ExpiresAtMs: int64(request.expiresAt)}, Epoch: 1, RelayId: 1, DurationMs: 1000, LossMillionths: 500_000,
		}
		holder, err := audiences.claimTime(receipt, request.subscriber, time.Minute)
		require.NoError(t, err)
		require.NoError(t, table.addReceipt(receipt, holder, route, 2))
	}
}
