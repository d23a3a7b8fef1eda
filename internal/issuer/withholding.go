package issuer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/issuerclient"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/rules"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/transport"
)

const (
	// maxForwardedClaims keeps a ForwardClaims request below maxRequestBytes.
	maxForwardedClaims = 1000
	// maxReceiptsPerEpoch bounds one subscription's receipts; it sends one for each relay that was its primary.
	maxReceiptsPerEpoch = 4
	// maxClaimEpochs bounds the epochs whose claims wait for the ledger: by default a day, the longest life of a ticket.
	maxClaimEpochs = 144
)

// SubmitReceipt implements the RPC of that name.
func (i *Issuer) SubmitReceipt(_ context.Context, request *apiv1.SubmitReceiptRequest) (*apiv1.SubmitReceiptResponse, error) {
	receipt := request.GetReceipt()
	route, err := i.findTicketRoute(receipt.GetTicket())
	if err != nil {
		return nil, err
	}
	subscriber, err := ticket.NewStream(i.network, route).VerifyWithholdingReceipt(receipt)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	schedule, epoch, now := i.getSchedule(i.getRoutes()), protocol.Epoch(receipt.GetEpoch()), i.getTime()
	if epoch > schedule.GetEpoch(now) || epoch < max(1, schedule.GetEpoch(now.Add(-i.getReceiptDelay()))) {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("epoch %d is not open to receipts in epoch %d", epoch, schedule.GetEpoch(now)))
	}
	holder, duration, err := i.audiences.claimTime(receipt, subscriber, schedule.GetEnd(epoch-1), min(now, schedule.GetEnd(epoch)))
	if err == nil {
		i.recordNewRoute(schedule.GetEpoch(now), route)
		err = i.receipts.addReceipt(receipt, holder, duration.Seconds()/i.epochLength.Seconds())
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &apiv1.SubmitReceiptResponse{}, nil
}

// claimTime returns the subscriber's lease, and as much of the receipt's duration as the lease was held from start to
// end and no earlier receipt claimed.
func (t *audienceTable) claimTime(receipt *apiv1.WithholdingReceipt, subscriber identity.PublicKey, start, end protocol.Timestamp) (lease, time.Duration, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a, epoch := t.audiences[protocol.StreamID(receipt.GetTicket().GetStreamId())], protocol.Epoch(receipt.GetEpoch())
	if a == nil || a.leases[subscriber] == nil || !a.leases[subscriber].isBilled() || a.leases[subscriber].isReleased {
		return lease{}, 0, fmt.Errorf("subscriber key %s holds no ticket of a billed account at this issuer", subscriber)
	}
	holder := a.leases[subscriber]
	claimed := &holder.claims[epoch%2]
	if claimed.epoch != epoch {
		*claimed = claimedTime{epoch: epoch}
	}
	durationMs := min(receipt.GetDurationMs(), int64(end-max(start, holder.startedAt))-claimed.durationMs)
	if durationMs <= 0 || claimed.receiptCount == maxReceiptsPerEpoch {
		return lease{}, 0, fmt.Errorf("subscriber key %s has no unclaimed time in epoch %d", subscriber, epoch)
	}
	claimed.durationMs, claimed.receiptCount = claimed.durationMs+durationMs, claimed.receiptCount+1
	return *holder, time.Duration(durationMs) * time.Millisecond, nil
}

// countBilled includes the inherited subscribers, so that a restart does not enlarge the others' parts.
func (t *audienceTable) countBilled(route *apiv1.StreamRoute) float64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a := t.openAudienceLocked(route)
	return a.countParts() + float64(a.sumPositions().inherited)
}

// getDeposit returns the stream's deposit as last read from the ledger, and before that its pay for one epoch.
func (t *audienceTable) getDeposit(route *apiv1.StreamRoute) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if deposit, isKnown := t.deposits[protocol.StreamID(route.GetStreamId())]; isKnown {
		return deposit
	}
	return route.GetPayPerEpoch()
}

func (t *audienceTable) setDeposits(deposits map[protocol.StreamID]uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deposits = deposits
}

// ForwardClaims implements the RPC of that name.
func (i *Issuer) ForwardClaims(ctx context.Context, request *apiv1.ForwardClaimsRequest) (*apiv1.ForwardClaimsResponse, error) {
	if caller, err := transport.GetCallerKey(ctx); err != nil || caller != i.config.ServiceKey.Public() {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("the client certificate is not the sponsor's service key"))
	}
	if err := i.receipts.addClaims(protocol.Epoch(request.GetEpoch()), request.GetClaims()); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return &apiv1.ForwardClaimsResponse{}, nil
}

func (i *Issuer) getSchedule(routes *routeTable) protocol.EpochSchedule {
	return protocol.EpochSchedule{LaunchTime: protocol.Timestamp(routes.Status.GetLaunchTimeMs()), Length: i.epochLength}
}

