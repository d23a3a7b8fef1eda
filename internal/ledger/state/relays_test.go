package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// launchWideNetwork returns 20 relays that each earn one unit a millisecond.
func launchWideNetwork(t *testing.T) *statetest.Network {
	return launchNetwork(t, 20, 1<<40, newOrder("quotes", 20, 20*uint64(epochLength.Milliseconds()), 1<<40))
}

func runOutage(network *statetest.Network, duration time.Duration, relayIDs ...protocol.RelayID) {
	for _, relayID := range relayIDs {
		network.Silent[relayID] = true
	}
	network.AdvanceTime(duration)
	clear(network.Silent)
}

// The last sighting is at 60 s, and so covers the time up to 80 s. The next one follows the outage by a round.
func TestOutageCostsAtMostThePayForItsDuration(t *testing.T) {
	for downtimeSeconds, unpaidSeconds := range map[int64]int64{4: 0, 36: 0, 38: 10, 40: 10, 300: 270} {
		network := launchWideNetwork(t)
		network.AdvanceTime(time.Minute)
		runOutage(network, time.Duration(downtimeSeconds)*time.Second, 1)
		network.AdvanceEpochs(1)
		payment := getPayment(getLastSettlement(network), 1)
		require.InDelta(t, epochLength.Milliseconds()-payment.UnpaidMs, payment.Amount, 1)
		require.Equal(t, 1000*unpaidSeconds, payment.UnpaidMs)
		require.InDelta(t, epochLength.Milliseconds(), getPayment(getLastSettlement(network), 2).Amount, 1)
	}
}

// countRoundsUntilAbsent seals rounds that are gap apart, with no presence reports, until relay 1 is absent.
func countRoundsUntilAbsent(t *testing.T, network *statetest.Network, gap time.Duration) (roundCount int) {
	for ; !network.GetRelay(1).Absent; roundCount++ {
		require.Less(t, roundCount, 1000)
		network.SealRound(network.GetTime().Add(gap))
	}
	return roundCount
}

func TestPresenceIsOverdueBeforeTheRelayIsAbsent(t *testing.T) {
	network := launchWideNetwork(t)
	network.RecordPresence([]protocol.RelayID{1})
	heardAt, interval := network.GetTime(), genesis.GetPresenceInterval(network.GetParameters())
	network.SealRound(heardAt.Add(2 * interval))
	require.False(t, network.IsPresenceOverdue(1))
	network.SealRound(heardAt.Add(3 * interval))
	require.True(t, network.IsPresenceOverdue(1))
	require.False(t, network.GetRelay(1).Absent)
	network.RecordPresence([]protocol.RelayID{1})
	require.False(t, network.IsPresenceOverdue(1))
	require.False(t, network.IsPresenceOverdue(0))
}

func TestMaintenanceIsUnpaidAndRefusedDuringCase(t *testing.T) {
	network := launchWideNetwork(t)
	network.MustSubmit(statetest.DeriveNodeKey(1), &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
	runOutage(network, 2*epochLength+time.Minute, 1)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1})
	require.Empty(t, network.GetStreamIDsOfRelay(1), "an absent relay must not take its positions back")
	network.AdvanceEpochs(1)
	require.InDelta(t, 538_000, network.GetRelay(1).TotalPaid, 1)
	require.Empty(t, network.GetOpenCaseIDs())

	network.MustSubmit(service, newSentinelRecord(1))
	require.Equal(t, transaction.WrongState, network.Submit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true}).RejectionCode)
}

func TestLeavingRelayServesNoticeAndUnbonds(t *testing.T) {
	network := launchNetwork(t, 6, largeStake, newOrder("quotes", 5, 5000, 500_000))
	leaverID := getHolder(network, 1, 0)
	withdraw := &apiv1.WithdrawStake{RelayId: uint32(leaverID)}
	network.MustSubmit(owner, &apiv1.LeaveRelay{RelayId: uint32(leaverID)})
	network.AdvanceTime(epochLength/2 - 2*time.Second)
	require.Equal(t, leaverID, getHolder(network, 1, 0))
	network.AdvanceRound()
	require.NotEqual(t, leaverID, getHolder(network, 1, 0))

	network.AdvanceEpochs(4)
	require.NotContains(t, network.GetMembership().RelayIds, uint32(leaverID))
	require.Equal(t, transaction.WrongState, network.Submit(owner, withdraw).RejectionCode)
	network.AdvanceEpochs(1)
	balance := network.GetBalance(owner.Public())
	network.MustSubmit(owner, withdraw)
	require.EqualValues(t, largeStake+42+500, network.GetBalance(owner.Public())-balance)
	require.Equal(t, transaction.WrongState, network.Submit(owner, withdraw).RejectionCode)
}

