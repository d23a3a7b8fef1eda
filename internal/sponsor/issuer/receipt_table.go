package issuer

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
)

// forwardingTicks is how long after weighing an epoch an issuer waits for the other issuers' claims.
const forwardingTicks = traffic.TicksPerEpoch / 4

// errLoading answers the receipts and claims that arrive before loadClaims has ended.
var errLoading = errors.New("the issuer is loading its receipts")

// receiptTable holds an issuer's share of both stages of package withholding: the receipts of its subscribers, and
// the claims of its home accounts. It is safe for concurrent use, and reads no clock.
type receiptTable struct {
	parameters *apiv1.Parameters
	maxClaims  int
	// files is nil when nothing outlasts the process.
	files *claimFiles

	mutex     sync.Mutex
	isLoading bool
	// isUnsaved is true while the claim file lacks a change.
	isUnsaved bool
	receiptState
}

// receiptState is what a receiptTable knows of the epochs after one launch.
type receiptState struct {
	launchTime protocol.Timestamp
	receipts   *withholding.Table
	// routes holds each version of a stream's route that a tick of the epoch showed.
	routes map[streamEpoch][]*apiv1.StreamRoute
	// loadedReceipts were accepted before a restart, which their senders' new leases do not show.
	loadedReceipts map[receiptID]bool
	// weighedClaims are due to their accounts' issuers once their epoch is weighed, and claims wait for their accounts' limits.
	weighedClaims, claims map[protocol.Epoch][]*apiv1.AccountClaim
	acceptedBatches       map[forwardedBatch]bool
	// usedLimits holds what each account has claimed in limitedEpoch.
	usedLimits map[uint64]float64
	// claimedReceipts has the hashes of the accepted claims, with the epoch that limits each.
	claimedReceipts map[uint64]protocol.Epoch
	// lastLoggedTick is from before the issuer's start, or nil.
	lastLoggedTick *loggedTick
	// batches wait for the ledger, oldest first.
	batches []*apiv1.WithholdPay
	// issuerCount is 0 unless the rules let the next issuer submit the claims of one that is down.
	issuerCount int
	// Each stage has closed the epochs up to these.
	sealedEpoch, weighedEpoch, limitedEpoch protocol.Epoch
	// recentWeighedEpochs holds weighedEpoch after each of the last forwardingTicks ticks.
	recentWeighedEpochs []protocol.Epoch
}

type streamEpoch struct {
	stream protocol.StreamID
	epoch  protocol.Epoch
}

type forwardedBatch struct {
	epoch protocol.Epoch
	id    uint64
}

type receiptID struct {
	subscriber identity.PublicKey
	relay      protocol.RelayID
	streamEpoch
}

func getReceiptID(receipt *apiv1.WithholdingReceipt) receiptID {
	subscriber, _ := identity.NewPublicKey(receipt.GetTicket().GetSubscriberKey()) // The receipt is verified.
	return receiptID{subscriber, protocol.RelayID(receipt.GetRelayId()), streamEpoch{protocol.StreamID(receipt.GetTicket().GetStreamId()), protocol.Epoch(receipt.GetEpoch())}}
}

func newReceiptTable(parameters *apiv1.Parameters, maxClaims int) *receiptTable {
	return &receiptTable{parameters: parameters, maxClaims: maxClaims, receiptState: newReceiptState(parameters)}
}

func newReceiptState(parameters *apiv1.Parameters) receiptState {
	return receiptState{
		receipts: withholding.NewTable(parameters), routes: map[streamEpoch][]*apiv1.StreamRoute{}, loadedReceipts: map[receiptID]bool{},
		weighedClaims: map[protocol.Epoch][]*apiv1.AccountClaim{}, claims: map[protocol.Epoch][]*apiv1.AccountClaim{}, acceptedBatches: map[forwardedBatch]bool{},
		usedLimits: map[uint64]float64{}, claimedReceipts: map[uint64]protocol.Epoch{},
	}
}

