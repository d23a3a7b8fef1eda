package transaction

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// signerKeys has capacity for every relay, publisher and sponsor of the full scale.
var signerKeys = identity.NewKeyCache(16_384)

// Verifier checks the signatures of many transactions at once. It is not safe for concurrent use.
type Verifier struct {
	network protocol.NetworkID
	batch   identity.BatchVerifier
	signers []identity.PublicKey
}

// NewVerifier returns a verifier for one call of Verify.
func NewVerifier(network protocol.NetworkID) *Verifier {
	return &Verifier{network: network, batch: identity.NewBatchVerifier(signerKeys)}
}

// Add takes a transaction and the result of its Decode.
func (v *Verifier) Add(transaction *apiv1.Transaction, decoded Checked) {
	v.batch.Add(decoded.Signer, transactionDomain, v.network, transaction.Body, transaction.Signature)
	v.signers = append(v.signers, decoded.Signer)
}

// Verify returns nil or a *Rejection for each transaction, in the order of Add.
func (v *Verifier) Verify() []error {
	errs := make([]error, len(v.signers))
	for index, isValid := range v.batch.Verify() {
		if !isValid {
			errs[index] = Reject(BadSignature, "signature does not verify for signer %s on network %s", v.signers[index], v.network)
		}
	}
	return errs
}
