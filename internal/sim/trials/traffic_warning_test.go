package trials

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// checkTrafficWarning runs a shipped scenario with only its first dropper. It requires deliveries below the threshold
// of `status` if a run misses that dropper, and above it otherwise.
func checkTrafficWarning(t *testing.T, name string) error {
	run, err := scenario.Load("../../../scenarios/" + name + ".toml")
	require.NoError(t, err)
	run.Droppers = run.Droppers[:1]
	run.Droppers[0].Count = 1
	traffic, window := world.NewTraffic(run), adversary.PromiseEpochCount*run.Run.EpochS.Duration()
	var deliveries float64
	var isMissed bool
	for seed := uint64(0); seed < maxScenarioSeeds && !isMissed; seed++ {
		result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: traffic, Seed: seed})
		require.NoError(t, err)
		dropper := result.Droppers[0]
		isMissed, deliveries = dropper.MaxLoss >= adversary.MinDropperLoss && !isEjectedWithin(dropper, window), 0
		for _, second := range result.Seconds {
			deliveries += second.Deliveries * run.Run.EpochS.Duration().Seconds() / float64(len(result.Seconds))
		}
	}
	minDeliveries := rules.GetMinAuditedDeliveries(run.Sponsors.Sentinel, uint32(run.Relays.Count))
	if isMissed != (deliveries < float64(minDeliveries)) {
		return fmt.Errorf("%.0f deliveries per epoch, a threshold of %d, and a missed dropper: %t", deliveries, minDeliveries, isMissed)
	}
	return nil
}

func TestTrafficWarningIsExact(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sparse", "small-network"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectedfailure.Require(t, "traffic-warning-is-inexact", checkTrafficWarning(t, name), "deliveries per epoch, a threshold of")
		})
	}
}
