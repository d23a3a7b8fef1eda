// Package history defines the ledger's history as an RFC 6962 Merkle log: the tree that the state machine extends,
// the frames of its records, inclusion proofs, and the export format. docs/formats.md describes the formats.
package history

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
)

// ErrDiverged reports a node whose history is not the one that a majority holds. Its release computes other results
// from the same log, or its data directory comes from another run of the ledger.
var ErrDiverged = errors.New("this node's history differs from the majority's")

// Tree is the right edge of a Merkle tree: enough to append records and compute the root in logarithmic memory.
// The zero value is the empty tree.
type Tree struct {
	recordCount uint64
	// subtreeHashes has one root for each set bit of recordCount, largest subtree first.
	subtreeHashes []tlog.Hash
}

// NewTree restores a tree from the results of GetRecordCount and GetSubtreeHashes.
func NewTree(recordCount uint64, subtreeHashes [][]byte) (Tree, error) {
	if expectedCount := bits.OnesCount64(recordCount); len(subtreeHashes) != expectedCount {
		return Tree{}, fmt.Errorf("tree of %d records has %d subtree hashes, expected %d", recordCount, len(subtreeHashes), expectedCount)
	}
	hashes, err := decodeHashes(subtreeHashes)
	return Tree{recordCount: recordCount, subtreeHashes: hashes}, err
}

// Clone returns a tree that later calls of Append do not modify.
func (t *Tree) Clone() Tree { return Tree{t.recordCount, slices.Clone(t.subtreeHashes)} }

// Append adds record as the next leaf, and returns the leaf's hash.
func (t *Tree) Append(record []byte) protocol.Hash {
	hash := tlog.RecordHash(record)
	t.AppendLeaf(hash, func(tlog.Hash) {})
	return protocol.Hash(hash)
}

// AppendLeaf passes each new hash to store, in the order of tlog.StoredHashIndex.
func (t *Tree) AppendLeaf(hash tlog.Hash, store func(tlog.Hash)) {
	store(hash)
	for range bits.TrailingZeros64(^t.recordCount) {
		last := len(t.subtreeHashes) - 1
		hash = tlog.NodeHash(t.subtreeHashes[last], hash)
		t.subtreeHashes = t.subtreeHashes[:last]
		store(hash)
	}
	t.subtreeHashes = append(t.subtreeHashes, hash)
	t.recordCount++
}

// GetRecordCount returns the number of leaves.
func (t *Tree) GetRecordCount() uint64 { return t.recordCount }

// GetRootHash returns the Merkle root, or the zero hash for the empty tree.
func (t *Tree) GetRootHash() protocol.Hash {
	var root tlog.Hash
	for index, hash := range slices.Backward(t.subtreeHashes) {
		if index == len(t.subtreeHashes)-1 {
			root = hash
		} else {
			root = tlog.NodeHash(hash, root)
		}
	}
	return protocol.Hash(root)
}

// GetSubtreeHashes returns a copy of the roots of the maximal complete subtrees, largest first.
func (t *Tree) GetSubtreeHashes() [][]byte { return EncodeHashes(t.subtreeHashes) }

// CheckInclusion returns an error unless proof links its record to its checkpoint's root. The caller checks the
// checkpoint's signature.
func CheckInclusion(proof *apiv1.InclusionProof) error {
	path, err := decodeHashes(proof.GetHashes())
	if err != nil {
		return err
	}
	root, err := protocol.NewHash(proof.GetCheckpoint().GetRootHash())
	if err != nil {
		return fmt.Errorf("checkpoint root_hash: %w", err)
	}
	recordCount := proof.Checkpoint.RecordCount
	if recordCount > maxRecordCount {
		return fmt.Errorf("checkpoint record_count is %d, the limit is %d", recordCount, uint64(maxRecordCount))
	}
	err = tlog.CheckRecord(path, int64(recordCount), tlog.Hash(root), int64(proof.RecordIndex), tlog.RecordHash(proof.Record))
	if err != nil {
		return fmt.Errorf("record %d is not in the checkpoint of %d records: %w", proof.RecordIndex, recordCount, err)
	}
	return nil
}

// maxRecordCount keeps file offsets, and tlog's search for a power of two, within int64.
const maxRecordCount = 1 << 56

// EncodeHashes returns the protobuf form of hashes.
func EncodeHashes(hashes []tlog.Hash) [][]byte {
	encoded := make([][]byte, len(hashes))
	for index, hash := range hashes {
		encoded[index] = hash[:]
	}
	return encoded
}

func decodeHashes(encoded [][]byte) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(encoded))
	for index, digest := range encoded {
		hash, err := protocol.NewHash(digest)
		if err != nil {
			return nil, fmt.Errorf("hash %d: %w", index, err)
		}
		hashes[index] = tlog.Hash(hash)
	}
	return hashes, nil
}
