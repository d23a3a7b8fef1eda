package report

import (
	"maps"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// recoveryTime is the time after a planned fault in which a process starts and its subscribers redial.
const recoveryTime = 5 * time.Second

// listOutages returns, by relay index, the periods in which the plan keeps a relay from serving its jurors.
func (r *run) listOutages() plan.Downtimes {
	outages := r.plan.GetDowntimes(plan.RoleRelay)
	for _, isolation := range r.plan.ListRelayFaults(scenario.EventRelayIsolation) {
		for _, process := range r.plan.Processes[plan.RoleRelay] {
			if isolation.RelayAddresses[process.Address] && (isolation.IsolatedFrom == scenario.PartyPeers || isolation.IsolatedFrom == scenario.PartyAll) {
				outages[process.Index] = append(outages[process.Index], plan.Downtime{Interval: isolation.Interval})
			}
		}
	}
	return outages
}

// removeDisturbed returns the buckets of s in which no planned fault keeps a relay from its subscribers.
func (s selection) removeDisturbed(relayIndex int) selection {
	r := s.run
	faults := r.listOutages().ListIntervals(relayIndex)
	for _, partition := range r.plan.ListPartitions() {
		faults = append(faults, partition.Interval)
	}
	s.indexes = slices.DeleteFunc(slices.Clone(s.indexes), func(index int) bool {
		return slices.ContainsFunc(faults, func(fault workload.Interval) bool {
			return fault.Widen(recoveryTime, recoveryTime+r.plan.GetEpochLength()/20).GetOverlap(r.plan.Buckets.List[index].Interval) > 0
		})
	})
	return s
}

// exceedsPermittedOutage reports whether the scenario keeps a relay down for longer than one epoch at once.
// P8 then permits its ejection unless the outage is shared.
func (r *run) exceedsPermittedOutage(relayIndex int) bool {
	downtimes := r.listOutages()
	for _, outage := range downtimes.ListIntervals(relayIndex) {
		if outage.End-outage.Start <= r.plan.GetEpochLength() {
			continue
		}
		var downStake, totalStake float64
		for index, relay := range r.plan.Pool.Relays {
			totalStake += float64(relay.Stake)
			if slices.ContainsFunc(downtimes[index], func(other plan.Downtime) bool { return other.Contains((outage.Start + outage.End) / 2) }) {
				downStake += float64(relay.Stake)
			}
		}
		if downStake <= maxCartelShare*totalStake {
			return true
		}
	}
	return false
}

// listSponsorOutages returns the times at which site reaches no sponsor node that serves the audit: no sentinel or, in a
// scenario without sentinels, no issuer.
func (r *run) listSponsorOutages(site int) []workload.Interval {
	outages, downtimes := []workload.Interval{{End: workload.Never}}, r.plan.GetDowntimes(plan.RoleSponsor)
	for _, node := range r.plan.Processes[plan.RoleSponsor] {
		if r.plan.Scenario.Sponsors.Sentinel && !r.plan.RunsSentinel(node.Index) {
			continue
		}
		unreachable := downtimes.ListIntervals(node.Index)
		for _, partition := range r.plan.ListPartitions() {
			if partition.Separates(site, node.Site) {
				unreachable = append(unreachable, partition.Interval)
			}
		}
		outages = workload.IntersectIntervals(outages, unreachable)
	}
	return outages
}

// listExcusedIntervals returns the time that does not count toward the deadlines of a case against a relay: its site reaches
// no ledger majority or no sponsor node, or the load is beyond capacity on purpose.
func (r *run) listExcusedIntervals(relayIndex int) []workload.Interval {
	site := r.plan.Processes[plan.RoleRelay][relayIndex].Site
	intervals := append(r.plan.Buckets.ListBestEffortIntervals(), r.listSponsorOutages(site)...)
	for _, partition := range r.plan.ListPartitions() {
		if !r.plan.ReachesLedgerMajority(partition, site) {
			intervals = append(intervals, partition.Interval)
		}
	}
	for _, downtime := range r.ledgerDowntimes {
		endByNode := map[int]time.Duration{}
		for _, other := range r.ledgerDowntimes {
			if other.Contains(downtime.Start) {
				endByNode[other.LedgerIndex] = max(endByNode[other.LedgerIndex], other.End)
			}
		}
		// A majority is back when all but a minority of these nodes are.
		if surplus := len(endByNode) - r.plan.Scenario.Run.LedgerReplicas/2; surplus > 0 {
			intervals = append(intervals, workload.Interval{Start: downtime.Start, End: slices.Sorted(maps.Values(endByNode))[surplus-1]})
		}
	}
	return workload.MergeIntervals(intervals)
}
