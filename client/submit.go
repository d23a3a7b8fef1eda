package client

import (
	"context"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// Submit signs body with signer and returns once the transaction is synced on a majority and applied. It acts like
// Sign followed by SubmitSigned, but concurrent calls with one signer also share a signature, which costs the
// ledger less. A repeat with the same RequestId returns the first result, also when signer can no longer pay a fee.
func (c *Client) Submit(ctx context.Context, signer PrivateKey, body *apiv1.TransactionBody) (*apiv1.Acknowledgement, error) {
	encoded, err := c.encodeBody(signer, body)
	if err != nil {
		return nil, err
	}
	acknowledgement, err := c.submitConfirmed(ctx, outgoingTransaction{signer: signer, body: encoded})
	if len(body.RequestId) == 0 || GetRejectionCode(err) != transaction.FeeUnpaid {
		return acknowledgement, err
	}
	// A copy that has already expired is never applied and needs no fee, so it only reads the first result.
	expired := &apiv1.TransactionBody{RequestId: body.RequestId, ExpiresAtMs: 1, Action: body.Action}
	acknowledgement, readErr := c.SubmitSigned(ctx, transaction.Sign(signer, c.networkID, expired))
	if GetRejectionCode(readErr) == transaction.Expired {
		return nil, err
	}
	return acknowledgement, readErr
}

// Sign signs body without modifying it. An empty RequestId becomes a random one, and an ExpiresAtMs of 0 becomes
// two minutes from now. Keep the result to repeat the same request later, for example after a restart.
func (c *Client) Sign(signer PrivateKey, body *apiv1.TransactionBody) (*apiv1.Transaction, error) {
	encoded, err := c.encodeBody(signer, body)
	if err != nil {
		return nil, err
	}
	return transaction.SignEncoded(signer, c.networkID, encoded), nil
}

func (c *Client) encodeBody(signer PrivateKey, body *apiv1.TransactionBody) ([]byte, error) {
	if signer.IsZero() || body.GetAction() == nil {
		return nil, fmt.Errorf("%w: a transaction needs a signer and an action", ErrInvalidRequest)
	}
	complete := &apiv1.TransactionBody{RequestId: body.RequestId, ExpiresAtMs: body.ExpiresAtMs, KnownChangeCount: body.KnownChangeCount, Action: body.Action}
	if len(complete.RequestId) == 0 {
		complete.RequestId = transaction.NewRequestID()
	}
	if complete.ExpiresAtMs == 0 {
		complete.ExpiresAtMs = c.config.GetNetworkTime().Add(transaction.DefaultLifetime).UnixMilli()
	}
	return complete.MarshalVT()
}

// SubmitSigned returns once signed is synced on a majority and applied, as two members confirm. A refusal is a *RejectionError. After
// ErrUnavailable the transaction may or may not be applied; submitting it again before it expires is safe and
// returns the first result. Concurrent calls share requests, so many goroutines give a high throughput.
func (c *Client) SubmitSigned(ctx context.Context, signed *apiv1.Transaction) (*apiv1.Acknowledgement, error) {
	return c.submitConfirmed(ctx, outgoingTransaction{signed: signed})
}

func (c *Client) submitConfirmed(ctx context.Context, outgoing outgoingTransaction) (*apiv1.Acknowledgement, error) {
	size := outgoing.getSize()
	if size+batchFramingBytes > rpc.MaxRequestBytes {
		return nil, transaction.Reject(transaction.LimitExceeded, "transaction has %d bytes, limit of its body is %d", size, transaction.MaxBodySize)
	}
	c.submissionCount.Add(1)
	defer c.submissionCount.Add(-1)
	var acknowledgement *apiv1.Acknowledgement
	var answered *apiv1.Transaction
	var wasResent, hasPendingCopy bool
	err := c.retry(ctx, func(current *attempt) error {
		wasResent = current.failureCount > 0
		request := &submission{outgoingTransaction: outgoing, size: size, timeout: current.timeout}
		// The second member verifies the first copy anyway, and a new batch would give the transaction another signature.
		if current.followsAnswer() && !wasResent {
			request.outgoingTransaction, request.knownRecordCount = outgoingTransaction{signed: answered}, acknowledgement.GetRecordIndex()+1
		}
		answer, err := c.submitToNode(ctx, current.node, request)
		if err != nil {
			hasPendingCopy = hasPendingCopy || request.wasSent.Load()
			return err
		}
		// The second member sees a repeat, and gives the first result without its reason and its record.
		if current.followsAnswer() && isSameResult(acknowledgement.GetResult(), answer.GetResult()) {
			return nil
		}
		if acknowledgement, answered = answer, request.sent; c.nodes.isTrusted(current.node) {
			return nil
		}
		return errUnconfirmed
	})
	if err != nil {
		return nil, err
	}
	switch result := acknowledgement.GetResult(); {
	case result.GetRejectionCode() == apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED:
		return acknowledgement, nil
	case wasResent && (result.RejectionCode == transaction.Expired || result.RejectionCode == transaction.FeeUnpaid),
		hasPendingCopy && acknowledgement.IsUnrecorded:
		return nil, fmt.Errorf("%w: %s", ErrOutcomeUnknown, result.RejectionReason)
	default:
		return nil, transaction.GetResultError(result)
	}
}

func isSameResult(a, b *apiv1.TransactionResult) bool {
	return a.GetRejectionCode() == b.GetRejectionCode() && slices.Equal(a.GetIds(), b.GetIds())
}

// DeriveRequestID maps an application's idempotency key to a TransactionBody.RequestId.
func DeriveRequestID(idempotencyKey string) []byte {
	return transaction.DeriveRequestID(idempotencyKey)
}

// NewJoinRelay returns the transaction body with which owner bonds stake for the relay that nodeKey runs.
func (c *Client) NewJoinRelay(owner PublicKey, nodeKey PrivateKey, address string, stake Amount) *apiv1.TransactionBody {
	return &apiv1.TransactionBody{Action: &apiv1.TransactionBody_JoinRelay{JoinRelay: &apiv1.JoinRelay{
		NodeKey:       nodeKey.Public().Bytes(),
		NodeSignature: transaction.SignJoinProof(nodeKey, c.networkID, owner),
		Address:       address,
		Stake:         uint64(stake),
	}}}
}
