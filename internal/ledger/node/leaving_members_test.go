package node_test

import (
	"context"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func listMemberIDs(members []*apiv1.LedgerMember) (ids []uint64) {
	for _, member := range members {
		ids = append(ids, member.Id)
	}
	return ids
}

func TestReplacedMemberIsAContactUntilTheNewKeyIsActive(t *testing.T) {
	l := startAdministeredLedger(t, ledgertest.Config{NodeCount: 3, EpochLength: time.Minute})
	addedID := l.ReplaceMemberWithoutStart(3)
	watching, querying := l.NewClient(l.AdminKey), l.NewClient(l.AdminKey)
	ctx, cancel := context.WithCancel(l.NewContext())
	var running sync.WaitGroup
	running.Go(func() { _ = watching.Watch(ctx, &apiv1.WatchRequest{}, func(*apiv1.WatchUpdate) error { return nil }) })
	defer running.Wait()
	defer cancel()
	waitForContacts := func(expected ...uint64) {
		l.WaitUntil("the watch has named the contacts", func() bool { return slices.Equal(expected, listMemberIDs(watching.Members())) })
	}
	waitForContacts(1, 2, 3, 4)

	l.StopNode(1)
	for range 2 {
		network, err := querying.GetNetwork(l.NewContext())
		require.NoError(t, err)
		require.Equal(t, []uint64{1, 2, 4}, listMemberIDs(network.Members))
		require.Equal(t, []uint64{3}, listMemberIDs(network.LeavingMembers))
	}
	require.ErrorContains(t, l.NewClient(l.GetNodeKey(3)).Backup(l.NewContext(), io.Discard), "neither the admin key")

	forEachNode(l.StartNode, 1, addedID)
	waitForContacts(1, 2, 4)
}
