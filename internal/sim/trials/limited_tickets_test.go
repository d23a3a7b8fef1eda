package trials

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// countMissedEjections returns, by strategy, the droppers that stay for three epochs in seedCount runs.
func countMissedEjections(t *testing.T, run *scenario.Scenario, seedCount uint64) map[scenario.Strategy]int {
	t.Helper()
	missCounts, traffic := map[scenario.Strategy]int{}, world.NewTraffic(run)
	for seed := range seedCount {
		result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: traffic, Seed: seed, EndsAtLastEjection: true})
		require.NoError(t, err)
		require.NoError(t, checkHonestMembership(result))
		require.Len(t, result.Droppers, len(run.Droppers))
		for _, dropper := range result.Droppers {
			if !isEjectedWithin(dropper, adversary.PromiseEpochCount*run.Run.EpochS.Duration()) {
				missCounts[dropper.Table.Strategy]++
			}
		}
	}
	return missCounts
}

// The audit's budget loses a few of these droppers. Samples that their tickets cut short lose 40% or more.
func TestJuriesWithLimitedTicketsEjectAgedAndLateDroppers(t *testing.T) {
	t.Parallel()
	run, err := scenario.Load("testdata/aged_and_late.toml")
	require.NoError(t, err)
	for strategy, missCount := range countMissedEjections(t, run, 6) {
		require.LessOrEqual(t, missCount, 1, strategy)
	}
}

func TestJuriesWithLimitedTicketsEjectARelayThatClosesTheLinksOfAFastStream(t *testing.T) {
	t.Parallel()
	run, err := scenario.Load("testdata/fast_stream.toml")
	require.NoError(t, err)
	run.Run.EpochS, run.Run.DurationS = 100, 330
	run.Tiers[0].MessagesPerS, run.Tiers[0].SubscribersPerStream, run.Subscribers.Count = 400, 480, 480
	run.Droppers = setVariant(newDroppers(scenario.StrategyCloseOld, 1, scenario.SelectBusiest, 1), scenario.VariantKeyAge)
	run.Droppers[0].SubscriptionAgeS, run.Droppers[0].StartMinS, run.Droppers[0].StartMaxS = 0.01, 20, 25
	require.Empty(t, countMissedEjections(t, run, 1))
}

func TestJuriesWithLimitedTicketsEjectDeclaredGapsWithoutASentinel(t *testing.T) {
	t.Parallel()
	run := loadShippedScenario(t, "adversaries/demo-without-sentinel")
	run.Run.EpochS, run.Run.DurationS, run.Events = 60, 200, nil
	run.Droppers = newDroppers(scenario.StrategyDeclaredGaps, 0.3, scenario.SelectAny, 1)
	run.Droppers[0].StartMinS, run.Droppers[0].StartMaxS = 8, 12
	require.Empty(t, countMissedEjections(t, run, 2))
}
