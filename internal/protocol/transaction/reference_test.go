package transaction

import (
	"bytes"
	"crypto/sha256"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Check is the reference for CheckBatch: it verifies one signature by itself.
func Check(network protocol.NetworkID, transaction *apiv1.Transaction) (Checked, error) {
	checked, err := Decode(transaction)
	if err != nil {
		return Checked{}, err
	}
	domain, payload, signature := transactionDomain, transaction.Body, transaction.Signature
	if size := len(signature); size > 64 && size <= 64+6*32 && size%32 == 0 {
		hash := sha256.Sum256(append([]byte{0}, payload...))
		for sibling := range slices.Chunk(signature[64:], 32) {
			children := [][]byte{hash[:], sibling}
			slices.SortFunc(children, bytes.Compare)
			hash = sha256.Sum256(slices.Concat([]byte{1}, children[0], children[1]))
		}
		domain, payload, signature = "transaction-tree", hash[:], signature[:64]
	}
	if !checked.Signer.Verify(domain, network, payload, signature) {
		return Checked{}, Reject(BadSignature, "signature does not verify for signer %s on network %s", checked.Signer, network)
	}
	return checked, nil
}
