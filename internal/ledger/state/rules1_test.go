package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func launchRules1Network(t *testing.T, relayCount int, stake uint64, orders ...*apiv1.StreamOrder) *statetest.Network {
	return launchNetworkWithRules(t, 1, relayCount, stake, orders...)
}

func launchWideRules1Network(t *testing.T) *statetest.Network {
	return launchRules1Network(t, 20, 1<<40, newOrder("quotes", 20, 20_000, 1<<40))
}

func TestRules1PermittedOutagesOpenNoCase(t *testing.T) {
	network := launchWideRules1Network(t)
	for range 3 {
		runOutage(network, epochLength, 1)
		network.AdvanceTime(epochLength)
		runOutage(network, time.Minute, 1)
		network.AdvanceTime(epochLength - time.Minute)
	}
	for _, event := range network.Events {
		require.Nil(t, event.GetCaseOpened())
	}
}

func TestRules1ProlongedOrRecurringOutageOpensCase(t *testing.T) {
	network := launchWideRules1Network(t)
	runOutage(network, epochLength*3/2, 1)
	require.NotNil(t, network.GetCase(protocol.CaseID(network.GetRelay(1).OpenCaseId)).GetAbsenceEvidence())
	decideCase(t, network, 1, apiv1.Finding_FINDING_CHRONICALLY_UNAVAILABLE)
	require.Equal(t, apiv1.RelayStatus_RELAY_STATUS_EJECTED, network.GetRelay(1).Status)
	require.EqualValues(t, 1<<40, network.GetRelay(1).Stake)

	for start := network.GetTime(); network.GetRelay(2).OpenCaseId == 0; {
		require.Less(t, network.GetTime().Sub(start), 3*epochLength)
		runOutage(network, epochLength/6, 2)
		network.AdvanceTime(epochLength / 3)
	}
}

func TestRules1SharedOutageOpensNoCase(t *testing.T) {
	network := launchWideRules1Network(t)
	runOutage(network, 5*epochLength, 1, 2, 3, 4)
	require.True(t, network.GetStatus().SharedOutage)
	runOutage(network, epochLength, 1)
	require.False(t, network.GetStatus().SharedOutage)
	require.Empty(t, network.GetOpenCaseIDs())
	require.Len(t, network.GetMembership().RelayIds, 20, "absent stake must stay in the jury pool")
}

func TestRules1SuspendedRelayGetsItsPositionBack(t *testing.T) {
	network := launchRules1Network(t, 30, largeStake, newOrder("quotes", 5, 5000, 50_000))
	relayID := getHolder(network, 1, 3)
	network.MustSubmit(service, newSentinelRecord(relayID))
	network.Silent[relayID] = true
	decideCase(t, network, relayID, apiv1.Finding_FINDING_UNAVAILABLE)
	network.AdvanceTime(time.Minute)
	require.Equal(t, apiv1.RelayStatus_RELAY_STATUS_SUSPENDED, network.GetRelay(relayID).Status)
	require.NotContains(t, []protocol.RelayID{0, relayID}, getHolder(network, 1, 3))
	clear(network.Silent)
	network.AdvanceRound()
	require.Equal(t, relayID, getHolder(network, 1, 3))
}

func TestRules1LeavingDoesNotEscapeCase(t *testing.T) {
	network := launchRules1Network(t, 30, largeStake, newOrder("quotes", 5, 5000, 500_000))
	dropperID := getHolder(network, 1, 0)
	network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: uint32(dropperID)})
	network.AdvanceTime(epochLength/2 - 10*time.Second)
	network.MustSubmit(service, newSentinelRecord(dropperID))
	network.AdvanceTime(30 * time.Second)
	require.Equal(t, dropperID, getHolder(network, 1, 0), "jurors must still be able to audit it")
	decideCase(t, network, dropperID, apiv1.Finding_FINDING_GUILTY)
	network.AdvanceEpochs(1)
	require.Zero(t, network.GetRelay(dropperID).TotalPaid)
	require.EqualValues(t, largeStake/2, network.GetRelay(dropperID).Stake)
}

func TestRules1FlagsCannotPreventLeaving(t *testing.T) {
	network := launchWideRules1Network(t)
	flag := func(accusedID uint32) *apiv1.TransactionResult {
		return network.Submit(statetest.DeriveNodeKey(3), &apiv1.FlagRelay{AccusedId: accusedID, Charge: apiv1.Charge_CHARGE_DROPPING})
	}
	require.Zero(t, flag(1).RejectionCode)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})

	network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: 2})
	network.AdvanceTime(epochLength/2 - 10*time.Second)
	network.MustSubmit(service, newSentinelRecord(2))
	network.AdvanceTime(20 * time.Second)
	decideCase(t, network, 2, apiv1.Finding_FINDING_INNOCENT)
	require.Equal(t, transaction.Unauthorized, flag(2).RejectionCode, "the relay must leave its streams with the verdict")
}

func TestRules1RebalancingGivesNewRelaysTrafficWithinMoveLimit(t *testing.T) {
	var orders []*apiv1.StreamOrder
	for index := range 400 {
		orders = append(orders, newOrder(fmt.Sprint("stream ", index), 5, 10, 1000))
	}
	network := launchRules1Network(t, 100, largeStake, orders...)
	network.JoinRelays(4, largeStake)
	network.AdvanceTime(epochLength - time.Minute)
	var moveCount uint32
	for id := protocol.RelayID(101); id <= 104; id++ {
		require.GreaterOrEqual(t, network.GetRelay(id).StreamCount, uint32(5))
		moveCount += network.GetRelay(id).StreamCount
	}
	require.LessOrEqual(t, moveCount, uint32(2000/50))
}
