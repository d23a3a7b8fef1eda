package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"regexp"
	"runtime"

	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/trials"
)

type trialsCommand struct {
	Pattern      *regexp.Regexp `help:"Run only the experiments whose name matches this regular expression." xor:"selection"`
	Scenario     string         `help:"Run this scenario file in virtual time, in place of the experiments." type:"existingfile" xor:"selection"`
	Seed         uint64         `help:"Seed that fixes every result." default:"1"`
	Runs         uint16         `help:"Runs of each experiment, in place of its own number."`
	CompleteRuns uint16         `help:"Runs of each experiment that continue after the last ejection, to measure audit traffic and pay." default:"3"`
	Workers      uint16         `help:"Simultaneous runs, each of which needs up to 2 GiB at full scale. The default is one for each core."`
	Divisor      uint16         `help:"Divide the relays, streams, subscribers and droppers of the full-scale experiments, or of the scenario, by this number." default:"1"`
	Markdown     bool           `help:"After the figures, print the main ones as Markdown tables."`
	Details      bool           `help:"Print each run's audit traffic and the history of its slowest droppers."`
}

func (c *trialsCommand) Run(ctx context.Context) (err error) {
	config := trials.Config{
		Seed: c.Seed, Pattern: c.Pattern, RunCount: int(c.Runs), WorkerCount: cmp.Or(int(c.Workers), runtime.GOMAXPROCS(0)),
		ScaleDivisor: int(c.Divisor), CompleteRunCount: int(c.CompleteRuns), Progress: os.Stderr,
	}
	trials.TuneHeap(config.WorkerCount)
	if c.Details {
		config.Details = os.Stdout
	}
	if c.Scenario != "" {
		if config.Scenario, err = scenario.Load(c.Scenario); err != nil {
			return err
		}
	}
	report, err := trials.Run(ctx, config)
	if err != nil {
		return err
	}
	if err := report.WriteTable(os.Stdout); err != nil {
		return err
	}
	if c.Markdown {
		if err := report.WriteMarkdown(os.Stdout); err != nil {
			return err
		}
	}
	if misses := report.ListMisses(); len(misses) > 0 {
		return fmt.Errorf("%d figures miss their target; the first is %q of experiment %s", len(misses), misses[0].Measure, misses[0].Experiment)
	}
	return nil
}
