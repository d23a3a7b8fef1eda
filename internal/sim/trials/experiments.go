package trials

import (
	"embed"
	"fmt"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

//go:embed workloads/*.toml
var workloadFiles embed.FS

// experiment is a scenario that runs several times, with other relays, droppers, draws and samples each time.
type experiment struct {
	name     string
	workload string
	runCount int
	droppers []scenario.Dropper
	// adjust may change anything but the streams.
	adjust func(*world.Config)
	// maxP99 is the target for the ejection delay; 0 sets none.
	maxP99         time.Duration
	reportsEachRow bool
	// isExploratory marks a workload or design outside the targets for ejection. The other targets still apply.
	isExploratory bool
	// isOptional marks a comparison of designs, which runs only when a pattern selects it.
	isOptional bool
}

func loadWorkload(name string) (*scenario.Scenario, error) {
	base, err := workloadFiles.ReadFile("workloads/base.toml")
	if err != nil {
		return nil, err
	}
	streams, err := workloadFiles.ReadFile("workloads/" + name + ".toml")
	if err != nil {
		return nil, err
	}
	return scenario.Parse(slices.Concat(base, streams))
}

func newDroppers(strategy scenario.Strategy, fraction float64, selection scenario.Selection, count int) scenario.Dropper {
	return scenario.Dropper{Strategy: strategy, DropFraction: fraction, Selection: selection, Count: count, PeriodS: 200, SubscriptionAgeS: 120}
}

// listPlainDroppers returns 3 tables of droppers that do not evade the audit, which peers and juries eject unaided.
func listPlainDroppers(count int) []scenario.Dropper {
	return []scenario.Dropper{
		newDroppers(scenario.StrategyRandom, 0.1, scenario.SelectLeastBusy, count),
		newDroppers(scenario.StrategyRandom, 0.1, scenario.SelectCartel, count),
		newDroppers(scenario.StrategyCorrupt, 0.1, scenario.SelectAny, count),
	}
}

// listMixedDroppers returns 15 tables that cover every strategy.
func listMixedDroppers(count int) []scenario.Dropper {
	droppers := listPlainDroppers(count)
	for _, strategy := range []scenario.Strategy{
		scenario.StrategyBurstOnly, scenario.StrategyOnOff, scenario.StrategyLate, scenario.StrategyStreamSelective,
		scenario.StrategySubscriberSelective, scenario.StrategyOldSubscriptions, scenario.StrategyAuditAware,
		scenario.StrategyCaseAware, scenario.StrategyReceiptPadding,
	} {
		droppers = append(droppers, newDroppers(strategy, 0.1, scenario.SelectAny, count))
	}
	return append(droppers,
		newDroppers(scenario.StrategyFakeOutage, 0.11, scenario.SelectAny, count),
		newDroppers(scenario.StrategyFakeOutage, 1, scenario.SelectAny, count),
		newDroppers(scenario.StrategyJoinAndLeave, 1, scenario.SelectAny, count))
}

func removeSentinel(config *world.Config) { config.Scenario.Sponsors.Sentinel = false }

func listExperiments() []*experiment {
	random := []scenario.Dropper{newDroppers(scenario.StrategyRandom, 0.1, scenario.SelectAny, 60)}
	total := []scenario.Dropper{newDroppers(scenario.StrategyRandom, 1, scenario.SelectAny, 60)}
	mixed := listMixedDroppers(20)
	experiments := []*experiment{
		{name: "random", runCount: 18, droppers: random, maxP99: 300 * time.Second},
		{name: "random-no-sentinel", runCount: 18, droppers: random, maxP99: 700 * time.Second, adjust: removeSentinel},
		{name: "total-loss", runCount: 18, droppers: total, maxP99: 120 * time.Second},
		{name: "total-loss-no-sentinel", runCount: 3, droppers: total, adjust: removeSentinel},
		{name: "mixed", runCount: 54, droppers: mixed, reportsEachRow: true},
		{name: "plain-no-sentinel", runCount: 6, droppers: listPlainDroppers(100), adjust: removeSentinel},
		{name: "no-storm", runCount: 6, droppers: random, adjust: func(config *world.Config) { config.Scenario.Cartel.FlagsPerMin = 0 }},
		{name: "no-storm-no-sentinel", runCount: 6, droppers: random, adjust: func(config *world.Config) {
			config.Scenario.Cartel.FlagsPerMin, config.Scenario.Sponsors.Sentinel = 0, false
		}},
		{name: "cartel-abstains", runCount: 6, droppers: random, maxP99: 300 * time.Second, adjust: func(config *world.Config) {
			config.Scenario.Cartel.Votes = scenario.VotesAbstain
		}},
		{name: "cartel-targets-few", runCount: 3, droppers: random, adjust: func(config *world.Config) {
			config.Scenario.Cartel.FlagTargetCount, config.Scenario.Cartel.RelayShare = 40, 0.1
			config.Scenario.Relays.LossyLossRate, config.Scenario.Sponsors.Sentinel = adversary.MaxHonestLossRate, false
		}},
		{name: "lying-subscribers", runCount: 3, droppers: random, adjust: func(config *world.Config) { config.Scenario.Cartel.SubscriberShare = 0.05 }},
		{name: "workload-no-receipts", runCount: 3, droppers: mixed, adjust: func(config *world.Config) { config.Scenario.Subscribers.NoReceiptFraction = 0.25 }},
		{name: "workload-tiny-bursts", workload: "tiny_bursts", runCount: 3, droppers: mixed, isExploratory: true, reportsEachRow: true},
		{name: "workload-tiny-bursts-60", workload: "tiny_bursts", runCount: 6, droppers: listMixedDroppers(4), isExploratory: true, reportsEachRow: true},
		{name: "workload-nearly-idle", workload: "nearly_idle", runCount: 3, droppers: mixed, isExploratory: true, reportsEachRow: true},
		{name: "workload-large-messages", workload: "large_messages", runCount: 3, droppers: mixed, isExploratory: true, reportsEachRow: true},
		{name: "workload-no-subscribers", workload: "no_subscribers", runCount: 3, droppers: mixed, isExploratory: true, reportsEachRow: true},
	}
	for _, pattern := range []scenario.LossPattern{scenario.LossIndependent, scenario.LossOneBurst, scenario.LossOneStream, scenario.LossOneSubscriber} {
		experiments = append(experiments, &experiment{name: fmt.Sprint("honest-", pattern), runCount: 2, adjust: func(config *world.Config) {
			config.Scenario.Relays.LossyPattern, config.Scenario.Relays.LossyLossRate = pattern, adversary.MaxHonestLossRate
			config.MeasuresJurorError = true
		}})
	}
	return append(experiments, listComparisons(random)...)
}

// listComparisons returns the optional experiments, which measure other parameters and limits of the design.
func listComparisons(random []scenario.Dropper) []*experiment {
	setScreening := func(seatCount, passSeats uint32) func(*world.Config) {
		return func(config *world.Config) {
			removeSentinel(config)
			config.AdjustParameters = func(parameters *apiv1.Parameters) {
				parameters.Court.ScreeningSize, parameters.Court.ScreeningPassSeats = seatCount, passSeats
			}
		}
	}
	comparisons := []*experiment{
		{name: "compare-no-screening", droppers: random, adjust: setScreening(0, 0)},
		{name: "compare-screening-2-of-5", droppers: random, adjust: setScreening(5, 2)},
		{name: "compare-screening-3-of-5", droppers: random, adjust: setScreening(5, 3)},
		{name: "compare-16-sentinel-shards", droppers: random, adjust: func(config *world.Config) { config.SentinelShardCount = 16 }},
		{name: "compare-100-sentinel-shards", droppers: random, adjust: func(config *world.Config) { config.SentinelShardCount = 100 }},
		{name: "compare-10-droppers", droppers: []scenario.Dropper{newDroppers(scenario.StrategyRandom, 0.1, scenario.SelectAny, 10)}},
		{name: "compare-mixed-no-sentinel", droppers: listMixedDroppers(8), adjust: removeSentinel, reportsEachRow: true},
		{name: "compare-300-mixed-no-sentinel", droppers: listMixedDroppers(20), adjust: removeSentinel, reportsEachRow: true},
		{name: "compare-no-cartel-no-sentinel", droppers: slices.DeleteFunc(listMixedDroppers(20), func(table scenario.Dropper) bool {
			return table.Selection == scenario.SelectCartel
		}), adjust: func(config *world.Config) {
			config.Scenario.Cartel, config.Scenario.Sponsors.Sentinel = scenario.Cartel{Votes: scenario.VotesCollude}, false
		}},
		{name: "compare-liars-no-sentinel", droppers: random, adjust: func(config *world.Config) {
			config.Scenario.Cartel.SubscriberShare, config.Scenario.Sponsors.Sentinel = 0.05, false
		}},
	}
	for _, comparison := range comparisons {
		comparison.runCount, comparison.isOptional, comparison.isExploratory = 6, true, true
	}
	return comparisons
}

// newRunConfig starts the droppers of a run within 30 s of each other. The runs cycle through three phases of the
// storm: while the cartel still has identities with a clean record, as they run out, and after that.
func (e *experiment) newRunConfig(base *scenario.Scenario, traffic *world.Traffic, seed uint64, runIndex int) world.Config {
	run := *base
	config := world.Config{Scenario: &run, Traffic: traffic, Seed: seed<<16 + uint64(runIndex)}
	if e.workload == scenarioFileWorkload {
		return config
	}
	run.Name, run.Seed, run.Droppers = e.name, int64(config.Seed), slices.Clone(e.droppers)
	for index := range run.Droppers {
		run.Droppers[index].StartMinS = scenario.Seconds(60 + runIndex%3*330)
		run.Droppers[index].StartMaxS = run.Droppers[index].StartMinS + 30
	}
	if e.adjust != nil {
		e.adjust(&config)
	}
	return config
}
