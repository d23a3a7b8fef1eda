package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestFullRequestWindowRefusesPaidRequestsFirst(t *testing.T) {
	const maxRequestCount = 20
	network := statetest.NewNetwork(t, epochLength)
	network.JoinRelays(1, largeStake)
	network.SetMaxRequestCount(maxRequestCount)
	submitUntilRefused := func(action transaction.Action) (acceptedCount int) {
		for ; network.Submit(owner, action).RejectionCode == 0; acceptedCount++ {
			require.Less(t, acceptedCount, maxRequestCount)
		}
		checked := transaction.NewChecked(owner.Public(), network.NewBody(action))
		require.ErrorContains(t, network.CheckFee(checked), "unexpired requests")
		require.True(t, network.ApplyChecked(checked).Unchanged)
		return acceptedCount
	}
	transfer := &apiv1.Transfer{RecipientKey: sponsor.Public().Bytes(), Amount: 1}
	require.Equal(t, maxRequestCount/2-3, submitUntilRefused(transfer), "the setup made three requests")
	require.Equal(t, maxRequestCount/2, submitUntilRefused(&apiv1.AddStake{RelayId: 1, Amount: 1}), "free units")
	network.MustSubmit(admin, &apiv1.AdmitSponsor{SponsorKey: unknownSigner.Public().Bytes(), Name: "other"})

	network.AdvanceTime(2 * transaction.DefaultLifetime)
	network.MustSubmit(owner, transfer)
}
