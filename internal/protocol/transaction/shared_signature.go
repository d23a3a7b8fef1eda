package transaction

import (
	"bytes"
	"crypto/sha256"
	"math/bits"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Transactions of one signer can share a signature, of the root of a Merkle tree of their bodies. Each then has that signature
// followed by its own path, so it still verifies by itself.

const (
	// SharedSignatureRulesVersion is the first version of the rules that accepts a path.
	SharedSignatureRulesVersion = 4
	// MaxPathSize is what a shared signature can add to a transaction. No fee counts it.
	MaxPathSize = maxPathLength * sha256.Size
	// MaxSharingCount is the number of transactions that can share a signature.
	MaxSharingCount = 1 << maxPathLength

	maxPathLength                 = 6
	sharedDomain  identity.Domain = "transaction-tree"
)

func hashLeaf(body []byte) protocol.Hash {
	var buffer [BytesPerFeeUnit]byte
	return sha256.Sum256(append(append(buffer[:0], 0), body...))
}

// hashPair sorts its arguments, so a path needs no index.
func hashPair(left, right protocol.Hash) protocol.Hash {
	if bytes.Compare(left[:], right[:]) > 0 {
		left, right = right, left
	}
	var buffer [1 + 2*sha256.Size]byte
	return sha256.Sum256(append(append(append(buffer[:0], 1), left[:]...), right[:]...))
}

// SignShared signs 1 to MaxSharingCount encoded bodies with one signature.
func SignShared(key identity.PrivateKey, network protocol.NetworkID, bodies [][]byte) []*apiv1.Transaction {
	if len(bodies) == 1 {
		return []*apiv1.Transaction{SignEncoded(key, network, bodies[0])}
	}
	signed, maxSize := make([]*apiv1.Transaction, len(bodies)), identity.SignatureSize+bits.Len(uint(len(bodies)-1))*sha256.Size
	for index, body := range bodies {
		signed[index] = &apiv1.Transaction{Body: body, SignerKey: key.Public().Bytes(), Signature: make([]byte, identity.SignatureSize, maxSize)}
	}
	root := appendPaths(signed)
	signature := key.Sign(sharedDomain, network, root[:])
	for _, leaf := range signed {
		copy(leaf.Signature, signature)
	}
	return signed
}

func appendPaths(leaves []*apiv1.Transaction) (root protocol.Hash) {
	if len(leaves) == 1 {
		return hashLeaf(leaves[0].Body)
	}
	halves := [2][]*apiv1.Transaction{leaves[:len(leaves)/2], leaves[len(leaves)/2:]}
	roots := [2]protocol.Hash{appendPaths(halves[0]), appendPaths(halves[1])}
	for side, half := range halves {
		for _, leaf := range half {
			leaf.Signature = append(leaf.Signature, roots[1-side][:]...)
		}
	}
	return hashPair(roots[0], roots[1])
}

// splitSignature returns no path for a signature of any invalid length.
func splitSignature(signed *apiv1.Transaction) (signature, path []byte) {
	if size := len(signed.Signature) - identity.SignatureSize; size > 0 && size <= MaxPathSize && size%sha256.Size == 0 {
		return signed.Signature[:identity.SignatureSize], signed.Signature[identity.SignatureSize:]
	}
	return signed.Signature, nil
}

// rootComputer remembers the last pair of each level, which neighboring transactions of a tree mostly share.
type rootComputer [maxPathLength]struct {
	children [2]protocol.Hash
	parent   protocol.Hash
	isSet    bool
}

func (c *rootComputer) computeRoot(body, path []byte) protocol.Hash {
	node := hashLeaf(body)
	for level := range len(path) / sha256.Size {
		last, sibling := &c[level], protocol.Hash(path[level*sha256.Size:])
		if !last.isSet || last.children != [2]protocol.Hash{node, sibling} && last.children != [2]protocol.Hash{sibling, node} {
			last.isSet, last.children, last.parent = true, [2]protocol.Hash{node, sibling}, hashPair(node, sibling)
		}
		node = last.parent
	}
	return node
}
