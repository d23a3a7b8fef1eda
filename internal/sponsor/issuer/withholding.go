package issuer

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/claims"
)

// SubmitReceipt implements the RPC of that name. Each issuer verifies a receipt, so that no forgery reaches the counter.
func (i *Issuer) SubmitReceipt(ctx context.Context, request *apiv1.SubmitReceiptRequest) (*apiv1.SubmitReceiptResponse, error) {
	receipt := request.GetReceipt()
	route, err := i.findLastRoute(receipt.GetTicket())
	if err != nil {
		return nil, err
	}
	subscriber, err := i.withPreviousKey(ticket.NewStream(i.network, route), route).VerifyWithholdingReceipt(receipt)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	if i.getRoutes().revocations.list.IsTicketRevoked(subscriber, receipt.GetTicket().GetRevocationTag(), 0, i.getTime()) {
		return nil, connect.NewError(connect.CodePermissionDenied, errRevoked)
	}
	if request.GetHopCount() == 0 { // The receipt must not overtake the event of its ticket.
		waitContext, cancel := context.WithTimeout(ctx, 2*resendInterval)
		defer cancel()
		i.events.waitUntilConfirmed(waitContext)
	}
	return callCounter(ctx, i, request, &request.HopCount, apiv1connect.IssuerServiceClient.SubmitReceipt, func() (*apiv1.SubmitReceiptResponse, error) {
		i.unchargedReceipts.Add(1 + uint64(request.GetHopCount()))
		err := i.claims.AcceptReceipt(i.counter, receipt, subscriber, route, protocol.Timestamp(i.getRoutes().Status.GetLaunchTimeMs()), i.getTime())
		if errors.Is(err, audience.ErrUnknownSubscriber) || errors.Is(err, claims.ErrLoading) { // The subscriber renews its ticket and retries.
			return nil, connect.NewError(connect.CodeUnavailable, err)
		} else if err != nil {
			return nil, connect.NewError(connect.CodeFailedPrecondition, err)
		}
		return new(apiv1.SubmitReceiptResponse), nil
	})
}

// submitClaims submits the queued batches after each tick, until ticks is closed.
func (i *Issuer) submitClaims(ctx context.Context, ticks <-chan struct{}) {
	for range ticks {
		for _, batch := range i.claims.ListDueBatches(i.counter.IsCounting(), i.getTime()) {
			if !i.submitClaimBatch(ctx, i.config.Ledger, batch) {
				break
			}
		}
	}
}

// submitClaimBatch removes batch from the store once the ledger has applied it, or has rejected its content or its epoch.
// Any other failure concerns the signer or the ledger, so a later tick or a restart with another service key repeats it.
func (i *Issuer) submitClaimBatch(ctx context.Context, ledger claimLedger, batch *apiv1.WithholdPay) (isRemoved bool) {
	var err error
	if !i.routes.Load().GetOwnSponsor().GetRestricted() {
		err = submitBatch(ctx, ledger, i.config.ServiceKey, batch, i.epochLength/20)
	}
	if ctx.Err() != nil {
		return false
	}
	if code := client.GetRejectionCode(err); err != nil && code != transaction.WrongState && code != transaction.Malformed && code != transaction.NotFound {
		i.config.Logger.Warn("the ledger has not taken the claims; they are submitted again", "epoch", batch.GetEpoch(), "error", err)
		return false
	}
	if i.claims.RemoveBatch(batch); err != nil {
		i.config.Logger.Warn("some receipts withhold no pay", "epoch", batch.GetEpoch(), "error", err)
	}
	return true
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

// chargeReceipts leaves the count to a later tick if the ledger does not answer.
func (i *Issuer) chargeReceipts(ctx context.Context) {
	receiptCount := i.unchargedReceipts.Load()
	if charge := audit.NewReceiptCharge(receiptCount); charge != nil {
		if _, err := i.config.Ledger.Submit(ctx, i.config.ServiceKey, transaction.NewBody(charge)); err == nil {
			i.unchargedReceipts.Add(-receiptCount)
		}
	}
}
