package transaction

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Check is the reference for CheckBatch: it verifies one signature by itself.
func Check(network protocol.NetworkID, transaction *apiv1.Transaction) (Checked, error) {
	checked, err := Decode(transaction)
	if err != nil {
		return Checked{}, err
	}
	if !checked.Signer.Verify(transactionDomain, network, transaction.Body, transaction.Signature) {
		return Checked{}, Reject(BadSignature, "signature does not verify for signer %s on network %s", checked.Signer, network)
	}
	return checked, nil
}
