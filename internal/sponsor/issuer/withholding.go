package issuer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/sponsor/withholding"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

const (
	// maxForwardedClaims keeps a ForwardClaims request below maxRequestBytes.
	maxForwardedClaims = 1000
	// maxReceiptsPerEpoch bounds one subscription's receipts; it sends one for each relay that was its primary.
	maxReceiptsPerEpoch = 4
	// maxClaimEpochs bounds the epochs whose claims wait for the ledger: by default a day, the longest life of a ticket.
	maxClaimEpochs = 144
)

// errUnknownLease follows a restart of the issuer, or a failover to it.
var errUnknownLease = errors.New("this issuer has no record")

// SubmitReceipt implements the RPC of that name.
func (i *Issuer) SubmitReceipt(_ context.Context, request *apiv1.SubmitReceiptRequest) (*apiv1.SubmitReceiptResponse, error) {
	receipt := request.GetReceipt()
	route, err := i.findLastRoute(receipt.GetTicket())
	if err != nil {
		return nil, err
	}
	subscriber, err := i.withPreviousKey(ticket.NewStream(i.network, route), route).VerifyWithholdingReceipt(receipt)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	schedule, epoch, now := i.getSchedule(i.getRoutes()), protocol.Epoch(receipt.GetEpoch()), i.getTime()
	if epoch > schedule.GetEpoch(now) || epoch < max(1, schedule.GetEpoch(now.Add(-i.getReceiptDelay()))) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("epoch %d is not open to receipts in epoch %d", epoch, schedule.GetEpoch(now)))
	}
	if err := i.receipts.checkLoaded(); err != nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	}
	if err := i.checkIsolation(); err != nil && !i.audiences.hasRefusedRedirect(protocol.StreamID(route.GetStreamId()), subscriber) {
		return nil, err
	}
	holder, err := i.audiences.claimTime(receipt, subscriber, min(now, schedule.GetEnd(epoch)).Sub(schedule.GetEnd(epoch-1)))
	if err == nil {
		err = i.receipts.addReceipt(receipt, holder, route, now)
	}
	switch {
	case errors.Is(err, errUnknownLease): // The subscriber renews its ticket and retries.
		return nil, connect.NewError(connect.CodeUnavailable, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &apiv1.SubmitReceiptResponse{}, nil
}

// claimTime returns the subscriber's lease. It reduces receipt.DurationMs to the part of elapsed, the epoch's time so
// far, that no earlier receipt claimed.
func (t *audienceTable) claimTime(receipt *apiv1.WithholdingReceipt, subscriber identity.PublicKey, elapsed time.Duration) (lease, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a, epoch := t.audiences[protocol.StreamID(receipt.GetTicket().GetStreamId())], protocol.Epoch(receipt.GetEpoch())
	if a == nil || a.leases[subscriber] == nil {
		return lease{}, fmt.Errorf("%w of subscriber key %s", errUnknownLease, subscriber)
	}
	holder := a.leases[subscriber]
	if !holder.isBilled() || holder.isReleased {
		return lease{}, fmt.Errorf("subscriber key %s holds no ticket of a billed account", subscriber)
	}
	if holder.receiptRightProbability == 0 {
		return lease{}, fmt.Errorf("no grant of subscriber key %s asked for receipts", subscriber)
	}
	claimed := holder.openClaims(epoch)
	receipt.DurationMs = min(receipt.GetDurationMs(), elapsed.Milliseconds()-claimed.durationMs)
	if receipt.DurationMs <= 0 || claimed.receiptCount == maxReceiptsPerEpoch {
		return lease{}, fmt.Errorf("subscriber key %s has no unclaimed time in epoch %d", subscriber, epoch)
	}
	claimed.durationMs, claimed.receiptCount = claimed.durationMs+receipt.DurationMs, claimed.receiptCount+1
	sender := *holder
	sender.billedWeight = cmp.Or(float64(claimed.billedWeight), holder.billedWeight)
	return sender, nil
}

// getMinReceiptMillionths returns that field of the subscriber's last grant, or 0 if it has no lease.
func (t *audienceTable) getMinReceiptMillionths(stream protocol.StreamID, subscriber identity.PublicKey) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if a := t.audiences[stream]; a != nil && a.leases[subscriber] != nil {
		return uint32(math.Ceil(a.leases[subscriber].minReceiptProbability * ticket.Million))
	}
	return 0
}