func TestVacancyWaitsForRelayWithMinimumStake(t *testing.T) {
	order := newOrder("premium", 2, 500, 5000)
	order.Settings.MinRelayStake = 5000
	network := launchNetwork(t, 10, 1000, order)
	require.Equal(t, []uint32{0, 0}, network.GetStream(1).RelayIds)

	network.MustSubmit(owner, &apiv1.AddStake{RelayId: 4, Amount: 4000})
	network.JoinRelays(1, 5000)
	runOutage(network, 2*epochLength, 11)
	require.Equal(t, []uint32{4, 0}, network.GetStream(1).RelayIds, "a relay that was never heard gets no position")
	require.Empty(t, network.GetOpenCaseIDs())
	network.AdvanceTime(4 * time.Second)
	require.Equal(t, []uint32{4, 11}, network.GetStream(1).RelayIds)
}

func TestFirstHolderGetsPositionBackInAnyOrderOfReturn(t *testing.T) {
	for _, returnOrder := range [][]int{{0, 1}, {1, 0}} {
		network := launchNetwork(t, 30, largeStake, newOrder("quotes", 5, 5000, 50_000))
		var holderIDs []protocol.RelayID
		for range returnOrder {
			holderIDs = append(holderIDs, getHolder(network, 1, 3))
			network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: uint32(getHolder(network, 1, 3)), Enabled: true})
			network.AdvanceRound()
		}
		network = forkNetwork(t, network)
		for _, index := range returnOrder {
			network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: uint32(holderIDs[index])})
		}
		require.Equal(t, holderIDs[0], getHolder(network, 1, 3), "return order %v", returnOrder)
	}
}

// The history checker found healthy relays absent after a restart of the ledger and then a partition.
func TestSilenceIsCountedAgainAfterALedgerOutage(t *testing.T) {
	const roundLength = 2 * time.Second
	launch := func() *statetest.Network {
		network := launchWideNetwork(t)
		network.RecordPresence([]protocol.RelayID{1})
		return network
	}
	graceRounds := countRoundsUntilAbsent(t, launch(), roundLength)

	network := launch()
	for range graceRounds - 2 {
		network.SealRound(network.GetTime().Add(roundLength))
	}
	network.SealRound(network.GetTime().Add(14 * time.Second))
	require.Equal(t, graceRounds, countRoundsUntilAbsent(t, network, roundLength))

	// A ledger that stalls before every round still finds a silent relay, if it hears the others.
	network = launch()
	network.Silent[1] = true
	for roundCount := 0; !network.GetRelay(1).Absent; roundCount++ {
		require.LessOrEqual(t, roundCount, 2*graceRounds+2)
		network.SealRound(network.GetTime().Add(epochLength / 10))
		network.ReportPresence()
	}
}

func TestRouteKeepsAFormerCapacityWhileItsTicketsLast(t *testing.T) {
	network := launchMeteredStream(statetest.NewNetwork(t, epochLength), 5)
	relayID := getHolder(network, 1, 0)
	var capacities [][2]uint32
	for _, declared := range []uint32{500, 500, 100, 100, 100, 100, 100, 100} {
		network.MustSubmit(owner, &apiv1.UpdateRelay{RelayId: uint32(relayID), Address: "127.0.0.1:7004", Capacity: declared})
		network.AdvanceEpochs(1)
		endpoint := network.GetStreamRoute(1).Relays[0]
		capacities = append(capacities, [2]uint32{endpoint.Capacity, endpoint.FormerCapacity})
		require.NoError(t, network.CheckInvariants())
	}
	require.Equal(t, [][2]uint32{{0, 0}, {500, 16_000}, {500, 16_000}, {100, 16_000}, {100, 16_000}, {100, 16_000}, {100, 16_000}, {100, 0}}, capacities)
}
