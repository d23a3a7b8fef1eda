package state_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func submitNodeKey(network *statetest.Network, key identity.PrivateKey) apiv1.RejectionCode {
	proof := transaction.SignJoinProof(key, network.GetNetworkID(), owner.Public())
	return network.Submit(owner, &apiv1.ReplaceNodeKey{RelayId: 1, NodeKey: key.Public().Bytes(), NodeSignature: proof}).RejectionCode
}

func submitPublisherKey(network *statetest.Network, key identity.PrivateKey) apiv1.RejectionCode {
	return network.Submit(sponsor, &apiv1.UpdateStreams{Updates: []*apiv1.StreamUpdate{{StreamId: 1, PublisherKey: key.Public().Bytes()}}}).RejectionCode
}

func TestReplacedNodeKeyCannotReturn(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		join := network.NewJoin(largeStake)
		network.MustSubmit(owner, join)
		for _, label := range []string{"second", "third", "third"} {
			require.Zero(t, submitNodeKey(network, statetest.DeriveKey(label)))
		}
		network = forkNetwork(t, network)
		return network.Submit(owner, join).RejectionCode == transaction.Conflict && submitNodeKey(network, statetest.DeriveKey("second")) == transaction.Conflict
	})
}

func TestStreamCannotReturnToAFormerPublisherKey(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		network.CreateStreams(newOrder("quotes", 5, 500, 5000))
		for _, label := range []string{"second", "third", "third"} {
			require.Zero(t, submitPublisherKey(network, statetest.DeriveKey(label)))
		}
		return submitPublisherKey(forkNetwork(t, network), publisher) == transaction.Conflict
	})
}

func TestRules3RetireTheKeysThatRules2ReplacedLast(t *testing.T) {
	network := launchNetworkWithRules(t, 2, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	require.Zero(t, submitNodeKey(network, unknownSigner))
	require.Zero(t, submitPublisherKey(network, statetest.DeriveKey("second")))
	network.MustSubmit(admin, &apiv1.ActivateRules{Version: 3})
	network.AdvanceEpochs(1)
	require.Equal(t, transaction.Conflict, submitNodeKey(network, statetest.DeriveNodeKey(1)))
	require.Equal(t, transaction.Conflict, submitPublisherKey(network, publisher))
}

func TestLedgerMemberCannotBeReplacedUnderItsOwnKey(t *testing.T) {
	requireFixedByRules(t, 3, func(_ *testing.T, network *statetest.Network) bool {
		memberKey := statetest.DeriveKey("ledger 1")
		change := &apiv1.ChangeLedgerMembers{Add: genesis.NewMember(2, memberKey, "a:1", "a:2"), RemoveId: 1}
		transaction.ApproveMemberChange(change, network.GetNetworkID(), memberKey)
		return network.Submit(admin, change).RejectionCode == transaction.Conflict
	})
}

func TestRouteHasTheLastEarlierPublisherKeys(t *testing.T) {
	network := launchNetworkWithRules(t, 3, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	keys := [][]byte{publisher.Public().Bytes()}
	for index := range protocol.MaxEarlierKeyCount + 3 {
		key := statetest.DeriveKey(fmt.Sprint("publisher ", index))
		require.Zero(t, submitPublisherKey(network, key))
		keys = append(keys, key.Public().Bytes())
		require.ElementsMatch(t, keys[max(0, index-protocol.MaxEarlierKeyCount):index], network.GetStreamRoute(1).GetEarlierPublisherKeys())
	}
}

func TestClosedStreamKeepsItsLastRelays(t *testing.T) {
	requireFixedByRules(t, 3, func(t *testing.T, network *statetest.Network) bool {
		network.CreateStreams(newOrder("quotes", 5, 500, 5000))
		network.Launch()
		open := network.GetStreamRoute(1)
		require.Nil(t, network.GetLastRoute(1))
		network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
		network.AdvanceEpochs(2)
		return slices.EqualFunc(open.GetRelays(), forkNetwork(t, network).GetLastRoute(1).GetRelays(), (*apiv1.RelayEndpoint).EqualVT)
	})
}

func TestLastRouteKeepsItsEarlierPublisherKeysAfterTheRefund(t *testing.T) {
	for _, changeCount := range []int{2, protocol.MaxEarlierKeyCount + 3} {
		network := launchNetworkWithRules(t, 3, 5, largeStake, newOrder("quotes", 5, 500, 5000))
		for index := range changeCount {
			require.Zero(t, submitPublisherKey(network, statetest.DeriveKey(fmt.Sprint("publisher ", index))))
		}
		expectedKeys := network.GetStreamRoute(1).GetEarlierPublisherKeys()
		require.NotEmpty(t, expectedKeys)
		network.MustSubmit(sponsor, &apiv1.CloseStream{StreamId: 1})
		network.AdvanceEpochs(2)
		require.Equal(t, apiv1.StreamStatus_STREAM_STATUS_CLOSED, network.GetStream(1).Status)
		require.Equal(t, expectedKeys, forkNetwork(t, network).GetLastRoute(1).GetEarlierPublisherKeys())
	}
}
