package cli

import (
	"fmt"
	"iter"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

const (
	// forecastEpochCount epochs can move every position once.
	forecastEpochCount = 8
	// forecastSeedCount draws show how much the result depends on the beacon.
	forecastSeedCount     = 8
	maxForecastRelayCount = 10_000
)

type relayForecastCommand struct {
	listFlags
	Stake    uint64 `required:"" placeholder:"AMOUNT" help:"Stake of each new relay."`
	Relays   uint32 `default:"1" help:"Number of new relays. The figures are their sums."`
	Capacity uint32 `placeholder:"COUNT" help:"Subscriptions that each can serve. The default is 16,000."`
}

func collectItems[Item any](items iter.Seq2[Item, error]) (collected []Item, err error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		collected = append(collected, item)
	}
	return collected, nil
}

func (c *relayForecastCommand) Run(s *session) error {
	if c.Relays < 1 || c.Relays > maxForecastRelayCount {
		return newUsageError("--relays is %d, expected 1 to %d", c.Relays, maxForecastRelayCount)
	}
	initial, err := s.loadGenesis()
	if err != nil {
		return err
	}
	var supply uint64
	for _, account := range initial.Accounts {
		supply += account.Balance
	}
	minStake := initial.GetParameters().GetMinStake()
	if maxStake := supply / uint64(c.Relays); c.Stake < minStake || c.Stake > maxStake {
		return newUsageError("--stake is %d, expected the network's min_stake of %d, up to %d", c.Stake, minStake, maxStake)
	}
	relays, err := collectItems(listItems(s, (*client.Client).ListRelays, &apiv1.ListRelaysRequest{Status: apiv1.RelayStatus_RELAY_STATUS_ACTIVE}, (*apiv1.ListRelaysResponse).GetRelays))
	if err != nil {
		return err
	}
	streams, err := collectItems(listItems(s, (*client.Client).ListStreams, &apiv1.ListStreamsRequest{Status: apiv1.StreamStatus_STREAM_STATUS_OPEN}, (*apiv1.ListStreamsResponse).GetStreams))
	if err != nil {
		return err
	}
	growth := state.PoolGrowth{RelayCount: int(c.Relays), Stake: c.Stake, Capacity: c.Capacity}
	var loadsBySeed [forecastSeedCount][]state.AssignedLoad
	var simulations sync.WaitGroup
	for seed := range loadsBySeed {
		simulations.Go(func() {
			loadsBySeed[seed] = state.ForecastAssignment(relays, streams, minStake, growth, forecastEpochCount, uint64(seed))
		})
	}
	simulations.Wait()
	var records []output.Record
	var lowestPay uint64
	for epoch := range forecastEpochCount {
		var pays []uint64
		var total state.AssignedLoad
		for _, loads := range loadsBySeed {
			pays = append(pays, loads[epoch].PayPerEpoch)
			total.PositionCount += loads[epoch].PositionCount
			total.SubscriptionCount += loads[epoch].SubscriptionCount
		}
		slices.Sort(pays)
		lowestPay = pays[0]
		records = append(records, output.NewRecord("epochs_after_join", epoch+1).
			Add("median_pay_per_epoch", pays[len(pays)/2]).
			Add("min_pay_per_epoch", pays[0]).
			Add("max_pay_per_epoch", pays[len(pays)-1]).
			Add("mean_position_count", float64(total.PositionCount)/forecastSeedCount).
			Add("mean_subscription_count", total.SubscriptionCount/forecastSeedCount))
	}
	if lowestPay == 0 {
		fmt.Fprintf(s.streams.Error, "warning: a stake of %d may earn nothing: a relay gets at most twice its share of the stake, in whole positions of the %d open streams\n", c.Stake, len(streams))
	}
	return c.printList(s, output.IterateRecords(records))
}