func (t *receiptTable) recordTick(epoch protocol.Epoch, tick withholding.Tick, routes map[protocol.StreamID]*apiv1.StreamRoute, loads []withholding.StreamLoad) {
	t.mutex.Lock()
	if launchTime := protocol.Timestamp(tick.Status.GetLaunchTimeMs()); launchTime != 0 && launchTime != t.launchTime {
		if t.launchTime != 0 { // Another network, or a restore to before the launch, numbers its epochs anew.
			t.receiptState = newReceiptState(t.parameters)
			t.files.removeLogs(maxEpoch)
		}
		t.launchTime, t.isUnsaved = launchTime, true
	}
	t.receipts.RecordTick(tick, slices.Values(loads))
	for _, load := range loads {
		if key := (streamEpoch{load.Stream, epoch}); load.IsHome && !slices.Contains(t.routes[key], routes[load.Stream]) {
			t.routes[key] = append(t.routes[key], routes[load.Stream])
		}
	}
	t.mutex.Unlock()
	if epoch > 0 && (len(tick.Changes) > 0 || slices.ContainsFunc(loads, hasBilledSubscriber)) {
		t.files.appendEntry(epoch, logEntry{Tick: newLoggedTick(tick, loads)})
	}
}

func hasBilledSubscriber(load withholding.StreamLoad) bool {
	return slices.ContainsFunc(load.Positions, func(position withholding.PositionLoad) bool { return position.BilledCount > 0 })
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

func (t *receiptTable) checkLoaded() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isLoading {
		return errLoading
	}
	return nil
}

// addReceipt takes a verified receipt of holder, and the current route of its stream. It returns once the receipt is stored.
func (t *receiptTable) addReceipt(receipt *apiv1.WithholdingReceipt, holder lease, current *apiv1.StreamRoute, now protocol.Timestamp) error {
	id := getReceiptID(receipt)
	granted := holder.listPrimaries(now)
	holder.observeTicket(receipt.GetTicket())
	sender := withholding.Subscription{
		Stream: id.stream, Account: uint64(holder.account), AccountLimit: holder.withholdingLimit, BilledCount: cmp.Or(holder.billedWeight, 1),
		RightProbability: holder.receiptRightProbability, AssignedUntil: holder.getAssignmentEnd(id.relay, now),
		AssignedPeriods: holder.listAssignedPeriods(id.relay, now), MovedAt: holder.movedAt, ReceiptHash: hashReceipt(receipt),
	}
	t.mutex.Lock()
	err := t.checkReceiptLocked(id, &holder, current, granted)
	if err == nil {
		t.receipts.AddReceipt(sender, receipt)
	}
	t.mutex.Unlock()
	if err == nil {
		t.files.appendEntry(id.epoch, logEntry{Receipt: receipt, Sender: new(loggedSender(sender))})
	}
	return err
}

func (t *receiptTable) checkReceiptLocked(id receiptID, holder *lease, current *apiv1.StreamRoute, granted []primaryPeriod) error {
	// A new route can give slot another primary, of which the subscriber learns only at its renewal.
	epochStart := protocol.EpochSchedule{LaunchTime: t.launchTime, Length: protocol.GetEpochLength(t.parameters)}.GetEnd(id.epoch - 1)
	isGranted := slices.ContainsFunc(granted, func(primary primaryPeriod) bool {
		return id.relay != 0 && primary.relay == id.relay && primary.End > epochStart
	})
	namesPrimary := func(route *apiv1.StreamRoute) bool {
		return id.relay != 0 && holder.findPrimary(route, holder.slot) == id.relay
	}
	switch {
	case id.epoch <= t.sealedEpoch:
		return fmt.Errorf("epoch %d is closed to receipts", id.epoch)
	case t.loadedReceipts[id]:
		return fmt.Errorf("the issuer has the subscription's receipt for relay %d in epoch %d", id.relay, id.epoch)
	case !isGranted && !namesPrimary(current) && !slices.ContainsFunc(t.routes[id.streamEpoch], namesPrimary):
		return fmt.Errorf("relay %d was not the subscription's primary in epoch %d", id.relay, id.epoch)
	}
	return t.checkCapacityLocked(1)
}

// enableFailover needs rules 3, which apply only the first of two different batches with one ID.
func (t *receiptTable) enableFailover(issuerCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.issuerCount = issuerCount
}

