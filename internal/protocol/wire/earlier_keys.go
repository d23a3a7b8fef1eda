package wire

import (
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// EarlierKeys verifies the branch proofs of publisher keys that were replaced more than once, newest first. Such a proof
// can cause a possible gap, and never moves a head.
type EarlierKeys []*Verifier

// NewEarlierKeys takes keys with the oldest first, and uses the last protocol.MaxEarlierKeyCount. A malformed key verifies nothing.
func NewEarlierKeys(network protocol.NetworkID, scope protocol.StreamScope, stream protocol.StreamID, keys [][]byte) (verifiers EarlierKeys) {
	for index := len(keys) - 1; index >= max(0, len(keys)-protocol.MaxEarlierKeyCount); index-- {
		key, _ := identity.NewPublicKey(keys[index])
		verifiers = append(verifiers, NewVerifier(network, scope, stream, key, identity.PublicKey{}))
	}
	return verifiers
}

// VerifyBranch returns the header of proof with HasReplacedKey, and the index of its key. The Header is zero if no key signed it.
func (k EarlierKeys) VerifyBranch(proof HeadProof) (header Header, keyIndex int) {
	for index, verifier := range k {
		if header, _ = verifier.VerifyProof(proof); header.RunID != 0 {
			header.HasReplacedKey = true
			return header, index
		}
	}
	return Header{}, 0
}
