// Command streamjury-sim runs streamjury networks under load, faults and attack, and judges them from its own record.
// It holds all load, adversary and fault code; none of that links into the streamjury command.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// The exit codes besides 0.
const (
	exitFailure     = 1
	exitInterrupted = 130
)

// errViolations reports a run that completed and broke a promise.
var errViolations = errors.New("the run broke a promise")

type commandLine struct {
	Demo        demoCommand        `cmd:"" help:"Run the built-in demonstration: 40 relays, three droppers, false flags and a leader crash."`
	Drop        dropCommand        `cmd:"" help:"Make one relay of a running devnet drop messages, and follow its case to the ejection."`
	Run         runCommand         `cmd:"" help:"Run a scenario, or this machine's share of it. Exits with 1 when a promise is broken."`
	Merge       mergeCommand       `cmd:"" help:"Merge the partial results of a run on several machines into report.json."`
	Plan        planCommand        `cmd:"" help:"Check a scenario and print its size, without running it."`
	LedgerSeeds ledgerSeedsCommand `cmd:"" help:"Simulate the ledger under faults in virtual time, deterministically from each seed. Exits with 1 on a violation."`
	Trials      trialsCommand      `cmd:"" help:"Measure the audit's promises at full scale in virtual time. Exits with 1 when a figure misses its target."`
	Role        roleCommand        `cmd:"" hidden:"" help:"Run one process of a run. The runner starts these."`
}

func main() { os.Exit(runCommandLine()) }

func runCommandLine() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	command := kong.Parse(new(commandLine), kong.Name("streamjury-sim"), kong.Description("Simulator for streamjury networks."),
		kong.ShortUsageOnError(), kong.BindTo(ctx, (*context.Context)(nil)))
	err := command.Run()
	if err == nil {
		return 0
	}
	fmt.Fprintln(os.Stderr, "streamjury-sim:", err)
	if ctx.Err() != nil {
		return exitInterrupted
	}
	return exitFailure
}
