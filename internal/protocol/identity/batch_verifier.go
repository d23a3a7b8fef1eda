package identity

import (
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/streamjury/streamjury/internal/protocol"
)

// BatchVerifier verifies many signatures at a lower cost for each. Its results are those of PublicKey.Verify. It is not
// safe for concurrent use.
type BatchVerifier struct {
	keys    TableCache
	isValid []bool
	// pending holds the signatures that no table has accepted.
	pending []pendingSignature
}

type pendingSignature struct {
	index              int
	known              *tabledKey
	message, signature []byte
}

// NewBatchVerifier returns an empty batch that takes its keys and tables from keys.
func NewBatchVerifier(keys TableCache) *BatchVerifier { return &BatchVerifier{keys: keys} }

// Add appends one signature to the batch, and retains signature until Verify.
func (v *BatchVerifier) Add(key PublicKey, domain Domain, network protocol.NetworkID, payload, signature []byte) {
	known := v.keys.expandKey(key)
	isAccepted := known != nil && known.isExactSignature(domain, network, payload, signature)
	if known != nil && !isAccepted {
		v.pending = append(v.pending, pendingSignature{len(v.isValid), known, encodeSignedBytes(domain, network, payload), signature})
	}
	v.isValid = append(v.isValid, isAccepted)
}

// Verify returns the validity of each signature in the order of Add, and empties the batch.
func (v *BatchVerifier) Verify() []bool {
	isValid, pending := v.isValid, v.pending
	v.isValid, v.pending = nil, nil
	var areAllValid bool
	if len(pending) > 1 { // A batch of one signature costs more than its own verification.
		batch := ed25519.NewBatchVerifierWithCapacity(len(pending))
		for _, added := range pending {
			batch.AddExpanded(added.known.expanded, added.message, added.signature)
		}
		areAllValid = batch.VerifyBatchOnly(nil)
	}
	for _, added := range pending {
		if isValid[added.index] = areAllValid || ed25519.VerifyExpanded(added.known.expanded, added.message, added.signature); isValid[added.index] {
			v.keys.countValidSignature(added.known)
		}
	}
	return isValid
}
