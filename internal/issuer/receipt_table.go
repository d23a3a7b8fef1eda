package issuer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/withholding"
)

// receiptTable holds an issuer's share of both stages of package withholding: the receipts of its home streams, and
// the claims of its home accounts. It is safe for concurrent use, and reads no clock.
type receiptTable struct {
	maxClaims int

	mutex    sync.Mutex
	receipts *withholding.Table
	// routes holds each version of a home stream's route that a tick of the epoch showed.
	routes map[streamEpoch][]*apiv1.StreamRoute
	claims map[protocol.Epoch][]*apiv1.AccountClaim
	// loadedClaims were weighed before a restart.
	loadedClaims map[protocol.Epoch][]*apiv1.AccountClaim
	// batches wait for the ledger, oldest first.
	batches []*apiv1.WithholdPay
	// Each stage has closed the epochs up to these.
	weighedEpoch, limitedEpoch protocol.Epoch
}

type streamEpoch struct {
	stream protocol.StreamID
	epoch  protocol.Epoch
}

func newReceiptTable(parameters *apiv1.Parameters, maxClaims int) *receiptTable {
	return &receiptTable{
		maxClaims: maxClaims, receipts: withholding.NewTable(parameters),
		routes: map[streamEpoch][]*apiv1.StreamRoute{}, claims: map[protocol.Epoch][]*apiv1.AccountClaim{},
	}
}

func (t *receiptTable) recordTick(epoch protocol.Epoch, tick withholding.Tick, routes map[protocol.StreamID]*apiv1.StreamRoute, loads []withholding.StreamLoad) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.receipts.RecordTick(tick, slices.Values(loads))
	for _, load := range loads {
		if key := (streamEpoch{load.Stream, epoch}); load.IsHome && !slices.Contains(t.routes[key], routes[load.Stream]) {
			t.routes[key] = append(t.routes[key], routes[load.Stream])
		}
	}
}

func (t *receiptTable) checkCapacityLocked(addedCount int) error {
	count := t.receipts.CountReceipts() + addedCount
	for _, claims := range t.claims {
		count += len(claims)
	}
	if count > t.maxClaims {
		return fmt.Errorf("the issuer holds its limit of %d receipts and claims", t.maxClaims)
	}
	return nil
}

// addReceipt takes a verified receipt of holder, and the current route of its stream.
func (t *receiptTable) addReceipt(receipt *apiv1.WithholdingReceipt, holder lease, current *apiv1.StreamRoute) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := streamEpoch{protocol.StreamID(current.GetStreamId()), protocol.Epoch(receipt.GetEpoch())}
	namesPrimary := func(route *apiv1.StreamRoute) bool {
		return receipt.GetRelayId() != 0 && ticket.GetPrimaryRelay(route, holder.slot).GetRelayId() == receipt.GetRelayId()
	}
	if key.epoch <= t.weighedEpoch {
		return fmt.Errorf("epoch %d is closed to receipts", key.epoch)
	}
	if !namesPrimary(current) && !slices.ContainsFunc(t.routes[key], namesPrimary) {
		return fmt.Errorf("relay %d was not the subscription's primary in epoch %d", receipt.GetRelayId(), key.epoch)
	}
	if err := t.checkCapacityLocked(1); err != nil {
		return err
	}
	t.receipts.AddReceipt(withholding.Subscription{
		Stream: key.stream, Account: uint64(holder.account), AccountLimit: holder.withholdingLimit, BilledCount: cmp.Or(holder.billedWeight, 1),
		RightProbability: holder.receiptRightProbability,
	}, receipt)
	return nil
}

// weighReceipts closes the epochs up to last to receipts, and returns their claims.
func (t *receiptTable) weighReceipts(last protocol.Epoch) map[protocol.Epoch][]*apiv1.AccountClaim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.weighedEpoch = max(t.weighedEpoch, last)
	maps.DeleteFunc(t.routes, func(key streamEpoch, _ []*apiv1.StreamRoute) bool { return key.epoch <= last })
	weighed := t.receipts.CloseEpochs(last)
	for epoch, claims := range t.loadedClaims {
		if epoch <= last {
			weighed[epoch] = append(weighed[epoch], claims...)
			delete(t.loadedClaims, epoch)
		}
	}
	return weighed
}

func (t *receiptTable) addClaims(epoch protocol.Epoch, claims []*apiv1.AccountClaim) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch <= t.limitedEpoch {
		return fmt.Errorf("the claims of epoch %d are already submitted", epoch)
	}
	if err := t.checkCapacityLocked(len(claims)); err != nil {
		return err
	}
	t.claims[epoch] = append(t.claims[epoch], claims...)
	return nil
}

// limitClaims closes the epochs up to last to claims, and queues each relay's sum for the ledger. A batch's ID is not
// random, so that the ledger ignores the claims of a file that is loaded twice.
func (t *receiptTable) limitClaims(last protocol.Epoch, issuerIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limitedEpoch = max(t.limitedEpoch, last)
	for _, epoch := range slices.Sorted(maps.Keys(t.claims)) {
		if epoch > last {
			break
		}
		batchID := uint64(epoch)<<32 | uint64(issuerIndex)<<16
		for sums := range slices.Chunk(withholding.SumClaims(t.claims[epoch]), rules.MaxReportedRelays) {
			batchID++
			t.batches = append(t.batches, &apiv1.WithholdPay{Epoch: uint64(epoch), BatchId: batchID, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: sums})
		}
		delete(t.claims, epoch)
	}
	t.batches = slices.DeleteFunc(t.batches, func(batch *apiv1.WithholdPay) bool { return batch.GetEpoch()+maxClaimEpochs <= uint64(last) })
}

func (t *receiptTable) listBatches() []*apiv1.WithholdPay {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.batches)
}

func (t *receiptTable) removeBatch(removed *apiv1.WithholdPay) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.batches = slices.DeleteFunc(t.batches, func(batch *apiv1.WithholdPay) bool { return batch == removed })
}
