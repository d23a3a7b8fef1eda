// Command robustness injects seeded faults into networks of real `streamjury` processes under load, records what
// clients send and get back, and checks the record. See docs/robustness.md.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A full run has at least the default size, and every scenario and episode.
const (
	defaultFaultCount   = 480
	defaultNetworkCount = 6
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == publisherCommand {
		if err := runRecordingPublisher(os.Args[2:]); err != nil {
			log.Fatal(err)
		}
		return
	}
	base := options{hasIsolatedFaults: true}
	flag.StringVar(&base.binary, "binary", "bin/streamjury", "the program under test")
	flag.StringVar(&base.releaseDirectory, "releases", "out/releases", "directory with a COMMIT/streamjury for each release that a scenario upgrades")
	flag.StringVar(&base.clockBinary, "clock-binary", "out/clock/streamjury", "the program under test, built with the overlay of command clockoverlay")
	flag.StringVar((*string)(&base.scenario), "scenario", "", fmt.Sprintf("one of %v; by default the seed selects one", allScenarios))
	flag.Uint64Var(&base.seed, "seed", 0, "seed of the first network; each further network adds 1; 0 selects a random seed")
	flag.DurationVar(&base.epoch, "epoch", 10*time.Second, "length of an epoch")
	flag.StringVar(&base.episodeNames, "episodes", "", "comma-separated ledger episodes to draw from; the default is "+formatEpisodeNames())
	flag.IntVar(&base.fillerMiB, "filler-mib", 60, "size of the rejected transactions that bring the first snapshot forward")
	flag.Float64Var(&base.rateFactor, "rate-factor", 1, "multiplies the message rate of every stream")
	flag.StringVar(&base.probeName, "probe", "", "instead of the episodes, run one of these workloads with its own faults: "+formatProbeNames())
	flag.DurationVar(&base.probeDuration, "probe-duration", 3*time.Minute, "how long --probe injects faults")
	faultCount := flag.Int("faults", defaultFaultCount, "least number of ledger faults, over all networks; relay and publisher faults are additional")
	networkCount := flag.Int("networks", defaultNetworkCount, "number of networks that run in parallel")
	outputDirectory := flag.String("out", "out/robustness", "directory for each seed's logs, history and export")
	recordDirectory := flag.String("recheck", "", "instead of a run, check the record in this directory of an earlier run's seed")
	flag.Parse()
	if base.seed == 0 {
		base.seed = 1 + rand.Uint64N(1_000_000_000)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if *recordDirectory != "" {
		err = recheckHistory(*recordDirectory)
	} else {
		err = checkNetworks(ctx, base, *faultCount, *networkCount, *outputDirectory)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	fmt.Println("no violation")
}

func checkNetworks(ctx context.Context, base options, faultCount, networkCount int, outputDirectory string) error {
	if faultCount < 1 || networkCount < 1 {
		return fmt.Errorf("--faults is %d and --networks is %d, expected at least 1 for each", faultCount, networkCount)
	}
	if !(base.rateFactor > 0) {
		return fmt.Errorf("--rate-factor is %v, expected a value above 0", base.rateFactor)
	}
	if base.probeName != "" && allProbes[base.probeName] == nil {
		return fmt.Errorf("--probe is %q, expected one of %s", base.probeName, formatProbeNames())
	}
	if base.scenario != "" && !slices.Contains(allScenarios, base.scenario) {
		return fmt.Errorf("--scenario is %q, expected one of %v", base.scenario, allScenarios)
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for _, path := range []*string{&base.binary, &base.releaseDirectory, &base.clockBinary, &outputDirectory} {
		absolutePath, err := filepath.Abs(*path)
		if _, statErr := os.Stat(*path); err != nil || statErr != nil {
			return fmt.Errorf("%w; `make robustness` builds the binaries", errors.Join(err, statErr))
		}
		*path = absolutePath
	}
	base.faultCount, base.progress = (faultCount+networkCount-1)/networkCount, os.Stderr
	summaries, errs := make([]summary, networkCount), make([]error, networkCount)
	var group sync.WaitGroup
	for index := range networkCount {
		config := base
		config.seed += uint64(index)
		config.scenario = cmp.Or(base.scenario, allScenarios[config.seed%uint64(len(allScenarios))])
		config.directory = filepath.Join(outputDirectory, fmt.Sprintf("seed-%d-%s", config.seed, time.Now().Format("20060102T150405")))
		group.Go(func() { summaries[index], errs[index] = checkNetwork(ctx, config) })
	}
	group.Wait()
	printSummaries(os.Stdout, summaries)
	for _, result := range summaries {
		for _, violation := range result.violations {
			if bugName := result.openBugs[violation.Check]; bugName != "" {
				violation.Detail += " (open bug " + bugName + ")"
			}
			errs = append(errs, fmt.Errorf("VIOLATION seed %d, %s: %s", result.seed, violation.Check, violation.Detail))
		}
	}
	isFullRun := faultCount >= defaultFaultCount && networkCount >= defaultNetworkCount && base.scenario == "" && base.episodeNames == "" && base.probeName == ""
	if missing := listMissingCounts(summaries); isFullRun && len(missing) > 0 {
		errs = append(errs, fmt.Errorf("the counts %q are 0, expected each in a full run", missing))
	}
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("%w\nlogs and histories are in %s", err, outputDirectory)
	}
	return nil
}
