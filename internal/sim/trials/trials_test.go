package trials

import (
	"bytes"
	"context"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// loadQuickScenario returns a network with 300 relays that each have the traffic of a full-scale relay.
func loadQuickScenario(t *testing.T) *scenario.Scenario {
	t.Helper()
	config, err := scenario.Load("testdata/quick.toml")
	require.NoError(t, err)
	return config
}

// A few trials cannot confirm a rate of 99%, so the quick subset fails only when an interval excludes its target.
func TestQuickTrialsRefuteNoPromise(t *testing.T) {
	for _, hasSentinel := range []bool{true, false} {
		config := loadQuickScenario(t)
		if config.Sponsors.Sentinel = hasSentinel; !hasSentinel {
			config.Droppers = config.Droppers[:1]
		}
		report, err := Run(t.Context(), Config{Scenario: config, RunCount: 2, CompleteRunCount: 2, Seed: 1})
		require.NoError(t, err)
		var table bytes.Buffer
		require.NoError(t, report.WriteTable(&table))
		for _, figure := range report.Figures {
			require.False(t, figure.isRefuted(), "%s\n%s", figure.Measure, &table)
		}
	}
}

func TestRelayThatForwardsNothingIsEjectedFromTheDemoNetwork(t *testing.T) {
	run, err := scenario.Load("../../../scenarios/demo.toml")
	require.NoError(t, err)
	run.Events = slices.DeleteFunc(run.Events, func(event scenario.Event) bool { return event.Kind != scenario.EventRateChange })
	for seed := range uint64(4) {
		result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: seed})
		require.NoError(t, err)
		index := slices.IndexFunc(result.Droppers, func(dropper *world.DropperResult) bool {
			return dropper.ShowsOnlyPathFaults && !dropper.Table.RecognizesAuditors
		})
		require.True(t, isEjectedWithin(result.Droppers[index], adversary.PromiseEpochCount*run.Run.EpochS.Duration()), "seed %d", seed)
	}
}

func TestRelayThatForwardsNothingIsEjectedWithoutASentinel(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"demo-without-sentinel", "droppers-without-sentinel"} {
		run, err := scenario.Load("../../../scenarios/adversaries/" + name + ".toml")
		require.NoError(t, err)
		run.Events = slices.DeleteFunc(run.Events, func(event scenario.Event) bool { return event.Kind != scenario.EventRateChange })
		silentCount, window := 0, adversary.PromiseEpochCount*run.Run.EpochS.Duration()
		for seed := range uint64(8) {
			result, err := world.Run(t.Context(), world.Config{Scenario: run, Traffic: world.NewTraffic(run), Seed: seed})
			require.NoError(t, err)
			for _, dropper := range result.Droppers {
				if dropper.ShowsOnlyPathFaults && dropper.Table.DropFraction == 1 {
					silentCount++
					require.True(t, isEjectedWithin(dropper, window), "%s, seed %d", name, seed)
				}
			}
			auditShare, _ := result.GetAuditShares(window)
			require.Less(t, auditShare, maxAuditShare)
			require.NoError(t, checkHonestMembership(result))
		}
		require.Positive(t, silentCount, name)
	}
}

func TestRunIsReproducibleFromItsSeed(t *testing.T) {
	config := loadQuickScenario(t)
	config.Subscribers.BilledFraction = 1
	traffic := world.NewTraffic(config)
	runWorld := func(seed uint64) *world.Result {
		result, err := world.Run(t.Context(), world.Config{Scenario: config, Traffic: traffic, Seed: seed})
		require.NoError(t, err)
		return result
	}
	first := runWorld(1)
	require.Equal(t, first, runWorld(1))
	require.NotEqual(t, first.AuditMessages, runWorld(2).AuditMessages)
}

