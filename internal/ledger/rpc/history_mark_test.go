package rpc_test

import (
	"net/http"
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

func TestVersion1KnownMembersParse(t *testing.T) {
	const encoded = `{"ids":[1,2,4,5],"has_tried_all":true}`
	known, err := rpc.ParseKnownMembers(http.Header{rpc.MembersHeader: {encoded}})
	require.NoError(t, err)
	require.JSONEq(t, encoded, known.Encode())
	require.True(t, known.IsMajorityAbove(1))
	require.False(t, known.IsMajorityAbove(2))
	_, err = rpc.ParseKnownMembers(http.Header{rpc.MembersHeader: {"1,2"}})
	require.ErrorContains(t, err, rpc.MembersHeader)
}