// advanceStages runs after each recordTick. The receipts of the epochs up to dueEpoch have arrived, and the tick has
// shown the routes after the epochs up to observedEpoch.
func (t *receiptTable) advanceStages(dueEpoch, observedEpoch protocol.Epoch, issuerIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sealReceiptsLocked(dueEpoch)
	if dueEpoch > observedEpoch+maxClaimEpochs {
		observedEpoch = dueEpoch - maxClaimEpochs
		t.receipts.CloseEpochs(observedEpoch) // These epochs have waited too long, and claim nothing.
	}
	t.weighReceiptsLocked(min(dueEpoch, observedEpoch))
	if t.recentWeighedEpochs = append(t.recentWeighedEpochs, t.weighedEpoch); len(t.recentWeighedEpochs) > forwardingTicks {
		t.limitClaimsLocked(t.recentWeighedEpochs[0], issuerIndex)
		t.recentWeighedEpochs = t.recentWeighedEpochs[1:]
	}
	// Claims are forwarded only once they are saved, because weighing an epoch again could give different ones.
	t.saveClaimsLocked()
}

func (t *receiptTable) sealReceiptsLocked(last protocol.Epoch) {
	t.sealedEpoch = max(t.sealedEpoch, last)
	t.receipts.SealEpochs(last)
	maps.DeleteFunc(t.routes, func(key streamEpoch, _ []*apiv1.StreamRoute) bool { return key.epoch <= last })
	maps.DeleteFunc(t.loadedReceipts, func(id receiptID, _ bool) bool { return id.epoch <= last })
}

func (t *receiptTable) weighReceiptsLocked(last protocol.Epoch) {
	if last > t.weighedEpoch && t.issuerCount > 1 {
		t.requeueClaimsLocked(last)
	}
	t.weighedEpoch = max(t.weighedEpoch, last)
	for epoch, claims := range t.receipts.CloseEpochs(last) {
		t.weighedClaims[epoch], t.isUnsaved = append(t.weighedClaims[epoch], claims...), true
	}
	maps.DeleteFunc(t.weighedClaims, func(epoch protocol.Epoch, _ []*apiv1.AccountClaim) bool { return epoch+maxClaimEpochs <= last })
}

// requeueClaimsLocked moves the claims that their accounts' issuers have not taken since an earlier weighing to nextEpoch.
// That is the last one whose batches reach the ledger in time.
func (t *receiptTable) requeueClaimsLocked(nextEpoch protocol.Epoch) {
	for _, epoch := range slices.Sorted(maps.Keys(t.weighedClaims)) {
		if epoch > t.limitedEpoch {
			break
		}
		for _, claim := range t.weighedClaims[epoch] {
			if claim.GetOriginalEpoch() == 0 {
				requeued := claim.CloneVT() // A sender may still hold claim.
				requeued.OriginalEpoch = uint64(epoch)
				t.weighedClaims[nextEpoch] = append(t.weighedClaims[nextEpoch], requeued)
			}
		}
		delete(t.weighedClaims, epoch)
		t.isUnsaved = true
	}
}

// claimDelivery holds the claims of one epoch whose accounts have one home issuer.
type claimDelivery struct {
	epoch                    protocol.Epoch
	issuerIndex, issuerCount int
}

func newClaimDelivery(epoch protocol.Epoch, claim *apiv1.AccountClaim, issuerCount int) claimDelivery {
	issuerIndex := int(claim.GetAccount() % uint64(issuerCount))
	if claim.GetOriginalEpoch() != 0 {
		issuerIndex = (issuerIndex + 1) % issuerCount
	}
	return claimDelivery{epoch, issuerIndex, issuerCount}
}

// listDeliveries returns the weighed claims, in the same order at each call, until removeDelivery.
func (t *receiptTable) listDeliveries(issuerCount int) map[claimDelivery][]*apiv1.AccountClaim {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	deliveries := map[claimDelivery][]*apiv1.AccountClaim{}
	for epoch, claims := range t.weighedClaims {
		for _, claim := range claims {
			if delivery := newClaimDelivery(epoch, claim, issuerCount); epoch <= t.weighedEpoch {
				deliveries[delivery] = append(deliveries[delivery], claim)
			}
		}
	}
	return deliveries
}

func (t *receiptTable) removeDelivery(removed claimDelivery) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isUnsaved, t.weighedClaims[removed.epoch] = true, slices.DeleteFunc(t.weighedClaims[removed.epoch], func(claim *apiv1.AccountClaim) bool {
		return newClaimDelivery(removed.epoch, claim, removed.issuerCount) == removed
	})
	if len(t.weighedClaims[removed.epoch]) == 0 {
		delete(t.weighedClaims, removed.epoch)
	}
}

