package trials

import (
	"errors"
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
	err := checkScenarioDroppers(t, loadShippedScenario(t, "adversaries/demo-without-sentinel"), 1000, 0) // About one run in a hundred shows it.
	expectedfailure.Require(t, "peers-flag-dropper-late", err, `"random 10%" missed its outcome`)
}

func TestDemoWithoutASentinelMissesAtMostOnePercent(t *testing.T) {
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

// checkDeclaredGaps runs one relay that declares gaps in a tenth of its deliveries, and serves peers and jurors perfectly.
func checkDeclaredGaps(t *testing.T, epochLength scenario.Seconds, seed uint64) error {
	t.Helper()
	run := loadShippedScenario(t, "adversaries/unavailable-relays-recognizing-relays")
	run.Droppers = slices.DeleteFunc(run.Droppers, func(dropper scenario.Dropper) bool { return dropper.Strategy != scenario.StrategyDeclaredGaps })
	run.Run.EpochS, run.Run.DurationS = epochLength, (adversary.PromiseEpochCount+1)*epochLength
	result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: seed, EndsAtLastEjection: true})
	require.NoError(t, err)
	require.Len(t, result.Droppers, 1)
	if dropper := result.Droppers[0]; !isEjectedWithin(dropper, adversary.PromiseEpochCount*epochLength.Duration()) {
		return fmt.Errorf("relay %d was not ejected within three epochs: %q", dropper.RelayID, dropper.History)
	}
	return nil
}

func TestDeclaredGapsAreEjectedInShortEpochs(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkDeclaredGaps(t, 80, 1))
	var violations []error
	for seed := range uint64(32) {
		if err := checkDeclaredGaps(t, 40, seed); err != nil {
			violations = append(violations, err)
		}
	}
	require.LessOrEqual(t, len(violations), 13)
	expectedfailure.Require(t, "short-epochs-hide-partial-downtime", errors.Join(violations...), "not ejected within three epochs.*FOLLOW_UP_JURY")
}

func TestPilotWithoutASentinelKeepsAuditTrafficUnderItsLimit(t *testing.T) {
	t.Parallel()
	run, err := scenario.Load(filepath.Join("workloads", "pilot.toml"))
	require.NoError(t, err)
	run.Relays.Count, run.Sponsors.Sentinel = 10, false
	run.Droppers = setVariant(newDroppers(scenario.StrategySubscriberSelective, 1, scenario.SelectAny, 1), scenario.VariantSilence)
	run.Droppers[0].StartMinS, run.Droppers[0].StartMaxS = 390, 420
	traffic := world.NewTraffic(run)
	for seed := range uint64(maxScenarioSeeds) {
		result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: traffic, Seed: seed})
		require.NoError(t, err)
		require.NoError(t, checkAuditShare(result), "seed %d", seed)
	}
}
