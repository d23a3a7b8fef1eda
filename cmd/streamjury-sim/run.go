package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/report"
	"github.com/streamjury/streamjury/internal/sim/role"
	"github.com/streamjury/streamjury/internal/sim/runner"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/timing"
	"github.com/streamjury/streamjury/scenarios"
)

// inputFlags select a plan.
type inputFlags struct {
	Scenario string `arg:"" help:"Scenario file (TOML)."`
	Hosts    string `placeholder:"FILE" help:"Host list of a run on several machines: one host a line, with optional duties."`
	BasePort int    `default:"10000" help:"First listening port on each machine."`
}

func (f inputFlags) readInput() (plan.Input, error) {
	input := plan.Input{BasePort: f.BasePort}
	text, err := os.ReadFile(f.Scenario)
	if err != nil {
		return input, err
	}
	if _, err := scenario.Parse(text); err != nil {
		return input, fmt.Errorf("scenario %s: %w", f.Scenario, err)
	}
	input.ScenarioText = string(text)
	if f.Hosts == "" {
		input.Hosts = runner.NewLoopbackHosts()
		return input, nil
	}
	if text, err = os.ReadFile(f.Hosts); err != nil {
		return input, err
	}
	if input.Hosts, err = plan.ParseHosts(string(text)); err != nil {
		return input, fmt.Errorf("host list %s: %w", f.Hosts, err)
	}
	return input, nil
}

type runCommand struct {
	inputFlags
	Out            string     `required:"" placeholder:"DIRECTORY" help:"Directory for report.json and ledger.export."`
	Data           string     `placeholder:"DIRECTORY" help:"Directory for the processes' state and logs. The default is --out."`
	Index          *int       `placeholder:"N" help:"This machine's index in --hosts, from 0."`
	TolerateFaults bool       `help:"Expect faults from outside the scenario, and judge only the promises that no fault excuses."`
	Resume         bool       `help:"Rejoin a run in progress after this machine failed or was replaced. Implies --tolerate-faults."`
	Narrate        bool       `help:"Print flags and juries too."`
	Profile        bool       `help:"Write a CPU profile and a heap profile of one process of each role to --out."`
	RelayThreads   uint8      `default:"1" placeholder:"N" help:"GOMAXPROCS of each relay. A deployed relay uses all cores of its machine."`
	LogLevel       slog.Level `default:"info" help:"Level of the processes' logs: debug, info, warn or error."`
}

func (c *runCommand) Run(ctx context.Context) error {
	if (c.Hosts == "") != (c.Index == nil) || c.Resume && c.Hosts == "" {
		return fmt.Errorf("--hosts and --index must be given together, and --resume needs both")
	}
	input, err := c.readInput()
	if err != nil {
		return err
	}
	return runPlan(ctx, runner.Options{
		Input: input, Machine: *cmp.Or(c.Index, new(0)), OutputDirectory: c.Out, DataDirectory: cmp.Or(c.Data, c.Out),
		ToleratesFaults: c.TolerateFaults, Resumes: c.Resume, Narrates: c.Narrate, LogLevel: c.LogLevel, Profiles: c.Profile,
		RelayThreadCount: int(c.RelayThreads),
	})
}

type demoCommand struct {
	Out string `default:"out/demo" placeholder:"DIRECTORY" help:"Directory for report.json, ledger.export and the logs. The default is ${default}."`
}

func (c *demoCommand) Run(ctx context.Context) error {
	input := plan.Input{ScenarioText: scenarios.Demo, Hosts: runner.NewLoopbackHosts(), BasePort: plan.DefaultBasePort}
	return runPlan(ctx, runner.Options{Input: input, OutputDirectory: c.Out, DataDirectory: c.Out, Narrates: true})
}

func runPlan(ctx context.Context, options runner.Options) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options.RoleCommand, options.Progress = []string{executable, "role"}, os.Stdout
	if len(options.Input.Hosts) == 1 {
		options.OnDrained = func(partial *record.Partial) {
			fmt.Println("\npreliminary report; the checks of the ledger are still running")
			_ = writeReport(options.OutputDirectory, []*record.Partial{partial}) // The final report decides the exit code.
		}
	}
	partial, err := runner.Run(ctx, options)
	if err != nil {
		return err
	}
	if len(options.Input.Hosts) > 1 {
		fmt.Printf("wrote %s; collect every machine's and run `streamjury-sim merge`\n", record.GetPartialPath(options.OutputDirectory, options.Machine))
		return nil
	}
	if err := writeReport(options.OutputDirectory, []*record.Partial{partial}); err != nil {
		return err
	}
	fmt.Printf("check the export yourself: streamjury verify %s\n", filepath.Join(options.OutputDirectory, runner.ExportFileName))
	return nil
}

func writeReport(outputDirectory string, partials []*record.Partial) error {
	result, err := report.New(partials)
	if err != nil {
		return err
	}
	if err := result.WriteFile(outputDirectory); err != nil {
		return err
	}
	fmt.Println()
	result.WriteSummary(os.Stdout)
	fmt.Printf("\nwrote %s\n", filepath.Join(outputDirectory, report.FileName))
	if len(result.Violations) > 0 {
		return errViolations
	}
	return nil
}

type mergeCommand struct {
	Directories    []string `arg:"" help:"Directories that hold partial-N.json files, at any depth."`
	Out            string   `required:"" placeholder:"DIRECTORY" help:"Directory for report.json."`
	TolerateFaults bool     `help:"Judge the run as if it had been started with --tolerate-faults."`
}

func (c *mergeCommand) Run() error {
	partials, err := report.ReadPartials(c.Directories...)
	if err != nil {
		return err
	}
	for _, partial := range partials {
		partial.ToleratesFaults = partial.ToleratesFaults || c.TolerateFaults
	}
	if err := os.MkdirAll(c.Out, 0o755); err != nil {
		return err
	}
	timing.WriteStages(os.Stdout, report.SummarizeStages(partials))
	return writeReport(c.Out, partials)
}

type roleCommand struct {
	Name string `arg:"" help:"The process's name, for process listings only."`
}

func (*roleCommand) Run(ctx context.Context) error { return role.Run(ctx, os.Stdin, os.Stdout) }
