package member_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestRecordsAreConfirmedOnlyByAMajorityWithTheSameRoot(t *testing.T) {
	getHead := func(historyID byte, recordCount uint64) member.Head {
		return member.Head{RecordCount: recordCount, RootHash: protocol.Hash(newHead(historyID, recordCount).RootHash)}
	}
	voterIDs := []protocol.ReplicaID{1, 2, 3, 4}
	confirmations := member.NewConfirmations(1, getHead(ownHistory, 10))
	confirmations.AddOwnHead(getHead(ownHistory, 12))
	confirmations.AddPeerHead(2, getHead(ownHistory, 12))
	confirmations.AddPeerHead(3, getHead(otherHistory, 12))
	confirmations.AddPeerHead(9, getHead(ownHistory, 12))
	require.Zero(t, confirmations.CompareHeads(voterIDs), "half of the voters and a learner")

	confirmations.AddPeerHead(4, getHead(ownHistory, 10))
	confirmations.AddPeerHead(4, getHead(ownHistory, 14))
	confirmations.AddPeerHead(4, getHead(ownHistory, 16))
	require.EqualValues(t, 10, confirmations.CompareHeads(voterIDs))
	confirmations.AddOwnHead(getHead(ownHistory, 14))
	require.EqualValues(t, 12, confirmations.CompareHeads(voterIDs), "a peer that is always ahead confirms too")

	confirmations.AddCheckpoint(14)
	confirmations.AddOwnHead(getHead(otherHistory, 16))
	confirmations.AddPeerHead(2, getHead(ownHistory, 16))
	require.EqualValues(t, 14, confirmations.CompareHeads(voterIDs), "this node has diverged")
	require.EqualValues(t, 16, confirmations.CompareHeads([]protocol.ReplicaID{1}), "a single voter needs no peer")
}
