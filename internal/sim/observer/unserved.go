package observer

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/sim/netfault"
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
		publisherSite := o.plan.GetPublisher(streamIndex).Site
		var dishonest, served []workload.Interval
		for _, terms := range positions {
			for index, term := range terms {
				relayIndex, isKnown := o.FindRelayIndex(term.relayID)
				if !isKnown {
					continue
				}
				period := []workload.Interval{{Start: o.findRouteArrival(term.start, publisherSite, partitions), End: workload.Never}}
				if index+1 < len(terms) {
					period[0].End = o.findRouteArrival(terms[index+1].start, publisherSite, partitions)
				}
				faults := downtimes.ListIntervals(relayIndex)
				for _, partition := range partitions {
					if partition.Separates(o.plan.Processes[plan.RoleRelay][relayIndex].Site, publisherSite) {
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

// findRouteArrival returns when a publisher in site can learn of a route that changed at changedAt. It uses the former one until then.
func (o *Observer) findRouteArrival(changedAt time.Duration, site int, partitions []netfault.Partition) time.Duration {
	var outages []workload.Interval
	for _, partition := range partitions {
		if !o.plan.ReachesLedgerMajority(partition, site) {
			outages = append(outages, partition.Interval)
		}
	}
	for _, outage := range workload.MergeIntervals(outages) {
		// A change that was observed just after the partition's start can have preceded it.
		if outage.Widen(-observationSlack, 0).Contains(changedAt) {
			return outage.End
		}
	}
	return changedAt
}