// measureStreamLoad returns false until the ledger's figures are read. Before that the rates are unknown, and so are
// the subscribers from before the issuer's start.
func (t *audienceTable) measureStreamLoad(route *apiv1.StreamRoute, isHome bool) (load withholding.StreamLoad, isKnown bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	stream, relays := protocol.StreamID(route.GetStreamId()), route.GetRelays()
	load = withholding.StreamLoad{
		Stream: stream, IsHome: isHome, MessagesPerEpoch: t.reported[stream].messagesPerEpoch, PayPerEpoch: route.GetPayPerEpoch(),
		KeyChange: route.GetKeyChange(), RouteVersion: route.GetRouteVersion(), Positions: make([]withholding.PositionLoad, len(relays)),
		IsPublisherStopped: t.reported[stream].expiredRate > 0 && t.reported[stream].messagesPerEpoch == 0,
	}
	for index, relay := range relays {
		load.Positions[index].Relay = protocol.RelayID(relay.GetRelayId())
		load.Positions[index].SubscriberCount = float64(getCount(t.reported[stream].subscriberCounts, index))
		load.Positions[index].OtherCount = float64(getCount(t.reported[stream].otherCounts, index))
	}
	if isHome {
		a := t.openAudienceLocked(route)
		a.subtractMoved(load.Positions, t.reported[stream])
		resumed := make([]accountMix, len(relays))
		for _, held := range a.leases {
			if held.isReleased || !held.isBilled() && !held.isResumed {
				continue
			}
			index := findGrantedPosition(route, held)
			if !held.isBilled() {
				resumed[index].freeCount += a.getWeight(held)
			} else if load.Positions[index].BilledCount += held.billedWeight; held.isResumed {
				resumed[index].billedCount += held.billedWeight
			}
		}
		for index, position := range a.Positions {
			previous := t.previousMixes[streamRelay{stream, load.Positions[index].Relay}]
			load.Positions[index].BilledCount += countBilledInherited(float64(position.InheritedCount), previous, resumed[index])
		}
	}
	return load, t.reported != nil
}

// findGrantedPosition returns the position of the primary in the last grant of held, unless that relay has left route.
func findGrantedPosition(route *apiv1.StreamRoute, held *lease) int {
	for position, relay := range route.GetRelays() {
		if held.primary != 0 && protocol.RelayID(relay.GetRelayId()) == held.primary {
			return position
		}
	}
	return findPrimaryPosition(route, held.slot)
}

// findPrimaryPosition skips vacant positions, unless all are.
func findPrimaryPosition(route *apiv1.StreamRoute, slot protocol.Slot) int {
	if position := protocol.GetPrimaryPosition(slot, len(route.GetRelays())); route.GetRelays()[position].GetRelayId() != 0 {
		return position
	}
	return max(0, slices.Index(route.GetRelays(), ticket.GetPrimaryRelay(route, slot)))
}

// ForwardClaims implements the RPC of that name.
func (i *Issuer) ForwardClaims(ctx context.Context, request *apiv1.ForwardClaimsRequest) (*apiv1.ForwardClaimsResponse, error) {
	if err := cmp.Or(i.authenticatePeer(ctx), i.checkIsolation()); err != nil {
		return nil, err
	}
	if err := i.receipts.addClaims(protocol.Epoch(request.GetEpoch()), request.GetBatchId(), request.GetClaims()); errors.Is(err, errLoading) {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	} else if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &apiv1.ForwardClaimsResponse{}, nil
}

func (i *Issuer) getSchedule(routes *routeTable) protocol.EpochSchedule {
	return protocol.EpochSchedule{LaunchTime: protocol.Timestamp(routes.Status.GetLaunchTimeMs()), Length: i.epochLength}
}

// getReceiptDelay returns how long after an epoch's end its receipts are weighed. Subscribers send them in half of that
// time, and the claims have as long again to reach their accounts' issuers.
func (i *Issuer) getReceiptDelay() time.Duration { return i.epochLength / 2 }

func (r *routeTable) allowsWithholding() bool {
	return r.Status.GetRulesVersion() >= 2 && !r.GetOwnSponsor().GetRestricted() && len(r.getIssuerAddresses()) > 0
}

// advanceWithholding runs at each tick. It records the loads, and weighs the epochs that are complete.
func (i *Issuer) advanceWithholding(routes *routeTable, now protocol.Timestamp) {
	schedule, changes := i.getSchedule(routes), i.audiences.takeLoadChanges()
	if !routes.allowsWithholding() {
		return
	}
	loads := make([]withholding.StreamLoad, 0, len(routes.Routes))
	for stream, route := range routes.Routes {
		load, isKnown := i.audiences.measureStreamLoad(route, routes.reportsAudience(stream))
		if !isKnown { // A tick without the loads would hide a route change.
			return
		}
		loads = append(loads, load)
	}
	tick := withholding.Tick{Now: now, Status: routes.Status, Changes: changes, Revisions: i.audiences.recordBilledWeights(schedule.GetEpoch(now), now)}
	i.receipts.recordTick(schedule.GetEpoch(now), tick, routes.Routes, loads)
	if routes.Status.GetRulesVersion() >= 3 {
		i.receipts.enableFailover(len(routes.getIssuerAddresses()))
	}
	getEndedEpoch := func(instant protocol.Timestamp) protocol.Epoch { return max(1, schedule.GetEpoch(instant)) - 1 }
	i.receipts.advanceStages(getEndedEpoch(now.Add(-i.getReceiptDelay())), getEndedEpoch(protocol.Timestamp(routes.Status.GetTimeMs())), i.config.ShardIndex)
}

