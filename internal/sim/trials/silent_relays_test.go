package trials

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// checkSilentRelays runs testdata/quiet_streams.toml, in which four of 80 relays send no frame.
func checkSilentRelays(t *testing.T, seed uint64, adjust func(*scenario.Scenario)) error {
	t.Helper()
	run, err := scenario.Load("testdata/quiet_streams.toml")
	require.NoError(t, err)
	run.Seed = int64(seed)
	adjust(run)
	result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: seed})
	require.NoError(t, err)
	require.NoError(t, checkHonestMembership(result))
	window := adversary.PromiseEpochCount * run.Run.EpochS.Duration()
	auditShare, _ := result.GetAuditShares(window)
	require.Less(t, auditShare, maxAuditShare)
	for _, dropper := range result.Droppers {
		if !isEjectedWithin(dropper, window) {
			return fmt.Errorf("silent relay %d was not ejected within three epochs: %q", dropper.RelayID, dropper.History)
		}
	}
	return nil
}

func TestSilentRelaysDoNotExcuseEachOther(t *testing.T) {
	t.Parallel()
	// The larger network's bucket affords ordinary juries.
	for _, subscribersPerStream := range []int{1200, 11_600} {
		require.NoError(t, checkSilentRelays(t, 1, func(run *scenario.Scenario) {
			run.Droppers[0].Selection = scenario.SelectBusiest
			run.Tiers[0].SubscribersPerStream, run.Subscribers.Count = float64(subscribersPerStream), 3600+4*subscribersPerStream
		}))
	}
}

func TestSilentRelaysDoNotOverdrawTheSentinelsBudget(t *testing.T) {
	t.Parallel()
	// About 8% of the runs eject a relay late. Other random draws fail either check of that with a probability under 0.1%.
	const firstSeed, minRunCount, maxRunCount, maxLateRunCount = 45, 8, 128, 4
	var violations []error
	for index := uint64(0); index < minRunCount || len(violations) == 0 && index < maxRunCount; index++ {
		if err := checkSilentRelays(t, firstSeed+index, func(*scenario.Scenario) {}); err != nil {
			require.ErrorContains(t, err, "VERDICT_EJECTED")
			violations = append(violations, err)
		}
	}
	require.LessOrEqual(t, len(violations), maxLateRunCount, "%v", violations)
	expectedfailure.Require(t, "reported-silence-is-ejected-late", errors.Join(violations...), "not ejected within three epochs")
}

func removeLossReports(run *scenario.Scenario) { run.Subscribers.NoReceiptFraction = 1 }

func TestSentinelFindsSilentRelaysThatNobodyReports(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkSilentRelays(t, 27, func(run *scenario.Scenario) {
		removeLossReports(run)
		run.Run.EpochS, run.Run.DurationS = 60, 200
	}))
}

func TestUnreportedSilenceIsEjectedInShortEpochs(t *testing.T) {
	t.Parallel()
	var err error
	for seed := uint64(0); seed < maxScenarioSeeds && err == nil; seed++ {
		err = checkSilentRelays(t, seed, removeLossReports)
	}
	expectedfailure.Require(t, "unreported-silence-is-ejected-late", err, "not ejected within three epochs")
}
