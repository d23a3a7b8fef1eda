package trials

import "github.com/streamjury/streamjury/internal/sim/scenario"

// listUnlistedDroppers returns 60 droppers whose strategies the audit was not designed against. Their fractions exceed a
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
	}
	for index := range droppers {
		droppers[index].Count, droppers[index].Selection = 6, scenario.SelectAny
	}
	return droppers
}
