package world

import (
	"slices"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// modelledEvents affect audit traffic and verdicts as on real processes. The model of a partition does not cover pay.
var modelledEvents = []scenario.EventKind{scenario.EventRateChange, scenario.EventPartition, scenario.EventRelayOutage, scenario.EventRelayPause}

// RemoveUnmodelledFaults removes from run what only real processes have, and returns its names. It ends run at the first best-effort
// phase, which tests limits of capacity. It does not modify the slices of run.
func RemoveUnmodelledFaults(run *scenario.Scenario) (omitted []string) {
	run.Events = slices.DeleteFunc(slices.Clone(run.Events), func(event scenario.Event) bool {
		isModelled := slices.Contains(modelledEvents, event.Kind)
		if !isModelled && !slices.Contains(omitted, string(event.Kind)) {
			omitted = append(omitted, string(event.Kind))
		}
		return !isModelled
	})
	if run.Cartel.ForgeriesPerMin > 0 {
		run.Cartel.ForgeriesPerMin, omitted = 0, append(omitted, "forgeries_per_min")
	}
	if run.Cartel.FloodsTargets {
		run.Cartel.FloodsTargets, omitted = false, append(omitted, "floods_targets")
	}
	if index := slices.IndexFunc(run.Phases, func(phase scenario.Phase) bool { return phase.BestEffort && phase.AtS > 0 }); index >= 0 {
		omitted = append(omitted, "the phases from "+run.Phases[index].Name+" on")
		run.Run.DurationS, run.Phases = run.Phases[index].AtS, run.Phases[:index]
	}
	return omitted
}

// scheduleRelayOutages models a pause as an outage.
func (w *world) scheduleRelayOutages() {
	for index, event := range w.scenario.ListOccurrences(scenario.EventRelayOutage, scenario.EventRelayPause) {
		interval := workload.NewEventInterval(event)
		w.scheduleAt(interval.Start, func() {
			candidates := slices.DeleteFunc(slices.Clone(w.relaysByID[1:]), func(member *relay) bool {
				return member.isDown || event.Site != scenario.AllSites && w.getSite(member.Index) != event.Site
			})
			for _, member := range workload.SelectFraction(w.seed.DeriveNamed("relay outage").Derive(index), candidates, event.RelayFraction) {
				member.Restarts = append(member.Restarts, interval)
				w.setDown(member, true)
				w.scheduleAt(interval.End, func() { w.setDown(member, false) })
			}
		})
	}
}
