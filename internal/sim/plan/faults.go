package plan

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/timeline"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// Downtime is a period in which a process is killed or paused.
type Downtime struct {
	workload.Interval
	IsPause bool
}

// Downtimes holds the downtimes of one role, indexed by Process.Index.
type Downtimes [][]Downtime

// ListIntervals returns the disjoint periods in which the process with the given index is down.
func (d Downtimes) ListIntervals(index int) []workload.Interval {
	var intervals []workload.Interval
	for _, downtime := range d[index] {
		intervals = append(intervals, downtime.Interval)
	}
	return workload.MergeIntervals(intervals)
}

// GetDowntimes returns the planned downtimes of role. Those of ledger nodes depend on who leads, so they are absent.
func (p *Plan) GetDowntimes(role Role) Downtimes {
	downtimes := make(Downtimes, len(p.Processes[role]))
	var kinds []scenario.EventKind
	switch role {
	case RoleRelay:
		kinds = []scenario.EventKind{scenario.EventRelayOutage, scenario.EventRelayPause, scenario.EventRollingRestart}
		for _, relay := range p.Pool.Relays {
			for _, restart := range relay.Restarts {
				downtimes[relay.Index] = append(downtimes[relay.Index], Downtime{Interval: restart})
			}
		}
	case RolePublisher:
		kinds = []scenario.EventKind{scenario.EventPublisherRestart}
	case RoleSponsor:
		kinds = []scenario.EventKind{scenario.EventSponsorRestart}
	}
	for eventIndex, event := range p.Scenario.ListOccurrences(kinds...) {
		targets := p.selectTargets(role, eventIndex, event)
		for order, target := range targets {
			downtime := Downtime{Interval: workload.NewEventInterval(event), IsPause: event.Kind == scenario.EventRelayPause}
			if event.Kind == scenario.EventRollingRestart {
				downtime.Start += event.DurationS.Duration() * time.Duration(order) / time.Duration(len(targets))
				downtime.End = downtime.Start + event.DowntimeS.Duration()
			}
			downtimes[target.Index] = append(downtimes[target.Index], downtime)
		}
	}
	return downtimes
}

func (p *Plan) selectTargets(role Role, eventIndex int, event scenario.Event) []Process {
	seed, isSpared := p.seed.DeriveNamed("targets").DeriveNamed(string(role)), map[int]bool{}
	switch event.Kind {
	case scenario.EventConnectionReset:
		seed, eventIndex = seed.DeriveNamed(string(event.Kind)), 0 // Each repetition hits the same relays.
	case scenario.EventRelayIsolation:
		seed = seed.DeriveNamed(string(event.Kind))
		for _, relay := range p.Pool.Relays {
			isSpared[relay.Index] = relay.IsCartel
		}
		for _, dropper := range p.Pool.ListLoadIndependentDroppers() {
			isSpared[dropper.RelayIndex] = true
		}
	}
	candidates := slices.DeleteFunc(slices.Clone(p.Processes[role]), func(process Process) bool {
		if role == RoleRelay {
			relay := p.Pool.Relays[process.Index]
			if isSpared[relay.Index] || !(workload.Interval{Start: relay.JoinsAt, End: relay.LeavesAt}).Contains(event.AtS.Duration()) {
				return true
			}
		}
		return event.Site != scenario.AllSites && process.Site != event.Site
	})
	fraction := event.ProcessFraction
	if role == RoleRelay {
		fraction = event.RelayFraction
	}
	return workload.SelectFraction(seed.Derive(eventIndex), candidates, fraction)
}

// ListLedgerFaults returns the occurrences of the events that hit ledger nodes.
func (p *Plan) ListLedgerFaults() []scenario.Event {
	return p.Scenario.ListOccurrences(scenario.EventLedgerCrash, scenario.EventLedgerPause, scenario.EventLedgerOutage,
		scenario.EventLedgerWipe, scenario.EventLedgerRollback)
}

// ListPartitions returns the occurrences of the partition events. Each heals by the end of the traffic time.
func (p *Plan) ListPartitions() []netfault.Partition {
	var partitions []netfault.Partition
	for _, event := range p.Scenario.ListOccurrences(scenario.EventPartition) {
		interval := workload.NewEventInterval(event)
		interval.End = min(interval.End, p.GetDuration())
		partitions = append(partitions, netfault.Partition{Interval: interval, MinoritySites: event.MinoritySites, IsOneWay: event.OneWay})
	}
	return partitions
}

// ReachesLedgerMajority reports whether a majority of the ledger nodes is on site's side of partition.
func (p *Plan) ReachesLedgerMajority(partition netfault.Partition, site int) bool {
	reachableCount := 0
	for _, ledgerSite := range p.Scenario.Network.LedgerSites {
		if !partition.Separates(site, ledgerSite) {
			reachableCount++
		}
	}
	return 2*reachableCount > p.Scenario.Run.LedgerReplicas
}

// RelayFault is an occurrence of relay_isolation or connection_reset.
type RelayFault struct {
	scenario.Event
	// Interval ends with the traffic time at the latest.
	Interval workload.Interval
	// RelayAddresses holds every listener of the relays that the event hits.
	RelayAddresses map[string]bool
}

// ListRelayFaults returns the occurrences of kind.
func (p *Plan) ListRelayFaults(kind scenario.EventKind) []RelayFault {
	var faults []RelayFault
	for eventIndex, event := range p.Scenario.ListOccurrences(kind) {
		fault := RelayFault{Event: event, Interval: workload.NewEventInterval(event), RelayAddresses: map[string]bool{}}
		fault.Interval.End = min(fault.Interval.End, p.GetDuration())
		for _, target := range p.selectTargets(RoleRelay, eventIndex, event) {
			for _, address := range target.ListAddresses() {
				fault.RelayAddresses[address] = true
			}
		}
		faults = append(faults, fault)
	}
	return faults
}

// GetParty returns the party to which relay_isolation counts the processes of role, or "".
func GetParty(role Role) scenario.Party {
	return map[Role]scenario.Party{RoleLedger: scenario.PartyLedger, RoleSponsor: scenario.PartySponsor, RoleRelay: scenario.PartyPeers}[role]
}

// NewNetwork returns the links between the plan's processes.
func (p *Plan) NewNetwork(clock *timeline.Timeline) *netfault.Network {
	network := &netfault.Network{
		SiteByAddress: map[string]int{}, PartyByAddress: map[string]scenario.Party{},
		RoundTripTime: time.Duration(p.Scenario.Network.SiteRTTMs * float64(time.Millisecond)),
		Partitions:    p.ListPartitions(),
		Timeline:      clock,
	}
	for _, fault := range p.ListRelayFaults(scenario.EventRelayIsolation) {
		network.Isolations = append(network.Isolations,
			netfault.Isolation{Interval: fault.Interval, RelayAddresses: fault.RelayAddresses, Party: fault.IsolatedFrom, IsOneWay: fault.OneWay})
	}
	for _, fault := range p.ListRelayFaults(scenario.EventConnectionReset) {
		network.Resets = append(network.Resets, netfault.Reset{At: fault.Interval.Start, RelayAddresses: fault.RelayAddresses})
	}
	for _, role := range []Role{RoleLedger, RoleSponsor, RoleRelay} {
		party := GetParty(role)
		for _, process := range p.Processes[role] {
			for _, address := range process.ListAddresses() {
				network.SiteByAddress[address], network.PartyByAddress[address] = process.Site, party
			}
		}
	}
	return network
}
