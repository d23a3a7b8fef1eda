package main

import (
	"fmt"
	"os"
	"text/tabwriter"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/runner"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

type planCommand struct{ inputFlags }

func (c *planCommand) Run() error {
	input, err := c.readInput()
	if err != nil {
		return err
	}
	runPlan, err := plan.New(input)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "streams\t%d\nsubscriptions\t%d\n", len(runPlan.Streams), runPlan.Audience.CountRegularSubscriptions())
	for _, role := range plan.ListRoles() {
		fmt.Fprintf(table, "%s processes\t%d\n", role, len(runPlan.Processes[role]))
	}
	for _, load := range runPlan.ListPhaseLoads() {
		fmt.Fprintf(table, "phase %s\t%.0f published/s, %.0f deliveries/s\n", load.Name, load.MessagesPerS, load.DeliveriesPerS)
	}
	var largest supervisor.Resources
	for machine := range runPlan.Hosts {
		required := runner.EstimateResources(runPlan, machine)
		largest.Cores, largest.MemoryBytes = max(largest.Cores, required.Cores), max(largest.MemoryBytes, required.MemoryBytes)
		largest.FileDescriptors = max(largest.FileDescriptors, required.FileDescriptors)
	}
	fmt.Fprintf(table, "machines\t%d, coordinated by %d; each needs up to about %.1f cores and %d MiB at the base rates, and %d file descriptors for one process\n",
		len(runPlan.Hosts), runPlan.CoordinatorMachine, largest.Cores, largest.MemoryBytes>>20, largest.FileDescriptors)
	return table.Flush()
}
