package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestOnlyTwoKnownMembersAddAnother(t *testing.T) {
	keys, members := make([]PrivateKey, 7), make([]*apiv1.LedgerMember, 7)
	for id := range keys {
		keys[id] = GenerateKey()
		members[id] = &apiv1.LedgerMember{Id: uint64(id), NodeKey: keys[id].Public().Bytes()}
	}
	add := func(id int, approvers ...PrivateKey) *apiv1.ChangeLedgerMembers {
		return transaction.ApproveMemberChange(&apiv1.ChangeLedgerMembers{Add: members[id]}, NetworkID{}, approvers...)
	}
	learned := addApprovedMembers(NetworkID{}, members[1:4], []*apiv1.ChangeLedgerMembers{
		add(6, keys[1], keys[1], keys[6]), add(4, keys[1], keys[2]), add(0, keys[1], keys[2]), add(5, keys[1], keys[4]), add(4, keys[1], keys[2]),
	})
	require.Equal(t, members[1:6], learned)
}