// deliverClaims passes the weighed claims to their accounts' issuers after each tick, until ticks is closed. An issuer
// that is down gets them at a later tick, and delays no other.
func (i *Issuer) deliverClaims(ctx context.Context, ticks <-chan struct{}) {
	var senders sync.WaitGroup
	defer senders.Wait()
	var running sync.Map
	for range ticks {
		routes := i.getRoutes()
		if !routes.allowsWithholding() {
			continue
		}
		for delivery, claims := range i.receipts.listDeliveries(len(routes.getIssuerAddresses())) {
			if _, isRunning := running.LoadOrStore(delivery, true); isRunning {
				continue
			}
			senders.Go(func() {
				defer running.Delete(delivery)
				var err error
				if delivery.issuerIndex == i.config.ShardIndex {
					err = i.receipts.addClaims(delivery.epoch, i.getFirstBatchID(), claims)
				} else if err = i.forwardClaims(ctx, routes, delivery.issuerIndex, delivery.epoch, claims); err != nil && connect.CodeOf(err) != connect.CodeFailedPrecondition {
					i.config.Logger.Debug("claims are not forwarded; a later tick repeats them", "epoch", delivery.epoch, "error", err)
					return
				}
				i.logLostClaims(delivery.epoch, err)
				i.receipts.removeDelivery(delivery)
			})
		}
	}
}

// getFirstBatchID numbers the claims that this issuer passes to another one for one epoch.
func (i *Issuer) getFirstBatchID() uint64 { return uint64(i.config.ShardIndex+1) << 32 }

func (i *Issuer) logLostClaims(epoch protocol.Epoch, err error) {
	if err != nil {
		i.config.Logger.Warn("some receipts withhold no pay", "epoch", epoch, "error", err)
	}
}

func (i *Issuer) forwardClaims(ctx context.Context, routes *routeTable, issuerIndex int, epoch protocol.Epoch, claims []*apiv1.AccountClaim) error {
	ctx, cancel := context.WithTimeout(ctx, i.getReceiptDelay())
	defer cancel()
	peer := i.getPeer(routes.getIssuerAddresses()[issuerIndex])
	batchID := i.getFirstBatchID()
	for batch := range slices.Chunk(claims, maxForwardedClaims) {
		request := &apiv1.ForwardClaimsRequest{Epoch: uint64(epoch), Claims: batch, BatchId: batchID}
		batchID++
		if _, err := issuerclient.Call(ctx, i.config.Peers, peer, apiv1connect.IssuerServiceClient.ForwardClaims, request); err != nil {
			return fmt.Errorf("forward claims to issuer %s: %w", peer.Address, err)
		}
	}
	return nil
}

// submitClaims submits the queued batches after each tick, until ticks is closed.
func (i *Issuer) submitClaims(ctx context.Context, ticks <-chan struct{}) {
	for range ticks {
		for _, batch := range i.receipts.listBatches() {
			err := submitBatch(ctx, i.config.Ledger, i.config.ServiceKey, batch, i.epochLength/20)
			if ctx.Err() != nil {
				return
			}
			i.logLostClaims(protocol.Epoch(batch.GetEpoch()), err)
			i.receipts.removeBatch(batch)
		}
	}
}

// claimLedger is the part of client.Client that submitBatch uses.
type claimLedger interface {
	GetNetwork(context.Context) (*apiv1.Network, error)
	Submit(context.Context, identity.PrivateKey, *apiv1.TransactionBody) (*apiv1.Acknowledgement, error)
}

// submitBatch outlasts a ledger outage, which delays the settlement of the batch's epoch and expires a signed
// transaction. The batch's ID makes a repeat safe.
func submitBatch(ctx context.Context, ledger claimLedger, serviceKey identity.PrivateKey, batch *apiv1.WithholdPay, retryInterval time.Duration) error {
	for {
		network, err := ledger.GetNetwork(ctx)
		if err != nil {
			return err
		}
		if network.GetStatus().GetEpoch() > batch.Epoch {
			submitted := batch.CloneVT()
			if network.GetStatus().GetRulesVersion() < 3 { // Rules 2 refuse outage_parts.
				for _, claim := range submitted.Claims {
					if claim != nil {
						claim.OutageParts = nil
					}
				}
			}
			_, err = ledger.Submit(ctx, serviceKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_WithholdPay{WithholdPay: submitted}})
			if !errors.Is(err, client.ErrOutcomeUnknown) && client.GetRejectionCode(err) != apiv1.RejectionCode_REJECTION_CODE_EXPIRED {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(retryInterval):
		}
	}
}
