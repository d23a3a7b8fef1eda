package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/ledger/traffic"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// countRecords applies new bodies until one changes nothing, and returns how many would enter the history.
func countRecords(t *testing.T, network *statetest.Network, signer identity.PrivateKey, newBody func(index int) *apiv1.TransactionBody) (recordCount int) {
	for ; ; recordCount++ {
		require.Less(t, recordCount, 10_000, "the signer has no limit")
		if network.ApplyTransaction(signer.Public(), newBody(recordCount)).Unchanged {
			return recordCount
		}
	}
}

func TestBalanceBoundsTheRecordsAndAccountsOfAKey(t *testing.T) {
	padded := &apiv1.Transfer{RecipientKey: make([]byte, 9*transaction.BytesPerFeeUnit)}
	for name, test := range map[string]struct {
		newBody       func(network *statetest.Network, index int) *apiv1.TransactionBody
		expectedCount int
	}{
		"new accounts": {func(n *statetest.Network, index int) *apiv1.TransactionBody {
			return n.NewBody(&apiv1.Transfer{RecipientKey: statetest.DeriveKey(fmt.Sprint(index)).Public().Bytes(), RecipientChecked: true, Amount: 1})
		}, 50},
		"transfers to itself": {func(n *statetest.Network, _ int) *apiv1.TransactionBody {
			return n.NewBody(&apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: 1})
		}, 100},
		"large rejections": {func(n *statetest.Network, _ int) *apiv1.TransactionBody { return n.NewBody(padded) }, 10},
		"rejected joins":   {func(n *statetest.Network, _ int) *apiv1.TransactionBody { return n.NewBody(&apiv1.JoinRelay{}) }, 100},
		"later expiries": {func(n *statetest.Network, index int) *apiv1.TransactionBody {
			body := n.NewBody(&apiv1.LeaveRelay{})
			body.RequestId, body.ExpiresAtMs = make([]byte, transaction.RequestIDSize), body.ExpiresAtMs+1000*int64(index)
			return body
		}, 100 + 1}, // The last one is the unpaid extension.
	} {
		t.Run(name, func(t *testing.T) {
			network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 5000))
			network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: 100})
			require.Equal(t, test.expectedCount,
				countRecords(t, network, unknownSigner, func(index int) *apiv1.TransactionBody { return test.newBody(network, index) }))
			network.AdvanceEpochs(1)
			hash := network.GetHash()
			require.Equal(t, transaction.FeeUnpaid, network.Submit(unknownSigner, padded).RejectionCode)
			require.Equal(t, hash, network.GetHash())
		})
	}
}

func TestFreeUnitsRenewAndDoNotLimitVotesOrFlags(t *testing.T) {
	network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	flag := &apiv1.FlagRelay{AccusedId: 2, Charge: apiv1.Charge_CHARGE_DROPPING}
	exhaustFreeUnits := func(relayID protocol.RelayID, action transaction.Action) int {
		return countRecords(t, network, statetest.DeriveNodeKey(relayID), func(int) *apiv1.TransactionBody { return network.NewBody(action) })
	}
	for relayID := range protocol.RelayID(5) {
		require.Equal(t, 128, exhaustFreeUnits(relayID+1, &apiv1.CastVote{CaseId: 99}))
	}
	network = forkNetwork(t, network)
	require.Equal(t, 1, exhaustFreeUnits(1, flag), "only the first flag is exempt")
	network.MustSubmit(service, newSentinelRecord(2))
	network.AdvanceRound()
	voted := network.GetCase(1)
	require.Equal(t, 1, exhaustFreeUnits(protocol.RelayID(voted.Panels[0].Seats[0]), newBallot(voted, apiv1.Finding_FINDING_INNOCENT)))
	decideCase(t, network, 2, apiv1.Finding_FINDING_INNOCENT)

	network.AdvanceEpochs(1)
	require.Equal(t, 128, exhaustFreeUnits(1, &apiv1.CastVote{CaseId: 99}))
	require.Zero(t, network.GetStatus().Burned)
}

func TestFreeUnitsCoverAReportOfEachStreamOnEveryTick(t *testing.T) {
	const streamCount, relayCount = 300, 30
	var orders []*apiv1.StreamOrder
	for index := range streamCount {
		orders = append(orders, newOrder(fmt.Sprint(index), relayCount, 500, 5000))
	}
	network := launchNetwork(t, relayCount, largeStake, orders...)
	counts := make([]uint32, relayCount)
	for index := range counts {
		counts[index] = 1_000_000
	}
	for range traffic.TicksPerEpoch + 1 {
		for id := range uint32(streamCount) {
			network.MustSubmit(publisher, &apiv1.ReportPublishRates{StreamIds: []uint32{id + 1}, MessagesPerEpoch: []uint64{1 << 40}})
			network.MustSubmit(service, &apiv1.ReportAudiences{Audiences: []*apiv1.Audience{{StreamId: id + 1, SubscriberCounts: counts}}})
		}
	}
}

func TestOwnerWithoutBalanceCanJoinLeaveAndWithdraw(t *testing.T) {
	network := launchNetwork(t, 5, largeStake, newOrder("quotes", 5, 500, 5000))
	network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), RecipientChecked: true, Amount: 1042})
	network.MustSubmit(unknownSigner, network.NewJoinFor(unknownSigner.Public(), 1000))
	network.MustSubmit(unknownSigner, &apiv1.LeaveRelay{RelayId: 6})
	network.AdvanceEpochs(5)
	network.MustSubmit(unknownSigner, &apiv1.WithdrawStake{RelayId: 6})
	require.EqualValues(t, 1042, network.GetBalance(unknownSigner.Public()))
}

func TestSponsorCanPutItsWholeBalanceIntoTheLargestOrder(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	orders := make([]*apiv1.StreamOrder, state.MaxBatchSize)
	for index := range orders {
		orders[index] = newOrder(fmt.Sprintf("%0200d", index), 5, 500, 0)
	}
	orders[0].TotalFunding = statetest.InitialBalance
	network.CreateStreams(orders...)
}