// getReceiptDelay returns how long after an epoch's end its receipts are priced. Subscribers send them in half of that
// time, and the claims have as long again to reach their accounts' issuers.
func (i *Issuer) getReceiptDelay() time.Duration { return i.epochLength / 2 }

func (r *routeTable) allowsWithholding() bool {
	return r.Status.GetRulesVersion() >= 2 && !r.GetOwnSponsor().GetRestricted() && len(r.getIssuerAddresses()) > 0
}

// recordNewRoute admits a receipt that precedes the first tick of its epoch or route.
func (i *Issuer) recordNewRoute(epoch protocol.Epoch, route *apiv1.StreamRoute) {
	if routes := i.getRoutes(); routes.allowsWithholding() && routes.isHome(protocol.StreamID(route.GetStreamId())) && !i.receipts.hasRoute(epoch, route) {
		i.receipts.recordAudience(epoch, route, i.audiences.countBilled(route), i.audiences.getDeposit(route))
	}
}

// advanceWithholding records the audiences, and starts in tasks the transfers that are due. Claims that a failure loses
// withhold nothing.
func (i *Issuer) advanceWithholding(ctx context.Context, tasks *sync.WaitGroup, routes *routeTable, now protocol.Timestamp) {
	schedule := i.getSchedule(routes)
	if !routes.allowsWithholding() {
		return
	}
	for stream, route := range routes.Routes {
		if routes.isHome(stream) {
			i.receipts.recordAudience(schedule.GetEpoch(now), route, i.audiences.countBilled(route), i.audiences.getDeposit(route))
		}
	}
	getEndedEpoch := func(delay time.Duration) protocol.Epoch { return max(1, schedule.GetEpoch(now.Add(-delay))) - 1 }
	startTransfer := func(epoch protocol.Epoch, timeout time.Duration, transfer func(context.Context) error) {
		tasks.Go(func() {
			transferContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if err := transfer(transferContext); err != nil && ctx.Err() == nil {
				i.config.Logger.Warn("some receipts withhold no pay", "epoch", epoch, "error", err)
			}
		})
	}
	for epoch, claims := range i.receipts.priceReceipts(getEndedEpoch(i.getReceiptDelay())) {
		claimsByIssuer := map[int][]*apiv1.AccountClaim{}
		for _, claim := range claims {
			index := int(claim.Account % uint64(len(routes.getIssuerAddresses())))
			claimsByIssuer[index] = append(claimsByIssuer[index], claim)
		}
		for index, claims := range claimsByIssuer {
			startTransfer(epoch, i.getReceiptDelay(), func(ctx context.Context) error { return i.forwardClaims(ctx, routes, index, epoch, claims) })
		}
	}
	for epoch, sums := range i.receipts.limitClaims(getEndedEpoch(i.getReceiptDelay() * 3 / 2)) {
		startTransfer(epoch, maxClaimEpochs*i.epochLength, func(ctx context.Context) error { return i.submitClaims(ctx, epoch, sums) })
	}
}

func (i *Issuer) forwardClaims(ctx context.Context, routes *routeTable, issuerIndex int, epoch protocol.Epoch, claims []*apiv1.AccountClaim) error {
	if issuerIndex == i.config.ShardIndex {
		return i.receipts.addClaims(epoch, claims)
	}
	peer := issuerclient.Issuer{Address: routes.getIssuerAddresses()[issuerIndex], Trust: issuerclient.Trust{ServiceKey: i.config.ServiceKey.Public()}}
	for batch := range slices.Chunk(claims, maxForwardedClaims) {
		request := &apiv1.ForwardClaimsRequest{Epoch: uint64(epoch), Claims: batch}
		if _, err := issuerclient.Call(ctx, i.config.Peers, peer, apiv1connect.IssuerServiceClient.ForwardClaims, request); err != nil {
			return fmt.Errorf("forward claims to issuer %s: %w", peer.Address, err)
		}
	}
	return nil
}

func (i *Issuer) submitClaims(ctx context.Context, epoch protocol.Epoch, sums []*apiv1.WithholdingClaim) error {
	for batch := range slices.Chunk(sums, rules.MaxReportedRelays) {
		withholding := &apiv1.WithholdPay{Epoch: uint64(epoch), BatchId: rand.Uint64() | 1, Cause: apiv1.WithholdingCause_WITHHOLDING_CAUSE_RECEIPTS, Claims: batch}
		if err := submitBatch(ctx, i.config.Ledger, i.config.ServiceKey, withholding, i.epochLength/20); err != nil {
			return fmt.Errorf("submit claims: %w", err)
		}
	}
	return nil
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
			_, err = ledger.Submit(ctx, serviceKey, &apiv1.TransactionBody{Action: &apiv1.TransactionBody_WithholdPay{WithholdPay: batch}})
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
