package world

import (
	"slices"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// modelledEvents affect audit traffic and verdicts as on real processes. The models of a partition and of a
// sponsor's restart do not cover pay.
var modelledEvents = []scenario.EventKind{
	scenario.EventRateChange, scenario.EventPartition, scenario.EventRelayOutage, scenario.EventRelayPause,
	scenario.EventPublisherRestart, scenario.EventSponsorRestart,
}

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

// schedulePublisherRestarts takes process_fraction as a fraction of the streams.
func (w *world) schedulePublisherRestarts() {
	for index, event := range w.scenario.ListOccurrences(scenario.EventPublisherRestart) {
		var candidates []*stream
		for streamIndex := range w.streams {
			if event.Site == scenario.AllSites || w.getSite(streamIndex+1) == event.Site {
				candidates = append(candidates, &w.streams[streamIndex])
			}
		}
		interval := workload.NewEventInterval(event)
		w.scheduleAt(interval.Start, func() {
			for _, stopped := range workload.SelectFraction(w.seed.DeriveNamed("publisher restart").Derive(index), candidates, event.ProcessFraction) {
				stopped.publisherDownUntil = max(stopped.publisherDownUntil, interval.End)
			}
		})
	}
}

// scheduleSponsorRestarts models the sentinels, which keep nothing on disk. Unless all stop, a standby audits each stopped one's
// relays without its state, and hands them back without its own.
func (w *world) scheduleSponsorRestarts() {
	for index, event := range w.scenario.ListOccurrences(scenario.EventSponsorRestart) {
		interval := workload.NewEventInterval(event)
		for _, shardIndex := range workload.SelectFraction(w.seed.DeriveNamed("sponsor restart").Derive(index), w.seed.NewRandom().Perm(len(w.sentinels)), event.ProcessFraction) {
			replaceSentinel := func(isRunning bool) {
				w.sentinels[shardIndex].isStopped = true
				w.sentinels[shardIndex] = w.newSentinel()
				w.sentinels[shardIndex].isStopped = !isRunning
				w.updateSentinel(w.sentinels[shardIndex])
			}
			w.scheduleAt(interval.Start, func() { replaceSentinel(event.ProcessFraction < 1) })
			w.scheduleAt(interval.End, func() { replaceSentinel(true) })
		}
	}
}
