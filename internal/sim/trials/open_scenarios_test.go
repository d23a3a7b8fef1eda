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

// maxScenarioSeeds is the number of runs in which a scenario that breaks P3 must show it.
const maxScenarioSeeds = 48

func loadShippedScenario(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	run, err := scenario.Load(filepath.Join("..", "..", "..", "scenarios", name+".toml"))
	require.NoError(t, err)
	return run
}

// checkScenarioDroppers runs a shipped scenario in virtual time, without the faults that only real processes have. It
// returns an error once more than allowedMissCount droppers have lost a tenth of their deliveries and missed their outcome.
func checkScenarioDroppers(t *testing.T, run *scenario.Scenario, seedCount uint64, allowedMissCount int) error {
	run.Events = slices.DeleteFunc(run.Events, func(event scenario.Event) bool { return event.Kind != scenario.EventRateChange })
	traffic, window := world.NewTraffic(run), adversary.PromiseEpochCount*run.Run.EpochS.Duration()
	for seed := range seedCount {
		result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: traffic, Seed: seed, EndsAtLastEjection: true})
		require.NoError(t, err)
		for _, dropper := range result.Droppers {
			isDue := dropper.FirstDropAt+window <= run.Run.DurationS.Duration()
			if isDue && dropper.MaxLoss >= adversary.MinDropperLoss && !hasRequiredOutcome(dropper, window) {
				if allowedMissCount--; allowedMissCount < 0 {
					return fmt.Errorf("with seed %d, dropper %q missed its outcome", seed, getDropperLabel(dropper))
				}
			}
		}
	}
	return nil
}

func TestScenariosThatMissDroppers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{
		"small-network", "sparse",
		"adversaries/droppers-without-sentinel", "adversaries/unlisted",
		"adversaries/droppers", "adversaries/droppers-recognizing-relays",
		"adversaries/evasive-droppers", "adversaries/evasive-droppers-recognizing-relays",
		"adversaries/silent-droppers", "adversaries/silent-droppers-recognizing-relays",
		"adversaries/unavailable-relays", "adversaries/unavailable-relays-recognizing-relays",
		"workloads/nearly-idle", "workloads/no-receipts", "workloads/no-subscribers", "workloads/tiny-bursts",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectedfailure.Require(t, "scenarios-miss-droppers", checkScenarioDroppers(t, loadShippedScenario(t, name), maxScenarioSeeds, 0), "missed its outcome")
		})
	}
}

func TestDemoWithoutASentinelEjectsItsDroppers(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkScenarioDroppers(t, loadShippedScenario(t, "adversaries/demo-without-sentinel"), 100, 3)) // P3 allows 1% of its 300 trials.
}

// The round-trip time stands for the slow handshakes of a busy machine.
func TestPeriodicSilenceIsEjectedDespiteSlowHandshakes(t *testing.T) {
	t.Parallel()
	run := loadShippedScenario(t, "reference")
	run.Network.SiteRTTMs = 600
	expectedfailure.Require(t, "slow-handshakes-hide-periodic-silence", checkScenarioDroppers(t, run, maxScenarioSeeds, 0), `"on_off 20%" missed its outcome`)
}