// addClaims returns once the claims are stored. Repeating a batchID other than 0 adds nothing.
func (t *receiptTable) addClaims(epoch protocol.Epoch, batchID uint64, claims []*apiv1.AccountClaim) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch == t.limitedEpoch && epoch > 0 && batchID != 0 && !t.acceptedBatches[forwardedBatch{epoch, batchID}] {
		epoch, batchID, claims = t.deferClaims(batchID, claims)
	}
	switch {
	case t.isLoading:
		return errLoading
	case epoch <= t.limitedEpoch:
		return fmt.Errorf("the claims of epoch %d are already submitted", epoch)
	case batchID != 0 && t.acceptedBatches[forwardedBatch{epoch, batchID}]:
		return nil
	}
	if err := t.checkCapacityLocked(len(claims)); err != nil {
		return err
	}
	t.acceptClaims(epoch, batchID, claims)
	t.files.appendEntry(epoch, logEntry{Claims: claims, BatchID: batchID})
	return nil
}

func (s *receiptState) acceptClaims(epoch protocol.Epoch, batchID uint64, claims []*apiv1.AccountClaim) {
	s.claims[epoch], s.acceptedBatches[forwardedBatch{epoch, batchID}] = append(s.claims[epoch], s.recordReceipts(epoch, claims)...), true
}

// limitClaimsLocked closes the epochs up to last to claims, and queues each relay's sum for the ledger. A batch's ID is
// not random, so that the ledger ignores the claims of a file that is loaded twice.
func (t *receiptTable) limitClaimsLocked(last protocol.Epoch, issuerIndex int) {
	if last <= t.limitedEpoch {
		return
	}
	t.limitedEpoch, t.isUnsaved = last, true
	maps.DeleteFunc(t.acceptedBatches, func(batch forwardedBatch, _ bool) bool { return batch.epoch < last })
	maps.DeleteFunc(t.claimedReceipts, func(_ uint64, epoch protocol.Epoch) bool { return epoch < last })
	clear(t.usedLimits)
	t.recordUsedLimits(t.claims[last])
	for _, epoch := range slices.Sorted(maps.Keys(t.claims)) {
		if epoch > last {
			break
		}
		byBatchID := map[uint64][]*apiv1.AccountClaim{}
		for _, claim := range t.claims[epoch] {
			id := t.getBaseBatchID(epoch, issuerIndex, claim)
			byBatchID[id] = append(byBatchID[id], claim)
		}
		for _, id := range slices.Sorted(maps.Keys(byBatchID)) {
			t.queueBatchesLocked(cmp.Or(protocol.Epoch(byBatchID[id][0].GetOriginalEpoch()), epoch), id, byBatchID[id])
		}
		delete(t.claims, epoch)
	}
	t.batches = slices.DeleteFunc(t.batches, func(batch *apiv1.WithholdPay) bool { return batch.GetEpoch()+maxClaimEpochs <= uint64(last) })
}

// getBaseBatchID returns the ID after which the batches of claim are numbered. The issuer limits claim with epoch.
func (s *receiptState) getBaseBatchID(epoch protocol.Epoch, issuerIndex int, claim *apiv1.AccountClaim) uint64 {
	id := cmp.Or(claim.GetOriginalEpoch(), uint64(epoch)) << 32
	if claim.GetIsLate() {
		id |= lateBatchFlag
	} else if claim.GetOriginalEpoch() != 0 && s.issuerCount > 0 {
		// With the previous issuer's IDs an account's limit applies once, even if that issuer submits its batches too.
		issuerIndex = (issuerIndex + s.issuerCount - 1) % s.issuerCount
	}
	return id | uint64(issuerIndex)<<16
}

func (t *receiptTable) queueBatchesLocked(epoch protocol.Epoch, batchID uint64, claims []*apiv1.AccountClaim) {
	for sums := range slices.Chunk(withholding.SumClaims(claims), rules.MaxReportedRelays) {
		batchID++
		t.batches = append(t.batches, &apiv1.WithholdPay{Epoch: uint64(epoch), BatchId: batchID, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: sums})
	}
}

func (t *receiptTable) listBatches() []*apiv1.WithholdPay {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.batches)
}

func (t *receiptTable) removeBatch(removed *apiv1.WithholdPay) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.batches, t.isUnsaved = slices.DeleteFunc(t.batches, func(batch *apiv1.WithholdPay) bool { return batch == removed }), true
}
