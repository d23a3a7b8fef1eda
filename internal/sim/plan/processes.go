package plan

import (
	"fmt"
	"math"
	"net"
	"strconv"
)

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

func roundUpToMultiple(value, factor int) int { return divideRoundingUp(value, factor) * factor }

func (p *Plan) assignProcesses() {
	workers := findMachines(p.Hosts, DutyWorker)
	addProcesses := func(role Role, count int, machines []int, getSite func(index int) int) {
		for index := range count {
			process := Process{Role: role, Index: index, Machine: machines[index%len(machines)], Site: getSite(index)}
			p.Processes[role] = append(p.Processes[role], process)
		}
	}
	ledgerMachines := findMachines(p.Hosts, DutyLedger)
	if len(ledgerMachines) == 0 {
		ledgerMachines = workers
	}
	addProcesses(RoleLedger, p.Scenario.Run.LedgerReplicas, ledgerMachines, func(index int) int { return p.Scenario.Network.LedgerSites[index] })

	// The golden-ratio sequence follows site_shares closely in every prefix, so joiners keep the shares too.
	addProcesses(RoleRelay, len(p.Pool.Relays), workers, func(index int) int { return p.Scenario.Network.SelectSite(math.Mod(float64(index)*math.Phi, 1)) })

	subscriptionCount := p.Audience.CountSubscriptions()
	sponsorMachines := findMachines(p.Hosts, DutySponsor)
	sponsorCount := len(sponsorMachines)
	if sponsorCount == 0 {
		sponsorCount = max(1, divideRoundingUp(subscriptionCount, subscriptionsPerSponsorNode))
		for offset := range workers { // The last workers, because ledger nodes start at the first.
			sponsorMachines = append(sponsorMachines, workers[len(workers)-1-offset])
		}
	}
	if len(p.Scenario.Network.SiteShares) > 1 {
		sponsorCount = roundUpToMultiple(sponsorCount, sponsorNodesPerSiteSet)
	}
	addProcesses(RoleSponsor, sponsorCount, sponsorMachines, func(index int) int {
		return p.Scenario.Network.SelectSite((float64(index) + 0.5) / float64(sponsorCount))
	})

	// With a multiple of sponsorCount publishers, each stream's publisher shares a site with its issuer.
	messagesPerS := 0.0
	for index := range p.Streams {
		messagesPerS += p.Streams[index].MessagesPerS
	}
	publisherCount := roundUpToMultiple(max(2, len(workers), int(messagesPerS/messagesPerPublisher)), sponsorCount)
	addProcesses(RolePublisher, min(publisherCount, len(p.Streams)), workers, func(index int) int { return p.GetIssuer(index).Site })

	subscriberProcessCount := roundUpToMultiple(divideRoundingUp(subscriptionCount, subscriptionsPerProcess), len(workers))
	addProcesses(RoleSubscriber, min(subscriberProcessCount, p.Audience.CountSubscribers()), workers, func(int) int { return 0 })
}

func (p *Plan) assignAddresses() error {
	if p.BasePort < 1 {
		return fmt.Errorf("base port is %d, expected 1 to %d", p.BasePort, MaxPort)
	}
	portCounts := make([]int, len(p.Hosts))
	allocateAddress := func(machine int) string {
		portCounts[machine]++
		return net.JoinHostPort(p.Hosts[machine].Name, strconv.Itoa(p.BasePort+portCounts[machine]-1))
	}
	for _, role := range []Role{RoleLedger, RoleSponsor, RoleRelay} {
		for index := range p.Processes[role] {
			process := &p.Processes[role][index]
			process.Address = allocateAddress(process.Machine)
			if role != RoleRelay || p.Scenario.Subscribers.WebSocketFraction > 0 {
				process.SecondAddress = allocateAddress(process.Machine)
			}
		}
	}
	for machine, portCount := range portCounts {
		if p.BasePort+portCount-1 > MaxPort {
			return fmt.Errorf("host %s needs %d ports from base port %d, but the last usable port is %d",
				p.Hosts[machine].Name, portCount, p.BasePort, MaxPort)
		}
	}
	return nil
}

// GetListenAddress returns the address on which to serve the advertised address of one of process's listeners.
func (p *Plan) GetListenAddress(process Process, address string) string {
	if p.Hosts[process.Machine].IsLoopback() {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return ":" + port
}

// ListLocalProcesses returns the processes of role that run on machine.
func (p *Plan) ListLocalProcesses(machine int, role Role) []Process {
	var processes []Process
	for _, process := range p.Processes[role] {
		if process.Machine == machine {
			processes = append(processes, process)
		}
	}
	return processes
}
