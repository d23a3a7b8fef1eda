package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
)

const version1Mark = "AAAAAAAAAAEAAAAAAAAAAgAAAAAAAAAEAAAAAAAAAAMFAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"

func TestVersion1MarkParses(t *testing.T) {
	mark, err := rpc.ParseHistoryMark(version1Mark)
	require.NoError(t, err)
	require.Equal(t, rpc.HistoryMark{LineageID: 1, LineageStartedAt: 2, RecordCount: 4, CheckpointRecordCount: 3, CheckpointRoot: protocol.Hash{5}}, mark)
	_, err = rpc.ParseHistoryMark(version1Mark[:40])
	require.ErrorContains(t, err, rpc.HistoryHeader)
}

func FuzzParseHistoryMark(f *testing.F) {
	f.Add(version1Mark)
	f.Fuzz(func(t *testing.T, text string) {
		if mark, err := rpc.ParseHistoryMark(text); err == nil {
			parsed, err := rpc.ParseHistoryMark(mark.Encode())
			require.NoError(t, err)
			require.Equal(t, mark, parsed)
		}
	})
}
