package trials

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// checkFastStreamEjection runs testdata/fast_stream.toml with one relay that drops 30%.
func checkFastStreamEjection(t *testing.T, seed uint64, adjust func(*scenario.Scenario)) error {
	t.Helper()
	text, err := os.ReadFile("testdata/fast_stream.toml")
	require.NoError(t, err)
	run, err := scenario.Parse(text)
	require.NoError(t, err)
	run.Droppers = setVariant(newDroppers(scenario.StrategyRandom, 0.3, scenario.SelectBusiest, 1), scenario.VariantSkip)
	run.Droppers[0].StartMinS, run.Droppers[0].StartMaxS = 20, 25
	adjust(run)
	result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: seed})
	require.NoError(t, err)
	window := adversary.PromiseEpochCount * run.Run.EpochS.Duration()
	auditShare, _ := result.GetAuditShares(window)
	require.Less(t, auditShare, maxAuditShare)
	require.GreaterOrEqual(t, result.Droppers[0].MaxLoss, adversary.MinDropperLoss)
	if !isEjectedWithin(result.Droppers[0], window) {
		return fmt.Errorf("a relay that lost %.0f%% was not ejected within three epochs", 100*result.Droppers[0].MaxLoss)
	}
	return nil
}

func TestJuryEjectsADropperOfAFastStream(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkFastStreamEjection(t, 1, func(run *scenario.Scenario) {
		run.Tiers[0].MessagesPerS, run.Tiers[0].SubscribersPerStream, run.Subscribers.Count = 400, 480, 480
	}), "the same deliveries at 400 messages/s")
	require.NoError(t, checkFastStreamEjection(t, 1, func(run *scenario.Scenario) { run.Sponsors.Sentinel = true }), "with a sentinel")
	var misses []error
	for seed := range uint64(32) {
		if err := checkFastStreamEjection(t, seed, func(*scenario.Scenario) {}); err != nil {
			misses = append(misses, err)
		}
	}
	require.LessOrEqual(t, len(misses), 3, "30% of 4,000 messages/s")
	expectedfailure.Require(t, "jury-cannot-afford-fast-stream", errors.Join(misses...), "not ejected within three epochs")
	require.NoError(t, checkFastStreamEjection(t, 1, func(run *scenario.Scenario) {
		run.Tiers[0].MessagesPerS, run.Tiers[0].SubscribersPerStream, run.Subscribers.Count, run.Droppers[0].DropFraction = 1400, 137, 137, 0.12
	}), "12% of 1,400 messages/s")
	expectedfailure.Require(t, "jury-cannot-afford-fast-stream", checkFastStreamEjection(t, 1, func(run *scenario.Scenario) { run.Droppers[0].DropFraction = 0.12 }), "not ejected within three epochs")
}