func TestTruncatedRunHasTheSameEjections(t *testing.T) {
	config := loadQuickScenario(t)
	config.Droppers, config.Run.DurationS = config.Droppers[:1], 900
	var delays [][]float64
	for _, isTruncated := range []bool{false, true} {
		result, err := world.Run(t.Context(), world.Config{Scenario: config, Traffic: world.NewTraffic(config), EndsAtLastEjection: isTruncated})
		require.NoError(t, err)
		require.Equal(t, isTruncated, result.IsTruncated)
		delays = append(delays, listDelays(result.Droppers))
	}
	require.Equal(t, delays[0], delays[1])
}

func TestTruncatedRunsAloneMissATarget(t *testing.T) {
	report := Report{Figures: new(experiment).listNetworkFigures([]*world.Result{{IsTruncated: true}}, 0)}
	require.Len(t, report.ListMisses(), 1)
}

func TestRunRejectsWhatItCannotDo(t *testing.T) {
	_, err := Run(t.Context(), Config{Pattern: regexp.MustCompile("^$")})
	require.ErrorContains(t, err, "matches no experiment")

	config := loadQuickScenario(t)
	config.Run.DurationS = 10
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Run(ctx, Config{Scenario: config, RunCount: 1})
	require.ErrorIs(t, err, context.Canceled)

	config.Events = []scenario.Event{{Kind: scenario.EventLedgerCrash}}
	_, err = world.Run(t.Context(), world.Config{Scenario: config})
	require.ErrorContains(t, err, `does not model ["ledger_crash"]`)
	var progress strings.Builder
	_, err = Run(t.Context(), Config{Scenario: config, RunCount: 1, Progress: &progress})
	require.NoError(t, err)
	require.Contains(t, progress.String(), "virtual time omits: ledger_crash\n")
}

func TestEveryWorkloadHasFullScale(t *testing.T) {
	for _, listed := range listExperiments() {
		if strings.HasPrefix(listed.workload, "base") {
			config, err := loadWorkload(listed.workload)
			require.NoError(t, err)
			require.Equal(t, 40_000, config.CountStreams(), listed.name)
		}
	}
}

func listMissedMeasures(figures []Figure) (measures []string) {
	for _, figure := range (&Report{Figures: figures}).ListMisses() {
		measures = append(measures, figure.Measure)
	}
	return measures
}

func TestFiguresDetectEachViolation(t *testing.T) {
	const window = 30 * time.Minute
	broken := &world.Result{
		Droppers: []*world.DropperResult{{
			Table:      scenario.Dropper{Strategy: scenario.StrategyRandom, DropFraction: 0.1, Selection: scenario.SelectAny},
			HasDropped: true, OwedPerS: 50, Requirement: adversary.Requirement{RequiresEjection: true}, EjectionDelay: window + 1, NetGain: 1,
		}},
		Seconds:         []world.SecondResult{{Deliveries: 1000, AuditMessages: 11}},
		Verdicts:        map[apiv1.Verdict]int{apiv1.Verdict_VERDICT_EJECTED: 1},
		HonestPayRatios: append(slices.Repeat([]float64{1}, 999), 0.98), LossyPayRatios: []float64{0.98},
		WrongRecordCount: 1, FalseFlagCount: 1, CartelNetGain: 1,
	}
	broken.JuriesByWrongCount[0], broken.JuriesByWrongCount[8] = 1000, 1
	results := []*world.Result{broken}
	require.Len(t, listMissedMeasures((&experiment{maxP99: time.Minute}).listDropperFigures(results, window)), 3)
	require.Len(t, listMissedMeasures(new(experiment).listNetworkFigures(results, window)), 6)
	require.Len(t, listMissedMeasures(listJurorErrorFigures(results)), 2)
}

