package history_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

func createRecord(index uint64) []byte {
	return fmt.Appendf(nil, "record %d %s", index, bytes.Repeat([]byte{'x'}, int(index%50)))
}

// computeNaiveRoot is the recursive definition of RFC 6962, section 2.1.
func computeNaiveRoot(startIndex, endIndex uint64) tlog.Hash {
	if endIndex-startIndex == 1 {
		return tlog.RecordHash(createRecord(startIndex))
	}
	leftCount := uint64(1)
	for 2*leftCount < endIndex-startIndex {
		leftCount *= 2
	}
	return tlog.NodeHash(computeNaiveRoot(startIndex, startIndex+leftCount), computeNaiveRoot(startIndex+leftCount, endIndex))
}

func TestTreeMatchesRecursiveDefinitionAcrossRestores(t *testing.T) {
	var tree history.Tree
	for index := range uint64(130) {
		tree.Append(createRecord(index))
		require.Equal(t, protocol.Hash(computeNaiveRoot(0, index+1)), tree.GetRootHash())
		var err error
		tree, err = history.NewTree(tree.GetRecordCount(), tree.GetSubtreeHashes())
		require.NoError(t, err)
	}
	_, err := history.NewTree(7, tree.GetSubtreeHashes())
	require.ErrorContains(t, err, "has 2 subtree hashes, expected 3")
}

func FuzzReadFrame(f *testing.F) {
	f.Add(history.AppendFrame(nil, 3, createRecord(3)))
	f.Fuzz(func(t *testing.T, input []byte) {
		if record, err := history.ReadFrame(bytes.NewReader(input), 3); err == nil {
			require.True(t, bytes.HasPrefix(input, history.AppendFrame(nil, 3, record)))
		}
	})
}
