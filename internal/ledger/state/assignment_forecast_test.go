package state_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

func listRecords(network *statetest.Network) (relays []*apiv1.Relay, streams []*apiv1.Stream) {
	for index := range network.GetRelayCount() {
		relays = append(relays, network.GetRelay(protocol.RelayID(index+1)))
	}
	for index := range network.GetStreamCount() {
		streams = append(streams, network.GetStream(protocol.StreamID(index+1)))
	}
	return relays, streams
}

func TestForecastMatchesThePayThatNewRelaysLaterGet(t *testing.T) {
	const relayCount, relayStake, epochCount = 40, 100_000, 4
	for name, growth := range map[string]state.PoolGrowth{
		"equal stake":  {RelayCount: 5, Stake: relayStake},
		"small stake":  {RelayCount: 5, Stake: relayStake / 10},
		"large stake":  {RelayCount: 2, Stake: 10 * relayStake},
		"low capacity": {RelayCount: 5, Stake: relayStake, Capacity: protocol.DefaultRelayCapacity / 4},
		"pool doubles": {RelayCount: relayCount, Stake: relayStake},
	} {
		t.Run(name, func(t *testing.T) {
			network := statetest.NewNetwork(t, epochLength)
			network.JoinRelays(relayCount, relayStake)
			network.CreateStreams(newOrders(300, 1)...)
			network.Launch()
			relays, streams := listRecords(network)
			loads := state.ForecastAssignment(relays, streams, network.GetParameters().MinStake, growth, epochCount, 1)

			for range growth.RelayCount {
				join := network.NewJoin(growth.Stake)
				join.Capacity = growth.Capacity
				network.MustSubmit(statetest.Owner, join)
			}
			network.AdvanceEpochs(epochCount + 1)
			settlements := network.ListSettlements()
			var actualPay uint64
			for _, payment := range settlements[len(settlements)-1].Payments {
				if payment.RelayId > relayCount {
					actualPay += payment.Amount
				}
			}
			t.Log(actualPay, loads)
			require.InEpsilon(t, actualPay, loads[epochCount-1].PayPerEpoch, 0.1)
		})
	}
}

func BenchmarkForecastAtFullScale(b *testing.B) {
	network := statetest.NewNetwork(b, epochLength)
	network.JoinRelays(6000, 100_000)
	for batch := range slices.Chunk(newOrders(40_000, 1), state.MaxBatchSize) {
		network.CreateStreams(batch...)
	}
	network.Launch()
	relays, streams := listRecords(network)
	for b.Loop() {
		state.ForecastAssignment(relays, streams, network.GetParameters().MinStake, state.PoolGrowth{RelayCount: 50, Stake: 100_000}, 8, 1)
	}
}
