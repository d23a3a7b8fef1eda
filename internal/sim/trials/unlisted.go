package trials

import (
	"slices"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// listUnlistedExperiments returns one experiment with the droppers, and one for each tactic that changes
// other relays' outcomes or needs another network.
func listUnlistedExperiments() []*experiment {
	aware, random := newDroppers(scenario.StrategyAuditAware, 0.1, scenario.SelectAny, 60), newDroppers(scenario.StrategyRandom, 0.1, scenario.SelectAny, 60)
	refusing := setVariant(newDroppers(scenario.StrategyFakeOutage, 0.6, scenario.SelectAny, 30), scenario.VariantRefuse)
	twoOutages := newDroppers(scenario.StrategyOnOff, 0.1, scenario.SelectAny, 60)
	twoOutages[0].PeriodS = 300
	// It leaves when an honest daemon would, after 30 s of loss, but returns at once. The plain droppers are the comparison.
	autoMaintenance := newDroppers(scenario.StrategyBriefMaintenance, 0.12, scenario.SelectAny, 60)
	autoMaintenance[0].PeriodS = 36
	tactics := []*experiment{
		{name: "unlisted-auto-maintenance", droppers: slices.Concat(autoMaintenance, newDroppers(scenario.StrategyRandom, 0.12, scenario.SelectAny, 60))},
		{name: "unlisted-no-sentinel", droppers: newDroppers(scenario.StrategyOutageWhenAccused, 0.12, scenario.SelectAny, 30), adjust: removeSentinel},
		{name: "unlisted-decoys", droppers: aware, adjust: newCartelTactic(scenario.StrategySentinelOnly, scenario.VariantSkip, 0.02, 0.4)},
		{name: "unlisted-refused-sentinel", droppers: refusing, adjust: newCartelTactic(scenario.StrategySentinelOnly, scenario.VariantRefuse, 1, 0.15)},
		{name: "unlisted-refused-jurors", droppers: refusing, adjust: newCartelTactic(scenario.StrategyPeersOnly, scenario.VariantRefuse, 1, 0.15)},
		{name: "unlisted-provoked-flags", droppers: random, adjust: func(config *world.Config) {
			removeSentinel(config)
			newCartelTactic(scenario.StrategyPeersOnly, scenario.VariantSkip, 1, 0.4)(config)
		}},
		{name: "unlisted-inflated-audience", droppers: aware, adjust: func(config *world.Config) {
			addLiars(config)
			relays, cartel := &config.Scenario.Relays, &config.Scenario.Cartel
			relays.LossyFraction, relays.LossyPattern = 0.3, scenario.LossOneStream
			cartel.FlagTargetCount, cartel.SubscriberPlacement = relays.Count/50, scenario.PlacementChase
		}},
		{
			name: "unlisted-billed-all", adjust: newAuditorRecognition(1), maxPayRatios: map[float64]float64{0.1: 0.7},
			droppers: slices.Concat(twoOutages,
				setVariant(newDroppers(scenario.StrategyHotStreams, 0.1, scenario.SelectAny, 60), scenario.VariantSkip),
				setVariant(newDroppers(scenario.StrategyHotStreams, 0.5, scenario.SelectAny, 60), scenario.VariantSkip),
				setVariant(newDroppers(scenario.StrategySubscriberSelective, 0.1, scenario.SelectAny, 60), scenario.VariantSilence)),
		},
	}
	for _, tactic := range tactics {
		tactic.runCount = 3
	}
	return append(tactics, &experiment{name: "unlisted", runCount: 24, droppers: listUnlistedDroppers()})
}

func setVariant(droppers []scenario.Dropper, variant scenario.Variant) []scenario.Dropper {
	droppers[0].Variant = variant
	return droppers
}

// newCartelTactic gives the cartel relayShare of the relays, and each of them the strategy from traffic start.
func newCartelTactic(strategy scenario.Strategy, variant scenario.Variant, fraction, relayShare float64) func(*world.Config) {
	return func(config *world.Config) {
		run := config.Scenario
		run.Cartel.RelayShare, run.Cartel.FlagsOwnDroppers = relayShare, false
		run.Droppers = append(run.Droppers, setVariant(newDroppers(strategy, fraction, scenario.SelectCartel, run.CountCartelRelays()), variant)...)
	}
}

// listUnlistedDroppers returns 66 droppers whose strategies the audit was not designed against. Their fractions exceed a
// tenth, so that none counts as held because its loss falls just short of it.
func listUnlistedDroppers() []scenario.Dropper {
	droppers := []scenario.Dropper{
		{Strategy: scenario.StrategyOldFeeds, DropFraction: 0.12, SubscriptionAgeS: 120},
		{Strategy: scenario.StrategyUnsampledAges, DropFraction: 0.12, SubscriptionAgeS: 30},
		{Strategy: scenario.StrategyEstablishedOnly, DropFraction: 0.12, SubscriptionAgeS: 120, PeriodS: 900},
		{Strategy: scenario.StrategyEstablishedOnly, DropFraction: 0.13, SubscriptionAgeS: 120, PeriodS: 300},
		{Strategy: scenario.StrategyReportExhaustion, DropFraction: 0.12},
		{Strategy: scenario.StrategyRotatingStreams, DropFraction: 0.12, PeriodS: 20},
		{Strategy: scenario.StrategyMixedFaults, DropFraction: 0.15},
		{Strategy: scenario.StrategyBarelyLate, DropFraction: 0.15},
		{Strategy: scenario.StrategyExcusedGaps, DropFraction: 0.12},
		{Strategy: scenario.StrategyOutageWhenAccused, DropFraction: 0.12},
		{Strategy: scenario.StrategyBriefMaintenance, DropFraction: 0.15, PeriodS: 60},
	}
	for index := range droppers {
		droppers[index].Count, droppers[index].Selection = 6, scenario.SelectAny
	}
	return droppers
}
