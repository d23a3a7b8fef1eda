// Package transaction signs ledger transactions and checks everything about them that needs no ledger state.
// It imports no network, disk or clock.
package transaction

import (
	"crypto/rand"
	"crypto/sha256"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// RequestIDSize is the length in bytes of TransactionBody.request_id.
	RequestIDSize = 16
	// MaxBodySize bounds one log entry. It fits state.MaxBatchSize stream orders with the longest names.
	MaxBodySize = 512 << 10
	// DefaultLifetime is how long a client may retry a transaction by default.
	DefaultLifetime = 2 * time.Minute
	// MaxLifetime bounds how long the ledger remembers a request ID.
	MaxLifetime = time.Hour

	transactionDomain identity.Domain = "transaction"
)

// Checked is a transaction with a valid signature and a well-formed envelope.
type Checked struct {
	Signer identity.PublicKey
	Body   *apiv1.TransactionBody
	// Size is the length in bytes of the encoded Transaction, with unknown fields, and without the path of a shared signature.
	Size int

	encodedBody     []byte
	usage           fieldUsage
	sharesSignature bool
}

// NewChecked returns what Decode would for a signed form of body. It is for simulations, which sign nothing.
func NewChecked(signer identity.PublicKey, body *apiv1.TransactionBody) Checked {
	encoded, _ := body.MarshalVT() // The generated encoder has no failure path.
	checked := Checked{Signer: signer, Body: body, Size: EnvelopeSize + len(encoded), encodedBody: encoded}
	checked.usage.scanFields(encoded, bodySchema)
	return checked
}

// NewRequestID returns a random request ID.
func NewRequestID() []byte {
	requestID := make([]byte, RequestIDSize)
	_, _ = rand.Read(requestID) // crypto/rand.Read never returns an error.
	return requestID
}

// DeriveRequestID maps an application's idempotency key to a request ID.
func DeriveRequestID(idempotencyKey string) []byte {
	digest := sha256.Sum256([]byte(idempotencyKey))
	return digest[:RequestIDSize]
}

// Sign encodes and signs body, whose request_id and expires_at_ms the caller has set.
func Sign(key identity.PrivateKey, network protocol.NetworkID, body *apiv1.TransactionBody) *apiv1.Transaction {
	encoded, _ := body.MarshalVT() // The generated encoder has no failure path.
	return SignEncoded(key, network, encoded)
}

// SignEncoded is Sign for an encoded body.
func SignEncoded(key identity.PrivateKey, network protocol.NetworkID, encoded []byte) *apiv1.Transaction {
	return &apiv1.Transaction{
		Body:      encoded,
		SignerKey: key.Public().Bytes(),
		Signature: key.Sign(transactionDomain, network, encoded),
	}
}

// Decode parses transaction without verifying its signature, which a Verifier does.
// A non-nil error is a *Rejection.
func Decode(transaction *apiv1.Transaction) (Checked, error) {
	if size := len(transaction.GetBody()); size > MaxBodySize {
		return Checked{}, Reject(LimitExceeded, "body has %d bytes, limit is %d", size, MaxBodySize)
	}
	signer, err := identity.NewPublicKey(transaction.GetSignerKey())
	if err != nil {
		return Checked{}, Reject(Malformed, "signer_key: %v", err)
	}
	checked := Checked{Signer: signer, Size: transaction.SizeVT()}
	if signature, path := splitSignature(transaction); path != nil {
		checked.Size -= protowire.SizeBytes(len(transaction.Signature)) - protowire.SizeBytes(len(signature))
		checked.sharesSignature = true
	}
	checked.usage.hasUnknownField = len(transaction.ProtoReflect().GetUnknown()) > 0
	if err := checked.decodeBody(transaction.Body); err != nil {
		return Checked{}, Reject(Malformed, "body is not a TransactionBody: %v", err)
	}
	body := checked.Body
	if len(body.RequestId) != RequestIDSize {
		return Checked{}, Reject(Malformed, "request_id has %d bytes, expected %d", len(body.RequestId), RequestIDSize)
	}
	if body.Action == nil {
		return Checked{}, Reject(Malformed, "body has no action that this ledger version supports")
	}
	return checked, nil
}

// CheckBatch parses transactions and verifies their signatures. Both results are parallel to transactions, and each
// non-nil error is a *Rejection.
func CheckBatch(network protocol.NetworkID, transactions []*apiv1.Transaction) ([]Checked, []error) {
	checked, errs := make([]Checked, len(transactions)), make([]error, len(transactions))
	verifier := NewVerifier(network)
	decodedIndexes := make([]int, 0, len(transactions))
	for index, transaction := range transactions {
		if checked[index], errs[index] = Decode(transaction); errs[index] == nil {
			verifier.Add(transaction, checked[index])
			decodedIndexes = append(decodedIndexes, index)
		}
	}
	for position, err := range verifier.Verify() {
		if index := decodedIndexes[position]; err != nil {
			checked[index], errs[index] = Checked{}, err
		}
	}
	return checked, errs
}

// CheckLifetime rejects a body that expires more than MaxLifetime after now. The API calls it with the wall
// clock; the state machine cannot, because its time stands still during a ledger outage.
func CheckLifetime(body *apiv1.TransactionBody, now protocol.Timestamp) error {
	if limit := now.Add(MaxLifetime); protocol.Timestamp(body.GetExpiresAtMs()) > limit {
		return Reject(LimitExceeded, "expires_at_ms is %d, limit is %d (%v from now)", body.ExpiresAtMs, limit, MaxLifetime)
	}
	return nil
}
