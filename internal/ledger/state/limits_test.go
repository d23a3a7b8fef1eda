package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestStreamIDsHaveAPrice(t *testing.T) {
	requireFixedByRules2(t, func(t *testing.T, network *statetest.Network) bool {
		unfunded := admitSecondSponsor(network)
		createBatch := func() *apiv1.TransactionResult {
			orders := make([]*apiv1.StreamOrder, state.MaxBatchSize)
			for index := range orders {
				orders[index] = newOrder(fmt.Sprint(network.GetStreamCount()+index), 1, 1, 0)
				orders[index].Settings.PublisherKey = unfunded.Public().Bytes()
			}
			return network.Submit(unfunded, &apiv1.CreateStreams{Streams: orders})
		}
		for range 65 {
			require.Zero(t, createBatch().RejectionCode)
		}
		isRejected := createBatch().RejectionCode == transaction.InsufficientFunds
		network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unfunded.Public().Bytes(), Amount: 1000})
		require.Zero(t, createBatch().RejectionCode)
		network.CreateStreams(newOrder("free for another sponsor", 1, 1, 0))
		return isRejected && network.GetStatus().Burned == 66_000-65_536
	})
}

func TestRelayIDsHaveARisingPrice(t *testing.T) {
	t.Parallel()
	network := statetest.NewNetworkWithRules(t, epochLength, 2)
	network.JoinRelays(16_384, 1000)
	require.Zero(t, network.GetStatus().Burned)
	network.JoinRelays(257, 1000)
	require.EqualValues(t, 256+2, network.GetStatus().Burned)
}

func TestSignerWithoutMeansStaysOutOfTheLog(t *testing.T) {
	network := statetest.NewNetworkWithRules(t, epochLength, 1)
	network.MustSubmit(admin, &apiv1.Transfer{RecipientKey: unknownSigner.Public().Bytes(), Amount: 2})
	body := network.NewBody(&apiv1.Transfer{RecipientKey: admin.Public().Bytes(), Amount: 1})
	require.Zero(t, network.ApplyTransaction(unknownSigner.Public(), body).Result.RejectionCode)

	body.ExpiresAtMs += 2000
	require.Error(t, network.CheckFee(transaction.NewChecked(unknownSigner.Public(), body)))
	join := network.NewBody(network.NewJoinFor(unknownSigner.Public(), 1000))
	require.Error(t, network.CheckFee(transaction.NewChecked(unknownSigner.Public(), join)))
}

func TestLeavingRelayWithAReservationIsRestorable(t *testing.T) {
	network := statetest.NewNetworkWithRules(t, epochLength, 1)
	network.JoinRelays(2, 1000)
	network.CreateStreams(newOrder("first", 2, 100, 1000))
	network.AdvanceRound()
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
	network.Silent[1] = true
	network.AdvanceTime(time.Minute)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1})
	network.Launch()
	network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 1})
	require.Equal(t, network.GetHash(), forkNetwork(t, network).GetHash())
}
