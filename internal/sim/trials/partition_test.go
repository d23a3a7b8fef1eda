package trials

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

func TestPartitionKeepsAuditTrafficUnderItsLimit(t *testing.T) {
	t.Parallel()
	run, err := scenario.Load(filepath.Join("..", "..", "..", "scenarios", "adversaries", "honest-partitions.toml"))
	require.NoError(t, err)
	// Only the long partition remains. Ten relays start to drop as it heals, and so use whatever budget it has left.
	run.Events = slices.DeleteFunc(run.Events, func(event scenario.Event) bool { return event.Kind != scenario.EventPartition || event.IntervalS > 0 })
	run.Droppers = setVariant(newDroppers(scenario.StrategyRandom, 0.12, scenario.SelectAny, 10), scenario.VariantSkip)
	run.Droppers[0].StartMinS, run.Droppers[0].StartMaxS = 90, 100
	result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: 1})
	require.NoError(t, err)

	window := adversary.PromiseEpochCount * run.Run.EpochS.Duration()
	require.NoError(t, checkHonestMembership(result))
	require.Len(t, result.Droppers, 10)
	for _, dropper := range result.Droppers {
		require.True(t, isEjectedWithin(dropper, window), "relay %d: %q", dropper.RelayID, dropper.History)
	}
	auditShare, _ := result.GetAuditShares(window)
	require.Less(t, auditShare, maxAuditShare)
}

func TestReceiptsKeepAuditTrafficUnderItsLimit(t *testing.T) {
	t.Parallel()
	run := loadShippedScenario(t, "adversaries/recognized-auditors-partition")
	result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: 1})
	require.NoError(t, err)
	var violation error
	if share, _ := result.GetAuditShares(adversary.PromiseEpochCount * run.Run.EpochS.Duration()); share >= maxAuditShare {
		violation = fmt.Errorf("audit messages were %.2f%% of the deliveries of three epochs, expected under 1%%", 100*share)
	}
	expectedfailure.Require(t, "receipts-exceed-audit-budget", violation, "audit messages were")
}