func TestEveryExperimentRunsByDefaultAndRequires99Percent(t *testing.T) {
	result := new(world.Result)
	for index := range 100 {
		result.Droppers = append(result.Droppers, &world.DropperResult{
			Table: scenario.Dropper{Strategy: scenario.StrategyLate}, ShowsOnlyPathFaults: true, OwedPerS: 50,
			Requirement: adversary.Requirement{RequiresEjection: true}, EjectionDelay: time.Duration(index / 2), NetGain: -1,
		})
	}
	for _, listed := range listExperiments() {
		require.True(t, new(runner).isSelected(listed.name), listed.name)
		require.Contains(t, strings.Join(listMissedMeasures(listed.listDropperFigures([]*world.Result{result}, promiseWindow)), "\n"), "required outcome", listed.name)
	}
}

func TestSlashOfADropperThatServesAuditorsMissesATarget(t *testing.T) {
	dropper := &world.DropperResult{
		Table: scenario.Dropper{RecognizesAuditors: true}, Requirement: adversary.Requirement{ServesAllAuditors: true, ForbidsSlash: true},
	}
	listMisses := func() []string {
		return listMissedMeasures(new(experiment).listRowFigures("random", []*world.DropperResult{dropper}, promiseWindow))
	}
	require.Empty(t, listMisses())
	dropper.EjectionDelay, dropper.IsSlashed = time.Minute, true
	require.Len(t, listMisses(), 1)
}

func TestUnpaidDropperKeepsOnlyItsEarnedPayAndTheAllowance(t *testing.T) {
	dropper := &world.DropperResult{Requirement: adversary.Requirement{RequiresUnpaid: true}, AssignedPay: 1000, EarnedPay: 800, KeptPay: 810}
	require.True(t, hasRequiredOutcome(dropper, promiseWindow))
	dropper.KeptPay++
	require.False(t, hasRequiredOutcome(dropper, promiseWindow))
}

func TestMarkdownListsEachRowAndEachMiss(t *testing.T) {
	report := Report{Figures: []Figure{
		{Experiment: "plain", Measure: "delay", Dropper: "late", Column: "p99", Unit: UnitSeconds, Estimate: newExactEstimate(9), Target: newMaxTarget(5)},
		{Experiment: "mixed-1", Dropper: "late", Column: outcomeColumn, TrialCount: 3, Estimate: estimateProportion(2, 3)},
		{Experiment: "plain", Column: "audit messages", Unit: UnitPercent, Estimate: newExactEstimate(0.005)},
	}}
	var text strings.Builder
	require.NoError(t, report.WriteMarkdown(&text))
	for _, expected := range []string{
		"| plain: delay | 9 s |  | <= 5 s |", "| plain: late | **9 s** |", "| strategy | mixed-1 |\n|---|---|\n| late | 2 of 3 |", "| plain | 0.50% |",
	} {
		require.Contains(t, text.String(), expected)
	}
}

func TestSeatFitAcceptsTheDrawAndRejectsABiasedOne(t *testing.T) {
	pool, isCartel, err := newCartelPool(loadQuickScenario(t), 120)
	require.NoError(t, err)
	require.Empty(t, listMissedMeasures(drawJuries(pool, isCartel, 1, 20_000).listFigures()))
	for relayID := range 12 {
		isCartel[relayID] = true
	}
	require.NotEmpty(t, listMissedMeasures(drawJuries(pool, isCartel, 1, 20_000).listFigures()))
}

func TestIntervalsMatchKnownValues(t *testing.T) {
	require.InDelta(t, 0.99632, estimateProportion(1000, 1000).Low, 1e-5)
	values := make([]float64, 100)
	for index := range values {
		values[index] = float64(index + 1)
	}
	require.Equal(t, Estimate{Value: 50, Low: 40, High: 61}, estimateQuantile(values, 0.5))
	require.True(t, math.IsInf(estimateQuantile(values, 0.99).High, 1))
}

// isRefuted reports whether the whole confidence interval is outside the target.
func (f Figure) isRefuted() bool {
	return f.Target.IsSet && (f.High < f.Target.Min || f.Low > f.Target.Max)
}
