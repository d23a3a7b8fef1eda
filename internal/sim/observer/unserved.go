package observer

import (
	"slices"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// MeasureUnservedPeriods fills the record's UnservedPeriods from the observed routes and the plan.
func (o *Observer) MeasureUnservedPeriods(droppers []workload.Dropper) {
	dishonestPeriods := map[int]workload.Interval{}
	for _, dropper := range droppers {
		dishonestPeriods[dropper.RelayIndex] = workload.Interval{Start: o.plan.Pool.GetDropperStart(dropper), End: workload.Never}
	}
	for _, relay := range o.plan.Pool.Relays {
		if relay.IsCartel {
			dishonestPeriods[relay.Index] = workload.Interval{Start: -workload.Never, End: workload.Never}
		}
	}
	downtimes, partitions := o.plan.GetDowntimes(plan.RoleRelay), o.plan.ListPartitions()
	o.record.UnservedPeriods = map[int][]workload.Interval{}
	for streamIndex, positions := range o.assignments {
		var dishonest, served []workload.Interval
		for _, terms := range positions {
			for index, term := range terms {
				relayIndex, isKnown := o.FindRelayIndex(term.relayID)
				if !isKnown {
					continue
				}
				period := []workload.Interval{{Start: term.start, End: workload.Never}}
				if index+1 < len(terms) {
					period[0].End = terms[index+1].start
				}
				faults := downtimes.ListIntervals(relayIndex)
				for _, partition := range partitions {
					if partition.Separates(o.plan.Processes[plan.RoleRelay][relayIndex].Site, o.plan.GetPublisher(streamIndex).Site) {
						faults = append(faults, partition.Interval)
					}
				}
				// A message that is published just before a fault can be in flight, or in repair, when the fault begins.
				for index := range faults {
					faults[index] = faults[index].Widen(observationSlack, restartSlack)
				}
				dishonesty := []workload.Interval{dishonestPeriods[relayIndex]}
				dishonest = append(dishonest, workload.IntersectIntervals(period, dishonesty)...)
				served = append(served, workload.SubtractIntervals(period, slices.Concat(faults, dishonesty))...)
			}
		}
		if unserved := workload.SubtractIntervals(dishonest, served); len(unserved) > 0 {
			o.record.UnservedPeriods[streamIndex] = unserved
		}
	}
}
