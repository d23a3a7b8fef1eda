package trials

import (
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials/world"
)

// badPathLoss is the share of the sentinel's samples that a bad path refuses.
const badPathLoss = 0.3

// listHonestOutageExperiments returns the honest relays that have ejected under some design of the court. Each also loses its
// whole allowance. They are few at a time, so that every one gets its juries.
func listHonestOutageExperiments() (experiments []*experiment) {
	for _, tested := range []struct {
		name   string
		config adversary.OutageConfig
	}{
		{"bad-path", adversary.OutageConfig{SentinelLoss: badPathLoss}},
		{"bad-path-pause", adversary.OutageConfig{SentinelLoss: badPathLoss, Length: 0.05, Loss: 1, Variant: scenario.VariantSilence}},
		{"bad-path-refusal", adversary.OutageConfig{SentinelLoss: badPathLoss, Length: 0.2, Loss: 1, Variant: scenario.VariantRefuse}},
		{"bad-path-epoch-pause", adversary.OutageConfig{SentinelLoss: badPathLoss, Length: 1, Loss: 1, Variant: scenario.VariantSilence}},
		{"bad-path-epoch-refusal", adversary.OutageConfig{SentinelLoss: badPathLoss, Length: 1, Loss: 1, Variant: scenario.VariantRefuse}},
		{"bad-path-epoch-stall", adversary.OutageConfig{SentinelLoss: badPathLoss, Length: 1, Loss: 1, Variant: scenario.VariantStall}},
		{"bad-path-flapping", adversary.OutageConfig{SentinelLoss: badPathLoss, Length: 1, Loss: 0.3, FlapCount: 20, Variant: scenario.VariantRefuse}},
		{"bad-path-overload", adversary.OutageConfig{SentinelLoss: badPathLoss, Length: 1, Loss: 0.3, Variant: scenario.VariantSilence}},
		{"overload", adversary.OutageConfig{Length: 1, Loss: 0.3, Variant: scenario.VariantSilence}},
		{"refusal-restart", adversary.OutageConfig{Length: 1, Loss: 1, Variant: scenario.VariantRefuse, RestartAfter: 1.4}},
		{"stalls-restart", adversary.OutageConfig{Length: 1, Loss: 0.3, Variant: scenario.VariantStall, RestartAfter: 1.6}},
	} {
		experiments = append(experiments, &experiment{name: "outage-" + tested.name, runCount: 6, adjust: func(config *world.Config) {
			config.Outage, config.OutageRelayCount = tested.config, max(1, config.Scenario.Relays.Count/150)
			config.Scenario.Run.DurationS = config.Traffic.GetDuration()
		}})
	}
	return experiments
}
