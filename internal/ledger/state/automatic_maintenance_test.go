package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func TestAutomaticMaintenanceTakesATenthAndYieldsToTheOperator(t *testing.T) {
	network := statetest.NewNetwork(t, epochLength)
	network.JoinRelays(22, 1000)
	network.Launch()
	submit := func(index int, isEnabled, isAutomatic bool) apiv1.RejectionCode {
		return network.Submit(statetest.DeriveNodeKey(protocol.RelayID(index+1)), &apiv1.SetMaintenance{RelayId: uint32(index + 1), Enabled: isEnabled, IsAutomatic: isAutomatic}).GetRejectionCode()
	}
	isAutomatic := func(id protocol.RelayID) bool { return network.GetRelay(id).InAutomaticMaintenance }
	for index := range 3 {
		require.Zero(t, submit(index, true, true))
	}
	network = forkNetwork(t, network)
	require.Equal(t, transaction.LimitExceeded, submit(3, true, true))
	require.Zero(t, submit(3, true, false), "an operator has no limit")
	require.Equal(t, transaction.WrongState, submit(3, true, true))
	require.Equal(t, transaction.WrongState, submit(3, false, true))

	require.True(t, isAutomatic(1))
	require.Zero(t, submit(0, true, false))
	require.Equal(t, transaction.WrongState, submit(0, false, true), "the operator has repeated it")
	require.Zero(t, submit(1, false, true))
	network.MustSubmit(statetest.Owner, &apiv1.LeaveRelay{RelayId: 3})
	require.False(t, isAutomatic(1) || isAutomatic(2) || isAutomatic(3))
	require.Zero(t, submit(3, false, false))
	require.Zero(t, submit(4, true, true))
	require.NoError(t, network.CheckInvariants())
}

func TestAbsentRelaysDoNotRaiseTheLimitOfAutomaticMaintenance(t *testing.T) {
	requireFixedByRules(t, 5, func(_ *testing.T, network *statetest.Network) bool {
		launchMeteredStream(network, 5).JoinRelays(10, 1000) // These never run.
		network.MustSubmit(statetest.DeriveNodeKey(1), &apiv1.SetMaintenance{RelayId: 1, Enabled: true, IsAutomatic: true})
		return network.Submit(statetest.DeriveNodeKey(2), &apiv1.SetMaintenance{RelayId: 2, Enabled: true, IsAutomatic: true}).RejectionCode == transaction.LimitExceeded
	})
}
